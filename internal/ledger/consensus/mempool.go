package consensus

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
)

// Limits bound the mempool. They are local policy, not consensus rules.
type Limits struct {
	// SenderBlocks, ClassBlocks and OrphanBlocks bound the waiting writes of one
	// sender, of one class and of all side branches, in blocks' worth of writes.
	SenderBlocks, ClassBlocks, OrphanBlocks uint64
	// SenderTransactions bounds the waiting transactions of one sender.
	SenderTransactions int
}

// DefaultLimits returns the limits of a validator.
func DefaultLimits() Limits {
	return Limits{SenderBlocks: 4, ClassBlocks: 16, OrphanBlocks: 32, SenderTransactions: 1024}
}

// senderSharesPerBlock divides a block's capacity into the quota with which
// each sender comes before all lower classes.
const senderSharesPerBlock = 4

// unrelatedAdmission is the single quota of all unrelated writes.
var unrelatedAdmission = api.Admission{Class: api.ClassOther, Sender: [32]byte{0: 0xff}}

type mempoolEntry struct {
	appliedTransaction
	admission api.Admission
	writes    uint64
	// isLocal is true if a client submitted the transaction to this validator.
	isLocal bool
	// isOrphan is true if a side branch holds it. It then counts against no sender's limit.
	isOrphan bool
}

// mempool holds the transactions that wait for a block.
type mempool struct {
	limits      Limits
	blockWrites uint64
	entries     map[transactionID]*mempoolEntry
	// orphans is in block order and pending in arrival order.
	orphans, pending []*mempoolEntry
	orphanWrites     uint64
	classWrites      [api.ClassOther + 1]uint64
	senderWrites     map[api.Admission]uint64
	senderCounts     map[api.Admission]int
	// included holds the applied transactions of the retained canonical chain.
	included map[transactionID]bool
	// isPurged is true if neither the entries nor the tip have changed since purgeMempool.
	isPurged bool

	orphanedCount, reincludedCount uint64
}

func newMempool(blockWrites uint64, limits Limits) mempool {
	return mempool{
		limits: limits, blockWrites: blockWrites, entries: map[transactionID]*mempoolEntry{},
		senderWrites: map[api.Admission]uint64{}, senderCounts: map[api.Admission]int{}, included: map[transactionID]bool{},
	}
}

func (m *mempool) hasSenderCapacity(entry *mempoolEntry) bool {
	return m.senderWrites[entry.admission]+entry.writes <= m.limits.SenderBlocks*m.blockWrites &&
		m.senderCounts[entry.admission] < m.limits.SenderTransactions
}

func (m *mempool) hasClassCapacity(entry *mempoolEntry) bool {
	return m.classWrites[entry.admission.Class]+entry.writes <= m.limits.ClassBlocks*m.blockWrites
}

// addPending reports whether entry fits. A full class evicts the newest entries
// of its largest sender, but only for a sender that stays smaller.
func (m *mempool) addPending(entry *mempoolEntry) bool {
	if !m.hasSenderCapacity(entry) {
		return false
	}
	for !m.hasClassCapacity(entry) {
		var evicted *mempoolEntry
		largest := m.senderWrites[entry.admission] + entry.writes
		for _, other := range slices.Backward(m.pending) {
			if writes := m.senderWrites[other.admission]; other.admission.Class == entry.admission.Class && writes > largest {
				evicted, largest = other, writes
			}
		}
		if evicted == nil {
			return false
		}
		m.removeEntries([]*mempoolEntry{evicted})
	}
	m.entries[entry.id], m.pending, m.isPurged = entry, append(m.pending, entry), false
	m.senderWrites[entry.admission] += entry.writes
	m.senderCounts[entry.admission]++
	m.classWrites[entry.admission.Class] += entry.writes
	return true
}

func (m *mempool) addOrphan(transaction appliedTransaction, admission api.Admission) {
	entry := newMempoolEntry(transaction, admission)
	existing := m.entries[transaction.id]
	// Unrelated writes leave half of the limit to the application.
	limit := m.limits.OrphanBlocks * m.blockWrites
	if admission == unrelatedAdmission {
		limit /= 2
	}
	if m.included[transaction.id] || (existing != nil && existing.isOrphan) || m.orphanWrites+entry.writes > limit {
		return
	}
	if existing != nil {
		m.removeEntries([]*mempoolEntry{existing})
		entry.isLocal = existing.isLocal
	}
	entry.isOrphan = true
	m.entries[entry.id], m.orphans = entry, append(m.orphans, entry)
	m.orphanWrites += entry.writes
	if admission != unrelatedAdmission {
		m.orphanedCount++
	}
}

// removeEntries removes distinct entries that are in the mempool.
func (m *mempool) removeEntries(entries []*mempoolEntry) {
	if len(entries) == 0 {
		return
	}
	for _, entry := range entries {
		delete(m.entries, entry.id)
		if entry.isOrphan {
			m.orphanWrites -= entry.writes
			continue
		}
		m.classWrites[entry.admission.Class] -= entry.writes
		m.senderCounts[entry.admission]--
		if m.senderWrites[entry.admission] -= entry.writes; m.senderWrites[entry.admission] == 0 {
			delete(m.senderWrites, entry.admission)
			delete(m.senderCounts, entry.admission)
		}
	}
	isRemoved := func(entry *mempoolEntry) bool { return m.entries[entry.id] != entry }
	m.orphans, m.pending = slices.DeleteFunc(m.orphans, isRemoved), slices.DeleteFunc(m.pending, isRemoved)
}

// markIncluded removes the transactions of a block that has joined the chain.
func (m *mempool) markIncluded(transactions []appliedTransaction) {
	var removed []*mempoolEntry
	for _, transaction := range transactions {
		m.included[transaction.id] = true
		if entry := m.entries[transaction.id]; entry != nil && !slices.Contains(removed, entry) {
			removed = append(removed, entry)
			if entry.isOrphan && entry.admission != unrelatedAdmission {
				m.reincludedCount++
			}
		}
	}
	m.removeEntries(removed)
	m.isPurged = false
}

func (m *mempool) forgetIncluded(transactions []appliedTransaction) {
	for _, transaction := range transactions {
		delete(m.included, transaction.id)
	}
}

// selectEntries applies entries of at most capacity writes to execution. The
// first pass takes each class in turn, orphans first, within the senders'
// quotas. The second pass fills the remaining capacity in the same order and
// retries failures, which may have depended on a later entry.
func (m *mempool) selectEntries(execution api.Execution, capacity uint64) (selected, failed []*mempoolEntry) {
	ordered := slices.Concat(m.orphans, m.pending)
	slices.SortStableFunc(ordered, func(first, second *mempoolEntry) int { return int(first.admission.Class) - int(second.admission.Class) })
	usedWrites := map[api.Admission]uint64{}
	trySelect := func(entry *mempoolEntry) bool {
		if applyTransaction(execution, entry.data) != nil {
			return false
		}
		selected = append(selected, entry)
		capacity -= entry.writes
		usedWrites[entry.admission] += entry.writes
		return true
	}
	var deferred []*mempoolEntry
	for _, entry := range ordered {
		isWithinQuota := entry.admission != unrelatedAdmission && usedWrites[entry.admission] < m.blockWrites/senderSharesPerBlock
		if !isWithinQuota || entry.writes > capacity || !trySelect(entry) {
			deferred = append(deferred, entry)
		}
	}
	for _, entry := range deferred {
		if entry.writes <= capacity && !trySelect(entry) {
			failed = append(failed, entry)
		}
	}
	return selected, failed
}
