package client

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// This file drives the session core. A caller holds the mutex, unless a method takes it.

// readClock returns the core's time.
func (c *Client) readClock() time.Duration { return max(c.options.Clock.Now().Sub(c.startedAt), 0) }

// updateSession passes one event to the core and starts its effects. It takes the mutex.
func (c *Client) updateSession(event func(now time.Duration)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.followDirectory()
	event(c.readClock())
	c.applyEffects()
}

// applyEffects starts a goroutine for each request of the core, wakes the finished calls and sets the timer.
func (c *Client) applyEffects() {
	effects := c.session.TakeEffects()
	if (len(effects.FinishedCalls) > 0 || effects.MayResumeReads) && c.callsFinished != nil {
		close(c.callsFinished)
		c.callsFinished = nil
	}
	if effects.QueryStatus {
		go c.queryStatus()
	}
	for _, query := range effects.ConfirmationQueries {
		go c.queryConfirmation(c.log, query)
	}
	for _, query := range effects.ViolationQueries {
		go c.queryViolation(c.log, query)
	}
	c.startReports(effects.Reports)
	if effects.BoundaryQuery != nil {
		go c.queryBoundary(c.log, effects.BoundaryQuery)
	}
	for _, query := range effects.LinkQueries {
		go c.linkViews(c.network.ctx, query)
	}
	if deliveries := effects.Deliveries; len(deliveries) > 0 {
		go func() { _, _ = c.deliverAll(c.network.ctx, deliveries) }() // the core retries what fails
	}
	c.setTimer(effects.TickAt)
	c.recordConfirmedWrites()
}

// watchCalls returns a channel that is closed when a call finishes or paused reads may resume.
func (c *Client) watchCalls() <-chan struct{} {
	if c.callsFinished == nil {
		c.callsFinished = make(chan struct{})
	}
	return c.callsFinished
}

func (c *Client) setTimer(tickAt time.Duration) {
	if tickAt == c.tickAt {
		return
	}
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.timer, c.tickAt = nil, tickAt; tickAt != session.Never && c.network.ctx.Err() == nil {
		c.timer = c.options.Clock.AfterFunc(max(tickAt-c.readClock(), 0), c.handleTimer)
	}
}

// handleTimer takes the mutex.
func (c *Client) handleTimer() {
	c.updateSession(func(now time.Duration) {
		c.setTimer(session.Never)
		c.session.Tick(now)
	})
}

// followDirectory moves the client to the latest status and log that its Network knows.
func (c *Client) followDirectory() {
	current := c.network.current.Load()
	status := current.status.Load()
	if status == c.session.GetLog() || c.closed {
		return
	}
	c.session.UpdateLog(c.readClock(), status)
	c.journal.saveStatus(status)
	if previous := c.log; current != previous {
		previous.removeWriter(c)
		c.log = current
		c.moveWrites(previous)
	}
	c.applyEffects()
}

// checkResponseLog returns an error if the client has closed or has left log.
func (c *Client) checkResponseLog(log *auditedLog) error {
	if c.closed {
		return ErrClosed
	}
	if c.followDirectory(); c.log != log {
		return errReconfigured
	}
	return nil
}

// logOperation appends to the operation log and returns the operation's number. It does not retain operation.
func (c *Client) logOperation(operation *protocol.Operation) uint64 {
	defer c.applyEffects()
	return c.session.LogOperation(c.readClock(), operation)
}

// recordViolation makes the client fail closed on its current log.
func (c *Client) recordViolation(reason string) {
	c.session.RecordViolation(reason)
	c.applyEffects()
}

// beginOperation returns the log, or the reason why the client must not operate. It takes the mutex.
func (c *Client) beginOperation(ctx context.Context) (*auditedLog, error) {
	return c.admitOperation(ctx, func(time.Duration) error { return c.session.CheckOperation() })
}

// admitOperation returns the log once check, an event of the core, succeeds. A successor log ends a
// violation or a retirement, so it looks for one once after the first, and waits up to DefaultTimeout for one after the second. It takes the mutex.
func (c *Client) admitOperation(ctx context.Context, check func(now time.Duration) error) (log *auditedLog, err error) {
	if c.journal != nil && c.journal.failed.Load() {
		if err := c.awaitStore(ctx, callCommitGrace, c.persist); err != nil {
			return nil, err
		}
	}
	runCheck := func(now time.Duration) { log, err = c.log, check(now) }
	if c.updateSession(runCheck); !isEndedBySuccessor(err) {
		return log, err
	}
	// A conviction is stored here, or a restarted client would read from the convicted server.
	if persistErr := c.awaitStore(ctx, callCommitGrace, c.persist); persistErr != nil {
		return nil, errors.Join(err, persistErr)
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	for {
		if errors.Is(err, ErrRetired) {
			_ = c.network.status.start().wait(ctx) // without a status, the refusal stands
		} else {
			c.network.status.checkAfterFailure(ctx)
		}
		c.updateSession(runCheck)
		if !errors.Is(err, ErrRetired) || wait.Sleep(ctx, refreshIntervalBlocks*c.network.genesis.Ledger.BlockInterval()) != nil {
			return log, err
		}
	}
}

func isEndedBySuccessor(err error) bool {
	return err != nil && (errors.Is(err, ErrViolation) || errors.Is(err, ErrRetired))
}

// CheckViolation returns ErrViolation, with the reason, if the client fails
// closed. The aggregators can reveal a violation after an unconfirmed operation returned.
func (c *Client) CheckViolation() (err error) {
	c.updateSession(func(time.Duration) { err = c.session.CheckViolation() })
	return err
}

// GetViews returns the checkpoints that later responses must extend, ascending by size.
func (c *Client) GetViews() []protocol.Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.GetViews()
}

// PublicKey returns the key that verifies the client's next attestation.
func (c *Client) PublicKey() protocol.PublicKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.GetPublicKey()
}

// Abandon ends the session without attesting, as a crash would. The client
// stays usable, and its next attestation covers this session too.
func (c *Client) Abandon() { c.updateSession(func(time.Duration) { c.session.Abandon() }) }
