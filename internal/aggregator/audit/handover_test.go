package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestReportsSayWhetherTheyCoverValues(t *testing.T) {
	c := newCluster(t, 0)
	c.members[3].log.status.OmitsValues, c.submitted = true, nil
	writeKey(c.server, "key", "second")
	c.finishEpoch(0)
	reportCount := 0
	for _, transaction := range c.submitted {
		if report := transaction.Report; report != nil {
			if reportCount++; report.OmitsValues != (transaction.Sender == c.members[3].key.Public()) {
				t.Errorf("report of %s is %+v; expected OmitsValues only from member 3", transaction.Sender, report)
			}
		}
	}
	if reportCount < 2*len(c.members) {
		t.Fatalf("%d reports were sent; expected held and ok from each member", reportCount)
	}
}

func TestHandoverDuringAPauseOfFinalityIsNotOverdue(t *testing.T) {
	c := newCluster(t, 0)
	old := c.replaceAllMembers()
	for range 4 {
		c.addMember()
	}
	c.isFinalityPaused = true
	for c.getHeight() < c.genesis.Ledger.BoundaryHeight(3) {
		// The old members are one tick ahead whenever the new ones poll them.
		c.server.AppendTick(protocol.Hash{})
		for _, m := range old {
			m.log.replayFrom(c.server)
		}
		c.runBlocks(1)
	}
	c.isFinalityPaused = false
	c.finishEpoch(3)
	c.requireOutcomes("consistent", "consistent", "consistent", "consistent")
}
