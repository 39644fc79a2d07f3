package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

var roundTrips = []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond, 600 * time.Millisecond}

func TestSessionUsesOneConnectionAndRepeatsNoRequest(t *testing.T) {
	for _, roundTrip := range roundTrips {
		for _, isReturning := range []bool{false, true} {
			runOnNetwork(t, 3, roundTrip, func(n *testNetwork) {
				if isReturning {
					n.options.RoundTrip.AddSample(roundTrip)
				}
				n.read(99)
				if _, err := n.sendRequest(Request{IsWrite: true}); err != nil || n.outageCount.Load() > 0 {
					t.Errorf("round trip %v: the write returned %v after %d outage reports", roundTrip, err, n.outageCount.Load())
				}
				n.expectTraffic(1, 100)
			})
		}
	}
}

func TestOverlappingReadsShareOneConnectionWithoutWaiting(t *testing.T) {
	const readCount, meanInterval = 200, 1800 * time.Millisecond // as in a session of Woodvale
	for _, roundTrip := range roundTrips {
		runOnLink(t, 3, link{roundTrip: roundTrip, isPipelined: true}, func(n *testNetwork) {
			n.options.RoundTrip.AddSample(roundTrip)
			var reads sync.WaitGroup
			random, connectedAt := rand.New(rand.NewPCG(2, 2)), time.Now().Add(handshakeRoundTrips*roundTrip*6/5)
			for index := range readCount {
				reads.Go(func() {
					limit := max(time.Until(connectedAt), 0) + roundTrip*6/5
					if duration, err := n.sendRequest(Request{}); err != nil || duration > limit {
						t.Errorf("round trip %v: read %d took %v; expected at most %v; error %v", roundTrip, index, duration, limit, err)
					}
				})
				time.Sleep(roundTrip/4 + time.Duration(float64(index%2)*random.ExpFloat64()*float64(2*meanInterval)))
			}
			reads.Wait()
			n.expectTraffic(1, readCount)
		})
	}
}

func TestEstimateFollowsASlowerLink(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		n.read(10)
		n.changeLink(func(l *link) { l.roundTrip = 600 * time.Millisecond })
		n.read(90)
		if _, requestCount := n.countTraffic(); requestCount > 104 {
			t.Errorf("100 reads took %d requests; expected at most 104", requestCount)
		}
	})
}

func TestSessionFailsOverOnceAndStays(t *testing.T) {
	for _, roundTrip := range roundTrips {
		for _, status := range []int64{statusKilled, statusSilent, 302, 400, 403, 404, 413, 429, 502, 503} {
			runOnNetwork(t, 3, roundTrip, func(n *testNetwork) {
				n.read(20)
				n.replicas[0].status.Store(status)
				limit := 4 * roundTrip * 6 / 5
				switch status {
				case statusSilent:
					limit += minHedgeMargin + time.Millisecond
				case statusKilled: // The transport dials again, because the connection may have been closed while idle.
					limit += roundTrip * 6 / 5
				}
				if duration := n.read(20); duration > limit || n.replicas[0].requestCount.Load() > 21 || n.replicas[1].requestCount.Load() != 20 {
					t.Errorf("round trip %v, status %d: the slowest read took %v, and the next replica got %d; expected %v at most and 20",
						roundTrip, status, duration, n.replicas[1].requestCount.Load(), limit)
				}
			})
		}
	}
}

func TestRefusalEndsACallOnlyIfMostReplicasRefuse(t *testing.T) {
	for _, test := range []struct {
		statuses     [3]int64
		expectedCode protocol.ErrorCode
		maxDuration  time.Duration
	}{
		{[3]int64{413, 413, 404}, protocol.CodeTooLarge, 20 * time.Millisecond},
		{[3]int64{statusSilent, 413, 413}, protocol.CodeTooLarge, 3 * time.Second},
		{[3]int64{413, 413, 503}, protocol.CodeTooLarge, 3 * time.Second},
		{[3]int64{403, 503, 503}, 0, testTimeout},
	} {
		runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
			for index, status := range test.statuses {
				n.replicas[index].status.Store(status)
			}
			if duration, err := n.sendRequest(Request{}); err == nil || getErrorCode(err) != test.expectedCode || duration > test.maxDuration {
				t.Errorf("statuses %v: code %d after %v; expected %d within %v", test.statuses, getErrorCode(err), duration, test.expectedCode, test.maxDuration)
			}
		})
	}
}

func TestTransferThatMakesProgressIsNeitherHedgedNorCutOff(t *testing.T) {
	const byteCount, timePerByte = 4 << 20, 8 * time.Microsecond // 1 Mbit/s
	for _, requestBytes := range []int{0, byteCount} {
		runOnNetwork(t, 3, 100*time.Millisecond, func(n *testNetwork) {
			n.read(1)
			n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = timePerByte, byteCount-requestBytes })
			duration, err := n.sendRequest(Request{Body: make([]byte, requestBytes), IsWrite: requestBytes > 0})
			if err != nil || duration < 3*testTimeout || n.outageCount.Load() > 0 {
				t.Errorf("a request of %d bytes returned %v after %v and %d outage reports", requestBytes, err, duration, n.outageCount.Load())
			}
			n.expectTraffic(1, 2)
		})
	}
}

func TestCallEndsAtItsTimeoutWithoutEnoughProgress(t *testing.T) {
	for status, maxDuration := range map[int64]time.Duration{statusSilent: testTimeout, http.StatusOK: testTimeout * 3 / 2} {
		runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
			n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = 4*maxTimePerByte, 1<<20 })
			for _, replica := range n.replicas {
				replica.status.Store(status)
			}
			duration, err := n.sendRequest(Request{})
			if !errors.Is(err, clienterror.ErrUnavailable) || !errors.Is(err, context.DeadlineExceeded) || duration > maxDuration || n.outageCount.Load() != 1 {
				t.Errorf("status %d: the call returned %v after %v and %d outage reports; expected a timeout within %v and 1", status, err, duration, n.outageCount.Load(), maxDuration)
			}
		})
	}
}

func TestOverloadedCallBacksOffAndReachesEveryReplica(t *testing.T) {
	runOnNetwork(t, 6, time.Millisecond, func(n *testNetwork) {
		for _, replica := range n.replicas[:5] {
			replica.status.Store(http.StatusTooManyRequests)
		}
		if duration := n.read(1); duration > 4*minDialInterval+time.Second/2 {
			t.Errorf("the call took %s; expected four dial intervals", duration)
		}
		if _, requestCount := n.countTraffic(); requestCount > 20 {
			t.Errorf("the call made %d requests; expected at most 20", requestCount)
		}
	})
}

func TestSlowWritesAreNotRepeatedAndDelayNoReadFailover(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		n.changeLink(func(l *link) { l.roundTrip = 500 * time.Millisecond })
		for range 50 {
			if _, err := n.sendRequest(Request{IsWrite: true}); err != nil {
				t.Fatal(err)
			}
		}
		if _, requestCount := n.countTraffic(); requestCount > 53 || n.options.RoundTrip.getHedgeDelay() > minHedgeMargin+2*time.Millisecond {
			t.Errorf("51 calls took %d requests, and reads hedge after %v", requestCount, n.options.RoundTrip.getHedgeDelay())
		}
	})
}

func TestAvoidedAndRejectedReplicasComeLast(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		ordered := OrderNodes(n.servers, 0)
		n.affinity.Reject(ordered[0])
		if _, err := n.sendRequest(Request{AvoidedURLs: []string{ordered[1].Endpoint().URL}}); err != nil || n.replicas[2].requestCount.Load() != 1 {
			t.Errorf("the call returned %v; expected an answer from the third replica", err)
		}
		n.expectTraffic(1, 1)
		n.replicas[1].status.Store(statusKilled)
		n.replicas[2].status.Store(statusKilled)
		n.read(1)
	})
}

func TestHedgedDownloadsThatShareAFastEnoughLinkDoNotTimeOut(t *testing.T) {
	runOnNetwork(t, 3, time.Millisecond, func(n *testNetwork) {
		n.read(1)
		n.changeLink(func(l *link) { l.timePerByte, l.responseBytes = 2*maxTimePerByte, 1<<20 }) // a third of 24 KiB/s
		if duration, err := n.sendRequest(Request{}); err != nil {
			t.Errorf("the call returned %v after %v", err, duration)
		}
		n.expectTraffic(3, 4)
	})
}
