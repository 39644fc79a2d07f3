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

const (
	// maxQueuedPerSender bounds one sender's transactions in api.ClassQueued.
	maxQueuedPerSender = 4
	// maxWaitingSlots exceeds the time in which a full class drains at one transaction per block, at the default capacity.
	maxWaitingSlots = 2048
	// A refusal is remembered for at most refusalSlots, because the transaction may become redundant.
	maxRememberedRefusals = 1 << 16
	refusalSlots          = 32
)

// unrelatedAdmission is the single quota of all unrelated writes.
var unrelatedAdmission = api.Admission{Class: api.ClassOther, Sender: [32]byte{0: 0xff}}

type mempoolEntry struct {
	appliedTransaction
	admission api.Admission
	writes    uint64
	// isLocal is true if a client submitted the transaction to this validator.
	isLocal bool
	// isOrphan is true if a side branch holds it. It then counts against no sender's limit.
	isOrphan    bool
	waitedSlots int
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
	// refusedWrites holds the transactions that a full api.ClassQueued has recently refused, so that a repetition needs no verification.
	refusedWrites map[transactionID]uint64
	// isPurged is true if neither a sender's entries nor the tip have changed since purgeSender.
	isPurged    map[api.Admission]bool
	queuedViews queuedViews

	orphanedCount, reincludedCount uint64
}

func newMempool(blockWrites uint64, limits Limits) mempool {
	return mempool{
		limits: limits, blockWrites: blockWrites, entries: map[transactionID]*mempoolEntry{}, isPurged: map[api.Admission]bool{},
		refusedWrites: map[transactionID]uint64{},
		senderWrites:  map[api.Admission]uint64{}, senderCounts: map[api.Admission]int{}, included: map[transactionID]bool{},
	}
}

func (m *mempool) hasSenderCapacity(entry *mempoolEntry) bool {
	maxCount := m.limits.SenderTransactions
	if entry.admission.Class == api.ClassQueued {
		maxCount = min(maxCount, maxQueuedPerSender)
	}
	return m.senderCounts[entry.admission] < maxCount && m.senderWrites[entry.admission]+entry.writes <= m.limits.SenderBlocks*m.blockWrites
}

func (m *mempool) hasClassCapacity(entry *mempoolEntry) bool {
	return m.classWrites[entry.admission.Class]+entry.writes <= m.limits.ClassBlocks*m.blockWrites
}

// addPending reports whether entry fits. A full class, except api.ClassQueued, evicts the newest
// entries of its largest sender, but only for a sender that stays smaller.
func (m *mempool) addPending(entry *mempoolEntry) bool {
	if !m.hasSenderCapacity(entry) || (entry.admission.Class == api.ClassQueued && !m.hasClassCapacity(entry)) {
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
	m.entries[entry.id], m.pending = entry, append(m.pending, entry)
	delete(m.isPurged, entry.admission)
	m.senderWrites[entry.admission] += entry.writes
	m.senderCounts[entry.admission]++
	m.classWrites[entry.admission.Class] += entry.writes
	return true
}

func (m *mempool) addOrphan(transaction appliedTransaction, admission api.Admission) {
	entry := newMempoolEntry(transaction, admission)
	existing := m.entries[transaction.id]
	// Anonymous senders leave half of the limit to the others.
	limit := m.limits.OrphanBlocks * m.blockWrites
	if admission.Class >= api.ClassQueued {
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
	clear(m.isPurged)
}

func (m *mempool) removeIncluded(transactions []appliedTransaction) {
	for _, transaction := range transactions {
		delete(m.included, transaction.id)
	}
}

// removeExpired removes the entries that have waited for maxWaitingSlots, and old refusals.
func (m *mempool) removeExpired(slot uint64) {
	if slot%refusalSlots == 0 {
		clear(m.refusedWrites)
	}
	var expired []*mempoolEntry
	for _, entry := range slices.Concat(m.orphans, m.pending) {
		if entry.waitedSlots++; entry.waitedSlots > maxWaitingSlots {
			expired = append(expired, entry)
		}
	}
	m.removeEntries(expired)
}
