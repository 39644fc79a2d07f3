package edge

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyAStallOfReachableServersRefusesWaitingReads(t *testing.T) {
	for name, test := range map[string]struct {
		readCount                       int
		isCutOff, hasAnswers, isRefused bool
	}{
		"stall":          {readCount: minStalledReads, isRefused: true},
		"few reads":      {readCount: minStalledReads - 1},
		"cut off":        {readCount: minStalledReads, isCutOff: true},
		"one slow batch": {readCount: minStalledReads, hasAnswers: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			detector, refusalCount := new(outageDetector), 0
			detector.isCutOff.Store(test.isCutOff)
			finish := detector.watchBatch(test.readCount, func() { refusalCount++ })
			for range 20 {
				time.Sleep(100 * time.Millisecond)
				detector.watchBatch(0, func() {})(test.hasAnswers)
			}
			if isRefused := finish(false); isRefused != test.isRefused || isRefused != (refusalCount == 1) {
				t.Errorf("%s: isRefused is %t after %d refusals; expected %t", name, isRefused, refusalCount, test.isRefused)
			}
			if err := detector.convertError(clienterror.ErrUnavailable, errStopping); protocol.HasCode(err, protocol.CodeOverloaded) == test.isCutOff {
				t.Errorf("%s: a timeout becomes %v", name, err)
			}
		})
	}
}

func TestTimeoutOfALargeReadNamesNoRetryTime(t *testing.T) {
	for route, isOutage := range map[string]bool{protocol.RouteConfirmedRead: false, protocol.RouteEntries: false, protocol.RouteConfirmedWrite: true} {
		if err := new(outageDetector).convertForwardedError(route, clienterror.ErrUnavailable); protocol.HasCode(err, protocol.CodeOverloaded) != isOutage {
			t.Errorf("a timeout of %s becomes %v", route, err)
		}
	}
}

func TestStallRefusesNewCallsUntilABatchIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := new(outageDetector)
		finish := detector.watchBatch(minStalledReads, func() {})
		if err := detector.checkStall(); err != nil {
			t.Errorf("a new batch causes the refusal %v", err)
		}
		time.Sleep(2 * stallDelay)
		if err := detector.checkStall(); !protocol.HasCode(err, protocol.CodeOverloaded) {
			t.Errorf("a call during a stall gets %v; expected a retry time", err)
		}
		finish(false)
		if err := detector.checkStall(); err != nil {
			t.Errorf("no batch is in flight that could end the stall, and a call gets %v", err)
		}
		defer detector.watchBatch(minStalledReads, func() {})(true)
		detector.watchBatch(1, func() {})(true)
		if err := detector.checkStall(); err != nil {
			t.Errorf("a call after an answer gets %v", err)
		}
	})
}

type callerFunc func(route string) error

func (f callerFunc) Call(_ context.Context, route string, _ []byte) ([]byte, error) {
	return nil, f(route)
}

func TestEdgeKeepsItsClientsOnlyIfNoOtherEdgeServes(t *testing.T) {
	for name, test := range map[string]struct {
		listErr, readErr  error
		isCutOff, isLocal bool
	}{
		"all servers are down":           {readErr: newOutageRefusal(), isCutOff: true},
		"the other edge is overloaded":   {listErr: errOverloaded, readErr: errOverloaded, isCutOff: true},
		"this edge is cut off from all":  {listErr: errStopping, isCutOff: true, isLocal: true},
		"it reaches only a minority":     {isLocal: true},
		"it is the only edge that is up": {listErr: errStopping},
	} {
		probed := probeEdge(t.Context(), callerFunc(func(route string) error {
			if route == protocol.RouteEdges {
				return test.listErr
			}
			return test.readErr
		}), protocol.Hash{})
		tracker, detector, start := new(scopeTracker), new(outageDetector), time.Now()
		tracker.addProbe(start, probed)
		detector.scope.Store(int32(tracker.addProbe(start.Add(minLocalOutage), probed)))
		detector.isCutOff.Store(test.isCutOff)
		if err := detector.convertError(clienterror.ErrUnavailable, errStopping); protocol.HasCode(err, protocol.CodeUnavailable) != test.isLocal {
			t.Errorf("%s: a timeout becomes %v; expected status 503: %t", name, err, test.isLocal)
		}
	}
}

func TestEdgeThatRecoversLastKeepsItsClients(t *testing.T) {
	tracker, start := new(scopeTracker), time.Now()
	tracker.addProbe(start, scopeShared)
	for elapsed := time.Duration(0); elapsed < minLocalOutage; elapsed += edgeProbeInterval {
		if scope := tracker.addProbe(start.Add(time.Minute+elapsed), scopeLocal); scope != scopeShared {
			t.Fatalf("the scope is %d after another edge has served for %v; expected %d", scope, elapsed, scopeShared)
		}
	}
}

func TestEdgeProbesOnlyOtherEdges(t *testing.T) {
	var edges protocol.EdgeList
	for count := range 10 {
		edges = append(edges, protocol.Endpoint{PublicKey: protocol.PublicKey{byte(count)}})
		for _, own := range edges {
			if selected := slices.Compact(selectProbedEdges(edges, own.PublicKey)); len(selected) != min(count, maxProbedEdges) || slices.Contains(selected, own) {
				t.Errorf("edge %d of %d probes %v", own.PublicKey[0], len(edges), selected)
			}
		}
	}
}

func TestOnlyEdgesWithManyClientsKeepThemFromTheServers(t *testing.T) {
	if !canServersTakeClients(100, 2, 3) || canServersTakeClients(12_000, 9, 5) {
		t.Error("expected 3 servers to take 200 clients, and 5 servers not to take 108,000")
	}
}
