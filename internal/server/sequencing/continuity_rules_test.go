package sequencing

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (c *testCore) reportColdStart() {
	cluster := c.cluster
	cluster.ColdStartCount++
	c.SetCluster(c.now, cluster)
}

func TestAgreedHeadIsNotSignedBeforeTheContinuityCheck(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.reportColdStart()
	c.receiveRoot(2, c.commit("read", new(Submission), nil))
	c.requireOutcomes("signed [], failed [read]")
}

func TestLeaderProposesNothingBeforeTheContinuityCheck(t *testing.T) {
	for _, isChecked := range []bool{false, true} {
		c := newTestCore(t, 1, 0)
		if !isChecked {
			c.reportColdStart()
		}
		c.Submit(0, "read", new(Submission))
		for step := (Step{}); step.Wait == WaitNone; {
			step = c.NextStep(0, 0, false)
		}
		if proposalCount := len(c.takeEffects().Proposals); (proposalCount > 0) != isChecked {
			t.Errorf("with IsCurrent %t, the leader makes %d proposals", isChecked, proposalCount)
		}
	}
}

// checkServing applies an agreed batch an hour later, and returns the refusal.
func (c *testCore) checkServing() error {
	c.Tick(c.now + time.Hour)
	c.receiveRoot(2, c.apply(new(Submission), nil))
	if c.Tick(c.now + TimerInterval); c.GetStatus().Refusal != "" {
		return errors.New(c.GetStatus().Refusal)
	}
	return nil
}

func TestLastingDisputeStopsTheAdmissionOfRequests(t *testing.T) {
	c := newTestCore(t, 2, 0)
	testutil.RequireNoError(t, c.checkServing())
	head := c.apply(new(Submission), nil)
	flipBit(&head)
	c.receiveRoot(2, head)
	for _, isRefused := range []bool{false, true} {
		if c.Tick(c.now + RequestTimeout); (c.GetStatus().Refusal != "") != isRefused {
			t.Fatalf("refusal is %q; expected one: %t", c.GetStatus().Refusal, isRefused)
		}
	}
	testutil.RequireNoError(t, c.checkServing())
}
