package outbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestStoredDeletionOfAKeyBelowEveryCopySearchesNoChain(t *testing.T) {
	testutil.RequireNoError(t, checkSearchBehindLongChain(t, outbox.DefaultLimits().MinVersionSkip))
}

// The key's version is as high as a copy's, so a copy of the deletion could have replaced any write of the chain that starts at its version.
func TestStoredDeletionFailsWithoutSearchingALongChain(t *testing.T) {
	testutil.ExpectFailure(t, checkSearchBehindLongChain(t, 100))
}

func checkSearchBehindLongChain(t *testing.T, minVersionSkip uint64) error {
	const chainLength, maxRequestCount = 100, 10
	h := newForcingHarness(t)
	h.config.MinVersionSkip = minVersionSkip
	call, id := h.startDeletion(true)
	h.endCall(call)
	h.restart()
	h.writeAsOtherClient("key", "other")
	for index := 2; index <= chainLength; index++ {
		h.writeAsOtherClient("key", "other")
		h.log["key"][index].SetPredecessor(&h.log["key"][index-1])
	}
	h.writeAsOtherClient("key", "other")
	var requestCount, fetchCount int
	for deadline := h.now + time.Minute; h.now < deadline; h.now += 10 * time.Millisecond {
		if request := h.poll(outbox.Background).Request; request != nil {
			requestCount++
			fetchCount += len(listHolders(request, h.config.Log, h.log, h.prunedVersions))
			h.performRequest(outbox.Background, request)
		}
		h.commit()
	}
	h.expectState(id, outbox.Failed)
	if fetchCount > maxRequestCount {
		return fmt.Errorf("%d inspections fetched %d holders; expected at most %d", requestCount, fetchCount, maxRequestCount)
	}
	return nil
}
