package edge

import (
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
