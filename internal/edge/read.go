package edge

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxPendingKeys = 32 << 10
	// maxDeferredTicks is for how many tick intervals the transport leaves requests to a tick that is late.
	maxDeferredTicks = 4
)

// readCall is an admitted read.
type readCall struct {
	receipt.Read
	call *inbound.Call
}

// admitRead runs on the connection's goroutine.
func (e *edge) admitRead(call *inbound.Call, takesConfirmation bool) {
	read := &readCall{Read: receipt.Read{TakesConfirmation: takesConfirmation}, call: call}
	err := e.checkServing()
	if err == nil {
		err = read.Decode(call.Request)
	}
	switch keyCount := int64(len(read.Request.Queries)); {
	case err != nil:
		call.Fail(err)
	case keyCount > protocol.MaxReadKeys: // It is a batch by itself.
		e.forwardRead(read)
	case e.pendingKeys.Add(keyCount) > maxPendingKeys:
		e.pendingKeys.Add(-keyCount)
		e.metrics.overloads.Inc()
		call.Fail(errOverloaded)
	default:
		e.reads.Add(read)
	}
}

func (e *edge) forwardRead(read *readCall) {
	if read.TakesConfirmation {
		e.forwardCall(read.call, protocol.RouteConfirmedRead)
	} else {
		e.forwardCall(read.call, protocol.RouteRead)
	}
}

// runTicks sends the queued reads every tick interval, or at once after an idle one.
func (e *edge) runTicks(ctx context.Context) error {
	timer, err := wait.NewPreciseTimer(ctx)
	if err != nil {
		return err
	}
	defer timer.Close()
	for public := e.node.PublicServer; ctx.Err() == nil && err == nil; {
		start := time.Now()
		e.serverSeed.Store(rand.Uint32())
		public.DeferPolling(start.Add(maxDeferredTicks * e.config.TickInterval))
		public.PollRequests()
		if reads := e.reads.Take(); len(reads) > 0 {
			for len(reads) > 0 {
				next := buildBatch(reads, &e.hashes)
				reads = reads[len(next.reads):]
				e.calls.Go(func() { e.runBatch(ctx, next) })
			}
			err = timer.Sleep(e.config.TickInterval - time.Since(start))
			continue
		}
		public.ResumePolling()
		select {
		case <-ctx.Done():
		case <-e.reads.Ready():
		}
	}
	return err
}
