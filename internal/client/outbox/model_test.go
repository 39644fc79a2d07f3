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
		checkModelSeed(t, seed, hasNonces)
	}
}

func checkModelSeed(t *testing.T, seed uint64, hasNonces bool) {
	m := newModel(t, seed)
	m.hasNonces, m.successor = hasNonces, m.successor || hasNonces
	m.runAndCheck()
}

func TestPipelinedOutboxMatchesItsModel(t *testing.T) {
	chainedCount := 0
	for seed := range 4 * *modelSeedCount {
		chainedCount += checkPipelinedSeed(t, seed)
	}
	if chainedCount == 0 {
		t.Fatal("no write with a predecessor was applied")
	}
}

// checkPipelinedSeed returns the number of applied writes with a predecessor.
func checkPipelinedSeed(t *testing.T, seed uint64) int {
	m := newPipelinedModel(t, seed)
	m.runAndCheck()
	return m.chainedCount
}

func TestOldReadRestoresNoLowerVersion(t *testing.T) { checkModelSeed(t, 39991, false) }

func TestSuccessorLogHidesNoGapBelowAConditionalWrite(t *testing.T) { checkModelSeed(t, 37951, false) }

func TestRestartMayLoseTheResultOfASavedWrite(t *testing.T) { checkPipelinedSeed(t, 163776) }

func TestPipelinedWriteEndsOnlyWithACause(t *testing.T) {
	for _, seed := range []uint64{131551, 146657, 180396} {
		checkPipelinedSeed(t, seed)
	}
}

func newPipelinedModel(t *testing.T, seed uint64) *model {
	m := newModel(t, seed)
	m.hasNonces, m.hasFormat2, m.loss, m.limits.MaxChainRequests = true, true, m.loss && seed%3 > 0, 1+int(seed%7)/2
	m.restart()
	return m
}

func (m *model) runAndCheck() {
	var backups []storeBackup
	for index := range 250 {
		if m.runRandomEvent(); index%25 == 0 {
			backups = append(backups, storeBackup{maps.Clone(m.records), m.generation})
		}
	}
	backup := maps.Clone(m.records)
	if m.hasForcing && m.seed%4 < 3 {
		m.checkForcingWithoutProvider()
	}
	m.drain()
	m.checkOutcomes()
	if m.seed%2 == 0 {
		m.checkCancellationsOnBackup(backup)
		for _, earlier := range backups {
			m.checkReportsOnBackup(earlier)
		}
	} else {
		m.checkLossyMigration()
		m.checkWriteAfterPruning()
	}
}

// operation is one mutation, and what the application was told about it.
type operation struct {
	outbox.Mutation
	number int
	// applied is its write in the log, or nil.
	applied *protocol.Write
	// lastVersion is the key's version at the last step of its call.
	lastVersion uint64
	// state is the latest one reported. isRefused says that a report promised that it never applies.
	state                                outbox.State
	isRefused, isCanceled, isReplacement bool
	// hasListedReceipt says that it was last listed with a receipt. hasLostCaller says that a restart has then ended its running call.
	hasListedReceipt, hasLostCaller bool
	// blocksDeletion says that it was withdrawn for lack of space.
	blocksDeletion bool
	// isSavedInEarlierLog says that the store had its receipt at a migration, and that the old log saved it.
	isSavedInEarlierLog bool
	// mayRegress says that a migration may have lost its receipt since the latest report.
	mayRegress bool
	// isConfirmed says that a report showed a confirmed receipt, and that no migration has lost confirmed writes since.
	isConfirmed bool
	// lowestRestoredVersion is the lowest version that it may hold if the store of the latest restart is a backup, or 0.
	lowestRestoredVersion uint64
	// shownVersion is the key's version when the members last answered about it. wasRecordExpendable
	// says that the record was then a tombstone, or that the caller of a later unconditional write was waiting.
	shownVersion        uint64
	wasRecordExpendable bool
	// precedesCopy says that a later deletion of its key has had a forced copy.
	precedesCopy bool
	// hadCopy says that the deletion itself has had one.
	hadCopy bool
	// claimedVersion is the (f+1)th largest claim in the last quorum that answered its waiting caller before it had a copy.
	claimedVersion uint64
}

// modelCall is a call of the outbox.
type modelCall struct {
	id         outbox.CallID
	operations []*operation
	// canceled is the target of a cancellation, or nil.
	canceled *operation
	// advance runs the next phase of the running request. It is nil between requests.
	advance   func()
	isAborted bool
}

// faults are the kinds of event that one seed uses.
type faults struct {
	loss, refusal, forgery, otherWriter, rotation, storeError, pruning, successor, missingKey bool
}

type model struct {
	testDriver
	faults
	modelServer
	modelMembers
	limits                outbox.Limits
	seed                  uint64
	random                *rand.Rand
	trace                 []string
	isHealthy             bool
	hasNonces, hasFormat2 bool
	// isOnBackup says that the client runs on a restored store, and that the log no longer changes.
	isOnBackup bool
	// supersededWithoutPruningErr names a write that was superseded although the entry of its latest version was not pruned.
	supersededWithoutPruningErr error

	signer protocol.PublicKey
	// calls starts with the background call.
	calls      []*modelCall
	operations []*operation
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{testDriver: newTestDriver(t), limits: outbox.DefaultLimits(), seed: seed, random: rand.New(rand.NewPCG(seed, 0))}
	m.onEffects, m.limits.MinVersionSkip = m.recordEffects, 12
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
	case m.hasForcing && m.runForcingEvent(key):
		m.isSignerFailing = m.drawFault(m.missingKey, 4) && m.recorder == nil // A trace has no failures of its signer.
	case m.drawFault(m.signer != protocol.PublicKey{} && len(m.calls) < 4, 8), m.drawFault(m.signer != protocol.PublicKey{} && m.hasFormat2 && len(m.calls) < 6, 8):
		m.submit(key)
	case m.drawFault(len(m.operations) > 0, 25):
		m.cancel(m.operations[max(0, len(m.operations)-1-m.random.IntN(4))])
	case m.drawFault(true, 50):
		m.restart()
	case m.drawFault(m.otherWriter, 20):
		m.tracef("another client writes %s version %d", key, m.getVersion(key)+1)
		m.log[key] = append(m.log[key], protocol.Write{Key: key, Version: m.getVersion(key) + 1, Tombstone: true, Binding: m.getLog().Binding})
	case m.drawFault(len(m.received) > 0, 15):
		m.applyWrite(m.received[max(0, len(m.received)-1-m.random.IntN(6))])
	case m.drawFault(m.rotation, 100):
		m.rotateKey()
	case m.drawFault(m.pruning, 30):
		m.prunedVersions[key] = m.getVersion(key)
	case m.drawFault(m.successor, 100):
		m.tracef("successor log")
		m.applyHeldCopies()
		for _, key := range modelKeys {
			m.prunedVersions[key] = m.getVersion(key)
		}
		if m.generation%2 == 0 {
			m.saveReceiptedWrites()
		}
		m.generation++
		m.replaceLog(m.hasNonces && m.random.IntN(2) == 0)
	case m.drawFault(true, 40):
		progress := outbox.Progress{SavedSize: 2, ConsistentSize: 2 * m.random.Uint64N(2)}
		for listed := range m.ListWrites() {
			if listed.State == outbox.Receipted && listed.Receipt.Log == m.getLog().ID {
				progress.SavedReceipts = append(progress.SavedReceipts, listed.Receipt)
			}
		}
		m.handle(progress)
	default:
		m.advanceCall(m.calls[m.random.IntN(len(m.calls))])
	}
	if m.random.IntN(4) > 0 {
		_ = m.tryCommit()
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

func (m *model) getLog() outbox.Log {
	log := newLog(uint64(m.generation), m.hasNonces)
	if m.hasFormat2 {
		log.Binding.Nonce += format2Nonce
	}
	return log
}

// replaceLog commits at once, because a driver stores its log together with the outbox's changes.
func (m *model) replaceLog(keepsConfirmedWrites bool) {
	m.commit()
	for _, earlier := range m.operations {
		earlier.isConfirmed = earlier.isConfirmed && keepsConfirmedWrites
		earlier.mayRegress = earlier.state == outbox.Receipted && !earlier.isConfirmed
	}
	m.handle(outbox.LogReplaced{Log: m.getLog(), KeepsConfirmedWrites: keepsConfirmedWrites})
	m.commit()
	for _, earlier := range m.operations {
		earlier.mayRegress = false
	}
}

func (m *model) rotateKey() {
	version := m.getVersion(registrationKey) + 1
	m.publisherKey = protocol.PublicKey{byte(version/3 + 1)} // The owner may register the same key again.
	m.log[registrationKey] = append(m.log[registrationKey], protocol.Write{Key: registrationKey, Version: version, ValueHash: protocol.Hash(m.publisherKey)})
	m.tracef("rotation")
}

// restart loses everything that is not committed.
func (m *model) restart() {
	if m.signer = m.publisherKey; m.drawFault(m.missingKey, 2) {
		m.signer = protocol.PublicKey{}
	}
	m.tracef("restart, with key %d", m.signer[0])
	for _, call := range m.calls {
		for _, awaited := range call.operations {
			awaited.hasLostCaller = awaited.hasListedReceipt
		}
	}
	m.calls, m.rounds, m.forcingWakeAt = []*modelCall{{id: outbox.Background}}, nil, 0
	for _, record := range m.listRecords() {
		// The application may see a receipt before it is stored.
		restored := m.findOperation(record.Write.OperationID)
		restored.hasLostCaller = false
		m.requiref(m.isOnBackup || restored.state == record.State || slices.Contains(laterStates[restored.state], record.State),
			"a restart moves write %d back from %s to %s", restored.number, restored.state, record.State)
		if restored.state, restored.isConfirmed = record.State, record.State == outbox.Receipted && record.IsConfirmed; record.State == outbox.Pending || record.State == outbox.Withdrawn {
			lowestVersion := record.Write.Version
			if record.IsQueued && record.IsUnconditional {
				lowestVersion = record.KnownVersion + 1
			}
			restored.lowestRestoredVersion = min(lowestVersion, cmp.Or(record.CopyVersions.First, lowestVersion))
		}
	}
	m.open(outbox.Config{Limits: m.limits, Log: m.getLog(), Signer: m.signer, SignerHash: protocol.Hash(m.signer), HasStore: true, ForcesDeletions: m.hasForcing})
}

// tryCommit fails before or after it has changed the store, or succeeds.
func (m *model) tryCommit() (err error) {
	if m.drawFault(m.storeError && m.hasUncommitted(), 4) {
		if err = errStore; m.random.IntN(4) == 0 {
			m.writeStore()
		}
		m.handle(outbox.CommitFailed{Err: err, AbsentSequences: slices.DeleteFunc(m.ListUnstored(), func(sequence uint64) bool { return m.records[sequence] != nil })})
		return err
	}
	m.commit()
	for listed := range m.ListWrites() {
		m.recordReport(m.findOperation(listed.Write.OperationID), listed)
	}
	return nil
}

func (m *model) recordEffects(effects *outbox.Effects) {
	for index, report := range effects.Reports {
		m.recordReport(m.findOperation(report.Write.OperationID), &effects.Reports[index])
	}
	m.isForcingAwake = m.isForcingAwake || effects.WakesForcing
	for _, stored := range effects.Stored {
		if stored.ForcedCopy != nil {
			m.findOperation(stored.Write.OperationID).hadCopy = true
		}
		for _, earlier := range m.operations[:m.findOperation(stored.Write.OperationID).number] {
			earlier.precedesCopy = earlier.precedesCopy || (stored.ForcedCopy != nil && earlier.Key == stored.Write.Key)
		}
	}
	for _, call := range m.calls {
		call.isAborted = call.isAborted || slices.Contains(effects.Aborted, call.id)
	}
	// A listing is ahead of the reports, and must be true too.
	for listed := range m.ListWrites() {
		own := m.findOperation(listed.Write.OperationID)
		m.checkStatus(own, listed)
		own.hasListedReceipt = listed.State == outbox.Receipted || listed.State == outbox.Saved
	}
}

func (m *model) findOperation(id protocol.OperationID) *operation {
	for _, candidate := range m.operations {
		if candidate.OperationID == id {
			return candidate
		}
	}
	return nil
}

func (m *model) addOperation(key string) *operation {
	added := &operation{Mutation: outbox.Mutation{OperationID: m.createOperationID(), Key: key}, number: len(m.operations), lastVersion: m.getVersion(key)}
	m.operations = append(m.operations, added)
	return added
}

func (m *model) startCall(operations ...*operation) *modelCall {
	call := &modelCall{id: m.createCallID(), operations: operations}
	submit := outbox.Submit{Call: call.id, RequiresConfirmation: m.random.IntN(2) == 0}
	for _, next := range operations {
		m.tracef("call %d: %s, %d bytes, conditional %t on %d", next.number, next.Key, len(next.Value), next.IsConditional, next.ExpectedVersion)
		submit.Mutations = append(submit.Mutations, next.Mutation)
	}
	m.calls = append(m.calls, call)
	m.handle(submit)
	return call
}

func (m *model) submit(key string) {
	keys := []string{key}
	if m.random.IntN(5) == 0 {
		keys = modelKeys
	}
	var operations []*operation
	for _, key := range keys {
		next := m.addOperation(key)
		if m.random.IntN(3) > 0 && (!m.hasForcing || m.random.IntN(4) > 0) {
			if next.Value = fmt.Append(nil, next.number); m.drawFault(m.refusal, 4) {
				next.Value = append(next.Value, make([]byte, modelMaxValueBytes)...)
			}
			next.ValueHash = protocol.Hash{byte(next.number + 1)}
		}
		if m.random.IntN(5) == 0 {
			next.IsConditional, next.ExpectedVersion = true, []uint64{0, m.getVersion(key), m.getVersion(key) + 1}[m.random.IntN(3)]
		}
		operations = append(operations, next)
	}
	m.startCall(operations...)
}

func (m *model) cancel(canceled *operation) *modelCall {
	if canceled.state == "" {
		return nil
	}
	replacement := m.addOperation(canceled.Key)
	m.tracef("cancel %d, with replacement %d", canceled.number, replacement.number)
	call := &modelCall{id: m.createCallID(), operations: []*operation{replacement}, canceled: canceled}
	canceled.isCanceled, replacement.isReplacement, m.calls = true, true, append(m.calls, call)
	m.handle(outbox.Cancel{Call: call.id, OperationID: canceled.OperationID, ReplacementID: replacement.OperationID})
	return call
}

// advanceCall starts a request or runs one phase of it, in the way of package client.
func (m *model) advanceCall(call *modelCall) {
	for _, running := range call.operations {
		running.lastVersion = m.getVersion(running.Key)
	}
	if advance := call.advance; advance != nil {
		call.advance = nil
		advance()
		return
	}
	if call.id != outbox.Background && (m.drawFault(m.loss, 8) || m.drawFault(call.canceled != nil, 4)) {
		m.handle(outbox.Detach{Call: call.id, Cause: errTimeout, AwaitsForcing: m.drawFault(m.hasForcing, 2)})
	}
	call.isAborted = false
	polled := m.handle(outbox.Poll{Call: call.id})
	switch request, err := polled.Request, m.tryCommit(); {
	case polled.IsDone && call.id != outbox.Background:
		m.calls = slices.DeleteFunc(m.calls, func(other *modelCall) bool { return other == call })
		for index, result := range m.handle(outbox.Collect{Call: call.id, CommitErr: err}).Results {
			m.checkResult(call, call.operations[index], &result)
		}
	case request == nil:
	case m.isProviderSilent:
		call.advance = func() { m.handle(outbox.RequestFailed{Call: call.id, Err: errTimeout}) }
	case request.Kind != outbox.Send:
		call.advance = func() { m.serveRead(call, request) }
	case err != nil:
		m.handle(outbox.RequestFailed{Call: call.id, Err: err})
	default:
		call.advance = func() { m.serveWrites(call, request) }
	}
}

func (m *model) finishCall(call *modelCall) {
	for stepCount := 0; stepCount < 100 && slices.Contains(m.calls, call); stepCount++ {
		m.now += 100 * time.Millisecond
		m.advanceCall(call)
	}
}

// drain ends the faults, and runs a client with the signing key until it has nothing to send. The server then replays all that it has received.
func (m *model) drain() {
	if m.isHealthy = true; m.signer == (protocol.PublicKey{}) || m.random.IntN(2) == 0 {
		m.restart()
	}
	m.tracef("no more faults")
	m.isProviderSilent, m.isSignerFailing = false, false
	for stepCount := range 2000 {
		if m.now += time.Second; m.hasForcing {
			for range 8 {
				m.advanceForcing()
			}
			if m.applyHeldCopies(); stepCount == 60 {
				m.overwriteBlockedKeys()
			}
		}
		for _, call := range slices.Clone(m.calls) {
			m.advanceCall(call)
		}
		if len(m.calls) == 1 && m.calls[0].advance == nil && !slices.ContainsFunc(slices.Collect(m.ListWrites()), awaitsRequest) {
			break
		}
	}
	_ = m.tryCommit()
	m.requiref(len(m.calls) == 1, "%d calls never end", len(m.calls)-1)
	for _, write := range m.received {
		m.applyWrite(write)
	}
}

func awaitsRequest(status *outbox.Status) bool {
	return status.State == outbox.Pending || (status.IsStopped && status.IsQueued)
}

func (m *model) checkResult(call *modelCall, reported *operation, result *outbox.Result) {
	m.tracef("call %d returns %q version %d: %v", reported.number, result.State, result.Write.Version, result.Err)
	_, isFound := m.FindWrite(reported.OperationID)
	switch isUnknown := errors.Is(result.Err, clienterror.ErrUnknownOutcome); {
	case call.canceled != nil:
		m.requiref(result.Err != nil || result.State == outbox.Failed, "the cancellation of write %d succeeds in state %q", call.canceled.number, result.State)
		m.checkStatus(call.canceled, &result.Status)
	case result.State == "" && !isUnknown:
		reported.isRefused = true
		m.requiref(reported.applied == nil && reported.state == "", "call %d returns no write, although it has one", reported.number)
	default:
		m.requiref(result.State != outbox.Pending || (isFound && isUnknown), "call %d returns a pending write that is not in the outbox", reported.number)
		m.requiref(result.Err == nil || isUnknown || errors.Is(result.Err, outbox.ErrWithdrawn) || result.State == outbox.Failed,
			"call %d returns a definite error for a write that is %s", reported.number, result.State)
		m.checkStatus(reported, &result.Status)
	}
}

// laterStates has the states that may follow each state, besides itself.
var laterStates = map[outbox.State][]outbox.State{
	"":               outbox.StoredStates,
	outbox.Pending:   outbox.StoredStates,
	outbox.Withdrawn: {outbox.Receipted, outbox.Saved, outbox.Failed, outbox.Superseded},
	outbox.Receipted: {outbox.Saved, outbox.Dropped},
}

// recordReport takes a stored state.
func (m *model) recordReport(reported *operation, status *outbox.Status) {
	if reported.state != status.State {
		m.tracef("write %d is %s with version %d: %v", reported.number, status.State, status.Write.Version, status.Problem)
		m.requiref(slices.Contains(laterStates[reported.state], status.State) || (reported.mayRegress && status.State == outbox.Pending),
			"write %d moves back from %s to %s", reported.number, reported.state, status.State)
	}
	reported.state, reported.isConfirmed = status.State, reported.isConfirmed || (status.State == outbox.Receipted && status.IsConfirmed)
	m.checkStatus(reported, status)
}

func (m *model) checkStatus(reported *operation, status *outbox.Status) {
	switch status.State {
	case outbox.Withdrawn:
		reported.blocksDeletion = reported.blocksDeletion || (m.hasLowDisks && len(reported.Value) > modelMaxValueBytes)
	case outbox.Failed:
		reported.isRefused = true
		m.requiref(reported.applied == nil, "write %d is reported as failed, but was applied", reported.number)
		m.requiref(m.isOnBackup || m.mayFail(reported, status), "write %d fails without a cause other than the client's own writes", reported.number)
	case outbox.Receipted, outbox.Saved:
		m.requiref(reported.applied != nil && *reported.applied == status.Write, "write %d is %s, but not in the log", reported.number, status.State)
	case outbox.Superseded:
		m.requiref(m.isOnBackup || !reported.isSavedInEarlierLog, "write %d is superseded, but an earlier log saved it", reported.number)
		// Its ordinary signature is invalid, and its copy may still replace the record.
		if status.HasForcedCopy && m.mayAbandonCopy(reported, status) {
			return
		}
		if prunedVersion := m.prunedVersions[reported.Key]; status.Write.Version > prunedVersion {
			m.supersededWithoutPruningErr = fmt.Errorf("seed %d: version %d is superseded, but entries are pruned only up to version %d", m.seed, status.Write.Version, prunedVersion)
		}
		firstPossibleVersion := min(status.Write.Version, cmp.Or(reported.lowestRestoredVersion, status.Write.Version))
		if m.hasForcing { // A deletion moves up to the limit of its copy, also while a chained signature below that is undecided.
			for _, sent := range m.received {
				if sent.OperationID == reported.OperationID && !sent.Predecessor.IsZero() && reported.hadCopy {
					firstPossibleVersion = min(firstPossibleVersion, sent.Version)
				}
			}
		}
		if reported.lowestRestoredVersion > 0 && status.IsUnconditional && status.Write.Binding.Nonce != m.getLog().Binding.Nonce {
			firstPossibleVersion = min(firstPossibleVersion, status.KnownVersion+1) // In a successor, a sent write can move down too.
		}
		m.requiref(m.isOnBackup || firstPossibleVersion <= m.prunedVersions[reported.Key], "write %d is superseded, but its holder is retained", reported.number)
	default:
	}
}

func (m *model) mayAbandonCopy(deletion *operation, status *outbox.Status) bool {
	// The copy was signed for a version below the client's own earlier write, which has left the store and holds the limit. No caller waits for a retry.
	if written := m.log[deletion.Key]; !m.isRunning(deletion) && deletion.claimedVersion > 0 &&
		deletion.claimedVersion < status.Write.Version && status.Write.Version <= uint64(len(written)) {
		if holder := m.findOperation(written[status.Write.Version-1].OperationID); holder != nil && holder.state == outbox.Saved && holder.number < deletion.number {
			return true
		}
	}
	return deletion.precedesCopy || m.hasOtherWrite(deletion.Key) || status.Write.RegistrationVersion < m.getVersion(registrationKey)
}

func (m *model) mayFail(failed *operation, status *outbox.Status) bool {
	return failed.precedesCopy || failed.isCanceled || failed.isReplacement || failed.IsConditional || len(failed.Value) > modelMaxValueBytes || status.Write.RegistrationVersion < m.getVersion(registrationKey) ||
		status.Write.Signer != m.publisherKey || m.hasOtherWrite(failed.Key)
}

func (m *model) hasOtherWrite(key string) bool {
	return slices.ContainsFunc(m.log[key], func(holder protocol.Write) bool { return m.findOperation(holder.OperationID) == nil })
}

func (m *model) checkOutcomes() {
	for _, checked := range m.operations {
		if status, isFound := m.FindWrite(checked.OperationID); isFound {
			m.recordReport(checked, &status)
		}
		// A restart ends the call that would have returned the receipt of a write that is saved and removed.
		m.requiref(checked.state != outbox.Pending || checked.hasLostCaller, "write %d has no outcome", checked.number)
		m.requiref(checked.state != outbox.Withdrawn || checked.isCanceled || checked.precedesCopy || len(checked.Value) > modelMaxValueBytes, "write %d is withdrawn because of another write", checked.number)
	}
}

// checkCancellationsOnBackup restores records, and cancels each of its pending writes that has applied since.
func (m *model) checkCancellationsOnBackup(records map[uint64][]byte) {
	m.isOnBackup = true
	for _, canceled := range m.operations {
		if canceled.applied != nil {
			m.records = maps.Clone(records)
			m.restart()
			status := m.withdraw(canceled.OperationID)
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
		m.replaceLog(false)
	}
	for range 40 {
		m.now += time.Second
		for index := 0; index < 4 && m.hasForcing; index++ {
			m.advanceForcing()
		}
		for _, call := range slices.Clone(m.calls) {
			m.advanceCall(call)
		}
		for _, canceled := range m.operations {
			if status, _ := m.FindWrite(canceled.OperationID); status.State == outbox.Pending && m.random.IntN(12) == 0 {
				if m.random.IntN(2) == 0 {
					m.cancel(canceled)
				} else {
					m.withdraw(canceled.OperationID)
				}
			}
		}
		_ = m.tryCommit()
	}
	for _, write := range m.received {
		m.applyWrite(write)
	}
}

// checkLossyMigration starts a successor without the client's writes, in which another client's pruned entries have their versions.
func (m *model) checkLossyMigration() {
	m.tracef("successor log without the unsaved writes")
	m.generation, m.received, m.heldCopies = m.generation+1, nil, nil
	m.replaceLog(false)
	for _, lost := range m.operations {
		if lost.state == outbox.Pending {
			lost.applied, lost.isSavedInEarlierLog = nil, false
		}
	}
	for _, key := range modelKeys {
		m.prunedVersions[key], m.log[key] = m.getVersion(key), nil
		for version := range m.prunedVersions[key] + 1 {
			m.log[key] = append(m.log[key], protocol.Write{Key: key, Version: version + 1, Tombstone: true})
		}
	}
	m.drain()
	m.checkOutcomes()
}

// checkWriteAfterPruning writes a key whose cached version is old, and whose next version is pruned.
func (m *model) checkWriteAfterPruning() {
	key, maxAge := modelKeys[0], 5*time.Second
	if m.hasFormat2 {
		maxAge = 10 * time.Minute
	}
	m.restart()
	m.handle(outbox.VersionRead{Key: key, Version: m.getVersion(key)})
	for range 2 {
		next := m.addOperation(key)
		m.finishCall(m.startCall(next))
		m.requiref(next.state == outbox.Receipted, "write %d is %s without a fault", next.number, next.state)
		for range 2 {
			m.log[key] = append(m.log[key], protocol.Write{Key: key, Version: m.getVersion(key) + 1, Tombstone: true})
		}
		m.prunedVersions[key], m.now = m.getVersion(key), m.now+maxAge
	}
}
