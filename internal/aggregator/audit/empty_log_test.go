package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

// retireEmptyLog retires a log whose servers have sent nothing to any node.
func retireEmptyLog(t *testing.T, epochCount uint64) *cluster {
	c := newIdleCluster(t, 0)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.setReplayStopped(true)
	for epoch := range epochCount {
		c.finishEpoch(epoch)
	}
	c.submitTransaction("owner", protocol.Transaction{Retire: new(protocol.Retirement)})
	return c
}

func TestLogRetiredWhileEmptyIsConsistentUntilAViewAppears(t *testing.T) {
	c := retireEmptyLog(t, 1)
	c.members[3].core = nil
	c.finishEpoch(2)
	c.requireOutcomes("unverified:commitment_missing", "consistent", "consistent")
	c.attestView(c.server.Checkpoint(), 0, 1, 2)
	c.finishEpoch(4)
	c.requireOutcomes("unverified:commitment_missing", "consistent", "consistent", "unverified:commitment_missing", "unverified:commitment_missing")
}

func TestRetiredLogWithAnUncommittedCheckpointIsNotEmpty(t *testing.T) {
	c := retireEmptyLog(t, 0)
	for _, m := range c.members {
		m.log.replayFrom(c.server)
	}
	c.finishEpoch(0)
	c.requireOutcomes("unverified:commitment_missing")
}
