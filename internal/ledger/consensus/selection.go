package consensus

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// senderSharesPerBlock divides a block's capacity into the quota with which
// each registered sender comes before all lower classes.
const senderSharesPerBlock = 4

// maxQueuedReserve is in writes, and exceeds the largest direct attestation.
const maxQueuedReserve = 8

// selection is the choice of one block's transactions.
type selection struct {
	execution api.Execution
	capacity  uint64
	// failed have no effect at the end of the block. waiting only lack capacity.
	selected, failed, waiting []*mempoolEntry
	isSelected                map[*mempoolEntry]bool
	usedWrites                map[api.Admission]uint64
	// remainingRefusals is how often the application may still refuse an entry of api.ClassQueued for lack of capacity. At 0 the others wait unexamined.
	remainingRefusals int
}

// selectEntries applies entries of at most capacity writes to execution. The first pass takes each class in turn, orphans
// first, within the senders' quotas. The second pass fills the remaining capacity in order of class and arrival, and
// retries failures, which may have depended on a later entry.
func (m *mempool) selectEntries(execution api.Execution, capacity uint64, maxRefusals int) *selection {
	var classes [api.ClassOther + 1][]*mempoolEntry
	for _, entry := range slices.Concat(m.orphans, m.pending) {
		classes[entry.admission.Class] = append(classes[entry.admission.Class], entry)
	}
	s := &selection{execution: execution, capacity: capacity, remainingRefusals: maxRefusals, isSelected: map[*mempoolEntry]bool{}, usedWrites: map[api.Admission]uint64{}}
	quota := m.blockWrites / senderSharesPerBlock
	s.selectInOrder(classes[api.ClassEvidence], quota)
	reservedWrites := min(s.capacity, m.getQueuedReserve(classes[api.ClassQueued]))
	s.capacity -= reservedWrites
	s.selectFairly(classes[api.ClassRegistered], quota)
	s.capacity += reservedWrites
	s.selectInOrder(classes[api.ClassQueued], quota)
	s.selectInOrder(classes[api.ClassOther], quota)
	for _, entry := range slices.Concat(classes[:]...) {
		if !s.isSelected[entry] && !s.applyEntry(entry) {
			s.failed = append(s.failed, entry)
		} else if !s.isSelected[entry] {
			s.waiting = append(s.waiting, entry)
		}
	}
	return s
}

// getQueuedReserve returns the writes that registered senders leave to queued, because one padded
// transaction can exceed its sender's quota. The largest transaction still fits beside them.
func (m *mempool) getQueuedReserve(queued []*mempoolEntry) (writes uint64) {
	for _, entry := range queued {
		writes += entry.writes
	}
	spareWrites := m.blockWrites - min(m.blockWrites, protocol.CountWrites(protocol.MaxTransactionBytes))
	return min(writes, maxQueuedReserve, spareWrites/2)
}

// applyEntry selects entry if the block and the application have capacity for it. It returns false if it has no effect.
func (s *selection) applyEntry(entry *mempoolEntry) bool {
	isQueued := entry.admission.Class == api.ClassQueued
	if entry.writes > s.capacity || (isQueued && s.remainingRefusals == 0) {
		return true
	}
	if err := applyTransaction(s.execution, entry.data); err != nil {
		isRefused := protocol.HasCode(err, protocol.CodeOverloaded)
		if isRefused && isQueued {
			s.remainingRefusals--
		}
		return isRefused
	}
	s.selected, s.isSelected[entry] = append(s.selected, entry), true
	s.capacity -= entry.writes
	s.usedWrites[entry.admission] += entry.writes
	return true
}

// selectInOrder takes each entry whose sender has not yet used its quota.
func (s *selection) selectInOrder(entries []*mempoolEntry, quota uint64) {
	for _, entry := range entries {
		if entry.admission != unrelatedAdmission && s.usedWrites[entry.admission] < quota {
			s.applyEntry(entry)
		}
	}
}

// selectFairly always takes the next entry of the sender whose total then is the smallest. So no
// backlog of large transactions delays another sender's small ones, such as reports that expire.
func (s *selection) selectFairly(entries []*mempoolEntry, quota uint64) {
	var queues [][]*mempoolEntry
	for _, entry := range entries {
		index := slices.IndexFunc(queues, func(queue []*mempoolEntry) bool { return queue[0].admission == entry.admission })
		if index < 0 {
			index, queues = len(queues), append(queues, nil)
		}
		queues[index] = append(queues[index], entry)
	}
	getTotal := func(queue []*mempoolEntry) uint64 { return s.usedWrites[queue[0].admission] + queue[0].writes }
	for len(queues) > 0 {
		next := 0
		for index, queue := range queues {
			if getTotal(queue) < getTotal(queues[next]) {
				next = index
			}
		}
		entry := queues[next][0]
		s.applyEntry(entry)
		if queues[next] = queues[next][1:]; len(queues[next]) == 0 || s.usedWrites[entry.admission] >= quota {
			queues = slices.Delete(queues, next, next+1)
		}
	}
}
