package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// With one member down, a fallback read needs the answers of all three others.
func TestRestartedMemberAnswersReadsAfterAConvictionWhileAPeerIsDown(t *testing.T) {
	c := newCluster(t, 0)
	fork, restarted := c.server.Fork(), c.members[0]
	writeKey(c.server, "key", "main")
	c.runBlocks(2)
	c.attestView(writeKey(fork, "key", "side"), 0, 1, 2)
	c.finishEpoch(0)
	c.requireOutcomes("convicted")
	c.members[3].core = nil
	_, _, err := restarted.core.ClaimRecords([]string{"key"})
	c.requireNoError(err)
	c.startMember(restarted)
	c.finishEpoch(2)
	_, _, err = restarted.core.ClaimRecords([]string{"key"})
	testutil.ExpectFailure(t, err)
}
