package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOwnLagOfManyEpochsIsNotOverdue(t *testing.T) {
	c := newCluster(t, 0)
	c.setSlow()
	c.setReplayStopped(true)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2, 3)
	c.finishEpoch(6)
	var err error
	if verdicts, _ := c.listFinalRecords(); len(verdicts) > 0 && verdicts[0].Outcome == protocol.Unverified {
		err = fmt.Errorf("the honest server is unverified: %s", verdicts[0].Reason)
	}
	testutil.ExpectFailure(t, err)
}

func TestRestartedAggregatorCosignsDuringALedgerOutage(t *testing.T) {
	c := newCluster(t, 0)
	restarted := c.members[0]
	c.startMember(restarted)
	for _, peer := range c.members[1:] {
		restarted.core.ReceiveSummary(peer.key.Public(), peer.core.Summarize(true))
	}
	c.advanceTime(60_000)
	var err error
	if _, suspension := restarted.core.Cosign(); suspension != "" {
		err = fmt.Errorf("the aggregator is suspended: %s", suspension)
	}
	testutil.ExpectFailure(t, err)
}
