package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

var errArchived = protocol.Errorf(protocol.CodeUnavailable, "the bucket does not answer")

func TestOutageOfEveryBucketOnlyDelaysTheVerdictOfAnOldView(t *testing.T) {
	for expected, isForged := range map[string]bool{"consistent": false, "convicted": true} {
		t.Run(expected, func(t *testing.T) {
			c := newCluster(t, 0)
			c.appendTicks(2)
			view := c.server.Checkpoint()
			if isForged {
				view = c.signPaddedView(1)
			}
			c.appendTicks(6)
			c.runBlocks(1)
			c.isPostingStopped = true // The members relay the commitments.
			for _, m := range c.members {
				m.log.archivedSize = c.server.Size() - 2
			}
			if _, err := c.members[0].core.AcceptViews([]protocol.Checkpoint{view}); !audit.IsArchived(err) {
				t.Fatalf("an attestation of an archived view got error %v; expected a refusal", err)
			}
			attestation := &protocol.Attestation{Log: c.identity.ID, Views: []protocol.Checkpoint{view}}
			attestation.Sign(protocoltest.NewKey("client"))
			c.submitTransaction("client", protocol.Transaction{DirectAttestation: attestation})
			c.runBlocks(1)
			c.restartMembers()
			c.finishEpoch(5)
			c.requireOutcomes()
			for _, m := range c.members {
				c.requireCosignature(m, 0)
				m.log.archivedSize = 0
			}
			c.finishEpoch(6)
			if verdicts, _ := c.listFinalRecords(); len(verdicts) == 0 || verdicts[0].Outcome.String() != expected {
				t.Errorf("the verdicts are %v; expected the first to be %s", verdicts, expected)
			}
		})
	}
}
