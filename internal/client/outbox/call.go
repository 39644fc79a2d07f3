package outbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// If the backlog of a key is as long as the calls' timeout, each call starts with less time than a write takes. It would cancel
// its request and leave one more pending write to its successor, so no call would succeed again while others keep arriving.
const (
	// minRemainingWrites is the number of writes, at the key's rate during a task's wait, for which the task's remaining time must suffice.
	minRemainingWrites = 4
	// minCountedWrites bounds that time to a fifth of the call's timeout.
	minCountedWrites = 4 * minRemainingWrites
)

// call is a group of tasks with distinct keys, whose caller waits for their results.
type call struct {
	id                                      CallID
	tasks                                   []*task
	requiresConfirmation, skipsConfirmation bool
	// cancellation is nil unless Cancel started the call.
	cancellation *cancellation
	// request is nil unless one is running.
	request *request
	// repeatedID names the first write of the latest send. firstRepeatAt is when that was sent for the second time, or 0.
	repeatedID                   protocol.OperationID
	firstRepeatAt, repeatTimeout time.Duration
	isOverdue                    bool
	// isDetached says that the caller waits for nothing more.
	isDetached bool
}

// task is a mutation on its way to a result. It is in its queue's waiting list, or has a write, or is done.
type task struct {
	Mutation
	call   *call
	queue  *keyQueue
	write  *write
	result Result
	// initialVersion is the queue's version at submittedAt.
	initialVersion uint64
	submittedAt    time.Duration
	// hasRead says that the queue's version is from a read by the task's own call.
	hasRead, isDone bool
	// forcing is nil unless the task is a deletion that the client may force. deferredCause ends such a task once the members have been asked.
	forcing       *forcing
	deferredCause error
}

// CountSubmittable returns how many of the leading mutations may share a call and still take effect in order; at least one
// may. A retry after a conflict must not overtake a later mutation of its key, so no key repeats.
func CountSubmittable(mutations []Mutation) int {
	keys, valueBytes := map[string]bool{}, 0
	for index := range mutations {
		mutation := &mutations[index]
		valueBytes += len(mutation.Value)
		if index == protocol.MaxRequestWrites || (index > 0 && valueBytes > protocol.MaxValueBytes) || keys[mutation.Key] {
			return index
		}
		keys[mutation.Key] = true
	}
	return len(mutations)
}

func (e Submit) apply(o *Outbox) {
	c := &call{id: e.Call, requiresConfirmation: e.RequiresConfirmation, skipsConfirmation: e.SkipsConfirmation, repeatTimeout: e.RepeatTimeout}
	o.calls[c.id] = c
	delay := o.config.ForceDelay
	if e.RemainingTime > 0 {
		delay = min(delay, max(e.RemainingTime/2, o.config.MinForceDelay))
	}
	for _, mutation := range e.Mutations {
		if t := o.addTask(c, mutation); o.config.ForcesDeletions && t.ValueHash.IsZero() {
			t.forcing = &forcing{queue: t.queue, operationID: t.OperationID, task: t}
			o.addForcing(t.forcing, o.now+delay)
		}
	}
}

func (o *Outbox) addTask(c *call, mutation Mutation) *task {
	queue := o.changeQueue(mutation.Key)
	if !c.requiresConfirmation {
		for _, earlier := range queue.retryingCalls {
			o.effects.RetriesStopped = appendDistinct(o.effects.RetriesStopped, earlier)
		}
		queue.retryingCalls = nil
	} else {
		queue.retryingCalls = append(queue.retryingCalls, c.id)
	}
	if forced := queue.findUnresolvedCopy(); forced != nil && forced.task == nil && !forced.forcing.mayOffer { // The new call may let it be offered.
		forced.forcing.retryAt = min(forced.forcing.retryAt, o.now+o.config.MinResendDelay)
		o.wakeForcing(forced.forcing.retryAt)
	}
	version, isRecent := o.versions.find(mutation.Key, o.now)
	queue.version, queue.isVersionRecent, queue.retryAt = max(queue.version, version), isRecent, 0
	added := &task{Mutation: mutation, call: c, queue: queue, initialVersion: queue.version, submittedAt: o.now}
	c.tasks, queue.waiting = append(c.tasks, added), append(queue.waiting, added)
	return added
}

func (c *call) listOpenTasks() []*task {
	return slices.DeleteFunc(slices.Clone(c.tasks), func(t *task) bool { return t.isDone })
}

// isNext reports whether t is the next task to be signed for its key. It waits for the end of an earlier call, unless it can follow a running request.
func (o *Outbox) isNext(t *task) bool {
	queue := t.queue
	if len(queue.waiting) == 0 || queue.waiting[0] != t || t.isBehindCopy() {
		return false
	}
	count := len(queue.pending)
	return count == 0 || queue.getLastPending().task == nil ||
		(!t.IsConditional && o.canExtendChain(queue, count, uint64(len(t.Value))) && queue.pending[0].isInFlight())
}

// isBehindCopy reports whether t must stay unsigned until a forced copy has an outcome.
func (t *task) isBehindCopy() bool {
	return (!t.ValueHash.IsZero() || t.IsConditional) && t.queue.findUnresolvedCopy() != nil
}

// isUnsent reports whether the task's write is the next to be sent, for the first time with its signature.
func (t *task) isUnsent() bool {
	return t.write != nil && !t.write.mayApply() && t.write == t.queue.getFirstPending()
}

// lacksExpectedVersion reports whether the task's write is the next to be sent, although the pending write that it expected is gone.
func (t *task) lacksExpectedVersion() bool {
	return t.isUnsent() && t.write.awaitsCondition() && t.write.KnownVersion < t.ExpectedVersion
}

// needsRead reports whether the next task of a key can be neither signed nor refused without a read.
func (o *Outbox) needsRead(t *task) bool {
	_, isRegistered := o.findRegistration(t.Key)
	return !isRegistered || !t.queue.isVersionRecent || (t.IsConditional && t.ExpectedVersion != t.queue.getBaseVersion() && !t.hasRead)
}

// advanceTask does what an open task needs no request for.
func (o *Outbox) advanceTask(t *task, remainingTime time.Duration) {
	switch queue := t.queue; {
	case t.deferredCause != nil:
		o.finishDeferredTask(t)
	case t.isUnsent() && t.write.Write.Version <= queue.version && !t.IsConditional && !o.needsHolder(queue):
		o.moveWritesUp(queue)
	case t.isUnsent() && t.IsConditional && t.ExpectedVersion < queue.version, t.lacksExpectedVersion() && t.hasRead && t.ExpectedVersion > queue.version:
		o.stopWrite(t.write, t.newConditionError())
	case t.lacksExpectedVersion() && t.ExpectedVersion == queue.version:
		t.write.KnownVersion = queue.version
		o.markDirty(t.write)
	case remainingTime > 0 && o.isBacklogged(t, remainingTime):
		o.failTask(t, fmt.Errorf("key %q was not written, because its earlier writes used most of the timeout: %w", t.Key, clienterror.ErrUnavailable))
	case !o.isNext(t) || o.needsRead(t):
	case !t.IsConditional || t.ExpectedVersion == queue.getBaseVersion():
		if err := o.checkCapacity(t.getCost()); err == nil {
			o.createWrite(t)
		} else if !o.deferFailure(t, err) {
			o.failTask(t, err)
		}
	case t.ExpectedVersion < queue.version || t.ExpectedVersion > queue.getBaseVersion():
		o.failTask(t, t.newConditionError())
	default: // The condition holds only if a pending write does not apply.
	}
}

func (t *task) newConditionError() error {
	return fmt.Errorf("%w: key %q has version %d; expected %d", clienterror.ErrConflict, t.Key, t.queue.version, t.ExpectedVersion)
}

// isBacklogged reports whether t is the first unsigned task of its key, delays later ones, and has too little remainingTime.
// A key whose version has not advanced has an outage instead of a backlog, so its tasks still become pending writes.
func (o *Outbox) isBacklogged(t *task, remainingTime time.Duration) bool {
	queue := t.queue
	if len(queue.waiting) < 2 || queue.waiting[0] != t || queue.version <= t.initialVersion {
		return false
	}
	return remainingTime < minRemainingWrites*(o.now-t.submittedAt)/time.Duration(max(queue.version-t.initialVersion, minCountedWrites))
}

func (o *Outbox) createWrite(t *task) {
	if t.write = (&write{value: t.Value, task: t, forcing: t.forcing}); t.forcing != nil {
		t.forcing.write = t.write
	}
	t.write.Record = Record{
		Sequence: o.nextSequence, State: Pending, ValueBytes: uint64(len(t.Value)), IsUnconditional: !t.IsConditional, IsReplacement: t.call.cancellation != nil,
		Write: protocol.Write{Key: t.Key, Tombstone: t.ValueHash.IsZero(), ValueHash: t.ValueHash, OperationID: t.OperationID, Signer: o.config.Signer},
	}
	t.write.Write.RegistrationVersion, _ = o.findRegistration(t.Key)
	if o.insertWrite(t.write); o.config.HasStore && len(t.Value) > 0 {
		o.effects.Values = append(o.effects.Values, Value{Sequence: t.write.Sequence, Bytes: t.Value})
	}
	t.queue.waiting[0], t.queue.waiting = nil, t.queue.waiting[1:]
	t.queue.insertWrite(t.write)
	o.reopenWrite(t.write, t.queue.version, o.config.Log.Binding)
}

func (e Detach) apply(o *Outbox) {
	c := o.calls[e.Call]
	c.isDetached = !e.AwaitsForcing
	o.detachCall(c, e.Cause)
}

func (o *Outbox) detachCall(c *call, cause error) {
	for _, t := range c.listOpenTasks() {
		if !o.deferFailure(t, cause) {
			o.endTask(t, cmp.Or(t.deferredCause, cause))
		}
	}
	if c.cancellation != nil {
		c.cancellation.err = cause
	}
}

// detachWrite ends the task of unresolved, if it has one, with an unknown outcome. A deletion is forced first.
func (o *Outbox) detachWrite(unresolved *write, cause error) {
	if t := unresolved.task; t != nil && !o.deferFailure(t, cause) {
		o.endTask(t, cause)
	}
}

// endTask gives up on an open task. The outcome of one with a write is unknown, and any other is never written.
func (o *Outbox) endTask(t *task, cause error) {
	switch last := t.queue.getLastPending(); {
	case t.write != nil && t.write.isDurable():
		o.completeWrite(t.write, nil)
	case t.write != nil:
		o.reportUnknownOutcome(t.write, cause)
	case t.isBehindCopy():
		o.failTask(t, fmt.Errorf("%w: nothing was written, because an earlier deletion of key %q could replace it: %w", clienterror.ErrDeletionPending, t.Key, cause))
	case last != nil:
		o.failTask(t, fmt.Errorf("key %q was not written, because its version %d is still pending: %w", t.Key, last.Write.Version, cause))
	default:
		o.failTask(t, cause)
	}
}

func (o *Outbox) reportUnknownOutcome(unresolved *write, cause error) {
	if unresolved.State == Pending {
		unresolved.IsDetached = true
		o.markDirty(unresolved)
	}
	if problem := unresolved.Problem; problem != nil && !errors.Is(cause, problem) {
		cause = fmt.Errorf("%w; earlier error: %s", cause, problem.Error())
	}
	o.completeWrite(unresolved, fmt.Errorf("%w: key %q version %d is %s: %w", unresolved.getOutcomeError(), unresolved.Write.Key, unresolved.Write.Version, unresolved.State, cause))
}

// getOutcomeError returns the error that describes a write without an outcome.
func (w *write) getOutcomeError() error {
	if w.ForcedCopy != nil && w.forcing != nil && w.forcing.isAcknowledged {
		return clienterror.ErrDeletionForced
	}
	return clienterror.ErrUnknownOutcome
}

// completeWrite gives the caller of completed, if it has one, its status and err.
func (o *Outbox) completeWrite(completed *write, err error) {
	if completed.task != nil {
		o.completeTask(o.takeTask(completed), Result{Status: completed.Status, Err: err})
	}
}

// takeTask separates signed from its task.
func (o *Outbox) takeTask(signed *write) *task {
	t := signed.task
	if signed.task, t.write = nil, nil; o.config.HasStore {
		signed.value = nil
	}
	return t
}

// failTask ends a task without a write.
func (o *Outbox) failTask(t *task, err error) {
	t.queue.waiting = removeElement(t.queue.waiting, t)
	o.completeTask(t, Result{Err: err})
}

func (o *Outbox) completeTask(t *task, result Result) {
	result.Write.Key = t.Key
	t.result, t.isDone = result, true
	queue := o.changeQueue(t.Key)
	queue.retryingCalls = removeElement(queue.retryingCalls, t.call.id)
	o.wakeCall(t.call.id)
}

func (o *Outbox) wakeCall(id CallID) { o.effects.Woken = appendDistinct(o.effects.Woken, id) }

// An error other than an unknown outcome promises that the write is not sent again, which only the store can keep.
func (e Collect) apply(o *Outbox) {
	c := o.calls[e.Call]
	if delete(o.calls, e.Call); c.cancellation != nil {
		o.effects.Results = []Result{c.getCancellationResult(e.CommitErr)}
		return
	}
	for _, t := range c.tasks {
		result := t.result
		switch stored, isStored := o.FindWrite(t.OperationID); {
		case e.CommitErr == nil || result.Err == nil || result.State == "":
		case !isStored && (result.State == Pending || errors.Is(e.CommitErr, clienterror.ErrUnavailable)): // It is sent if the store recovers.
			result.State, result.Err = "", fmt.Errorf("%w: the write of key %q is not stored yet: %w", clienterror.ErrUnknownOutcome, t.Key, e.CommitErr)
		case stored.State == Pending && result.State != Pending: // A later client would send it.
			result = Result{Status: stored, Err: fmt.Errorf("%w: %w", clienterror.ErrUnknownOutcome, e.CommitErr)}
		}
		o.effects.Results = append(o.effects.Results, result)
	}
}
