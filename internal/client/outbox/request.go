package outbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// request is a running Request.
type request struct {
	Request
	// logID is that of the log at the start. A response of a replaced log decides nothing.
	logID protocol.Hash
	// hasFormat2 is the known entry format at the start.
	hasFormat2 bool
	// busyQueues are those whose first pending write the request sends or inspects.
	busyQueues []*keyQueue
	// readers are the tasks that a Read serves.
	readers []*task
	// sent has the source of each of Writes.
	sent      []*write
	answer    SendAnswered
	isAborted bool
}

func (e Poll) apply(o *Outbox) {
	c := o.calls[e.Call]
	if e.Call == Background {
		o.pollBackground(c)
		return
	}
	if c.isOverdue {
		o.detachCall(c, fmt.Errorf("%w: the write was repeated for over %s", clienterror.ErrUnavailable, c.repeatTimeout))
	}
	for _, t := range c.listOpenTasks() {
		o.advanceTask(t, e.RemainingTime)
	}
	o.settleQueues()
	tasks := c.listOpenTasks()
	isOpen := len(tasks) > 0
	switch tasks = slices.DeleteFunc(tasks, func(t *task) bool { return t.deferredCause != nil }); {
	case isOpen && len(tasks) == 0:
	case len(tasks) == 0 && c.cancellation.isRunning():
		o.pollCancellation(c)
	case len(tasks) == 0:
		o.effects.IsDone = true
	case !o.startRead(c, tasks):
		queues := make([]*keyQueue, len(tasks))
		for index, t := range tasks {
			queues[index] = t.queue
		}
		if !o.serveQueues(c, queues) {
			o.waitForRetries(queues)
		}
	}
}

// pollBackground works in rounds. Each has one search, and takes every key that is due, so a write that always fails delays no other for ever.
func (o *Outbox) pollBackground(c *call) {
	if o.continueRound(c) {
		return
	}
	var resent, searched []*keyQueue
	for _, queue := range o.queues {
		if queue.needsResend() {
			resent = append(resent, queue)
		}
		if queue.needsSearch() {
			searched = append(searched, queue)
		}
	}
	slices.SortFunc(resent, func(a, b *keyQueue) int {
		return cmp.Or(cmp.Compare(a.retryAt, b.retryAt), compareSequences(a.pending[0], b.pending[0]))
	})
	slices.SortFunc(searched, func(a, b *keyQueue) int { return compareSequences(a.stopped[0], b.stopped[0]) })
	switch o.resendOrder = resent; {
	case len(resent)+len(searched) == 0:
		o.effects.IsDone = true
	case len(searched) > 0 && o.searchBackoff.retryAt <= o.now:
		o.startInspection(c, searched[:min(len(searched), o.config.MaxRequestWrites)], false)
	case !o.continueRound(c):
		o.waitForRetries(resent)
		o.waitForRetry(o.searchBackoff)
	}
}

func (o *Outbox) continueRound(c *call) bool {
	for len(o.resendOrder) > 0 {
		count := min(len(o.resendOrder), o.config.MaxRequestWrites)
		queues := slices.DeleteFunc(slices.Clone(o.resendOrder[:count]), func(queue *keyQueue) bool { return !queue.needsResend() })
		if o.resendOrder = o.resendOrder[count:]; o.serveQueues(c, queues) {
			return true
		}
	}
	return false
}

func (o *Outbox) waitForRetries(queues []*keyQueue) {
	for _, queue := range queues {
		o.waitForRetry(queue.backoff)
	}
}

func (o *Outbox) waitForRetry(b backoff) {
	if b.retryAt > o.now {
		o.effects.WakeAt = min(b.retryAt, cmp.Or(o.effects.WakeAt, b.retryAt))
	}
}

func (o *Outbox) startRequest(c *call, started *request) {
	for _, queue := range started.busyQueues {
		queue.isBusy = true
	}
	started.logID, started.hasFormat2, c.request, o.effects.Request = o.config.Log.ID, o.HasFormat2(), started, &started.Request
}

// finishRequest returns the request of c, and releases what it holds.
func (o *Outbox) finishRequest(c *call) *request {
	finished := c.request
	for _, queue := range finished.busyQueues {
		o.changeQueue(queue.key).isBusy = false
	}
	for _, sent := range finished.sent {
		sent.sender = nil
		o.changeQueue(sent.Write.Key)
	}
	c.request = nil
	return finished
}

// startRead requests the versions and registrations that tasks need, if any.
func (o *Outbox) startRead(c *call, tasks []*task) bool {
	var readers []*task
	read := Request{Kind: Read, IsOptional: true}
	for _, t := range tasks {
		switch {
		case t.lacksExpectedVersion():
			readers, read.IsOptional = append(readers, t), false
		case t.isUnsent() && !t.hasRead && !o.isVersionFresh(t.Key):
			readers = append(readers, t)
		case o.isNext(t) && o.needsRead(t):
			readers, read.IsOptional = append(readers, t), false
			if _, isRegistered := o.findRegistration(t.Key); !isRegistered {
				read.addRegistrationKey(t.Key)
			}
		}
	}
	if len(readers) == 0 {
		return false
	}
	for _, t := range readers {
		read.Keys = appendDistinct(read.Keys, t.Key)
	}
	o.startRequest(c, &request{Request: read, readers: readers})
	return true
}

func (r *Request) addRegistrationKey(key string) {
	if registrationKey, isDelegable := protocol.GetRegistrationKey(key); isDelegable {
		r.Keys = appendDistinct(r.Keys, registrationKey)
	}
}

// serveQueues starts an inspection or else a send, for those of queues that are due, if any.
// A request starts only with a write for which no other call waits, so it gets that call's deadline and confirmation policy.
func (o *Outbox) serveQueues(c *call, queues []*keyQueue) bool {
	var inspected, sendable []*keyQueue
	for _, queue := range queues {
		first := queue.getFirstPending()
		if queue.awaitsCopy() {
			if !queue.isBusy && queue.retryAt <= o.now && (first == nil || !first.isAwaitedByAnother(c)) {
				inspected = append(inspected, queue)
			}
			continue
		}
		if next := o.findChainStart(queue); next != nil && !next.isAwaitedByAnother(c) {
			sendable = append(sendable, queue)
		}
		if first == nil || first.sender != nil || queue.isBusy || queue.retryAt > o.now || first.isAwaitedByAnother(c) {
			continue
		}
		if o.signIfPossible(first); !first.isSigned() && o.canSign(first) && o.config.GetSignError != nil {
			first.isRefused, first.Problem = true, o.config.GetSignError()
		} else if !first.isSigned() {
			first.isRefused, first.Problem = true, fmt.Errorf("its version has changed, and only a client with the signing key %s can sign it again", first.Write.Signer)
		} else if o.isForEarlierLog(first) {
			first.isRefused, first.Problem = true, errEarlierLog
		}
		if first.isRefused {
			inspected = append(inspected, queue)
		} else {
			sendable = append(sendable, queue)
		}
	}
	if len(inspected) > 0 {
		o.startInspection(c, inspected, true)
	} else if len(sendable) > 0 {
		o.startSend(c, sendable)
	}
	return c.request != nil
}

// startInspection reads the registrations first: a write that is absent after its registration has changed can never apply.
func (o *Outbox) startInspection(c *call, queues []*keyQueue, examinesRefusals bool) {
	inspection := &request{Request: Request{Kind: Inspect}}
	for _, queue := range queues {
		inspection.addRegistrationKey(queue.key)
	}
	for _, queue := range queues {
		search := Search{Key: queue.key}
		for _, own := range queue.listUnresolved() {
			search.Versions = append(search.Versions, own.Write.Version)
			for versions := own.CopyVersions; !versions.isEmpty() && versions.First < own.CopyVersions.First+o.config.MaxSearchedVersions; versions.removeUpTo(versions.First) {
				search.Versions = append(search.Versions, versions.First)
			}
			for versions := own.ChainedVersions; !versions.isEmpty(); versions.removeUpTo(versions.First) {
				search.Versions = append(search.Versions, versions.First)
			}
			if own.ForcedCopy != nil {
				search.Versions = append(search.Versions, own.ForcedCopy.Version)
			}
			if own.PreviousReceipt != (Receipt{}) {
				search.PreviousWrites = append(search.PreviousWrites, own.Record)
			}
		}
		slices.Sort(search.Versions)
		search.Versions = slices.Compact(search.Versions)
		inspection.Keys, inspection.Searches = appendDistinct(inspection.Keys, queue.key), append(inspection.Searches, search)
	}
	if examinesRefusals {
		inspection.busyQueues = queues
	}
	o.startRequest(c, inspection)
}

// startSend takes the pending writes of each queue that c may send, while they fit in one request. The first always does.
func (o *Outbox) startSend(c *call, queues []*keyQueue) {
	send := &request{Request: Request{Kind: Send}}
	cost, maxCost, valueBytes := int64(0), int64(math.MaxInt64), uint64(0)
	for _, queue := range queues {
		start := queue.countInFlight()
		for index, next := start, queue.pending[start]; next != nil && c.mayCarry(next); index, next = index+1, o.findChainable(queue, index+1) {
			queueMaxCost := min(maxCost, cmp.Or(queue.maxRequestBytes, maxCost))
			isFull := len(send.sent) == o.config.MaxRequestWrites || cost+next.getCost() > queueMaxCost || valueBytes+next.ValueBytes > protocol.MaxValueBytes
			if isFull && len(send.sent) > 0 {
				break
			}
			o.prepareSend(c, o.changeQueue(queue.key), index)
			send.sent, cost, maxCost, valueBytes = append(send.sent, next), cost+next.getCost(), queueMaxCost, valueBytes+next.ValueBytes
			if index == start {
				send.RefusedBy = append(send.RefusedBy, queue.refusedBy...)
			}
			if index == 0 {
				send.busyQueues = append(send.busyQueues, queue)
			}
		}
	}
	slices.SortFunc(send.sent, compareSequences)
	for _, next := range send.sent {
		outgoing := OutgoingWrite{Record: next.Record, Value: next.value}
		outgoing.Write = next.sentWrite
		send.Writes = append(send.Writes, outgoing)
	}
	// Each large upload postpones a call's default timeout, so that does not end the repetitions of one write.
	if id := send.sent[0].Write.OperationID; id != c.repeatedID {
		c.repeatedID, c.firstRepeatAt = id, 0
	} else if c.firstRepeatAt = cmp.Or(c.firstRepeatAt, o.now); c.repeatTimeout > 0 {
		c.isOverdue = o.now-c.firstRepeatAt > c.repeatTimeout
	}
	o.startRequest(c, send)
}

// abortSend ends the request that has a write which must no longer be sent.
func (o *Outbox) abortSend(stopped *write) {
	if c := stopped.sender; c != nil && !c.request.isAborted {
		c.request.isAborted, o.effects.Aborted = true, append(o.effects.Aborted, c.id)
	}
}
