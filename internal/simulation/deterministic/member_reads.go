package deterministic

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// memberReads checks reads without the provider. It sends no message and has its own random numbers, so it changes no schedule.
// A read asks each correct member once, at a random step within maxMemberReadSteps. The faulty member repeats any claim.
type memberReads struct {
	random  *rand.Rand
	running *memberRead
	// latest is the result with the highest version.
	latest *protocol.Write
	// anchors has the distinct heads that end with the record of a result.
	anchors []protocol.TreeHead
}

const maxMemberReadSteps = 4

type memberRead struct {
	// minimumVersion is the highest that a confirmed call or an earlier read had returned at the start, or of an acknowledged forced deletion.
	minimumVersion uint64
	dueSteps       []uint64
	answers        []memberAnswer
}

type memberAnswer struct {
	member    *aggregator
	cosigners *protocol.Cosigners
	response  *protocol.MemberReadResponse
	record    *protocol.Write
	// anchor ends with the entry of record, whatever the member has claimed.
	anchor protocol.TreeHead
}

// LocateRecords implements audit.Log.
func (r *logCopy) LocateRecords(keys []string) (records []api.RecordLocation, head protocol.TreeHead, err error) {
	records = make([]api.RecordLocation, len(keys))
	if record, size := r.findRecord(); record != nil && slices.Contains(keys, record.Key) {
		records[slices.Index(keys, record.Key)] = api.RecordLocation{Hash: record.Hash(), LogSize: max(size, r.firstHashSize)}
	}
	if r.size > 0 {
		head = r.branch.getHead(r.size)
	}
	return records, head, nil
}

// findRecord returns the record of recordKey, or nil, and the size of the log that ends with its entry.
func (r *logCopy) findRecord() (*protocol.Write, uint64) {
	if r.size == 0 {
		return nil, 0
	}
	last := r.branch.getOffset(r.size - 1)
	offset := last
	for offset > 0 && r.branch.records[offset-1] == r.branch.records[last] {
		offset--
	}
	return r.branch.records[last], r.branch.getIndex(offset) + 1
}

func (w *world) tickMemberReads() {
	m := &w.memberReads
	if m.random == nil {
		m.random = rand.New(rand.NewPCG(w.plan.faultSlots, w.step))
	}
	if m.running == nil {
		m.running = &memberRead{minimumVersion: m.latest.GetVersion()}
		for _, confirmed := range w.confirmedOperations {
			m.running.minimumVersion = max(m.running.minimumVersion, confirmed.version)
		}
		if w.cluster != nil && w.cluster.deleter != nil {
			for _, deletion := range w.cluster.deleter.acknowledged {
				m.running.minimumVersion = max(m.running.minimumVersion, deletion.version)
			}
		}
		for range w.aggregators {
			m.running.dueSteps = append(m.running.dueSteps, w.step+m.random.Uint64N(maxMemberReadSteps))
		}
	}
	read := m.running
	for index, a := range w.aggregators {
		if read.dueSteps[index] == w.step && a.isRunning {
			read.answers = append(read.answers, a.answerMemberRead()...)
		}
	}
	if w.step >= slices.Max(read.dueSteps) {
		m.running = nil
		w.finishMemberRead(read)
	}
}

func (a *aggregator) answerMemberRead() []memberAnswer {
	membership, claims, err := a.core.ClaimRecords([]string{a.world.plan.getKey()})
	if err != nil {
		return nil
	}
	if _, isRetired := a.causeMillis[causeRetirement]; isRetired && len(a.lostLogs) == 0 {
		a.world.failf(Rule, "%s answers a read after the retirement", a.name)
	}
	answer := memberAnswer{member: a, cosigners: membership.Cosigners, response: &protocol.MemberReadResponse{Claims: claims}}
	if record, size := a.log.findRecord(); record != nil {
		answer.record, answer.anchor = record, a.log.branch.getHead(size)
	}
	return []memberAnswer{answer}
}

// finishMemberRead checks the result of a client that gets any three answers of one configuration.
func (w *world) finishMemberRead(read *memberRead) {
	for _, first := range read.answers {
		others := slices.DeleteFunc(slices.Clone(read.answers), func(other memberAnswer) bool {
			return other.member == first.member || other.cosigners.ConfigurationSequence != first.cosigners.ConfigurationSequence
		})
		w.memberReads.random.Shuffle(len(others), func(left, right int) { others[left], others[right] = others[right], others[left] })
		responses := []*protocol.MemberReadResponse{first.response}
		if w.byzantine != nil && first.cosigners.Group[0].PublicKey == aggregatorKeys[0].Public() {
			forged := first.response.Claims[0]
			forged.Anchor = protocol.TreeHead{}
			responses = append(responses, &protocol.MemberReadResponse{Claims: []protocol.RecordClaim{forged}})
		}
		for _, other := range others[:min(len(others), aggregatorQuorum-len(responses))] {
			responses = append(responses, other.response)
		}
		if quorum := first.cosigners.FindReadQuorum(responses, 0, 1); slices.Contains(quorum, first.response) {
			// If a correct member says that the write is confirmed, the result rests on its branch, and the others may have the write elsewhere.
			index := slices.IndexFunc(read.answers, func(answer memberAnswer) bool {
				return slices.Contains(quorum, answer.response) && answer.response.Claims[0].Anchor.Size == 0
			})
			if index >= 0 {
				first = read.answers[index]
			}
			w.checkMemberRead(read, first)
		}
	}
}

// checkMemberRead requires that a result misses no confirmed write, and is on one branch with every confirmed call and every other result.
func (w *world) checkMemberRead(read *memberRead, result memberAnswer) {
	m := &w.memberReads
	w.countEvent("read without the provider")
	if result.member.core.GetEvidence() != nil {
		w.countEvent("read without the provider after a conviction")
	}
	if version := result.record.GetVersion(); version < read.minimumVersion {
		w.failf(Confirmation, "a read without the provider returns version %d, but started after version %d was returned or forced", version, read.minimumVersion)
	} else if version > m.latest.GetVersion() {
		m.latest = result.record
	}
	if result.record == nil {
		return
	}
	if !slices.Contains(m.anchors, result.anchor) {
		m.anchors = append(m.anchors, result.anchor)
	}
	heads := slices.Clone(m.anchors)
	if count := len(w.confirmedOperations); count > 0 {
		heads = append(heads, w.confirmedOperations[count-1].view.TreeHead)
	}
	for _, head := range heads {
		if !w.isValidPrefix(head, result.anchor) && !w.isValidPrefix(result.anchor, head) {
			w.failf(Confirmation, "a read without the provider returns the write at size %d, which conflicts with a returned head of size %d", result.anchor.Size, head.Size)
		}
	}
	if w.retirement == nil || w.retirement.lastHeads == nil {
		return
	}
	for _, anchor := range m.anchors {
		if !slices.ContainsFunc(w.retirement.lastHeads, func(head protocol.TreeHead) bool { return w.isValidPrefix(anchor, head) }) {
			w.failf(Confirmation, "no last head contains the write at size %d, which a read without the provider has returned", anchor.Size)
		}
	}
}
