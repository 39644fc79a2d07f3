package aggregator

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestWriteWithWithheldValueIsNotSaved(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modeWithholdingValues))
	}
	view := c.server.writeKey("key", "second")
	c.sendAttestation(c.newAttestation(1, view), 0, 1, 2)
	c.waitUntil("an overdue report after the replay", func() bool {
		status := c.getStatus(0)
		return status.Replayed.Size >= view.Size && status.Overdue == protocol.ReasonLogWithheld
	})
	if saved := c.getStatus(0).Progress.Saved; saved.Size >= view.Size {
		t.Fatalf("size %d is saved without its value", saved.Size)
	}
	c.server.modes[0].Store(int32(modeServing))
	c.waitUntil("the saved write", func() bool { return c.getStatus(0).Progress.Saved.Size >= view.Size })
	for index := range 3 {
		var page protocol.RecordsResponse
		c.requireNoError(c.callAggregator(index, protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, &page))
		if len(page.Records) != 1 || string(page.Records[0].Value) != "second" {
			t.Errorf("aggregator %d has records %+v; expected the saved value", index, page.Records)
		}
	}
}

func TestValueSignatureCoversOnlyStoredValues(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	forked := c.server.forkLog().Observe("key", protocol.Hash{1}).Checkpoint.TreeHead
	query := protocol.ValueQuery{Views: []protocol.TreeHead{c.server.writeKey("key", "stored").TreeHead, forked, {}}}
	// waitForViews returns once an answer has the last of expected, and then requires exactly those.
	waitForViews := func(expected ...protocol.TreeHead) {
		var answer protocol.ValueAnswer
		c.waitUntil("a value signature", func() bool {
			answer = protocol.ValueAnswer{}
			return c.callAggregator(0, protocol.RouteValues, &query, &answer) == nil && slices.Contains(answer.Views, expected[len(expected)-1])
		})
		if _, err := c.getCosigners().VerifyValueAnswer(0, &answer); err != nil || !slices.Equal(answer.Views, expected) {
			t.Fatalf("the answer has views %v and error %v; expected %v", answer.Views, err, expected)
		}
	}
	waitForViews(query.Views[0])
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modeWithholdingValues))
	}
	withheld := c.server.writeKey("key", "withheld").TreeHead
	query.Views = append(query.Views, withheld)
	c.waitForCosignature(0, withheld.Size)
	waitForViews(query.Views[0])
	c.server.modes[0].Store(int32(modeServing))
	waitForViews(query.Views[0], withheld)
}
