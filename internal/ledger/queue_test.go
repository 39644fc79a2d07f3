package ledger

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestFloodGetsItsShareOfTimeAndDelaysNoRegisteredNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodSeconds, callDuration = 20, time.Millisecond
		ctx, cancel := context.WithCancel(t.Context())
		queues := newCallQueues()
		var servedCount, refusedCount atomic.Int64
		var flood sync.WaitGroup
		defer flood.Wait()
		defer cancel()
		for range 3 * maxQueuedCalls {
			flood.Go(func() {
				for ctx.Err() == nil {
					err := queues.selectQueue(protocol.PublicKey{}).runCall(ctx, func() time.Duration {
						servedCount.Add(1)
						time.Sleep(callDuration)
						return callDuration
					})
					if errors.Is(err, errQueueFull) {
						refusedCount.Add(1)
						time.Sleep(time.Second)
					}
				}
			})
		}
		time.Sleep(floodSeconds * time.Second)
		share := floodSeconds*queueTimeShare + queueTimeBurst
		if used := time.Duration(servedCount.Load()) * callDuration; (used-share).Abs() > share/100 || refusedCount.Load() == 0 {
			t.Errorf("the flood used %s and had %d refusals; expected %s and some refusals", used, refusedCount.Load(), share)
		}
		start := time.Now()
		if err := queues.selectQueue(protocol.PublicKey{1}).runCall(ctx, func() time.Duration { return callDuration }); err != nil || time.Since(start) > 0 {
			t.Errorf("a registered node's call waited %s and returned %v", time.Since(start), err)
		}
	})
}

func TestRegisteredNodeWaitsForOneCallOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := newCallQueues()
		var servedCount atomic.Int64
		var flood sync.WaitGroup
		defer flood.Wait()
		for range maxQueuedCalls {
			flood.Go(func() {
				_ = queues.selectQueue(protocol.PublicKey{1}).runCall(t.Context(), func() time.Duration {
					servedCount.Add(1)
					time.Sleep(time.Millisecond)
					return time.Millisecond
				})
			})
		}
		synctest.Wait()
		var precedingCount int64
		err := queues.selectQueue(protocol.PublicKey{2}).runCall(t.Context(), func() time.Duration {
			precedingCount = servedCount.Load()
			return 0
		})
		if err != nil || precedingCount != 1 {
			t.Errorf("the call returned %v after %d calls of the other node; expected nil after 1", err, precedingCount)
		}
	})
}
