package load

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestBlockedKeyOrPublisherDelaysNoOther(t *testing.T) {
	for _, blockedKeyCount := range []int{1, 50} {
		synctest.Test(t, func(t *testing.T) {
			pool, blocked, other, unblocked := newWritePool(newWorkerPool(8, 100)), new(Client), new(Client), make(chan struct{})
			var finishedCount atomic.Int32
			for index := range 50 {
				pool.trySubmitWrite(blocked, index%blockedKeyCount, func() { <-unblocked; finishedCount.Add(1) })
			}
			if blockedKeyCount == 1 {
				other = blocked
			}
			pool.trySubmitWrite(other, 100, func() { finishedCount.Add(1) })
			if synctest.Wait(); finishedCount.Load() != 1 {
				t.Errorf("%d writes have finished beside %d blocked keys; expected 1", finishedCount.Load(), blockedKeyCount)
			}
			close(unblocked)
			if pool.close(t.Context()); finishedCount.Load() != 51 {
				t.Errorf("%d writes have finished; expected 51", finishedCount.Load())
			}
		})
	}
}
