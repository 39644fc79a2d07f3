package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// suspendMembers stops the first memberCount members until endHeight. They then restart, or continue with their memory.
func (c *cluster) suspendMembers(memberCount int, endHeight uint64, isRestart bool) {
	cores := make([]*audit.Core, memberCount)
	for index := range cores {
		cores[index], c.members[index].core = c.members[index].core, nil
	}
	c.runToHeight(endHeight)
	for index, core := range cores {
		if c.members[index].core = core; isRestart {
			c.startMember(c.members[index])
		}
	}
}

func (c *cluster) requireAcknowledgmentEpoch(index int, expected uint64) {
	c.Helper()
	if epoch, err := c.members[index].core.CheckClient(protocol.PublicKey{}); epoch != expected || err != nil {
		c.Fatalf("at height %d, member %d acknowledges epoch %d with error %v; expected %d", c.getHeight(), index, epoch, err, expected)
	}
}

func TestOutageAtABoundaryExtendsTheWindow(t *testing.T) {
	for name, isRestart := range map[string]bool{"restart": true, "pause": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			ledger := c.genesis.Ledger
			c.runToHeight(ledger.BoundaryHeight(0) - 4)
			c.suspendMembers(2, ledger.WindowEndHeight(0)+2, isRestart)
			c.runBlocks(ledger.EpochBlocks/4 + 2) // a client's retry interval and the relay's timeout
			c.requireAcknowledgmentEpoch(0, 0)
			c.requireAcknowledgmentEpoch(1, 0)
			c.finishEpoch(0)
			c.requireOutcomes("consistent")
		})
	}
}

func TestViewInAnExtendedWindowPreventsConsistent(t *testing.T) {
	c := newCluster(t, 0)
	const outageBlocks = 22
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(0) - 4)
	c.suspendMembers(2, c.getHeight()+outageBlocks, true)
	c.runBlocks(10)
	c.members[0].isMuted, c.members[1].isMuted = true, true
	c.attestView(c.signPaddedView(100), 0, 1)
	c.finishEpoch(0)
	c.runBlocks(outageBlocks)
	c.requireOutcomes("unverified:view_unresolved")
}

func TestWindowIsNotExtended(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		startHeight uint64
		losesDisk   bool
	}{
		"the others closed the epoch":       {1, 56, false},
		"the clients have already attested": {2, 72, false},
		"the disk is empty":                 {2, 56, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			if c.runToHeight(test.startHeight); test.losesDisk {
				clear(c.members[0].disk)
			}
			c.suspendMembers(test.memberCount, 85, true)
			c.runBlocks(1)
			c.requireAcknowledgmentEpoch(0, 1)
		})
	}
}

// The provider keeps every member's replay behind from the restart on, and cheats in a later epoch.
func TestEarlierRestartDoesNotDeferACheatedEpoch(t *testing.T) {
	c := newCluster(t, 0)
	c.runToHeight(30)
	c.suspendMembers(3, 50, true)
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(1))
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.finishEpoch(1)
	c.requireOutcomes("consistent", "unverified:view_unresolved")
}
