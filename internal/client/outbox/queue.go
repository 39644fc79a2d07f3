package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// keyQueue orders the unresolved writes of one key. Only the first is ever sent.
type keyQueue struct {
	key string
	// pending is ascending by sequence number, and only its last write can have a task. The tasks in waiting follow, and are not signed yet.
	pending []*write
	waiting []*task
	// version is a lower bound of the key's version. isVersionRecent says that it is probably the current one.
	version         uint64
	isVersionRecent bool
	// isSending covers a send and the inspection of its refusals.
	isSending bool
	retryState
}

// retryState is what the failures of a key's first pending write have left.
type retryState struct {
	// refusedBy has the latest replicas that refused one of the writes.
	refusedBy []string
	// permanentRefusalCount omits the refusals that may end by themselves.
	permanentRefusalCount int
	// maxRequestBytes, unless it is 0, bounds a request that carries one of the writes together with any other write.
	maxRequestBytes     int64
	retryAt, retryDelay time.Duration
}

func (o *Outbox) getQueue(key string) *keyQueue {
	queue := o.queues[key]
	if queue == nil {
		queue = &keyQueue{key: key}
		o.queues[key] = queue
	}
	return queue
}

// inferKnownVersion returns the KnownVersion of a write with that version which is appended to the queue.
func (q *keyQueue) inferKnownVersion(version uint64) uint64 {
	if last := q.getLastPending(); last != nil && last.Write.Version+1 == version {
		return last.KnownVersion
	}
	return version - 1
}

func (o *Outbox) listQueues() []*keyQueue {
	return slices.SortedFunc(maps.Values(o.queues), func(a, b *keyQueue) int { return cmp.Compare(a.key, b.key) })
}

// FindLastPending returns the pending write of key that the client's next write of it would follow.
func (o *Outbox) FindLastPending(key string) (Status, bool) {
	if queue := o.queues[key]; queue != nil && len(queue.pending) > 0 {
		return queue.getLastPending().Status, true
	}
	return Status{}, false
}

func (q *keyQueue) getLastPending() *write {
	if len(q.pending) == 0 {
		return nil
	}
	return q.pending[len(q.pending)-1]
}

// findUnsent returns the first pending write if call waits for it and its signature was never sent, and otherwise nil.
func (q *keyQueue) findUnsent(call *Call) *write {
	if len(q.pending) == 0 || !q.pending[0].IsQueued || q.pending[0].task == nil || q.pending[0].task.call != call {
		return nil
	}
	return q.pending[0]
}

// getBaseVersion returns the key's version once all its pending writes have applied.
func (q *keyQueue) getBaseVersion() uint64 {
	if last := q.getLastPending(); last != nil {
		return max(q.version, last.Write.Version)
	}
	return q.version
}

// needsResend reports whether no call is sending the first pending write or waiting for it.
func (q *keyQueue) needsResend() bool {
	return len(q.pending) > 0 && q.pending[0].task == nil && !q.isSending
}

func (q *keyQueue) removePending(resolved *write) {
	if len(q.pending) > 0 && q.pending[0] == resolved {
		q.retryState = retryState{}
	}
	q.pending = slices.DeleteFunc(q.pending, func(pending *write) bool { return pending == resolved })
}

// postponeRetry lets the first retry start at once, and doubles the delay of each later one.
func (o *Outbox) postponeRetry(queue *keyQueue, now time.Duration) {
	queue.retryAt = now + queue.retryDelay
	queue.retryDelay = min(max(2*queue.retryDelay, o.config.MinResendDelay), o.config.MaxResendDelay)
}

// recordChanges wakes whoever can now advance queues, and deletes the idle ones.
func (o *Outbox) recordChanges(queues ...*keyQueue) {
	for _, queue := range queues {
		if last := queue.getLastPending(); last != nil && last.task != nil {
			o.effects.Woken = append(o.effects.Woken, last.task.call)
		} else if len(queue.waiting) > 0 {
			o.effects.Woken = append(o.effects.Woken, queue.waiting[0].call)
		}
		o.effects.NeedsResend = o.effects.NeedsResend || queue.needsResend()
		if len(queue.pending) > 0 {
			continue
		}
		if queue.retryState = (retryState{}); len(queue.waiting) == 0 && !queue.isSending && o.queues[queue.key] == queue {
			delete(o.queues, queue.key)
		}
	}
}
