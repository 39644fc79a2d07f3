package audit_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (c *cluster) checkCorrectable() error {
	if !c.getState(c.finalHeight).IsCorrectable() {
		return errors.New("the replaced group has not aborted configuration 1")
	}
	return nil
}

func (c *cluster) requireCorrection(members []*member) {
	c.Helper()
	c.requireNoError(c.checkCorrectable())
	c.submitCorrection()
	c.finishEpoch(4)
	c.requireOutcomes(slices.Repeat([]string{"consistent"}, 5)...)
	c.requireSigning(members, true)
}

// runTakeoverWithoutValidators replaces all members. The new ones recover, and then only answer the old ones' polls.
func (c *cluster) runTakeoverWithoutValidators(isRestarted bool) {
	c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.runBlocks(20)
	newMembers := c.members[4:]
	if c.members = c.members[:4]; isRestarted {
		for _, m := range newMembers {
			c.startMember(m)
		}
	}
	for c.getHeight() < c.genesis.Ledger.BoundaryHeight(2) {
		c.runBlocks(1)
		for _, m := range c.members {
			for _, peer := range newMembers {
				m.core.ReceiveSummary(peer.key.Public(), peer.core.Summarize(m.core.NeedsCompleteSummary(peer.key.Public())))
			}
			c.applyEffects(m)
		}
	}
}

func TestListWhoseNewMembersLoseTheValidatorsCanBeCorrected(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutValidators(false)
	c.requireCorrection(c.members)
}

func TestListWhoseNewMembersRestartWithoutValidatorsCanBeCorrected(t *testing.T) {
	c := newCluster(t, 0)
	c.runTakeoverWithoutValidators(true)
	testutil.ExpectFailure(t, c.checkCorrectable())
}

// The replacements of members 2 and 3 never start. Member 0 is down at the takeover, and member 3 is lost before its abort.
func TestMemberThatMissedTheTakeoverAborts(t *testing.T) {
	for name, isDiskEmpty := range map[string]bool{"restart": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			c.replaceMembers(2, 3)
			c.runBlocks(20)
			if c.members[0].core = nil; isDiskEmpty {
				clear(c.members[0].disk)
			}
			for !c.getState(c.getHeight()).IsStalled() && c.getHeight() < c.genesis.Ledger.WindowEndHeight(1) {
				c.runBlocks(1)
			}
			c.members[3].core = nil
			c.finishEpoch(1)
			c.startMember(c.members[0])
			c.finishEpoch(2)
			c.requireCorrection(c.members[:3])
		})
	}
}
