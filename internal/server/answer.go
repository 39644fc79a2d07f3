package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// largeTickBytes is the size of the unsent responses from which a tick is left to answerLargeTicks.
const largeTickBytes = 1 << 20

// requestGroup is the requests of one submission.
type requestGroup struct {
	reads     []*readCall
	readsTree protocol.BatchTree
	writes    []*writeCall
	// buffers hold the responses of reads.
	buffers []*responseBuffer
}

// dispatchTick answers tick on the caller's goroutine, which saves a thread wake-up, unless that would take long.
func (r *replica) dispatchTick(tick signedTick) {
	callCount := 0
	for _, pending := range tick.Submissions {
		callCount += len(pending.Requests.writes)
	}
	if callCount >= directory.MinPipelinedWrites || r.responseBytes.Load() >= largeTickBytes {
		r.largeTicks.Add(tick)
	} else {
		r.answerTick(tick)
	}
}

func (r *replica) answerLargeTicks(ctx context.Context) error {
	return r.largeTicks.Consume(ctx, func(ticks []signedTick) error {
		for _, tick := range ticks {
			r.answerTick(tick)
		}
		return nil
	})
}

func (r *replica) answerTick(tick signedTick) {
	for _, pending := range tick.Submissions {
		r.answerReads(pending.Requests.reads, tick.Checkpoint)
		r.answerWrites(pending.Requests.writes, tick.Checkpoint)
		r.releaseRequests(&pending.Requests)
		r.metrics.latency.Observe((time.Since(r.sequencer.startTime) - pending.SubmitTime).Seconds())
	}
}

func (r *replica) failRequests(requests *requestGroup, err error) {
	for _, read := range requests.reads {
		read.call.Fail(err)
	}
	for _, write := range requests.writes {
		write.call.Fail(err)
	}
	r.metrics.unavailable.Add(float64(len(requests.reads) + len(requests.writes)))
	r.releaseRequests(requests)
}

// releaseRequests returns what requests hold of the admission limits.
func (r *replica) releaseRequests(requests *requestGroup) {
	var keyCount, writeBytes int64
	for _, read := range requests.reads {
		keyCount += int64(len(read.request.Queries))
	}
	for _, write := range requests.writes {
		writeBytes += write.cost
	}
	r.pendingKeys.Add(-keyCount)
	r.pendingWriteBytes.Add(-writeBytes)
	for _, buffer := range requests.buffers {
		r.releaseBuffer(buffer)
	}
}
