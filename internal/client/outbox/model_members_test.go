package outbox_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

const modelQuorum = 3

var firstForcingSeed = flag.Uint64("first-forcing-seed", 0, "first seed of TestForcingOutboxMatchesItsModel")

// modelMembers is the aggregators' side of the model. Of its four members, one may be faulty, and one may lag.
type modelMembers struct {
	hasForcing bool
	// rounds has the next phase of each running round.
	rounds []func()
	// heldCopies are those that a quorum has acknowledged. The provider gets every offered copy, and may apply it at any time.
	heldCopies []protocol.Write
	// isForcingAwake and forcingWakeAt are what the core has asked its driver for.
	isForcingAwake bool
	forcingWakeAt  time.Duration
	// isProviderSilent fails every read and send.
	isProviderSilent bool
	forcedCount      int
}

func TestForcingOutboxMatchesItsModel(t *testing.T) {
	forcedCount := 0
	for offset := range 4 * *modelSeedCount {
		forcedCount += checkForcingSeed(t, *firstForcingSeed+offset)
	}
	if t.Logf("%d forced copies have applied", forcedCount); forcedCount == 0 {
		t.Fail()
	}
}

func TestForcingOutboxMatchesItsModelOnLowDisks(t *testing.T) {
	for offset := range *modelSeedCount {
		m := newForcingModel(t, *firstForcingSeed+offset)
		m.hasLowDisks, m.refusal = true, true
		for range 250 {
			m.runRandomEvent()
		}
		m.drain()
		m.checkOutcomes()
	}
}

// Each of these seeds has found a bug.
func TestForcingRegressionSeeds(t *testing.T) {
	for _, seed := range []uint64{4566, 13614, 26458, 39751, 43454, 72177, 85156, 1012761} {
		checkForcingSeed(t, seed)
	}
}

// checkForcingSeed returns the number of applied copies.
func checkForcingSeed(t *testing.T, seed uint64) int {
	m := newForcingModel(t, seed)
	m.runAndCheck()
	return m.forcedCount
}

func newForcingModel(t *testing.T, seed uint64) *model {
	m := newModel(t, seed)
	m.hasForcing, m.hasNonces, m.hasFormat2, m.otherWriter = true, true, true, m.otherWriter || seed%3 == 0
	m.limits.MaxForcingSlots, m.limits.ForceDelay = 1+int(seed%5), []time.Duration{time.Second, 3 * time.Second}[seed/2%2]
	m.restart()
	return m
}

// runForcingEvent reports whether it has drawn an event that concerns only forced deletions.
func (m *model) runForcingEvent(key string) bool {
	switch {
	case m.drawFault(true, 3):
		m.advanceForcing()
	case m.drawFault(true, 30):
		m.isProviderSilent = !m.isProviderSilent
		m.tracef("the provider is silent: %t", m.isProviderSilent)
	case m.drawFault(m.otherWriter, 20):
		m.writeAsOtherClient(key)
	case m.drawFault(len(m.heldCopies) > 0, 15):
		m.applyWrite(m.heldCopies[m.random.IntN(len(m.heldCopies))])
	default:
		return false
	}
	return true
}

// writeAsOtherClient appends a put, a chained put or a forced deletion.
func (m *model) writeAsOtherClient(key string) {
	write := protocol.Write{Key: key, Version: m.getVersion(key) + 1, ValueHash: protocol.Hash{255}, Binding: m.getLog().Binding}
	switch record, kind := m.getRecord(key), m.random.IntN(6); {
	case record == nil:
	case kind == 0:
		write.Tombstone, write.ValueHash, write.IsForced, write.ReplacedVersion, write.Version = true, protocol.Hash{}, true, record.Version, write.Version+m.random.Uint64N(30)
	case kind == 1 && m.findOperation(record.OperationID) == nil:
		write.SetPredecessor(record)
	}
	m.tracef("another client writes %s version %d, forced %t, depth %d", key, write.Version, write.IsForced, write.ChainDepth)
	m.appendWrite(write)
}

// advanceForcing runs one phase of a round, or polls if the core has asked for that.
func (m *model) advanceForcing() {
	if isDue := m.isForcingAwake || (m.forcingWakeAt != 0 && m.forcingWakeAt <= m.now); isDue && (len(m.rounds) == 0 || m.random.IntN(2) == 0) {
		m.isForcingAwake = false
		polled := m.handle(outbox.PollForcing{})
		m.forcingWakeAt = polled.WakeAt
		for _, round := range polled.Rounds {
			m.startRound(round)
		}
	} else if len(m.rounds) > 0 {
		index := m.random.IntN(len(m.rounds))
		advance := m.rounds[index]
		m.rounds = slices.Delete(m.rounds, index, index+1)
		advance()
	}
}

func (m *model) startRound(round outbox.ForceRound) {
	deletion, generation := m.findOperation(round.Deletion), m.generation
	if round.Copy != nil {
		m.tracef("the copy of %d is offered as version %d, with limit %d", deletion.number, round.Copy.Version, round.Copy.MaxChainStart)
		m.checkOffer(deletion, round.Copy)
		m.received = append(m.received, *round.Copy)
	}
	m.rounds = append(m.rounds, func() {
		// A small skip lets ordinary writes reach the version of a copy.
		answer := outbox.ForceAnswered{Deletion: round.Deletion, Quorum: modelQuorum, VersionSkip: m.limits.MinVersionSkip + m.random.Uint64N(8)}
		shownVersion, isTombstone := m.getVersion(round.Key), m.getRecord(round.Key) != nil && m.getRecord(round.Key).Tombstone
		if generation == m.generation {
			answer.Responses = m.answerRound(&round)
		}
		m.rounds = append(m.rounds, func() {
			m.tracef("the members answer %d about version %d: %+v", deletion.number, round.Version, listKeyVersions(answer.Responses))
			if deletion.shownVersion = shownVersion; m.isRunning(deletion) {
				for _, follower := range m.operations[deletion.number:] { // The later writes replace the deletion, whatever that replaces.
					if follower.Key == round.Key {
						follower.lastVersion = m.getVersion(round.Key)
					}
				}
			}
			if versions := slices.Sorted(slices.Values(listKeyVersions(answer.Responses))); len(versions) >= modelQuorum && m.isRunning(deletion) && !deletion.hadCopy {
				deletion.claimedVersion = versions[len(versions)-1-modelQuorum/2]
			}
			deletion.wasRecordExpendable = isTombstone || m.hasRunningOverwrite(deletion)
			m.handle(answer)
		})
	})
}

func listKeyVersions(responses []protocol.ForceResponse) (versions []uint64) {
	for index := range responses {
		versions = append(versions, responses[index].Version)
	}
	return versions
}

func (m *model) answerRound(round *outbox.ForceRound) (responses []protocol.ForceResponse) {
	for member := range 4 {
		written := m.log[round.Key]
		// Each member of a successor starts with its initial state.
		if member == 1 && uint64(len(written)) > m.prunedVersions[round.Key] && m.drawFault(m.loss, 4) {
			written = written[:written[len(written)-1].GetPreviousVersion()]
		}
		response := m.answerAsMember(round, written)
		if member == 0 && m.drawFault(m.forgery, 2) {
			response = protocol.ForceResponse{HasOperation: m.random.IntN(2) == 0, IsAcknowledged: m.random.IntN(2) == 0, KeyState: protocol.KeyState{
				Version: m.random.Uint64N(3) * response.Version, IsTombstone: m.random.IntN(2) == 0, WriteNonce: m.random.Uint64N(2) * response.WriteNonce,
			}}
		}
		if !m.drawFault(m.loss, 8) {
			responses = append(responses, response)
		}
	}
	if round.Copy != nil && m.isCopyValid(round.Copy, m.getRecord(round.Key)) && len(responses) >= modelQuorum && !slices.Contains(m.heldCopies, *round.Copy) {
		m.heldCopies = append(m.heldCopies, *round.Copy)
	}
	return responses
}

func (m *model) answerAsMember(round *outbox.ForceRound, written []protocol.Write) (response protocol.ForceResponse) {
	response.RegistrationVersion, response.WriteNonce = m.getVersion(registrationKey), m.getLog().Binding.Nonce
	if len(written) == 0 {
		return response
	}
	record := &written[len(written)-1]
	response.Version, response.IsTombstone, response.IsAcknowledged = record.Version, record.Tombstone, round.Copy != nil && m.isCopyValid(round.Copy, record)
	if version := round.Version; 0 < version && version <= record.Version {
		response.HasOperation = written[version-1].OperationID == round.OperationID || (version < record.Version && version <= m.prunedVersions[round.Key])
		if version == record.Version && round.Copy != nil && round.OperationID == round.Deletion && m.drawFault(true, 4) {
			response.HasOperation = true // The record is not signed yet.
		}
	}
	return response
}

func (m *model) isCopyValid(forced, record *protocol.Write) bool {
	return record != nil && record.Version < forced.Version && forced.CheckReplacedRecord(record) == nil &&
		forced.Binding.Nonce == m.getLog().Binding.Nonce && forced.RegistrationVersion == m.getVersion(registrationKey) && forced.Signer == m.publisherKey
}

func (m *model) isRunning(awaited *operation) bool {
	return slices.ContainsFunc(m.calls, func(call *modelCall) bool { return slices.Contains(call.operations, awaited) })
}

func (m *model) hasRunningOverwrite(deletion *operation) bool {
	return slices.ContainsFunc(m.operations[deletion.number+1:], func(later *operation) bool {
		return later.Key == deletion.Key && !later.IsConditional && !later.isReplacement && m.isRunning(later)
	})
}

// checkOffer requires that the store has the copy, and that the client knows of no write that has followed the deletion's call.
func (m *model) checkOffer(deletion *operation, forced *protocol.Write) {
	m.requiref(slices.ContainsFunc(m.listRecords(), func(record outbox.Record) bool { return record.ForcedCopy != nil && *record.ForcedCopy == *forced }),
		"the copy of %d is offered before it is stored", deletion.number)
	m.requiref(m.isOnBackup || !deletion.isRefused, "the copy of %d is offered, although it was reported as failed", deletion.number)
	if m.isRunning(deletion) || deletion.shownVersion == 0 || deletion.shownVersion > m.getVersion(deletion.Key) || forced.Binding.Nonce != m.getLog().Binding.Nonce {
		return
	}
	shown := &m.log[deletion.Key][deletion.shownVersion-1]
	isHarmless := forced.MaxChainStart == 0 && (shown.Tombstone || deletion.wasRecordExpendable)
	m.requiref(shown.Version <= deletion.lastVersion || m.findOperation(shown.OperationID) != nil || isHarmless || !m.isCopyValid(forced, shown),
		"the copy of %d is offered over version %d, which another client wrote after its call", deletion.number, shown.Version)
}

// overwriteBlockedKeys writes each key whose unlimited copy is not offered, because another client has written the key since.
func (m *model) overwriteBlockedKeys() {
	for _, key := range modelKeys {
		if record := m.getRecord(key); record != nil && !record.Tombstone && m.findOperation(record.OperationID) == nil &&
			slices.ContainsFunc(slices.Collect(m.ListWrites()), func(status *outbox.Status) bool {
				return status.Write.Key == key && status.State == outbox.Pending && status.ForcedCopy != nil && status.ForcedCopy.MaxChainStart == 0
			}) {
			put := m.addOperation(key)
			put.Value, put.ValueHash = []byte("last"), protocol.Hash{254}
			m.startCall(put)
		}
	}
}

// applyHeldCopies is what a migration does, and an honest provider.
func (m *model) applyHeldCopies() {
	for _, held := range m.heldCopies {
		m.applyWrite(held)
	}
}

// checkForcingWithoutProvider ends all faults but the provider's silence, and requires a valid copy for each record that a pending deletion may replace.
func (m *model) checkForcingWithoutProvider() {
	m.tracef("only the members answer")
	m.isHealthy, m.isProviderSilent, m.isSignerFailing = true, true, false
	for range 150 {
		m.now += 200 * time.Millisecond
		for range 4 {
			m.advanceForcing()
		}
		for _, call := range slices.Clone(m.calls) {
			m.advanceCall(call)
		}
		_ = m.tryCommit()
	}
	for _, key := range modelKeys {
		last, isPending := m.FindLastPending(key)
		record := m.getRecord(key)
		if !isPending || !last.Write.Tombstone || last.IsReplacement || !last.IsUnconditional || last.PrecedesForcedCopy || record == nil || record.Tombstone ||
			m.signer != m.publisherKey || last.Write.Signer != m.signer || last.Write.RegistrationVersion != m.getVersion(registrationKey) || last.Write.Binding.Nonce != m.getLog().Binding.Nonce {
			continue
		}
		deletion := m.findOperation(last.Write.OperationID)
		if deletion.applied == nil && record.Version <= last.KnownVersion && record.Version <= max(last.CopyVersions.First-1, 1) && record.Version < last.Write.Version {
			m.requiref(slices.ContainsFunc(m.heldCopies, func(held protocol.Write) bool { return held.Key == key && m.isCopyValid(&held, record) }),
				"deletion %d is pending, but the members hold no valid copy for version %d", deletion.number, record.Version)
		}
	}
	m.isProviderSilent = false
}
