package deterministic

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const requestTimeoutMillis = 3000

var errRequestTimeout = errors.New("request timed out")

// client runs the production session core, and the outbox core if it writes, the way package client does.
// Its first session operates. Further ones follow until its attestations are covered.
type client struct {
	*process
	world          *world
	policy         session.Policy
	offersReceipts bool

	// keySeed, store and status survive the end of a session.
	keySeed protocol.Hash
	store   map[string][]byte
	status  *session.LogStatus
	// writer is nil for a client that only reads.
	writer *writer

	core         *session.Core
	statusChecks *statusDriver
	// tickMillis is the time of the next Tick, or 0.
	tickMillis uint64
	// operationCount is for the next session. The running one ends when runningCount operations have.
	operationCount, runningCount int
	abandonsSession, isOffline   bool

	clientRecord
}

func (w *world) newClient() *client {
	c := &client{
		world: w, policy: drawElement(w.random, w.plan.policies...), offersReceipts: w.drawChance(w.plan.receiptRate), keySeed: w.drawHash(), store: map[string][]byte{},
		operationCount: drawElement(w.random, 1, 1, 1, 2, 5),
	}
	c.process = &process{name: fmt.Sprint("client", w.result.EventCounts["client"]), node: c}
	// A client with stored state last ran at any earlier time.
	configurations := w.observer.finalConfigurations[:1+w.random.IntN(len(w.observer.finalConfigurations))]
	c.status = &session.LogStatus{Log: w.identity, Ledger: w.ledgerID, Configurations: configurations, LogFacts: session.LogFacts{IsChecked: w.drawChance(0.7)}}
	c.statusChecks = newStatusDriver(c)
	w.countEvent("client")
	return c
}

func (w *world) startClient() {
	c := w.newClient()
	if w.drawChance(w.plan.writerRate) {
		c.writer = newWriter(c)
	}
	w.clients = append(w.clients, c)
	w.startProcess(c.process)
}

func (w *world) getNow() time.Duration { return time.Duration(w.nowMillis) * time.Millisecond }

func (c *client) start() {
	w := c.world
	config := session.Config{
		Ledger: &w.genesis.Ledger, Limits: &w.plan.sessionLimits, GenerateHash: w.drawHash, KeySeed: c.keySeed, IsDurable: true,
		BoundaryOffset: w.random.Float64(),
	}
	if !c.offersReceipts {
		config.MaxReceipts = -1
	}
	if w.plan.hindersReports {
		config.SelectFirstMember = func(protocol.AggregatorGroup) int { return 0 }
	}
	c.core, c.tickMillis, c.side, c.sessionRecord = session.New(config, c.status), 0, w.drawSide(), w.newSessionRecord()
	c.statusChecks = newStatusDriver(c)
	c.update(func() { c.core.Restore(w.getNow(), c.loadStore()) })
	if c.writer != nil {
		c.writer.start()
	}
	c.runningCount, c.abandonsSession = c.operationCount+1, c.operationCount > 0 && w.drawChance(0.2)
	for delayMillis := uint64(1); c.operationCount > 0; c.operationCount-- {
		w.scheduleOn(c.process, delayMillis, c.startOperation)
		delayMillis += w.drawBetween(0, drawElement[uint64](w.random, 20, 1000, 3000))
	}
	durationMillis := w.drawBetween(1, drawElement[uint64](w.random, 1, 1000, epochBlocks*stepsPerSlot*stepMillis))
	if w.plan.hindersReports {
		durationMillis = (epochBlocks - 2) * stepsPerSlot * stepMillis
	}
	w.scheduleOn(c.process, durationMillis, c.finishOperation)
}

// tick does nothing, because the session core names the time of its next timer.
func (*client) tick() {}

func (c *client) loadStore() (stored session.Stored) {
	for _, key := range slices.Sorted(maps.Keys(c.store)) {
		switch value := c.store[key]; {
		case key == session.StateKey:
			stored.State = decodeMessage[session.State](value)
		case strings.HasPrefix(key, session.ReceiptPrefix):
			stored.Receipts = append(stored.Receipts, session.Change{Key: key, Value: value})
		case strings.HasPrefix(key, session.CoveredPrefix):
			stored.CoveredHashes = append(stored.CoveredHashes, *decodeMessage[protocol.Hash](value))
		case strings.HasPrefix(key, session.MatchedPrefix):
			stored.MatchedHashes = append(stored.MatchedHashes, *decodeMessage[protocol.Hash](value))
		case strings.HasPrefix(key, session.AttestationPrefix):
			stored.Attestations = append(stored.Attestations, decodeMessage[session.Attestation](value))
		}
	}
	return stored
}

// update runs an event of the session core, commits its changes and starts its effects.
func (c *client) update(event func()) {
	w := c.world
	event()
	for _, change := range c.core.TakeChanges() {
		if c.store[change.Key] = change.Value; change.Value == nil {
			delete(c.store, change.Key)
		}
	}
	effects := c.core.TakeEffects()
	if dueMillis := max(w.nowMillis, uint64(effects.TickAt.Milliseconds())) + 1; effects.TickAt != session.Never && (c.tickMillis == 0 || dueMillis < c.tickMillis) {
		c.tickMillis = dueMillis
		w.scheduleOn(c.process, dueMillis-w.nowMillis, func() {
			if c.tickMillis == dueMillis {
				c.tickMillis = 0
				c.update(func() { c.core.Tick(w.getNow()) })
			}
		})
	}
	c.startQueries(&effects)
	for _, delivery := range effects.Deliveries {
		c.deliver(delivery, func() {})
	}
	for _, call := range effects.FinishedCalls {
		c.finishCall(c.operations[slices.IndexFunc(c.operations, func(o *operation) bool { return o.call == call })])
	}
}

func (c *client) startOperation() {
	if c.writer != nil {
		c.writer.put()
		return
	}
	c.read(c.policy, false, func(*protocol.ReadResponse, *session.Call) { c.finishOperation() })
}

// read calls finish with the verified response that the application may use, or with nil.
func (c *client) read(policy session.Policy, servesWrite bool, finish func(*protocol.ReadResponse, *session.Call)) {
	w := c.world
	call, err := c.startCall(policy, servesWrite)
	if errors.Is(err, session.ErrReadsPaused) {
		w.countEvent("paused read")
	}
	if err != nil {
		finish(nil, nil)
		return
	}
	started := c.addOperation(call)
	request := &serverRequest{read: new(call.NewReadRequest(w.drawHash(), []protocol.KeyQuery{{Key: w.plan.getKey()}})), requestsConfirmation: call.RequestsConfirmation}
	c.sendRequest(request, func(receipt wire.Message, err error) {
		if err != nil {
			finish(nil, nil)
			return
		}
		response := receipt.(*protocol.ReadResponse)
		call.VerifyRead(request.read, response, request.confirmation)
		started.isRead, started.servesWrite, started.view, started.version = true, servesWrite, response.Checkpoint, response.Results[0].State.Record.GetVersion()
		started.finish = func() {
			if call.Err != nil {
				response = nil
			}
			finish(response, call)
		}
		if c.receiveResponse(started, func() {}) != nil {
			finish(nil, nil)
		}
	})
}

func (c *client) startCall(policy session.Policy, isWrite bool) (call *session.Call, err error) {
	c.update(func() { call, err = c.core.StartCall(c.world.getNow(), policy, isWrite) })
	return call, err
}

// receiveResponse passes a verified call to the core. If the response is valid, it runs useResponse and then or later o.finish.
func (c *client) receiveResponse(o *operation, useResponse func()) (err error) {
	w, isFinished := c.world, false
	c.update(func() {
		if err = c.core.ReceiveResponse(w.getNow(), o.call); err == nil {
			isFinished = o.call.IsFinished
			c.core.LogOperation(w.getNow(), &protocol.Operation{IsWrite: !o.isRead, Key: w.plan.getKey(), Version: o.version, Head: o.view.TreeHead})
			c.recordResponse(o)
			useResponse()
		}
	})
	if isFinished {
		c.finishCall(o)
	}
	return err
}

func (c *client) finishCall(o *operation) {
	c.checkOperation(o)
	o.finish()
}

// sendRequest calls receive exactly once, unless the session ends first.
func (c *client) sendRequest(request *serverRequest, receive func(wire.Message, error)) {
	w, isFinished := c.world, false
	finish := func(receipt wire.Message, err error) {
		if !isFinished {
			isFinished = true
			if err == nil && request.confirmation != nil { // Only cosignatures wait for the status.
				c.statusChecks.await(c.statusChecks.tracker.Renew, func(error) { receive(receipt, nil) })
			} else {
				receive(receipt, err)
			}
		}
	}
	c.statusChecks.update(c.statusChecks.tracker.Prefetch)
	target := drawElement(w.random, w.endpoints...)
	reply := w.newReply(target.getProcess(), c.process)
	request.sender, request.respond = c.process, func(receipt wire.Message, err error) {
		if !w.drawChance(c.getRequestLossRate()) {
			reply(func() { finish(receipt, err) })
		}
	}
	if !w.drawChance(c.getRequestLossRate()) {
		w.send(c.process, target.getProcess(), func() { target.serve(request) })
	}
	w.scheduleOn(c.process, requestTimeoutMillis, func() { finish(nil, errRequestTimeout) })
}

// getRequestLossRate spares readers, because a lost read has no consequence.
func (c *client) getRequestLossRate() float64 {
	if c.writer == nil || c.world.faults.hasEnded {
		return 0
	}
	return c.world.plan.clientLossRate / 2
}

func (c *client) finishOperation() {
	if c.runningCount--; c.runningCount > 0 {
		return
	}
	c.world.scheduleOn(c.process, 1, func() {
		if c.abandonsSession {
			c.world.countEvent("abandoned session")
			c.stopSession(c.world.drawBetween(1, epochBlocks))
		} else {
			c.closeSession()
		}
	})
}

// stopSession ends the process, and starts the next session after downtimeSlots.
func (c *client) stopSession(downtimeSlots uint64) {
	c.isRunning = false
	c.world.schedule(downtimeSlots*stepsPerSlot, func() { c.world.startProcess(c.process) })
}

func (c *client) closeSession() {
	var deliveries []*session.Delivery
	var sealErr error
	c.update(func() {
		var link *session.LinkQuery
		c.core.Close()
		if link, sealErr = c.core.Seal(c.world.getNow()); link != nil {
			c.finishLinkQuery(link)
		}
		deliveries = c.core.StartDeliveries()
	})
	remainingCount := len(deliveries) + 1
	finish := func() {
		if remainingCount--; remainingCount == 0 {
			c.finishClose(sealErr)
		}
	}
	for _, delivery := range deliveries {
		remainingCount += len(delivery.Deferred)
		c.deliver(delivery, finish)
	}
	finish()
}

func (c *client) finishClose(sealErr error) {
	w := c.world
	switch {
	case sealErr == nil && len(c.loadStore().Attestations) == 0:
		c.isOffline = c.writer == nil || c.writer.isFinished()
		c.checkClose()
	case c.hasFailedUpload && (len(c.loadStore().CoveredHashes) > 0 || c.hasConvictingReceipts()):
		// G2 promises no conviction to a victim that leaves while the budget refuses its receipts. checkRefusedReceipts limits such refusals.
		if c.hasConvictingReceipts() {
			w.countEvent("victim's session for refused receipts")
		}
	case c.hasSilentRelays && c.hasConvictingReceipts():
		// Nor to one that leaves before it has sent them, although a relay has passed on its view. It must convict in a later session.
	case w.plan.clientsLeave && c.writer == nil:
		c.isOffline = c.findUncoveredOperation() == nil
	}
	if !c.isOffline {
		w.scheduleOn(c.process, uploadTimeoutMillis, func() { c.stopSession(1) })
	}
}
