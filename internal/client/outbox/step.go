package outbox

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Step is one action of a driver: a read if it has Keys, a send if it has Writes, and otherwise a wait.
type Step struct {
	// Keys are read without their values, in this order or at one log position. FinishRead must follow.
	// If IsInspecting returns true, only a confirmed read counts.
	Keys []string
	// IsOptional says that the read only checks the versions of signed writes. If it is not confirmed, SkipRead replaces FinishRead.
	IsOptional bool
	// Writes go in one request, once all earlier effects are durable and CheckWrites succeeds. FinishSend, FailSend or DiscardSend must follow.
	Writes []OutgoingWrite
	// RefusedBy names the replicas to try last for Writes.
	RefusedBy []string
	// WakeAt, unless it is 0, ends a wait even if no effect does.
	WakeAt time.Duration

	queues []*keyQueue
	// waiting are the tasks that the read serves. It is empty if the read inspects refusals.
	waiting  []*task
	logCount uint64
}

// OutgoingWrite is one write of a request.
type OutgoingWrite struct {
	Record
	// Value is nil if it is empty, or if the driver must load it from the store.
	Value []byte

	source *write
}

// NextStep returns what the driver of call does next, or nil if the call is done. The
// step may serve earlier writes of the same keys, unless another call waits for them.
func (o *Outbox) NextStep(call *Call, now time.Duration) *Step {
	if step := o.startVersionRead(call, now); step != nil {
		return step
	}
	for _, queue := range call.listQueues() {
		if unsent := queue.findUnsent(call); unsent != nil && unsent.Write.Version <= queue.version {
			o.renumberUnsent(queue, unsent)
		}
		o.signWaiting(queue, call, now)
	}
	if call.IsDone() {
		return nil
	}
	if step := o.startVersionRead(call, now); step != nil { // A write that was just signed may have an old version.
		return step
	}
	queues := call.listQueues()
	if step := o.startRequest(queues, call, now); step != nil {
		return step
	}
	return newWaitStep(queues, now)
}

// NextResend returns the next step for the pending writes that no call waits for, or nil if there are none.
// Each round takes every key that is due, so a write that always fails delays no other for ever.
func (o *Outbox) NextResend(now time.Duration) *Step {
	if step := o.continueResendRound(now); step != nil {
		return step
	}
	var queues []*keyQueue
	for _, queue := range o.queues {
		if queue.needsResend() {
			queues = append(queues, queue)
		}
	}
	if len(queues) == 0 {
		return nil
	}
	slices.SortFunc(queues, func(a, b *keyQueue) int {
		return cmp.Or(cmp.Compare(a.retryAt, b.retryAt), compareSequences(a.pending[0], b.pending[0]))
	})
	o.resendOrder = queues
	if step := o.continueResendRound(now); step != nil {
		return step
	}
	return newWaitStep(queues, now)
}

func (o *Outbox) continueResendRound(now time.Duration) *Step {
	for len(o.resendOrder) > 0 {
		count := min(len(o.resendOrder), o.config.MaxRequestWrites)
		queues := slices.DeleteFunc(slices.Clone(o.resendOrder[:count]), func(queue *keyQueue) bool { return !queue.needsResend() })
		o.resendOrder = o.resendOrder[count:]
		if step := o.startRequest(queues, nil, now); step != nil {
			return step
		}
	}
	o.resendOrder = nil
	return nil
}

func newWaitStep(queues []*keyQueue, now time.Duration) *Step {
	step := new(Step)
	for _, queue := range queues {
		if queue.retryAt > now && (step.WakeAt == 0 || queue.retryAt < step.WakeAt) {
			step.WakeAt = queue.retryAt
		}
	}
	return step
}

// startVersionRead returns the read of the versions and registrations that the tasks of call need, or nil.
func (o *Outbox) startVersionRead(call *Call, now time.Duration) *Step {
	step := Step{logCount: o.logCount, IsOptional: true}
	for _, queue := range call.listQueues() {
		if unsent := queue.findUnsent(call); unsent != nil && !unsent.task.hasRead {
			if _, isRecent := o.versions.findWithMaxAge(queue.key, now, min(o.config.MaxSentVersionAge, now-o.suspendedAt+time.Nanosecond)); !isRecent {
				step.queues, step.waiting = append(step.queues, queue), append(step.waiting, unsent.task)
			}
		}
		if o.decideFirstWaiting(queue, call, now) != decisionRead {
			continue
		}
		step.queues, step.waiting, step.IsOptional = append(step.queues, queue), append(step.waiting, queue.waiting[0]), false
		if _, found := o.findRegistration(queue.key, now); !found {
			step.addRegistrationKey(queue.key)
		}
	}
	return step.addQueueKeys()
}

// startRequest returns the inspection of a refusal or else a send, for those of queues that are due, or nil.
// A write is left to the call that waits for it, so it gets that call's deadline and confirmation policy.
func (o *Outbox) startRequest(queues []*keyQueue, call *Call, now time.Duration) *Step {
	var due []*keyQueue
	inspection := Step{logCount: o.logCount}
	for _, queue := range queues {
		if queue.isSending || queue.retryAt > now || len(queue.pending) == 0 {
			continue
		}
		first := queue.pending[0]
		if !first.isSigned() {
			if o.signIfPossible(first); !first.isSigned() {
				first.isRefused, first.Problem = true, fmt.Errorf("its version has changed, and only a client with the signing key %s can sign it again", first.Write.Signer)
			}
		}
		switch {
		case first.task != nil && first.task.call != call:
		case first.isRefused:
			// The registration is read first: a write that is absent after its registration has changed can never apply.
			queue.isSending, inspection.queues = true, append(inspection.queues, queue)
			inspection.addRegistrationKey(queue.key)
		default:
			due = append(due, queue)
		}
	}
	if step := inspection.addQueueKeys(); step != nil || len(due) == 0 {
		return step
	}
	return o.startSend(due)
}

func (s *Step) addRegistrationKey(key string) {
	if registrationKey, isDelegable := protocol.GetRegistrationKey(key); isDelegable && !slices.Contains(s.Keys, registrationKey) {
		s.Keys = append(s.Keys, registrationKey)
	}
}

// addQueueKeys returns a copy of the read with the keys of its queues, or nil if it has none.
func (s *Step) addQueueKeys() *Step {
	if len(s.queues) == 0 {
		return nil
	}
	for _, queue := range s.queues {
		s.Keys = append(s.Keys, queue.key)
	}
	return new(*s)
}

// startSend takes the first pending write of each queue while they fit in one request. The first always does. A signature
// names no predecessor, so a second write of a key would apply after whichever write takes the version of the first.
func (o *Outbox) startSend(queues []*keyQueue) *Step {
	step := &Step{logCount: o.logCount}
	cost, maxCost, valueBytes := int64(0), int64(math.MaxInt64), uint64(0)
	for _, queue := range queues {
		next, queueMaxCost := queue.pending[0], min(maxCost, cmp.Or(queue.maxRequestBytes, maxCost))
		isFull := len(step.Writes) == o.config.MaxRequestWrites || cost+next.getCost() > queueMaxCost || valueBytes+next.ValueBytes > protocol.MaxValueBytes
		if isFull && len(step.Writes) > 0 {
			continue
		}
		o.addOutgoing(step, next)
		cost, maxCost, valueBytes = cost+next.getCost(), queueMaxCost, valueBytes+next.ValueBytes
		queue.isSending, step.queues, step.RefusedBy = true, append(step.queues, queue), append(step.RefusedBy, queue.refusedBy...)
	}
	slices.SortFunc(step.Writes, func(a, b OutgoingWrite) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return step
}

func (o *Outbox) addOutgoing(step *Step, next *write) {
	if next.isInFlight = true; next.IsQueued {
		next.IsQueued = false
		o.markDirty(next)
	}
	step.Writes = append(step.Writes, OutgoingWrite{Record: next.Record, Value: next.value, source: next})
}

// HasWithdrawnWrite reports whether one of the writes was withdrawn since the step began, so that its request must end.
func (s *Step) HasWithdrawnWrite() bool {
	for index := range s.Writes {
		if s.Writes[index].source.State == Withdrawn {
			return true
		}
	}
	return false
}

// CheckWrites returns the store's error if FailCommit has discarded one of the writes since the step began.
func (s *Step) CheckWrites() error {
	for index := range s.Writes {
		if source := s.Writes[index].source; source.isDiscarded {
			return source.Problem
		}
	}
	return nil
}
