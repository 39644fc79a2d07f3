package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkFirstVerdict returns an error unless the final verdict of epoch 0 is consistent and covers minSize entries.
func (c *cluster) checkFirstVerdict(minSize uint64) error {
	c.Helper()
	verdicts, _ := c.listFinalRecords()
	if len(verdicts) == 0 {
		c.Fatal("no verdict is final")
	}
	if verdict := verdicts[0]; verdict.Outcome != protocol.Consistent || verdict.Audited.Size < minSize {
		return fmt.Errorf("epoch 0 is %s with reason %q and covers size %d; expected consistent and at least %d", verdict.Outcome, verdict.Reason, verdict.Audited.Size, minSize)
	}
	return nil
}

// retireAfterCosignatures retires the log once members 0 and 1 have cosigned size. Faulty member 3
// has given its cosignature only to the provider, so the head is confirmed, and is silent from then on.
func (c *cluster) retireAfterCosignatures(size uint64) {
	c.members[3].core = nil
	for _, m := range c.members[:2] {
		if cosignature, _ := m.core.Cosign(); cosignature == nil || cosignature.Head.Size != size {
			c.Fatalf("the cosignature is %+v; expected size %d", cosignature, size)
		}
	}
	c.members[2].core.Cosign()
	c.submitTransaction("owner", protocol.Transaction{Retire: new(protocol.Retirement)})
	c.runBlocks(10)
	c.setReplayStopped(false)
	c.finishEpoch(1)
}

func TestLastCheckpointOfARetiredLogIsCoveredWithoutItsServers(t *testing.T) {
	checkCoverage := func(t *testing.T, isThirdMemberLate bool) error {
		c := newCluster(t, 0)
		c.isPostingStopped, c.isCommitmentHidden, c.members[2].isReplayStopped = true, true, isThirdMemberLate
		c.appendTicks(1)
		c.retireAfterCosignatures(c.server.Size())
		return c.checkFirstVerdict(c.server.Size())
	}
	t.Run("three visible cosignatures", func(t *testing.T) { testutil.RequireNoError(t, checkCoverage(t, false)) })
	t.Run("a withheld cosignature", func(t *testing.T) { testutil.ExpectFailure(t, checkCoverage(t, true)) })
}

// The provider gives the head's checkpoint only to its client, and commits to an earlier one.
func TestConsistentVerdictAfterARetirementCoversTheConfirmedHead(t *testing.T) {
	checkCoverage := func(t *testing.T, honestCosignerCount int) error {
		c := newCluster(t, 0)
		confirmed := forkPadded(c.server, 3)
		proposeLog(confirmed, c.members[:honestCosignerCount]...)
		c.retireAfterCosignatures(confirmed.Size())
		if c.checkFirstVerdict(0) != nil { // The verdict exposes the omission.
			return nil
		}
		return c.checkFirstVerdict(confirmed.Size())
	}
	t.Run("three visible cosignatures", func(t *testing.T) { testutil.RequireNoError(t, checkCoverage(t, 3)) })
	t.Run("a withheld cosignature", func(t *testing.T) { testutil.ExpectFailure(t, checkCoverage(t, 2)) })
}
