package outbox_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var (
	modelSeedCount = flag.Uint64("model-seeds", 500, "number of seeds of TestOutboxMatchesItsModel")
	modelKeys      = []string{"alice/a", "alice/b"}
	errStore       = errors.New("disk is full")
)

// TestOutboxMatchesItsModel interleaves the steps of concurrent calls with faults, and compares every report with the log.
func TestOutboxMatchesItsModel(t *testing.T) { checkModelSeeds(t, false) }

func TestOutboxMatchesItsModelOnLowDisks(t *testing.T) {
	for seed := range *modelSeedCount / 2 {
		m := newModel(t, seed)
		m.hasLowDisks, m.refusal = true, true
		for range 250 {
			m.runRandomEvent()
		}
		backup := maps.Clone(m.records)
		m.drain()
		m.checkOutcomes()
		m.checkCancellationsOnBackup(backup)
	}
}

// A client cannot tell its own store from a backup, after which a write may have applied with a lower, pruned version.
func TestRestartSupersedesOnlyPrunedWrites(t *testing.T) {
	var err error
	for seed := uint64(0); seed < 500 && err == nil; seed++ {
		m := newModel(t, seed)
		for range 250 {
			m.runRandomEvent()
		}
		m.drain()
		m.checkOutcomes()
		err = m.supersededWithoutPruningErr
	}
	testutil.ExpectFailure(t, err)
}

// checkModelSeeds with hasNonces gives every seed successors, each with a write nonce.
func checkModelSeeds(t *testing.T, hasNonces bool) {
	for seed := range *modelSeedCount {
		m := newModel(t, seed)
		m.hasNonces, m.successor = hasNonces, m.successor || hasNonces
		var backups []storeBackup
		for index := range 250 {
			if m.runRandomEvent(); index%25 == 0 {
				backups = append(backups, storeBackup{maps.Clone(m.records), m.generation})
			}
		}
		backup := maps.Clone(m.records)
		m.drain()
		m.checkOutcomes()
		if seed%2 == 0 {
			m.checkCancellationsOnBackup(backup)
			for _, earlier := range backups {
				m.checkReportsOnBackup(earlier)
			}
		} else {
			m.checkLossyMigration()
			m.checkWriteAfterPruning()
		}
	}
}

// operation is one mutation, and what the application was told about it.
type operation struct {
	outbox.Mutation
	number int
	id     protocol.OperationID
	// applied is its write in the log, or nil.
	applied *protocol.Write
	// lastVersion is the key's version at the last step of its call.
	lastVersion uint64
	// state is the latest one reported. isRefused says that a report promised that it never applies.
	state                 outbox.State
	isRefused, isCanceled bool
	// isSavedInEarlierLog says that the store had its receipt at a migration, and that the old log saved it.
	isSavedInEarlierLog bool
	// lowestRestoredVersion is the lowest version that it may hold if the store of the latest restart is a backup, or 0.
	lowestRestoredVersion uint64
}

// driver is a call, or the resend loop if call is nil.
type driver struct {
	call       *outbox.Call
	operations []*operation
	// advance runs the next phase of the present step. It is nil between steps.
	advance func() error
}

// faults are the kinds of event that one seed uses.
type faults struct {
	loss, refusal, forgery, otherWriter, rotation, storeError, pruning, successor, missingKey bool
}

type model struct {
	*outbox.Outbox
	faults
	modelServer
	t         *testing.T
	seed      uint64
	random    *rand.Rand
	now       time.Duration
	trace     []string
	isHealthy bool
	hasNonces bool
	// isOnBackup says that the client runs on a restored store, and that the log no longer changes.
	isOnBackup bool
	// supersededWithoutPruningErr names a write that was superseded although the entry of its latest version was not pruned.
	supersededWithoutPruningErr error

	signingKey      *protocol.PrivateKey
	records, values map[uint64][]byte
	uncommitted     []outbox.Effects
	drivers         []*driver
	operations      []*operation
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), records: map[uint64][]byte{}, values: map[uint64][]byte{}}
	for _, fault := range []*bool{&m.refusal, &m.forgery, &m.otherWriter, &m.rotation, &m.storeError, &m.pruning, &m.successor, &m.missingKey} {
		*fault = m.random.IntN(3) == 0
	}
	m.loss, m.modelServer = m.random.IntN(8) > 0, modelServer{log: map[string][]protocol.Write{}, prunedVersions: map[string]uint64{}}
	m.rotateKey()
	m.restart()
	return m
}

func (m *model) tracef(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

func (m *model) requiref(condition bool, format string, arguments ...any) {
	if !condition {
		m.t.Fatalf("%s\nseed %d, %+v: %s", strings.Join(m.trace, "\n"), m.seed, m.faults, fmt.Sprintf(format, arguments...))
	}
}

// drawFault returns true once in period calls, if isEnabled.
func (m *model) drawFault(isEnabled bool, period int) bool {
	return isEnabled && !m.isHealthy && m.random.IntN(period) == 0
}

func (m *model) runRandomEvent() {
	key := modelKeys[m.random.IntN(3)/2]
	switch m.now += time.Duration(m.random.IntN(300)) * time.Millisecond; {
	case m.drawFault(m.signingKey != nil && len(m.drivers) < 4, 8):
		m.submit(key)
	case m.drawFault(len(m.operations) > 0, 25):
		m.cancel(m.operations[max(0, len(m.operations)-1-m.random.IntN(4))])
	case m.drawFault(true, 50):
		m.restart()
	case m.drawFault(m.otherWriter, 20):
		m.tracef("another client writes %s version %d", key, m.getVersion(key)+1)
		m.log[key] = append(m.log[key], protocol.Write{Key: key, Version: m.getVersion(key) + 1, Tombstone: true, Binding: m.getLog().GetBinding()})
	case m.drawFault(len(m.received) > 0, 15):
		m.applyWrite(m.received[max(0, len(m.received)-1-m.random.IntN(6))])
	case m.drawFault(m.rotation, 100):
		m.rotateKey()
	case m.drawFault(m.pruning, 30):
		m.prunedVersions[key] = m.getVersion(key)
	case m.drawFault(m.successor, 100):
		m.tracef("successor log")
		for _, key := range modelKeys {
			m.prunedVersions[key] = m.getVersion(key)
		}
		if m.generation%2 == 0 {
			m.saveReceiptedWrites()
		}
		m.generation++
		m.StartSuccessorLog(m.getLog())
	case m.drawFault(true, 40):
		m.ApplyProgress(func(outbox.Receipt) outbox.State { return outbox.Saved }, 2*m.random.Uint64N(2))
	default:
		m.advanceDriver(m.drivers[m.random.IntN(len(m.drivers))])
	}
	if m.random.IntN(4) > 0 {
		_ = m.commit()
	}
}

// saveReceiptedWrites saves the log without the client's knowledge.
func (m *model) saveReceiptedWrites() {
	for _, encoded := range m.records {
		if record := new(outbox.Record); wire.Decode(encoded, record) == nil && record.State == outbox.Receipted {
			m.findOperation(record.Write.OperationID).isSavedInEarlierLog = true
		}
	}
}

func (m *model) getLog() *protocol.Log { return newSuccessorLog(uint64(m.generation), m.hasNonces) }

func (m *model) rotateKey() {
	m.publisherKey = protocoltest.NewKey(fmt.Sprint("alice", m.getVersion(registrationKey)))
	public := m.publisherKey.Public()
	m.log[registrationKey] = append(m.log[registrationKey], protocol.Write{Key: registrationKey, Version: m.getVersion(registrationKey) + 1, ValueHash: protocol.HashBytes(public[:])})
	m.tracef("rotation")
}

// restart loses everything that is not committed.
func (m *model) restart() {
	if m.signingKey = m.publisherKey; m.drawFault(m.missingKey, 2) {
		m.signingKey = nil
	}
	m.tracef("restart, with a key: %t", m.signingKey != nil)
	seed := protocol.HashBytes(fmt.Append(nil, m.random.Uint64()))
	m.Outbox = outbox.New(outbox.Config{Limits: outbox.DefaultLimits(), Log: m.getLog(), SigningKey: m.signingKey, Seed: seed, HasStore: true})
	m.drivers, m.uncommitted = []*driver{{}}, nil
	for _, sequence := range slices.Sorted(maps.Keys(m.records)) {
		var record outbox.Record
		m.requiref(wire.Decode(m.records[sequence], &record) == nil, "record %d does not decode", sequence)
		m.Restore(record)
		if restored := m.findOperation(record.Write.OperationID); record.State == outbox.Pending || record.State == outbox.Withdrawn {
			if restored.lowestRestoredVersion = record.Write.Version; record.IsQueued && record.IsUnconditional {
				restored.lowestRestoredVersion = record.KnownVersion + 1
			}
		}
	}
}

// commit fails before or after it has changed the store, or succeeds.
func (m *model) commit() (err error) {
	m.takeEffects()
	isFailing := m.drawFault(m.storeError, 4)
	if !isFailing || m.random.IntN(4) == 0 {
		for _, effects := range m.uncommitted {
			storeEffects(&effects, m.records, m.values)
		}
	}
	if isFailing {
		err = errStore
		m.FailCommit(err, func(sequence uint64) bool { return m.records[sequence] != nil })
	} else {
		m.uncommitted = nil
		m.FinishCommit(m.CountChanges())
	}
	m.takeEffects()
	for listed := range m.ListWrites() {
		m.recordReport(m.findOperation(listed.Write.OperationID), listed)
	}
	return err
}

func (m *model) takeEffects() outbox.Effects {
	effects := m.TakeEffects()
	m.uncommitted = append(m.uncommitted, effects)
	for index, event := range effects.Events {
		if reported := m.findOperation(event.Write.OperationID); reported != nil {
			m.recordReport(reported, &effects.Events[index])
		}
	}
	return effects
}

func (m *model) findOperation(id protocol.OperationID) *operation {
	for _, candidate := range m.operations {
		if candidate.id == id && id != (protocol.OperationID{}) {
			return candidate
		}
	}
	return nil
}

func (m *model) submit(key string) {
	d, keys := new(driver), []string{key}
	if m.random.IntN(5) == 0 {
		keys = modelKeys
	}
	var mutations []outbox.Mutation
	for _, key := range keys {
		next := &operation{Mutation: outbox.Mutation{Key: key}, number: len(m.operations), lastVersion: m.getVersion(key)}
		if m.random.IntN(3) > 0 {
			if next.Value = fmt.Append(nil, next.number); m.drawFault(m.refusal, 4) {
				next.Value = append(next.Value, make([]byte, modelMaxValueBytes)...)
			}
			next.ValueHash = protocol.HashBytes(next.Value)
		}
		if m.random.IntN(5) == 0 {
			next.IsConditional, next.ExpectedVersion = true, []uint64{0, m.getVersion(key), m.getVersion(key) + 1}[m.random.IntN(3)]
		}
		m.tracef("call %d: %s, %d bytes, conditional %t on %d", next.number, key, len(next.Value), next.IsConditional, next.ExpectedVersion)
		m.operations, d.operations, mutations = append(m.operations, next), append(d.operations, next), append(mutations, next.Mutation)
	}
	d.call = m.Submit(mutations, m.now)
	m.drivers = append(m.drivers, d)
}

func (m *model) cancel(canceled *operation) {
	if canceled.state != "" {
		m.tracef("cancel %d", canceled.number)
		canceled.isCanceled = true
		m.Withdraw(canceled.id)
	}
}

// advanceDriver starts a step or runs one phase of it, in the way of package client.
func (m *model) advanceDriver(d *driver) {
	for _, running := range d.operations {
		running.lastVersion = m.getVersion(running.Key)
	}
	var cause error
	if advance := d.advance; advance != nil {
		d.advance = nil
		cause = advance()
	} else if m.drawFault(m.loss, 8) {
		cause = errTimeout
	} else {
		cause = m.startStep(d)
	}
	if d.call == nil || d.advance != nil {
		return
	}
	if cause != nil {
		m.Detach(d.call, cause)
	}
	if d.call.IsDone() {
		m.drivers = slices.DeleteFunc(m.drivers, func(other *driver) bool { return other == d })
		commitErr := m.commit()
		for index := range d.call.Results {
			m.recordResult(d.operations[index], &d.call.Results[index], commitErr)
		}
	}
}

func (m *model) startStep(d *driver) error {
	var step *outbox.Step
	if d.call == nil {
		step = m.NextResend(m.now)
	} else {
		step = m.NextStep(d.call, m.now)
	}
	for _, record := range m.takeEffects().Stored {
		m.assignOperationID(&record.Write)
	}
	switch err := m.commit(); {
	case step == nil:
	case len(step.Keys) > 0:
		d.advance = func() error { m.serveRead(d, step); return nil }
	case len(step.Writes) > 0 && err != nil:
		m.DiscardSend(step, err, m.now)
		return err
	case len(step.Writes) > 0:
		d.advance = func() error { m.serveWrites(d, step); return nil }
	}
	return nil
}

// assignOperationID gives the ID of a new write to the earliest unfinished mutation of its key that has none.
func (m *model) assignOperationID(write *protocol.Write) {
	for _, d := range m.drivers {
		for index, next := range d.operations {
			if next.Key == write.Key && next.id == (protocol.OperationID{}) && d.call.Results[index].Err == nil && m.findOperation(write.OperationID) == nil {
				next.id = write.OperationID
			}
		}
	}
	signed := m.findOperation(write.OperationID)
	m.requiref(signed != nil && signed.ValueHash == write.ValueHash, "%s version %d is signed out of order, or with a second operation ID", write.Key, write.Version)
}

// drain ends the faults, and runs a client with the signing key until it has nothing to send. The server then replays all that it has received.
func (m *model) drain() {
	if m.isHealthy = true; m.signingKey == nil || m.random.IntN(2) == 0 {
		m.restart()
	}
	m.tracef("no more faults")
	for range 2000 {
		m.now += time.Second
		for _, d := range slices.Clone(m.drivers) {
			m.advanceDriver(d)
		}
		_, hasFirst := m.FindLastPending(modelKeys[0])
		if _, hasSecond := m.FindLastPending(modelKeys[1]); !hasFirst && !hasSecond && len(m.drivers) == 1 {
			break
		}
	}
	_ = m.commit()
	m.requiref(len(m.drivers) == 1, "%d calls never end", len(m.drivers)-1)
	for _, write := range m.received {
		m.applyWrite(write)
	}
}

func (m *model) recordResult(reported *operation, result *outbox.Result, commitErr error) {
	m.tracef("call %d returns %q version %d: %v", reported.number, result.State, result.Write.Version, result.Err)
	status, found := m.FindWrite(reported.id)
	switch {
	case result.State == "":
		reported.isRefused = true
		m.requiref(reported.applied == nil && reported.state == "", "call %d returns no write, although it has one", reported.number)
	case commitErr != nil && status.State == outbox.Pending:
		m.recordReport(reported, &status)
	default:
		m.requiref(result.State != outbox.Pending || (found && errors.Is(result.Err, clienterror.ErrUnknownOutcome)), "call %d returns a pending write that is not in the outbox", reported.number)
		m.recordReport(reported, &result.Status)
	}
}

func (m *model) recordReport(reported *operation, status *outbox.Status) {
	if reported.state != status.State {
		m.tracef("write %d is %s with version %d: %v", reported.number, status.State, status.Write.Version, status.Problem)
	}
	switch reported.state = status.State; status.State {
	case outbox.Failed:
		reported.isRefused = true
		m.requiref(reported.applied == nil, "write %d is reported as failed, but was applied", reported.number)
		m.requiref(m.isOnBackup || m.mayFail(reported, status), "write %d fails without a cause other than the client's own writes", reported.number)
	case outbox.Receipted, outbox.Saved:
		m.requiref(reported.applied != nil && *reported.applied == status.Write, "write %d is %s, but not in the log", reported.number, status.State)
	case outbox.Superseded:
		if prunedVersion := m.prunedVersions[reported.Key]; status.Write.Version > prunedVersion {
			m.supersededWithoutPruningErr = fmt.Errorf("seed %d: version %d is superseded, but entries are pruned only up to version %d", m.seed, status.Write.Version, prunedVersion)
		}
		firstPossibleVersion := min(status.Write.Version, cmp.Or(reported.lowestRestoredVersion, status.Write.Version))
		m.requiref(m.isOnBackup || firstPossibleVersion <= m.prunedVersions[reported.Key], "write %d is superseded, but its holder is retained", reported.number)
		m.requiref(m.isOnBackup || !reported.isSavedInEarlierLog, "write %d is superseded, but an earlier log saved it", reported.number)
	default:
	}
}

func (m *model) mayFail(failed *operation, status *outbox.Status) bool {
	return failed.isCanceled || failed.IsConditional || len(failed.Value) > modelMaxValueBytes || status.Write.RegistrationVersion < m.getVersion(registrationKey) ||
		slices.ContainsFunc(m.log[failed.Key], func(holder protocol.Write) bool { return m.findOperation(holder.OperationID) == nil })
}

func (m *model) checkOutcomes() {
	for _, checked := range m.operations {
		if checked.state == outbox.Withdrawn && checked.IsConditional && checked.lowestRestoredVersion > 0 && !checked.isCanceled {
			m.inspectWithdrawn(checked.Key)
			_ = m.commit()
		}
		if status, found := m.FindWrite(checked.id); found {
			m.recordReport(checked, &status)
		}
		m.requiref(checked.state != outbox.Pending, "write %d has no outcome", checked.number)
		m.requiref(checked.state != outbox.Withdrawn || checked.isCanceled || len(checked.Value) > modelMaxValueBytes, "write %d is withdrawn because of another write", checked.number)
	}
}

// checkCancellationsOnBackup restores records, and cancels each of its pending writes that has applied since.
func (m *model) checkCancellationsOnBackup(records map[uint64][]byte) {
	m.records = records
	for _, canceled := range m.operations {
		if canceled.applied != nil {
			m.restart()
			status, _ := m.Withdraw(canceled.id)
			m.requiref(status.State != outbox.Failed, "the cancellation of write %d fails it on a backup, but it was applied", canceled.number)
		}
	}
}

// storeBackup is a copy of the store from any time, also during a call.
type storeBackup struct {
	records    map[uint64][]byte
	generation int
}

// checkReportsOnBackup restores backup, and cancels its writes at random times while it resends them.
func (m *model) checkReportsOnBackup(backup storeBackup) {
	m.tracef("restored backup")
	m.records, m.isOnBackup = maps.Clone(backup.records), true
	if m.restart(); backup.generation != m.generation {
		m.StartSuccessorLog(m.getLog())
	}
	for range 40 {
		m.now += time.Second
		m.advanceDriver(m.drivers[0])
		for _, canceled := range m.operations {
			if status, _ := m.FindWrite(canceled.id); status.State == outbox.Pending && m.random.IntN(12) == 0 {
				if m.cancel(canceled); m.random.IntN(2) == 0 {
					m.inspectWithdrawn(canceled.Key)
				}
			}
		}
		_ = m.commit()
	}
}

// inspectWithdrawn does the read with which package client ends a cancellation.
func (m *model) inspectWithdrawn(key string) {
	if m.getVersion(key) > 0 {
		m.inspectRecord(&m.log[key][m.getVersion(key)-1])
	}
	m.FailRevoked(key, m.getVersion(key), m.getVersion(registrationKey))
	m.SupersedeWithdrawn(key, m.getVersion(key))
}

// checkLossyMigration starts a successor without the client's writes, in which another client's pruned entries have their versions.
func (m *model) checkLossyMigration() {
	m.tracef("successor log without the unsaved writes")
	for _, lost := range m.operations {
		if lost.state == outbox.Receipted {
			lost.applied, lost.isSavedInEarlierLog = nil, false
		}
	}
	for _, key := range modelKeys {
		m.prunedVersions[key], m.log[key] = m.getVersion(key), nil
		for version := range m.prunedVersions[key] + 1 {
			m.log[key] = append(m.log[key], protocol.Write{Key: key, Version: version + 1, Tombstone: true})
		}
	}
	m.generation, m.received = m.generation+1, nil
	m.StartSuccessorLog(m.getLog())
	_ = m.commit()
	m.drain()
	m.checkOutcomes()
}

// checkWriteAfterPruning writes a key whose cached version is old, and whose next version is pruned.
func (m *model) checkWriteAfterPruning() {
	key := modelKeys[0]
	m.restart()
	m.ObserveVersion(key, m.getVersion(key), m.now)
	for range 2 {
		next := &operation{Mutation: outbox.Mutation{Key: key}, number: len(m.operations)}
		d := &driver{call: m.Submit([]outbox.Mutation{next.Mutation}, m.now), operations: []*operation{next}}
		m.operations, m.drivers = append(m.operations, next), append(m.drivers, d)
		for stepCount := 0; stepCount < 100 && slices.Contains(m.drivers, d); stepCount++ {
			m.now += 100 * time.Millisecond
			m.advanceDriver(d)
		}
		m.requiref(next.state == outbox.Receipted, "write %d is %s without a fault", next.number, next.state)
		for range 2 {
			m.log[key] = append(m.log[key], protocol.Write{Key: key, Version: m.getVersion(key) + 1, Tombstone: true})
		}
		m.prunedVersions[key], m.now = m.getVersion(key), m.now+5*time.Second
	}
}
