package client

import (
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

// commitRetryDelay is the interval at which a writer repeats a failed commit.
const commitRetryDelay = time.Second

// outboxDriver connects the outbox core to the goroutines that wait on it. The client's mutex guards it.
type outboxDriver struct {
	*outbox.Outbox
	// calls has the running calls, which includes outbox.Background while a goroutine resends.
	calls      map[outbox.CallID]*outboxCall
	lastCallID outbox.CallID
	forcing    forcingDriver
	// latestSends has the channel of the latest sendTurn of each key with a running request.
	latestSends map[string]chan struct{}
	// ownershipQueue has the latest call of each key in joinOwnershipQueue.
	ownershipQueue map[string]chan struct{}
	// confirmedOperation is that of the latest outbox.OperationsConfirmed.
	confirmedOperation uint64
	// events wait for OnWriteState. changed, if not nil, is closed at the next event.
	events      []WriteStatus
	changed     chan struct{}
	isNotifying bool
	// notifierDone is not nil while runNotifier runs, and is closed at its end.
	notifierDone chan struct{}
	// isResendAllowed overrides Options.ManualResend.
	isResendAllowed bool
	// hasReadFormat says that a confirmed read has shown whether the log is upgraded.
	hasReadFormat bool
	// isCommitScheduled says that a timer repeats a failed commit.
	isCommitScheduled bool
	// progressApplied is not nil while the Store's receipted writes await their first applyProgress, which closes it.
	progressApplied chan struct{}
	// uptimeOrigin is the result of readUptimeOrigin at the latest call.
	uptimeOrigin time.Time
}

// The caller of each function in this file holds the client's mutex, unless its comment says otherwise.

func (c *Client) createOutbox() {
	if c.outbox != nil {
		return
	}
	config := outbox.Config{Limits: outbox.DefaultLimits(), Log: outbox.NewLog(c.log.Log), HasStore: c.journal != nil, ForcesDeletions: true}
	if config.MaxBytes = c.options.MaxOutboxBytes; c.options.SigningKey != nil {
		config.SetSigningKey(c.log.Log, c.options.SigningKey)
	}
	if sign := config.Sign; c.signerPause != nil {
		config.Sign = func(write *protocol.Write) { c.signerPause.Run(func() { sign(write) }) }
	}
	c.outbox = &outboxDriver{
		Outbox: outbox.New(config), calls: map[outbox.CallID]*outboxCall{}, uptimeOrigin: c.readUptimeOrigin(),
		latestSends: map[string]chan struct{}{}, ownershipQueue: map[string]chan struct{}{},
	}
}

// readUptimeOrigin returns the wall clock minus the monotonic one, which grows while the device sleeps.
func (c *Client) readUptimeOrigin() time.Time {
	return c.options.Clock.Now().Round(0).Add(-routing.ReadUptime())
}

func (c *Client) detectSuspension() {
	previous := c.outbox.uptimeOrigin
	if c.outbox.uptimeOrigin = c.readUptimeOrigin(); c.outbox.uptimeOrigin.Sub(previous) > time.Second {
		c.handleOutboxEvent(outbox.ClockSuspended{})
	}
}

// refreshVersion lets a writer's own reads spare its next write a version read.
func (c *Client) refreshVersion(key string, version uint64) {
	if c.outbox != nil {
		c.handleOutboxEvent(outbox.VersionRead{Key: key, Version: version})
	}
}

// recordConfirmedWrites passes on the confirmations that have arrived after their calls returned.
func (c *Client) recordConfirmedWrites() {
	if o := c.outbox; o != nil && o.AwaitsConfirmation() {
		if operation := c.session.GetConfirmedOperation(); operation > o.confirmedOperation {
			o.confirmedOperation = operation
			c.handleOutboxEvent(outbox.OperationsConfirmed{Operation: operation})
		}
	}
}

// handleOutboxEvent applies the effects of event, except those that answer a Poll or a Collect.
func (c *Client) handleOutboxEvent(event outbox.Event) outbox.Effects {
	o, earlierDuration := c.outbox, c.signerPause.GetDuration()
	effects := o.Handle(routing.ReadUptime(), event)
	if duration := c.signerPause.GetDuration() - earlierDuration; duration > 0 {
		o.Handle(routing.ReadUptime(), outbox.SignerWaited{Duration: duration}) // It has no effects.
	}
	for _, value := range effects.Values {
		c.journal.put(valuePrefix, value.Sequence, value.Bytes)
	}
	for _, record := range effects.Stored {
		c.journal.putMessage(func() string { return formatKey(writePrefix, record.Sequence) }, &record)
	}
	for _, record := range effects.Removed {
		if c.journal.put(writePrefix, record.Sequence, nil); record.ValueBytes > 0 {
			c.journal.put(valuePrefix, record.Sequence, nil)
		}
	}
	for index := range effects.Reports {
		if o.wakeWatchers(); c.options.OnWriteState != nil {
			o.events = append(o.events, newWriteStatus(&effects.Reports[index]))
		}
	}
	for _, id := range effects.Aborted {
		o.calls[id].abortSend(errSendAborted)
	}
	for _, id := range effects.RetriesStopped {
		o.calls[id].stopRetries()
	}
	for _, id := range effects.Woken {
		if o.calls[id].wake(); id == outbox.Background {
			c.startResending()
		}
	}
	if effects.WakesForcing {
		c.scheduleForcing(0)
	}
	return effects
}

func (o *outboxDriver) wakeWatchers() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// changeOutbox calls change with the mutex held. It takes the mutex.
func (c *Client) changeOutbox(change func(*outboxDriver)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.createOutbox()
	change(c.outbox)
}

// updateOutbox is handleOutboxEvent, but takes the mutex.
func (c *Client) updateOutbox(event outbox.Event) {
	c.changeOutbox(func(*outboxDriver) { c.handleOutboxEvent(event) })
}

// commitOutbox makes the changes durable, and then calls OnWriteState for each event, in order and one at a time. It takes the mutex.
func (c *Client) commitOutbox() error {
	defer c.reportStoredEvents()
	return c.persist()
}

// awaitOutboxCommit is commitOutbox for a call. It fails with ErrUnavailable if the Store blocks beyond the end of ctx.
func (c *Client) awaitOutboxCommit(ctx context.Context) error {
	defer c.reportStoredEvents()
	grace := writeCommitGrace
	if c.journal != nil && c.journal.overdueCount.Load() > 0 { // A call waits for several commits, and a blocked Store gets the grace only once.
		grace = 0
	}
	return c.awaitStore(ctx, grace, c.persist)
}

// reportStoredEvents takes the mutex.
func (c *Client) reportStoredEvents() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if o := c.outbox; len(o.events) > 0 && !o.isNotifying {
		// Concurrent calls can add events without end, so this caller reports only those so far.
		if c.reportEvents(); o.isNotifying {
			o.notifierDone = make(chan struct{})
			go c.runNotifier()
		}
	}
}

// finishOutboxCommit reports the result of a commit with the first changeCount changes. The caller also holds the commit mutex.
func (c *Client) finishOutboxCommit(changeCount uint64, err error) {
	if err == nil {
		c.handleOutboxEvent(outbox.Committed{ChangeCount: changeCount})
		return
	}
	// A commit can fail after its changes have reached the Store, as when the final sync fails.
	o := c.outbox
	c.handleOutboxEvent(outbox.CommitFailed{Err: err, AbsentSequences: slices.DeleteFunc(o.ListUnstored(), func(sequence uint64) bool {
		record, err := c.journal.store.Get(formatKey(writePrefix, sequence))
		return record != nil || err != nil
	})})
	if !o.isCommitScheduled && !c.closed {
		o.isCommitScheduled = true
		time.AfterFunc(commitRetryDelay, func() {
			if c.changeOutbox(func(o *outboxDriver) { o.isCommitScheduled = false }); c.network.ctx.Err() == nil {
				_ = c.commitOutbox() // A failure schedules the next attempt.
			}
		})
	}
}

// reportEvents releases the mutex while it calls OnWriteState. isNotifying stays set if further events have arrived.
func (c *Client) reportEvents() {
	o := c.outbox
	events := o.events
	o.events, o.isNotifying = nil, true
	c.mutex.Unlock()
	for _, event := range events {
		c.options.OnWriteState(event)
	}
	c.mutex.Lock()
	o.isNotifying = len(o.events) > 0
}

// runNotifier reports events until none is left. It takes the mutex.
func (c *Client) runNotifier() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.outbox.isNotifying {
		c.reportEvents()
	}
	close(c.outbox.notifierDone)
	c.outbox.notifierDone = nil
}

// waitForNotifier returns when runNotifier or ctx has ended, or after DefaultTimeout. It takes the mutex.
func (c *Client) waitForNotifier(ctx context.Context) {
	var done <-chan struct{}
	c.mutex.Lock()
	if c.outbox != nil {
		done = c.outbox.notifierDone
	}
	if c.mutex.Unlock(); done == nil {
		return
	}
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(DefaultTimeout):
	}
}

func (c *Client) loadWrites() (records []outbox.Record, err error) {
	err = scanMessages(c.options.Store, writePrefix, func(record *outbox.Record) error {
		records = append(records, *record)
		return nil
	})
	return records, err
}

// resumeWrites starts the background work for the records of the Store.
func (c *Client) resumeWrites(records []outbox.Record) {
	if len(records) == 0 {
		return
	}
	c.createOutbox()
	if slices.ContainsFunc(records, func(record outbox.Record) bool { return record.Receipt != outbox.Receipt{} && !record.IsArchived }) {
		c.outbox.progressApplied = make(chan struct{})
	}
	c.log.addWriter(c, 0)
	if slices.ContainsFunc(records, func(record outbox.Record) bool { // Only a client that acted as the owner has stored such a write.
		return record.Write.RegistrationVersion == 0 && c.options.SigningKey != nil && record.Write.Signer == c.options.SigningKey.Public()
	}) {
		c.markOnlineKey()
	}
	c.handleOutboxEvent(outbox.Load{Records: records})
}

// waitForCapacity keeps the writes of earlier sessions, which may be covered by now, from causing ErrOutboxFull. It takes the mutex.
func (c *Client) waitForCapacity(ctx context.Context, mutations []outbox.Mutation) {
	var progressApplied <-chan struct{}
	c.changeOutbox(func(o *outboxDriver) {
		if o.progressApplied != nil && !o.HasCapacity(mutations) {
			progressApplied = o.progressApplied
		}
	})
	if progressApplied == nil {
		return
	}
	select {
	case <-progressApplied:
	case <-ctx.Done():
	case <-time.After(DefaultTimeout / 2):
	}
}

// moveWrites moves the outbox from previous to the client's log.
func (c *Client) moveWrites(previous *auditedLog) {
	if c.outbox != nil {
		c.log.addWriter(c, 0)
		c.handleOutboxEvent(outbox.LogReplaced{
			Log: outbox.NewLog(c.log.Log), KeepsConfirmedWrites: c.log.KeepsConfirmedWrites(previous.Generation), SavedSize: previous.getProgress().Saved.Size,
		})
	}
}

func (c *Client) stopWrites() {
	if o := c.outbox; o != nil {
		c.log.removeWriter(c)
		if o.wakeWatchers(); o.forcing.timer != nil {
			o.forcing.timer.Stop()
		}
		for _, call := range o.calls {
			call.wake()
		}
	}
}

// appendUnsavedReceipts appends the receipts of log that a commitment of savedSize could decide. It takes the mutex.
func (c *Client) appendUnsavedReceipts(receipts []WriteReceipt, log *auditedLog, savedSize uint64) []WriteReceipt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for write := range c.outbox.ListWrites() {
		if write.State == outbox.Receipted && write.Receipt.Log == log.ID && write.Receipt.Index < savedSize {
			receipts = append(receipts, WriteReceipt(write.Receipt))
		}
	}
	return receipts
}

// applyProgress records the states that progress decided, and forgets the writes that it covers. It takes the mutex.
func (c *Client) applyProgress(log *auditedLog, progress protocol.Progress, states map[WriteReceipt]WriteState) {
	c.changeOutbox(func(o *outboxDriver) {
		if c.checkResponseLog(log) != nil {
			return
		}
		event := outbox.Progress{SavedSize: progress.Saved.Size, ConsistentSize: progress.ConsistentSize}
		for write := range o.ListWrites() { // states also has the receipts of the Network's other clients.
			if state := states[WriteReceipt(write.Receipt)]; state == WriteSaved {
				event.SavedReceipts = append(event.SavedReceipts, write.Receipt)
			} else if state == WriteDropped {
				event.DroppedReceipts = append(event.DroppedReceipts, write.Receipt)
			}
		}
		c.handleOutboxEvent(event)
		if o.progressApplied != nil && progress.Saved.Size > 0 { // A failed first poll has no saved head.
			close(o.progressApplied)
			o.progressApplied = nil
		}
		isTracking := false
		for write := range o.ListWrites() {
			if write.State == outbox.Dropped {
				c.recordViolation("a final commitment contradicts its receipt of a write")
			}
			// A dropped write is tracked too, to be resubmitted as soon as the log has a successor.
			isTracking = isTracking || write.Receipt != outbox.Receipt{}
		}
		if !isTracking {
			log.removeWriter(c)
		}
	})
	_ = c.commitOutbox() // the next operation repeats a failed commit and reports it
}

// ListWrites returns the writes in the outbox, oldest first.
func (c *Client) ListWrites() (statuses []WriteStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.outbox != nil {
		for write := range c.outbox.ListWrites() {
			statuses = append(statuses, newWriteStatus(write))
		}
	}
	return statuses
}

// CountForcedDeletions returns the number of deletions that the aggregators have acknowledged to this Client, or have shown to need no forcing.
// It includes those whose calls have ended, so it shows a bulk deletion's progress while the provider gives no receipts.
func (c *Client) CountForcedDeletions() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.outbox == nil {
		return 0
	}
	return c.outbox.CountForcedDeletions()
}

func newWriteStatus(write *outbox.Status) WriteStatus {
	status := WriteStatus{
		Key: write.Write.Key, Version: write.Write.Version, State: WriteState(write.State), ValueHash: write.Write.ValueHash,
		OperationID: write.Write.OperationID, Receipt: WriteReceipt(write.Receipt), Operation: write.Operation,
		Confirmed: (write.IsConfirmed && write.State == outbox.Receipted) || write.State == outbox.Saved, Replacement: write.IsReplacement,
	}
	if write.Problem != nil {
		status.Reason = write.Problem.Error()
	}
	return status
}
