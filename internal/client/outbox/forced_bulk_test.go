package outbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// Each key needs a query, an offer and a poll of its own, and only Limits.MaxForcingSlots keys have a round at a time.
func TestBulkDeletionIsForcedWithinItsCall(t *testing.T) {
	const keyCount, roundTrip, callTimeout = 1024, 100 * time.Millisecond, 10 * time.Second
	h := newForcingHarness(t)
	deletions := make([]outbox.Mutation, keyCount)
	for index := range deletions {
		deletions[index] = h.newPut(fmt.Sprint("key", index), "deleted")
		h.writeAsOtherClient(deletions[index].Key, "first")
	}
	start, offeredKeys, roundCount := h.now, map[string]bool{}, 0
	h.submit(deletions...) // The provider answers no request.
	for ; len(offeredKeys) < keyCount; h.commit() {
		rounds := h.handle(outbox.PollForcing{}).Rounds
		if h.now += roundTrip; h.now-start > time.Hour {
			t.Fatalf("%d of %d deletions are offered after an hour", len(offeredKeys), keyCount)
		}
		for _, round := range rounds {
			h.answerRound(round)
		}
		for _, forced := range h.offered {
			offeredKeys[forced.Key] = true
		}
		h.applyCopies()
		h.offered, roundCount = nil, roundCount+len(rounds)
	}
	var err error
	if duration := h.now - start; duration > callTimeout {
		err = fmt.Errorf("the offers of %d keys took %v and %d rounds", keyCount, duration, roundCount)
	}
	testutil.ExpectFailure(t, err)
}
