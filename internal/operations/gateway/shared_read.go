package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/client"
)

// sharedReader runs one read of a key at a time, so that a new value is transferred once.
// The requests that arrive meanwhile share the next read: the running one may be stale for them.
type sharedReader struct {
	read func(ctx context.Context, key string) (client.Item, error)

	mutex  sync.Mutex
	queues map[string]*readQueue
}

// readQueue has the requests for one key.
type readQueue struct {
	requestCount int
	// next is the read that has not started, or nil.
	next   *sharedRead
	cancel context.CancelFunc
}

type sharedRead struct {
	done chan struct{}
	item client.Item
	err  error
	// previousTimedOut is closed if the previous read of the key has timed out, with previousErr.
	previousTimedOut chan struct{}
	previousErr      error
}

// readKey returns an item that was read after the call began.
func (r *sharedReader) readKey(ctx context.Context, key string) (client.Item, error) {
	queue, read := r.joinQueue(ctx, key)
	defer r.leaveQueue(key, queue)
	deadline, previousTimedOut := time.Now().Add(client.DefaultTimeout), read.previousTimedOut
	var timeout <-chan time.Time
	for {
		select {
		case <-read.done:
			return read.item, read.err
		case <-previousTimedOut: // No request waits for two timeouts.
			previousTimedOut, timeout = nil, time.After(time.Until(deadline))
		case <-timeout:
			return client.Item{}, read.previousErr
		case <-ctx.Done():
			return client.Item{}, ctx.Err()
		}
	}
}

func (r *sharedReader) joinQueue(ctx context.Context, key string) (*readQueue, *sharedRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := r.queues[key]
	if queue == nil {
		queue = new(readQueue)
		ctx, queue.cancel = context.WithCancel(context.WithoutCancel(ctx))
		r.queues[key] = queue
		go r.runQueue(ctx, key, queue)
	}
	if queue.requestCount++; queue.next == nil {
		queue.next = &sharedRead{done: make(chan struct{}), previousTimedOut: make(chan struct{})}
	}
	return queue, queue.next
}

func (r *sharedReader) leaveQueue(key string, queue *readQueue) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if queue.requestCount--; queue.requestCount == 0 {
		r.closeQueue(key, queue)
	}
}

// The caller of closeQueue holds the mutex.
func (r *sharedReader) closeQueue(key string, queue *readQueue) {
	queue.cancel()
	if queue.next = nil; r.queues[key] == queue {
		delete(r.queues, key)
	}
}

func (r *sharedReader) takeNextRead(key string, queue *readQueue) (read *sharedRead) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read, queue.next = queue.next, nil; read == nil {
		r.closeQueue(key, queue)
	}
	return read
}

func (r *sharedReader) runQueue(ctx context.Context, key string, queue *readQueue) {
	for read := r.takeNextRead(key, queue); read != nil; {
		read.item, read.err = r.read(ctx, key)
		next := r.takeNextRead(key, queue)
		close(read.done)
		// ErrRetired is the timeout of the wait for a successor log.
		if next != nil && (errors.Is(read.err, context.DeadlineExceeded) || errors.Is(read.err, client.ErrRetired)) {
			next.previousErr = read.err
			close(next.previousTimedOut)
		}
		read = next
	}
}
