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
	// log has each key's writes by version. The entries up to prunedVersions are not served.
	log            map[string][]protocol.Write
	prunedVersions map[string]uint64
	received       []protocol.Write
	publisherKey   *protocol.PrivateKey
	generation     int
	// hasLowDisks refuses a large value with CodeNoSpace until the faults end, instead of with CodeTooLarge.
	hasLowDisks bool
}

func (s *modelServer) getVersion(key string) uint64 { return uint64(len(s.log[key])) }

func newModelProof(isConfirmed bool) outbox.Proof {
	return outbox.Proof{Receipt: outbox.Receipt{Index: 1}, IsConfirmed: isConfirmed}
}

// applyWrite appends write if it is valid, and checks the rules of order.
func (m *model) applyWrite(write protocol.Write) {
	if m.isOnBackup || m.getLog().CheckBinding(&write) != nil {
		return
	}
	if write.Version != m.getVersion(write.Key)+1 || write.RegistrationVersion != m.getVersion(registrationKey) {
		return
	}
	applied := m.findOperation(write.OperationID)
	m.tracef("the server applies write %d as version %d", applied.number, write.Version)
	// The outbox of another client may hold the next version, which a migration lost, and restores it over any record of an earlier origin.
	m.requiref(write.Binding == m.getLog().GetBinding(), "write %d was in no earlier log, but a lost write may replace it", applied.number)
	m.requiref(applied.applied == nil, "write %d applies twice", applied.number)
	m.requiref(!applied.isRefused, "write %d applies, although it was reported as failed", applied.number)
	for _, earlier := range m.log[write.Key] {
		if own := m.findOperation(earlier.OperationID); own != nil {
			m.requiref(own.number < applied.number, "write %d applies after write %d", applied.number, own.number)
		} else {
			m.requiref(earlier.Version <= applied.lastVersion,
				"write %d replaces version %d, which another client wrote after its call", applied.number, earlier.Version)
		}
	}
	applied.applied, m.log[write.Key] = &write, append(m.log[write.Key], write)
	m.requiref(!applied.IsConditional || write.Version == applied.ExpectedVersion+1, "write %d ignores its condition", applied.number)
}

func (m *model) serveRead(d *driver, step *outbox.Step) {
	records, generation := map[string]*protocol.Write{}, m.generation
	for _, key := range step.Keys {
		if records[key] = nil; m.getVersion(key) > 0 {
			records[key] = &m.log[key][m.getVersion(key)-1]
		}
	}
	d.advance = func() error {
		if m.drawFault(m.loss, 6) || generation != m.generation {
			m.FinishRead(step, nil, m.now)
			return errTimeout
		}
		for _, key := range step.Keys {
			m.tracef("read of %s: version %d, inspecting %t", key, records[key].GetVersion(), step.IsInspecting())
			if records[key] == nil || !step.IsInspecting() {
				continue
			}
			m.inspectRecord(records[key])
		}
		m.FinishRead(step, records, m.now)
		return nil
	}
}

// inspectRecord passes the retained holders up to record, in the way of package client.
func (m *model) inspectRecord(record *protocol.Write) {
	var holders []*protocol.Write
	for _, version := range m.ListUnresolvedVersions(record.Key, record.Version) {
		if version > m.prunedVersions[record.Key] {
			holders = append(holders, &m.log[record.Key][version-1])
		}
	}
	holders = append(holders, record)
	m.MatchRetry(holders)
	proof := newModelProof(true)
	proof.IsInspected = true
	for _, holder := range holders {
		m.RecordHolder(holder, proof, m.now)
	}
	for _, previous := range m.ListPreviousReceipts(record.Key, record.Version) {
		if m.findOperation(previous.Write.OperationID).isSavedInEarlierLog {
			m.RecordSavedInPreviousLog(&previous)
		}
	}
}

func (m *model) serveWrites(d *driver, step *outbox.Step) {
	var failure error
	for _, sent := range step.Writes {
		m.tracef("write %d is sent as version %d", m.findOperation(sent.Write.OperationID).number, sent.Write.Version)
		m.requiref(sent.Write.Signature != protocol.Signature{}, "a write is sent without a signature")
		if m.received = append(m.received, sent.Write); sent.ValueBytes > modelMaxValueBytes && !m.hasLowDisks {
			failure = protocol.Errorf(protocol.CodeTooLarge, "too large")
		}
	}
	if m.hasLowDisks && !m.isHealthy && !slices.ContainsFunc(step.Writes, func(sent outbox.OutgoingWrite) bool { return sent.ValueBytes <= modelMaxValueBytes }) {
		failure = protocol.Errorf(protocol.CodeNoSpace, "no space")
	}
	if m.drawFault(m.loss, 3) {
		failure = errTimeout
	}
	isForged, generation := m.drawFault(m.forgery, 5), m.generation
	response := outbox.SendResult{Replica: "server", IsConfirmed: !isForged && !m.drawFault(m.forgery, 3)}
	if !response.IsConfirmed && m.random.IntN(2) == 0 {
		response.PolicyErr = clienterror.ErrUnconfirmed
	}
	for index := 0; index < len(step.Writes) && failure == nil; index++ {
		if step.Writes[index].ValueBytes > modelMaxValueBytes && !m.isHealthy {
			response.Results = append(response.Results, protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeNoSpace}}})
			continue
		}
		response.Results = append(response.Results, m.answerWrite(step.Writes[index].Write, isForged))
	}
	d.advance = func() error {
		if m.drawFault(m.loss, 4) || generation != m.generation {
			failure = errTimeout
		}
		if failure != nil {
			return m.FailSend(step, failure, m.now)
		}
		for _, result := range response.Results {
			if result.Holder != nil {
				m.RecordHolder(result.Holder.Entry.Write, newModelProof(response.IsConfirmed && m.random.IntN(2) == 0), m.now)
			}
		}
		d.advance = func() error { m.FinishSend(step, response); return nil }
		return nil
	}
}

// answerWrite applies write if it can. A forged answer shows another holder on a private branch.
func (m *model) answerWrite(write protocol.Write, isForged bool) protocol.WriteResult {
	if !m.drawFault(m.refusal, 6) {
		m.applyWrite(write)
	}
	refusal := protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeForbidden}}}
	holder := &protocol.Write{Key: write.Key, Version: write.Version}
	if !isForged {
		if write.Version > m.getVersion(write.Key) || write.Version <= m.prunedVersions[write.Key] || m.drawFault(m.refusal, 3) {
			return refusal
		}
		if holder = &m.log[write.Key][write.Version-1]; *holder != write && write.RegistrationVersion != m.getVersion(registrationKey) {
			return refusal
		}
	}
	return protocol.WriteResult{Holder: &protocol.IndexedEntry{Entry: protocol.Entry{Write: holder}}}
}
