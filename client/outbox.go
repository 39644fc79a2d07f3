package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// writeOverheadBytes is what a write costs in the outbox besides its key and value.
	writeOverheadBytes = 512
	// maxFinishedWrites bounds the failed and superseded writes that are kept for GetWriteStatus.
	maxFinishedWrites = 256
	maxKnownVersions  = 4096
	// knownVersionLifetime is far shorter than a server retains entries, so a stale version gets a proof of conflict.
	knownVersionLifetime = 10 * time.Minute
)

var storedWriteStates = []WriteState{WritePending, WriteReceipted, WriteSaved, WriteDropped, WriteFailed, WriteSuperseded}

// outboxWrite is a signed write that no consistent epoch covers yet. The client's mutex guards what changes.
type outboxWrite struct {
	Sequence   uint64
	Write      protocol.Write
	ValueBytes uint64
	State      WriteState
	Receipt    WriteReceipt
	Operation  uint64

	// value is nil once only the Store needs to hold it.
	value []byte
	// isOwned says that a call is sending the write, so no retry may.
	isOwned bool
	// isReleased says that the confirmation policy lets a call return the receipt, and isConfirmed that its view is confirmed.
	isReleased, isConfirmed bool
	// problem is why the write failed, or why it is still pending.
	problem error
}

// Code implements wire.Message.
func (w *outboxWrite) Code(c *wire.Codec) {
	c.Uint(&w.Sequence)
	w.Write.Code(c)
	c.Uint(&w.ValueBytes)
	if index := c.Count(slices.Index(storedWriteStates, w.State), len(storedWriteStates)-1); c.Decoding() {
		w.State = storedWriteStates[index]
	}
	w.Receipt.Log.Code(c)
	w.Receipt.Head.Code(c)
	c.Uint(&w.Receipt.Index)
	w.Receipt.LeafHash.Code(c)
	c.Uint(&w.Operation)
}

func (w *outboxWrite) getStoreKey() string { return formatKey(writePrefix, w.Sequence) }

func (w *outboxWrite) getCost() int64 {
	return writeOverheadBytes + int64(len(w.Write.Key)) + int64(w.ValueBytes)
}

func (w *outboxWrite) isFinished() bool { return w.State == WriteFailed || w.State == WriteSuperseded }

func (w *outboxWrite) getStatus() WriteStatus {
	return WriteStatus{
		Key: w.Write.Key, Version: w.Write.Version, State: w.State, ValueHash: w.Write.ValueHash,
		OperationID: w.Write.OperationID, Receipt: w.Receipt, Operation: w.Operation, Confirmed: w.isConfirmed,
	}
}

type knownVersion struct {
	version uint64
	seenAt  time.Duration
}

// outbox is the state of a client that writes. The client's mutex guards it.
type outbox struct {
	// writes is ascending by Sequence.
	writes       []*outboxWrite
	nextSequence uint64
	byteCount    int64
	// versions has the keys that the client writes, and the registrations that name its signing key.
	versions map[string]knownVersion
	// queues has a key while a Put or Delete of it runs; its value is those that wait.
	queues map[string][]*queuedMutation

	// events wait for OnWriteState. changed, if not nil, is closed at the next event.
	events      []WriteStatus
	isNotifying bool
	changed     chan struct{}
	isResending bool
}

// The caller of each function in this file holds the client's mutex, unless its comment says otherwise.

func (c *Client) createOutbox() {
	if c.outbox == nil {
		c.outbox = &outbox{versions: map[string]knownVersion{}, queues: map[string][]*queuedMutation{}}
	}
}

func (o *outbox) findVersion(key string) (uint64, bool) {
	known, found := o.versions[key]
	return known.version, found && readUptime()-known.seenAt < knownVersionLifetime
}

func (o *outbox) rememberVersion(key string, version uint64) {
	known, found := o.versions[key]
	if !found && len(o.versions) >= maxKnownVersions {
		for victim := range o.versions { // map order makes this a random eviction
			delete(o.versions, victim)
			break
		}
	}
	o.versions[key] = knownVersion{version: max(version, known.version), seenAt: readUptime()}
}

// refreshVersion lets a writer's own reads spare its next write a version read. o may be nil.
func (o *outbox) refreshVersion(key string, version uint64) {
	if _, delegable := protocol.GetRegistrationKey(key); o != nil && delegable {
		o.rememberVersion(key, version)
	}
}

// addWrites puts writes in the outbox as pending, all or none.
func (c *Client) addWrites(writes []*outboxWrite) error {
	o, cost := c.outbox, int64(0)
	for _, write := range writes {
		cost += write.getCost()
	}
	if c.closed {
		return ErrClosed
	}
	if o.byteCount+cost > c.options.MaxOutboxBytes {
		return fmt.Errorf("%w: it holds %d bytes that no consistent epoch covers; %d more would exceed the limit of %d",
			ErrOutboxFull, o.byteCount, cost, c.options.MaxOutboxBytes)
	}
	for _, write := range writes {
		write.Sequence, write.State, write.isOwned = o.nextSequence, WritePending, true
		o.nextSequence++
		if c.journal.putMessage(write.getStoreKey, write); write.ValueBytes > 0 {
			c.journal.put(valuePrefix, write.Sequence, write.value)
		}
	}
	o.writes, o.byteCount = append(o.writes, writes...), o.byteCount+cost
	return nil
}

func (c *Client) removeWrites(shouldRemove func(*outboxWrite) bool) {
	o := c.outbox
	o.writes = slices.DeleteFunc(o.writes, func(write *outboxWrite) bool {
		if !shouldRemove(write) {
			return false
		}
		o.byteCount -= write.getCost()
		if c.journal.putMessage(write.getStoreKey, nil); write.ValueBytes > 0 {
			c.journal.put(valuePrefix, write.Sequence, nil)
		}
		return true
	})
}

func (c *Client) setWriteState(write *outboxWrite, state WriteState, problem error) {
	write.State, write.problem = state, problem
	c.journal.putMessage(write.getStoreKey, write)
	c.addWriteEvent(write)
}

func (c *Client) addWriteEvent(write *outboxWrite) {
	if c.options.OnWriteState != nil {
		c.outbox.events = append(c.outbox.events, write.getStatus())
	}
	c.outbox.wakeWaiters()
}

func (o *outbox) wakeWaiters() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// notifyWriteStates calls OnWriteState for each event, in order and one at a time. It takes the mutex.
func (c *Client) notifyWriteStates() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for o := c.outbox; len(o.events) > 0 && !o.isNotifying; {
		events := o.events
		o.events, o.isNotifying = nil, true
		c.mutex.Unlock()
		for _, event := range events {
			c.options.OnWriteState(event)
		}
		c.mutex.Lock()
		o.isNotifying = false
	}
}

// recordReceipt makes a pending write receipted by the entry at index under head.
func (c *Client) recordReceipt(write *outboxWrite, head protocol.TreeHead, index uint64, entry *protocol.Entry) {
	write.Receipt = WriteReceipt{Log: c.log.ID, Head: head, Index: index, LeafHash: entry.LeafHash()}
	write.Operation = c.logOperation(&protocol.Operation{
		IsWrite: true, Key: write.Write.Key, Version: write.Write.Version, ValueHash: write.Write.ValueHash, Head: head,
	})
	c.setWriteState(write, WriteReceipted, nil)
	c.outbox.rememberVersion(write.Write.Key, write.Write.Version)
	c.log.addWriter(c)
}

// resumeWrites starts the background work for writes that were loaded from the Store.
func (c *Client) resumeWrites() {
	if c.outbox != nil {
		c.log.addWriter(c)
		c.startResending()
	}
}

// resetWrites makes every write that the previous log held pending in its successor.
func (c *Client) resetWrites() {
	if c.outbox == nil {
		return
	}
	clear(c.outbox.versions)
	for _, write := range c.outbox.writes {
		if write.State != WritePending && !write.isFinished() {
			write.Receipt, write.Operation, write.isReleased, write.isConfirmed = WriteReceipt{}, 0, false, false
			c.setWriteState(write, WritePending, nil)
		}
	}
	c.startResending()
}

func (c *Client) stopWrites() {
	if c.outbox != nil {
		c.log.removeWriter(c)
		c.outbox.wakeWaiters()
	}
}

// appendUnsavedReceipts appends the receipts of log that a commitment of savedSize could decide. It takes the mutex.
func (c *Client) appendUnsavedReceipts(receipts []WriteReceipt, log *auditedLog, savedSize uint64) []WriteReceipt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, write := range c.outbox.writes {
		if write.State == WriteReceipted && write.Receipt.Log == log.ID && write.Receipt.Index < savedSize {
			receipts = append(receipts, write.Receipt)
		}
	}
	return receipts
}

// applyProgress records the states that progress decided, and forgets the writes that it covers. It takes the mutex.
func (c *Client) applyProgress(log *auditedLog, progress protocol.Progress, states map[WriteReceipt]WriteState) {
	c.mutex.Lock()
	if c.checkResponseLog(log) != nil {
		c.mutex.Unlock()
		return
	}
	isTracking := false
	c.removeWrites(func(write *outboxWrite) bool {
		if write.State == WriteReceipted && states[write.Receipt] != "" {
			c.setWriteState(write, states[write.Receipt], nil)
		}
		if write.State == WriteDropped {
			c.recordViolation("a final commitment contradicts its receipt of a write")
		}
		isCovered := write.State == WriteSaved && write.Receipt.Index < progress.ConsistentSize
		// A dropped write is tracked too, to be resubmitted as soon as the log has a successor.
		isTracking = isTracking || (!isCovered && write.Receipt.Log == log.ID)
		return isCovered
	})
	if !isTracking {
		log.removeWriter(c)
	}
	c.mutex.Unlock()
	_ = c.persist() // the next operation repeats a failed commit and reports it
	c.notifyWriteStates()
}

// ListWrites returns the writes in the outbox, oldest first.
func (c *Client) ListWrites() (statuses []WriteStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.outbox != nil {
		for _, write := range c.outbox.writes {
			statuses = append(statuses, write.getStatus())
		}
	}
	return statuses
}
