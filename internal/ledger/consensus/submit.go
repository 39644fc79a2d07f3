package consensus

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// forwardedSlots is the number of coming slots whose leaders receive a new transaction at once.
const forwardedSlots = 2

// maxForwardedWaiting bounds the transactions per slot that are forwarded although the next block cannot take them.
const maxForwardedWaiting = 16

// sweepIntervalSlots is how often a validator examines all waiting direct attestations besides for its own blocks. Those
// behind a refused one may be redundant or of another log, but anonymous senders decide how many there are.
const sweepIntervalSlots = 8

var errQueuedClassFull = protocol.Errorf(protocol.CodeOverloaded, "the mempool's queue of direct attestations is full")

// Submit adds a client's transaction to the mempool and forwards it to the next
// leaders. It retains transaction. The error is a *protocol.Error. Success
// promises no inclusion: a poster resubmits until the final state shows the effect.
func (c *Core) Submit(transaction []byte) error {
	if err := c.CheckReady(); err != nil {
		return err
	}
	entry, err := c.addTransaction(transaction)
	if entry == nil || entry.isLocal {
		return err
	}
	entry.isLocal = true
	for slot := c.slot + 1; slot <= c.slot+forwardedSlots; slot++ {
		c.forward(slot, [][]byte{transaction})
	}
	return nil
}

func (c *Core) receiveForward(forward *Forward) {
	if countWrites(forward.Transactions) > forwardedSlots*c.genesis.Ledger.WritesPerBlock {
		return
	}
	for _, transaction := range forward.Transactions {
		_, _ = c.addTransaction(transaction) // the forwarding validator keeps a refused transaction and retries
	}
}

func (c *Core) forward(slot uint64, transactions [][]byte) {
	if leader := c.genesis.GetLeader(slot); leader != c.index && len(transactions) > 0 {
		c.send(leader, &Message{Forward: &Forward{Transactions: transactions}})
	}
}

// forwardPending sends the next leader those local transactions that would fill the next two
// blocks, and the first of those that wait for the application's capacity. It also removes
// the anonymous transactions that have lost their effect.
func (c *Core) forwardPending() {
	if len(c.mempool.entries) == 0 {
		return
	}
	capacity, maxRefusals := forwardedSlots*c.genesis.Ledger.WritesPerBlock, maxForwardedWaiting
	if c.slot%sweepIntervalSlots == 0 {
		maxRefusals = math.MaxInt
	}
	choice := c.mempool.selectEntries(c.beginBlock(c.tree.getTip()), capacity, maxRefusals)
	c.mempool.removeEntries(slices.DeleteFunc(choice.failed, func(entry *mempoolEntry) bool { return entry.admission.Class < api.ClassQueued || entry.isOrphan }))
	waiting := slices.DeleteFunc(choice.waiting, func(entry *mempoolEntry) bool { return !entry.isLocal })
	var transactions [][]byte
	for _, entry := range append(choice.selected, waiting[:min(len(waiting), maxForwardedWaiting)]...) {
		if entry.isLocal && entry.writes <= capacity {
			transactions, capacity = append(transactions, entry.data), capacity-entry.writes
		}
	}
	c.forward(c.slot+1, transactions)
}

func newMempoolEntry(transaction appliedTransaction, admission api.Admission) *mempoolEntry {
	return &mempoolEntry{appliedTransaction: transaction, admission: admission, writes: protocol.CountWrites(len(transaction.data))}
}

// addTransaction returns the transaction's entry. It returns nil and no error
// if the chain already includes the transaction or has its effect.
func (c *Core) addTransaction(transaction []byte) (*mempoolEntry, error) {
	if len(transaction) > protocol.MaxTransactionBytes {
		return nil, protocol.Errorf(protocol.CodeTooLarge, "transaction of %d bytes exceeds the limit of %d", len(transaction), protocol.MaxTransactionBytes)
	}
	m := &c.mempool
	id := protocol.HashBytes(transaction)
	if entry := m.entries[id]; entry != nil {
		return entry, nil
	}
	if writes, wasRefused := m.refusedWrites[id]; wasRefused && !m.hasClassCapacity(&mempoolEntry{admission: api.Admission{Class: api.ClassQueued}, writes: writes}) {
		return nil, errQueuedClassFull
	}
	tip := c.tree.getTip()
	// The application decides about a repetition, because the same bytes can have an effect again.
	if m.included[id] && (api.IsUnrelated(transaction) || c.beginBlock(tip).Apply(transaction) != nil) {
		return nil, nil
	}
	admission, err := c.admit(tip, transaction)
	if errors.Is(err, api.ErrRedundant) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	entry := newMempoolEntry(appliedTransaction{id: id, data: transaction}, admission)
	if admission.Class < api.ClassQueued && (!m.hasSenderCapacity(entry) || !m.hasClassCapacity(entry)) {
		c.purgeSender(admission)
	}
	if admission.Class == api.ClassQueued {
		m.queuedViews.addAttestation(transaction, c.slot)
	}
	if admission.Class == api.ClassQueued && !m.hasClassCapacity(entry) {
		if len(m.refusedWrites) < maxRememberedRefusals {
			m.refusedWrites[id] = entry.writes
		}
		return nil, errQueuedClassFull
	}
	if !m.addPending(entry) {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "the mempool is full for sender %x in class %d", admission.Sender, admission.Class)
	}
	return entry, nil
}

func (c *Core) admit(parent *chainBlock, transaction []byte) (api.Admission, error) {
	if api.IsUnrelated(transaction) {
		return unrelatedAdmission, nil
	}
	admission, err := c.config.Application.Admit(parent.state, parent.Header.Height+1, transaction)
	if _, isRefusal := errors.AsType[*protocol.Error](err); err != nil && !isRefusal && !errors.Is(err, api.ErrRedundant) {
		err = protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	return admission, err
}

// purgeSender removes a sender's entries that would have no effect on the tip, so
// that replays of its old transactions cannot fill its limit.
func (c *Core) purgeSender(sender api.Admission) {
	if m := &c.mempool; !m.isPurged[sender] {
		failed := m.selectEntries(c.beginBlock(c.tree.getTip()), math.MaxUint64, math.MaxInt).failed
		m.removeEntries(slices.DeleteFunc(failed, func(entry *mempoolEntry) bool { return entry.admission != sender }))
		m.isPurged[sender] = true
	}
}
