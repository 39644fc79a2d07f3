package outbox_test

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	registrationKey    = protocol.RegistrationPrefix + "alice"
	modelMaxValueBytes = 100
)

// modelServer is the provider's side of the model.
type modelServer struct {
	// log has the holder of each version of each key. The entries up to prunedVersions are not served.
	log            map[string][]protocol.Write
	prunedVersions map[string]uint64
	received       []protocol.Write
	publisherKey   protocol.PublicKey
	generation     int
	// chainedCount is the number of applied writes with a predecessor.
	chainedCount int
	// hasLowDisks refuses a large value with CodeNoSpace until the faults end, instead of with CodeTooLarge.
	hasLowDisks bool
}

func (s *modelServer) getVersion(key string) uint64 { return uint64(len(s.log[key])) }

func (s *modelServer) getRecord(key string) *protocol.Write {
	if written := s.log[key]; len(written) > 0 {
		return &written[len(written)-1]
	}
	return nil
}

func (s *modelServer) appendWrite(write protocol.Write) {
	s.log[write.Key] = appendHolder(s.log[write.Key], write)
}

// applyWrite appends write if it is valid, and checks the rules of order.
func (m *model) applyWrite(write protocol.Write) {
	if write.Binding.Nonce != m.getLog().Binding.Nonce || write.RegistrationVersion != m.getVersion(registrationKey) || write.Signer != m.publisherKey {
		return
	}
	if write.SetReplacedVersion(m.getVersion(write.Key)); write.IsForced && !m.isCopyValid(&write, m.getRecord(write.Key)) {
		return
	} else if !write.IsForced && write.Version != m.getVersion(write.Key)+1 {
		return
	}
	if m.isOnBackup {
		restored := m.findOperation(write.OperationID)
		m.requiref(!m.hasForcing || !write.Tombstone || restored.applied == nil || !write.CanReplace(m.getRecord(write.Key).Hash()), "deletion %d applies again from a backup", restored.number)
		return
	}
	if !write.Predecessor.IsZero() {
		m.requiref(write.Binding.HasFormat2(), "a write of entry format 1 has a predecessor")
		if !write.CanReplace(m.log[write.Key][write.Version-2].Hash()) {
			return
		}
		m.chainedCount++
	}
	applied := m.findOperation(write.OperationID)
	m.tracef("the server applies write %d as version %d", applied.number, write.Version)
	// The outbox of another client may hold the next version, which a migration lost, and restores it over any record of an earlier origin.
	m.requiref(write.Binding == m.getLog().Binding, "write %d was in no earlier log, but a lost write may replace it", applied.number)
	m.requiref(applied.applied == nil, "write %d applies twice", applied.number)
	m.requiref(!applied.isRefused, "write %d applies, although it was reported as failed", applied.number)
	m.checkReplacedWrites(applied, &write)
	if applied.isReplacement {
		previous := append([]protocol.Write{{}}, m.log[write.Key]...)[write.Version-1]
		m.requiref(write.ValueHash == previous.ValueHash, "replacement %d changes the value", applied.number)
	}
	applied.applied = &write
	m.appendWrite(write)
	// A deletion takes the version of a put that it expects, if that is withdrawn for lack of space.
	isReleased := m.hasLowDisks && write.Tombstone && slices.ContainsFunc(m.operations[:applied.number], func(put *operation) bool {
		return put.Key == write.Key && put.blocksDeletion
	})
	m.requiref(!applied.IsConditional || write.GetPreviousVersion() == applied.ExpectedVersion || isReleased, "write %d ignores its condition", applied.number)
	m.requiref(!applied.IsConditional || write.GetPreviousVersion()+1 == write.Version || (isReleased && write.GetPreviousVersion()+1 == applied.ExpectedVersion && write.Version == applied.ExpectedVersion+1),
		"conditional write %d skips another version than its expected one", applied.number)
}

// checkReplacedWrites requires that write follows only the client's earlier writes, and those that overlap its call.
func (m *model) checkReplacedWrites(applied *operation, write *protocol.Write) {
	// A copy may replace the writes that are concurrent with its way to the log, so the client's later writes follow them too.
	coveredVersion, concurrentVersion := applied.lastVersion, write.Version
	for _, earlier := range m.log[write.Key] {
		if earlier.IsForced && m.findOperation(earlier.OperationID) != nil {
			coveredVersion = max(coveredVersion, earlier.Version)
		}
	}
	if write.IsForced {
		concurrentVersion = write.MaxChainStart
		m.forcedCount++
	}
	for _, earlier := range m.log[write.Key] {
		if own := m.findOperation(earlier.OperationID); own != nil {
			m.requiref(own.number < applied.number || own.isReplacement || applied.isReplacement, "write %d applies after write %d", applied.number, own.number)
		} else {
			m.requiref(earlier.Version <= coveredVersion || earlier.Version >= concurrentVersion,
				"write %d replaces version %d, which another client wrote after its call", applied.number, earlier.Version)
		}
	}
}

func (m *model) serveRead(call *modelCall, request *outbox.Request) {
	m.tracef("%s of %v, searching %v", request.Kind, request.Keys, request.Searches)
	finished, generation := outbox.ReadFinished{Call: call.id, Holders: listHolders(request, m.getLog(), m.log, m.prunedVersions)}, m.generation
	for _, search := range request.Searches {
		for _, previous := range search.PreviousWrites {
			if m.findOperation(previous.Write.OperationID).isSavedInEarlierLog {
				finished.SavedReceipts = append(finished.SavedReceipts, previous.PreviousReceipt)
			}
		}
	}
	call.advance = func() {
		switch {
		case m.drawFault(m.loss, 6) || (generation != m.generation && m.random.IntN(2) == 0):
			m.handle(outbox.RequestFailed{Call: call.id, Err: []error{errTimeout, clienterror.ErrUnconfirmed}[m.random.IntN(2)], IsRetryable: generation != m.generation})
		case request.Kind == outbox.FetchValue:
			m.handle(outbox.ValueFetched{Call: call.id, Value: []byte("copy"), ValueHash: finished.Holders[0].Write.ValueHash})
		default:
			m.recordOverlappingHolders(finished.Holders)
			m.handle(finished)
		}
	}
}

// recordOverlappingHolders lets each running call replace the holders of a response, also if another call made the request.
func (m *model) recordOverlappingHolders(holders []outbox.Holder) {
	for _, running := range m.calls {
		for _, awaited := range running.operations {
			for index := range holders {
				if holder := &holders[index].Write; holder.Key == awaited.Key && holder.Version <= m.getVersion(holder.Key) {
					awaited.lastVersion = max(awaited.lastVersion, holder.Version)
				}
			}
		}
	}
}

func (m *model) serveWrites(call *modelCall, request *outbox.Request) {
	if call.isAborted && m.random.IntN(2) == 0 {
		m.handle(outbox.RequestFailed{Call: call.id, Err: errTimeout})
		return
	}
	var failure error
	for _, sent := range request.Writes {
		m.tracef("write %d is sent as version %d, chained %t", m.findOperation(sent.Write.OperationID).number, sent.Write.Version, !sent.Write.Predecessor.IsZero())
		m.requiref(sent.Write.Signature != protocol.Signature{}, "a write is sent without a signature")
		if m.received = append(m.received, sent.Write); sent.ValueBytes > modelMaxValueBytes && !m.hasLowDisks {
			failure = protocol.Errorf(protocol.CodeTooLarge, "too large")
		}
	}
	if m.hasLowDisks && !m.isHealthy && !slices.ContainsFunc(request.Writes, func(sent outbox.OutgoingWrite) bool { return sent.ValueBytes <= modelMaxValueBytes }) {
		failure = protocol.Errorf(protocol.CodeNoSpace, "no space")
	}
	if m.drawFault(m.loss, 3) {
		failure = errTimeout
	}
	isForged, generation := m.drawFault(m.forgery, 5), m.generation
	finished := outbox.SendFinished{Call: call.id, IsConfirmed: !isForged && !m.drawFault(m.forgery, 3)}
	if !finished.IsConfirmed && m.random.IntN(2) == 0 {
		finished.PolicyErr = clienterror.ErrUnconfirmed
	}
	answer := outbox.SendAnswered{Call: call.id, Replica: "server", Refusals: make([]error, len(request.Writes)), IsConfirmed: finished.IsConfirmed && m.random.IntN(2) == 0}
	for index := 0; index < len(request.Writes) && failure == nil; index++ {
		if request.Writes[index].ValueBytes > modelMaxValueBytes && !m.isHealthy {
			answer.Refusals[index] = &protocol.Error{Code: protocol.CodeNoSpace}
		} else if holder := m.answerWrite(request.Writes[index].Write, isForged); holder != nil {
			answer.Holders = append(answer.Holders, outbox.Holder{Write: *holder, Receipt: newReceipt(m.getLog(), holder)})
			if written := m.log[holder.Key]; m.hasFormat2 && *holder != request.Writes[index].Write && m.getVersion(holder.Key) > holder.Version {
				answer.Holders = append(answer.Holders, outbox.Holder{Write: written[len(written)-1], Receipt: newReceipt(m.getLog(), &written[len(written)-1])})
			}
		} else {
			answer.Refusals[index] = &protocol.Error{Code: protocol.CodeForbidden}
		}
	}
	call.advance = func() {
		if m.drawFault(m.loss, 4) || generation != m.generation {
			failure = errTimeout
		}
		if failure != nil {
			m.handle(outbox.RequestFailed{Call: call.id, Err: failure, IsRetryable: generation != m.generation})
			return
		}
		m.recordOverlappingHolders(answer.Holders)
		m.handle(answer)
		call.advance = func() { m.handle(finished) }
	}
}

// answerWrite applies write if it can, and returns the holder of its version or nil for a refusal. A forged answer shows another holder on a private branch.
func (m *model) answerWrite(write protocol.Write, isForged bool) *protocol.Write {
	if !m.drawFault(m.refusal, 6) {
		m.applyWrite(write)
	}
	if isForged {
		return &protocol.Write{Key: write.Key, Version: write.Version}
	}
	if write.Version > m.getVersion(write.Key) || write.Version <= m.prunedVersions[write.Key] || m.drawFault(m.refusal, 3) {
		return nil
	}
	if holder := &m.log[write.Key][write.Version-1]; *holder == write || write.RegistrationVersion == m.getVersion(registrationKey) {
		return holder
	}
	return nil
}
