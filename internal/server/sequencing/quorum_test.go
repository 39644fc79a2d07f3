package sequencing

import (
	"errors"
	"testing"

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
