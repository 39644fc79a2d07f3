package edge

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxPendingKeys = 32 << 10
	// maxDeferredTicks is for how many tick intervals the transport leaves requests to a tick that is late.
	maxDeferredTicks = 4
)

var sharedPendingKeys = int64(admission.SharedKeysPerCore * runtime.GOMAXPROCS(0))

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
		if err = e.outage.checkStall(); err != nil {
			e.metrics.failedReads.Inc()
		}
	}
	if err == nil {
		err = read.Decode(call.Request)
	}
	switch keyCount := int64(len(read.Request.Queries)); {
	case err != nil:
		call.Fail(err)
	case !e.pendingKeys.Reserve(call.GetConnectionID(), keyCount, maxPendingKeys, sharedPendingKeys):
		e.metrics.overloads.Inc()
		call.Fail(admission.ErrFull)
	default:
		e.reads.Add(read)
	}
}

func (e *edge) releaseKeys(reads []*readCall) {
	for _, read := range reads {
		e.pendingKeys.Release(read.call.GetConnectionID(), int64(len(read.Request.Queries)))
	}
}

// takeDueReads limits each connection to a server's default share, from which the servers exempt an edge's batches.
func (e *edge) takeDueReads(shares *admission.ShareQueue[*readCall], now time.Duration) []*readCall {
	arrivals := e.reads.Take()
	demands := make([]admission.Demand, len(arrivals))
	for index, read := range arrivals {
		demands[index] = admission.NewReadDemand(read.call.GetConnectionID(), len(read.Request.Queries))
	}
	due, refused := shares.Advance(now, true, arrivals, demands)
	e.releaseKeys(refused)
	for _, read := range refused {
		e.metrics.overloads.Inc()
		read.call.Fail(errOverloaded)
	}
	return slices.DeleteFunc(due, func(read *readCall) bool {
		switch {
		case read.call.IsExpired():
			read.call.Fail(admission.ErrExpired)
		case len(read.Request.Queries) > protocol.MaxReadKeys: // It is a batch by itself.
			e.forwardRead(read)
		default:
			return false
		}
		e.releaseKeys([]*readCall{read})
		return true
	})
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
	shares := admission.NewShareQueue[*readCall](e.shares)
	for public := e.node.PublicServer; ctx.Err() == nil && err == nil; {
		start := time.Now()
		e.serverSeed.Store(rand.Uint32())
		public.DeferPolling(start.Add(maxDeferredTicks * e.config.TickInterval))
		public.PollRequests()
		if reads := e.takeDueReads(shares, time.Since(e.startTime)); len(reads) > 0 || !shares.IsEmpty() {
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
