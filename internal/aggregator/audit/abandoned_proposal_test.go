package audit_test

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// One member holds a proposal that a restore has abandoned, and another is slow. A cheat sends the same messages (journal/restore-limits.md).
func TestAbandonedProposalAndASlowMemberOnlyDelayAVerdict(t *testing.T) {
	var err error
	if isUnconfirmedHeadUnverified(t, func(c *cluster, log *protocoltest.Log) protocol.Proposal {
		return c.signProposal(protocol.TreeHead{Size: log.Size(), Root: protocol.Hash{1}})
	}) {
		err = errors.New("epoch 0 of an honest provider is not consistent")
	}
	testutil.ExpectFailure(t, err)
}
