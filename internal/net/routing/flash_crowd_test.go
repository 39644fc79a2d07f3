package routing

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

// refuseOneRead makes the first replica name one retry time.
func (n *testNetwork) refuseOneRead() {
	n.read(1)
	n.replicas[0].status.Store(statusBusy)
	time.AfterFunc(testRetryAfter/2, func() { n.replicas[0].status.Store(http.StatusOK) })
	n.read(1)
}

func TestSessionHasOneReadInFlightWhileAnOverloadedReplicaIsSlow(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		const latency, readCount, interval = 800 * time.Millisecond, 200, 100 * time.Millisecond
		n.refuseOneRead()
		n.changeLink(func(l *link) { l.roundTrip = latency })
		var successCount atomic.Int64
		n.startReads(readCount, interval, func(duration time.Duration, err error) {
			if err == nil {
				successCount.Add(1)
			}
			if (err != nil && !IsShed(err)) || duration > maxReadQueueDelay+2*latency {
				t.Errorf("a read returned %v after %v; expected an answer or a shed read within %v", err, duration, maxReadQueueDelay+2*latency)
			}
		})
		maxCount := int64(readCount*interval/latency) + 2
		if connectionCount, _ := n.countTraffic(); connectionCount != 1 || successCount.Load() > maxCount || successCount.Load() < maxCount*3/4 {
			t.Errorf("%d connections carried %d reads; expected 1 and almost %d", connectionCount, successCount.Load(), maxCount)
		}
		// A link that stays slow must not limit the session for ever.
		time.Sleep(slowMemory)
		n.startReads(readCount, interval, func(_ time.Duration, err error) {
			if err != nil {
				t.Errorf("a read after the overload returned %v", err)
			}
		})
	})
}

func TestRetryTimeShedsTheReadsThatWaitForAConnection(t *testing.T) {
	runOnNetwork(t, 1, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		// The refusal takes about 2.5 s, and a further connection twice as long.
		n.changeLink(func(l *link) { l.roundTrip = 2500 * time.Millisecond })
		time.AfterFunc(4*time.Second, func() { n.replicas[0].status.Store(http.StatusOK) })
		var shedCount atomic.Int64
		n.startReads(10, time.Millisecond, func(duration time.Duration, err error) {
			if IsShed(err) && duration <= 3*time.Second {
				shedCount.Add(1)
			}
		})
		if shedCount.Load() < 8 {
			t.Errorf("the first refusal shed %d of 10 reads; expected at least 8", shedCount.Load())
		}
	})
}
