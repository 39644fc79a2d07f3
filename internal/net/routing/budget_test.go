package routing

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// startReads starts count reads at the given interval, and returns when all have ended.
func (n *testNetwork) startReads(count int, interval time.Duration, check func(time.Duration, error)) {
	var reads sync.WaitGroup
	for range count {
		reads.Go(func() { check(n.sendRequest(Request{})) })
		time.Sleep(interval)
	}
	reads.Wait()
}

func TestRetryTimePacesAllReadsOnTheOpenConnection(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		const refusalCount = 3
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		time.AfterFunc(refusalCount*testRetryAfter, func() {
			if connectionCount, requestCount := n.countTraffic(); connectionCount != 1 || requestCount > 1+refusalCount {
				t.Errorf("%d connections carried %d requests; expected 1 and at most %d", connectionCount, requestCount, 1+refusalCount)
			}
			n.replicas[0].status.Store(http.StatusOK)
		})
		n.startReads(20, 50*time.Millisecond, func(_ time.Duration, err error) {
			if err != nil {
				t.Error(err)
			}
		})
		if count := n.replicas[1].connectionCount.Load() + n.replicas[2].connectionCount.Load(); count > 0 {
			t.Errorf("the other replicas got %d connections; expected 0", count)
		}
	})
}

func TestClientLeavesAReplicaThatKeepsRefusing(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		if duration := n.read(1); duration < maxOverloadWait || duration > maxOverloadWait+2*maxBackoff {
			t.Errorf("the read took %v; expected just over %v", duration, maxOverloadWait)
		}
	})
}

func TestBacklogOfReadsIsShedDuringAnOverload(t *testing.T) {
	runOnNetwork(t, 1, time.Millisecond, func(n *testNetwork) {
		const readCount = 100
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		time.AfterFunc(9*time.Second, func() { n.replicas[0].status.Store(http.StatusOK) })
		var slowCount atomic.Int64
		n.startReads(readCount, 50*time.Millisecond, func(duration time.Duration, err error) {
			if duration > maxReadQueueDelay+3*testRetryAfter {
				slowCount.Add(1)
			} else if !errors.Is(err, clienterror.ErrUnavailable) || !protocol.HasCode(err, protocol.CodeOverloaded) {
				t.Errorf("a read returned %v; expected the refusal", err)
			}
		})
		if slowCount.Load() != 1 {
			t.Errorf("%d of %d reads waited; expected only the refused one", slowCount.Load(), readCount)
		}
	})
}

func TestUnavailableClusterGetsOneDialPerInterval(t *testing.T) {
	runOnNetwork(t, 12, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		for _, replica := range n.replicas {
			replica.status.Store(http.StatusServiceUnavailable)
		}
		time.AfterFunc(minDialInterval*3/2, func() {
			if connectionCount, _ := n.countTraffic(); connectionCount != 3 {
				t.Errorf("the client opened %d connections; expected 3", connectionCount)
			}
		})
		_, _ = n.sendRequest(Request{})
	})
}

func TestSlowReplicaIsNotLeftTwice(t *testing.T) {
	runOnNetwork(t, 12, time.Millisecond, func(n *testNetwork) {
		n.read(10)
		for range 2 {
			n.changeLink(func(l *link) { l.roundTrip = 2 * time.Second })
			n.read(1)
			n.changeLink(func(l *link) { l.roundTrip = time.Millisecond })
			n.read(10)
		}
		if connectionCount, _ := n.countTraffic(); connectionCount > 3 {
			t.Errorf("two slow reads opened %d further connections; expected those of the first, at most 2", connectionCount-1)
		}
	})
}

func TestDialsOfKilledReplicasAreRefunded(t *testing.T) {
	runOnNetwork(t, 12, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		for _, replica := range n.replicas[:11] {
			replica.status.Store(statusKilled)
		}
		if duration := n.read(1); duration > minHedgeMargin {
			t.Errorf("the read took %v; expected at most %v", duration, minHedgeMargin)
		}
	})
}

func TestLastingOverloadFailsNewReadsAtOnce(t *testing.T) {
	runOnNetwork(t, 1, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		n.replicas[0].status.Store(statusBusy)
		var refusedRead sync.WaitGroup
		refusedRead.Go(func() { n.read(1) })
		time.Sleep(briefOverload + testRetryAfter)
		// The repetitions have random delays, so the reads start with the next refusal's retry time.
		for count := n.replicas[0].requestCount.Load(); n.replicas[0].requestCount.Load() == count; {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * time.Millisecond)
		var immediateCount atomic.Int64
		n.startReads(20, testRetryAfter/25, func(duration time.Duration, err error) {
			if duration == 0 && errors.Is(err, clienterror.ErrUnavailable) && protocol.HasCode(err, protocol.CodeOverloaded) {
				immediateCount.Add(1)
			}
		})
		if immediateCount.Load() != 20 {
			t.Errorf("%d of 20 reads failed at once; expected all during the retry time", immediateCount.Load())
		}
		n.replicas[0].status.Store(http.StatusOK)
		refusedRead.Wait()
		n.read(1)
	})
}
