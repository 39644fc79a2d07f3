package outbox_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
)

func TestOnlyABacklogShedsMutations(t *testing.T) {
	for _, test := range []struct {
		name                                   string
		remainingTime                          time.Duration
		isOutage, hasLaterCall, isExpectedShed bool
	}{
		{"backlog", time.Second, false, true, true},
		{"enough time", 3 * time.Second, false, true, false},
		{"last call", time.Second, false, false, false},
		{"outage", time.Second, true, true, false},
	} {
		h := newHarness(t)
		h.put("key", "first")
		submit := func(value string) outbox.CallID { return h.submit(h.newPut("key", value)) }
		endAt, earlier, call := h.now+10*time.Second, submit("earlier"), submit("backlogged")
		if test.hasLaterCall {
			submit("later")
		}
		h.isBlocked = test.isOutage
		h.finishCall(earlier)
		h.now = endAt
		if isDone := h.handle(outbox.Poll{Call: call, RemainingTime: test.remainingTime}).IsDone; isDone != test.isExpectedShed {
			t.Errorf("%s: IsDone is %t; expected %t", test.name, isDone, test.isExpectedShed)
		}
	}
}
