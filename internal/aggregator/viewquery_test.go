package aggregator

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestQueriesForOneViewLeaveRoomForAnother(t *testing.T) {
	var callers viewCallers
	popular, victim := protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 1}}, protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 2}}
	for range 2 {
		for index := range maxJoinedViewQueries + 2 {
			if isFirst, err := callers.addCaller(popular, nil); isFirst != (index == 0) || (err != nil) != (index > maxJoinedViewQueries) {
				t.Fatalf("query %d starts a submission: %t, with error %v", index, isFirst, err)
			}
		}
		if isFirst, err := callers.addCaller(victim, nil); !isFirst || err != nil {
			t.Fatalf("another view starts a submission: %t, with error %v; expected true", isFirst, err)
		}
		if count := len(callers.takeCallers(popular)) + len(callers.takeCallers(victim)); count != maxJoinedViewQueries+2 {
			t.Fatalf("%d callers get an answer; expected %d", count, maxJoinedViewQueries+2)
		}
	}
}

func TestViewAnswerNeedsNoPeer(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.stops[2]()
	view := c.server.writeKey("key", "second")
	c.waitForCosignature(0, view.Size)
	if members, err := c.getCosigners().VerifyDetachedConfirmation(view.TreeHead, c.queryView(0, view).Confirmation); err != nil || members != 1 {
		t.Fatalf("members are %b with error %v; expected member 0 alone", members, err)
	}
}
