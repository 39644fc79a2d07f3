package outbox

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// Mutation is a change to one key that the signing key may make. The outbox owns its Value.
type Mutation struct {
	Key   string
	Value []byte
	// ValueHash is the hash of Value, or zero for a deletion.
	ValueHash protocol.Hash
	// IsConditional applies the change only if the key's version is ExpectedVersion.
	IsConditional   bool
	ExpectedVersion uint64
	// IsReplacement marks the mutation that takes the version of a canceled write.
	IsReplacement bool
}

// Result is the outcome of a Mutation. Its State is empty if no write exists for it.
type Result struct {
	Status
	Err error
}

// Call is a group of mutations whose caller waits for their results.
type Call struct {
	// Results has one element per mutation. It is complete once the call is done.
	Results []Result

	tasks       []task
	doneCount   int
	submittedAt time.Duration
}

// IsDone reports whether every mutation has its result.
func (c *Call) IsDone() bool { return c.doneCount == len(c.tasks) }

// SharesKey reports whether both calls have a mutation of one key that has no result yet.
func (c *Call) SharesKey(other *Call) bool {
	queues := c.listQueues()
	return slices.ContainsFunc(other.listQueues(), func(queue *keyQueue) bool { return slices.Contains(queues, queue) })
}

// task is a mutation on its way to a result. It is either in its queue's waiting list, or has a write, or is done.
type task struct {
	Mutation
	call   *Call
	result *Result
	queue  *keyQueue
	write  *write
	// initialVersion is the queue's version at the submission.
	initialVersion uint64
	// hasRead says that the queue's version is from a read by the task's own call.
	hasRead, isDone bool
}

// CountSubmittable returns how many of the leading mutations may share a Call and still take effect in order; at least one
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

// Submit puts each mutation behind the unresolved writes of its key. See CountSubmittable.
func (o *Outbox) Submit(mutations []Mutation, now time.Duration) *Call {
	call := &Call{Results: make([]Result, len(mutations)), tasks: make([]task, len(mutations)), submittedAt: now}
	for index, mutation := range mutations {
		queue := o.getQueue(mutation.Key)
		version, isRecent := o.versions.find(mutation.Key, now)
		queue.version, queue.isVersionRecent, queue.retryAt = max(queue.version, version), isRecent, 0
		call.tasks[index] = task{Mutation: mutation, call: call, result: &call.Results[index], queue: queue, initialVersion: queue.version}
		queue.waiting = append(queue.waiting, &call.tasks[index])
	}
	return call
}

// Detach ends a call whose caller stops waiting because of cause. The call must have no unfinished
// step. Its signed writes stay pending, and its other mutations are never written.
func (o *Outbox) Detach(call *Call, cause error) {
	queues := call.listQueues()
	for index := range call.tasks {
		switch detached := &call.tasks[index]; {
		case detached.isDone:
		case detached.write != nil && !detached.write.isRetrying:
			o.detachWrite(detached.write, cause)
		case len(detached.queue.pending) > 0:
			o.failWaiting(detached, fmt.Errorf("key %q was not written, because its version %d is still pending: %w", detached.Key, detached.queue.getLastPending().Write.Version, cause))
		default:
			o.failWaiting(detached, cause)
		}
	}
	o.recordChanges(queues...)
}

// listQueues returns the distinct queues of the tasks that are not done.
func (c *Call) listQueues() (queues []*keyQueue) {
	for index := range c.tasks {
		if listed := &c.tasks[index]; !listed.isDone && !slices.Contains(queues, listed.queue) {
			queues = append(queues, listed.queue)
		}
	}
	return queues
}

// detachWrite tells the caller of unresolved, if it has one, that the outcome is unknown.
func (o *Outbox) detachWrite(unresolved *write, cause error) {
	o.markDetached(unresolved)
	if problem := unresolved.Problem; problem != nil && !errors.Is(cause, problem) {
		cause = fmt.Errorf("%w; earlier error: %s", cause, problem.Error())
	}
	o.completeWrite(unresolved, fmt.Errorf("%w: key %q version %d is %s: %w", clienterror.ErrUnknownOutcome, unresolved.Write.Key, unresolved.Write.Version, unresolved.State, cause))
}

func (o *Outbox) markDetached(detached *write) {
	if detached.State == Pending && !detached.IsDetached {
		detached.IsDetached = true
		o.markDirty(detached)
	}
}

// completeWrite gives the caller of completed, if it has one, its status and err.
func (o *Outbox) completeWrite(completed *write, err error) {
	if waiter := o.takeTask(completed); waiter != nil {
		o.completeTask(waiter, Result{Status: completed.Status, Err: err})
	}
}

// takeTask separates signed from its task, and returns the task or nil.
func (o *Outbox) takeTask(signed *write) *task {
	waiter := signed.task
	if waiter != nil {
		signed.task, waiter.write = nil, nil
	}
	if o.config.HasStore {
		signed.value = nil
	}
	return waiter
}

func (o *Outbox) failWaiting(failed *task, err error) {
	failed.queue.waiting = slices.DeleteFunc(failed.queue.waiting, func(waiting *task) bool { return waiting == failed })
	if failed.write == nil {
		o.completeTask(failed, Result{Err: err})
	} else {
		o.failWrite(failed.queue, failed.write, err)
	}
}

func (o *Outbox) completeTask(completed *task, result Result) {
	result.Write.Key = completed.Key
	*completed.result, completed.isDone = result, true
	completed.call.doneCount++
	o.effects.Woken = append(o.effects.Woken, completed.call)
}
