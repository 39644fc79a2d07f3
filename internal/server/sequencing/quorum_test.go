package sequencing

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRootAmongFiveVotersNeedsAMajority(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.cluster.Membership.Voters = []protocol.PublicKey{{1}, {2}, {3}, {4}, {5}}
	head := c.commit("read", new(Submission), nil)
	other := head
	flipBit(&other)
	c.receiveRoot(4, other)
	c.receiveRoot(5, other)
	c.receiveRoot(2, head)
	c.requireOutcomes("signed [], failed []")
	c.receiveRoot(3, head)
	c.requireOutcomes("signed [read], failed []")

	other = c.commit("outvoted", new(Submission), flipBit)
	c.receiveRoot(2, other)
	flipBit(&other)
	for _, peer := range []byte{3, 4, 5} {
		c.receiveRoot(peer, other)
	}
	if _, err := c.TakeEffects(); !errors.Is(err, ErrDiverged) || c.GetStatus().Head != head {
		t.Errorf("an outvoted replica has error %v and checkpoint %v", err, c.GetStatus().Head)
	}
}

func TestStoredViewsCompleteTheCheckInALedgerOutage(t *testing.T) {
	for _, test := range []struct {
		recoveredCount, answerCount int
		isAhead, isChecked          bool
	}{{2, 4, false, true}, {2, 4, true, false}, {2, 3, false, false}, {1, 4, false, false}} {
		c := newTestCore(t, 2, 0)
		c.restartContinuityCheck()
		c.checkContinuity()
		for index, member := range c.config.Configuration.AggregatorGroups[0][:test.answerCount] {
			response := new(protocol.LargestViewResponse)
			if index < test.recoveredCount {
				c.AddLargestView(member.PublicKey, response)
				continue
			} else if test.isAhead {
				response.View = new(c.config.Identity.SignCheckpoint(protocol.TreeHead{Size: 9}, protocoltest.NewKey("server")))
			}
			c.AddStoredView(member.PublicKey, response)
		}
		c.checkContinuity()
		c.now += 2 * ContinuityGracePeriod
		if c.checkContinuity(); c.status.IsContinuityChecked != test.isChecked {
			t.Errorf("%+v: IsContinuityChecked is %t", test, !test.isChecked)
		}
	}
}
