package server

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/server/chaining"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// writeChains drives the chaining core.
type writeChains struct {
	// isUsed spares every batch the mutex while no call is held. It is set before a version is read.
	isUsed atomic.Bool

	mutex      sync.Mutex
	core       chaining.Core[*writeCall]
	isTimerSet bool
}

// orderChainedCalls returns the calls to submit now, in order, and holds those that lack a predecessor. The caller holds writeShareMutex.
func (r *replica) orderChainedCalls(calls []*writeCall) []*writeCall {
	isChained := func(call *writeCall) bool { return slices.ContainsFunc(call.request.Writes, chaining.HasPredecessor) }
	if !r.chains.isUsed.Load() && !slices.ContainsFunc(calls, isChained) {
		return calls
	}
	requests, partCost := make([]chaining.Request[*writeCall], len(calls)), r.getPartCost()
	for index, call := range calls {
		requests[index] = chaining.Request[*writeCall]{Call: call, Writes: call.request.Writes, Cost: call.cost, IsLarge: call.isLarge() || call.needsParts(partCost)}
	}
	return r.updateChains(func(now time.Duration) []*writeCall { return r.chains.core.Admit(now, requests, r.store.GetVersion) })
}

// resumeChainedCalls takes the result of each write of a batch that the store has applied.
func (r *replica) resumeChainedCalls(writes []protocol.WriteWithValue, results []directory.WriteResult) {
	if !r.chains.isUsed.Load() {
		return
	}
	r.submitHeldCalls(r.updateChains(func(time.Duration) (due []*writeCall) {
		for index := range results {
			if results[index].Refusal == nil {
				due = append(due, r.chains.core.RecordApplied(&writes[index].Write)...)
			}
		}
		return due
	}))
}

func (r *replica) updateChains(update func(now time.Duration) []*writeCall) []*writeCall {
	chains := &r.chains
	chains.mutex.Lock()
	defer chains.mutex.Unlock()
	chains.isUsed.Store(true)
	now := routing.ReadUptime()
	due := update(now)
	expiresAt, isHolding := chains.core.GetNextExpiry()
	if chains.isUsed.Store(isHolding); isHolding && !chains.isTimerSet {
		chains.isTimerSet = true
		time.AfterFunc(expiresAt-now, func() {
			r.submitHeldCalls(r.updateChains(func(now time.Duration) []*writeCall {
				chains.isTimerSet = false
				return chains.core.Expire(now)
			}))
		})
	}
	return due
}

// submitHeldCalls does not block.
func (r *replica) submitHeldCalls(calls []*writeCall) {
	if len(calls) == 0 {
		return
	}
	go func() {
		r.writeShareMutex.Lock()
		r.submitDueWrites(calls)
		r.writeShareMutex.Unlock()
		r.node.FlushPeers()
	}()
}
