package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Every member waits for its link, as it would for a server that sends slowly.
func TestSlowLinksMakeNoHonestServerUnverified(t *testing.T) {
	c := newCluster(t, 0)
	c.setLagging(true)
	c.setReplayStopped(true)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2, 3)
	c.finishEpoch(6)
	var err error
	if verdicts, _ := c.listFinalRecords(); len(verdicts) > 0 && verdicts[0].Outcome == protocol.Unverified {
		err = fmt.Errorf("the honest server is unverified: %s", verdicts[0].Reason)
	}
	testutil.ExpectFailure(t, err)
}
