package audit_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestArrivingValuesDelayOnlySaved(t *testing.T) {
	c := newCluster(t, 0)
	savedSize := c.server.Size()
	for _, m := range c.members {
		m.log.valuesSize, m.log.status.IsFetchingValues, m.log.status.IsReceivingValues = savedSize, true, true
	}
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.finishEpoch(5)
	expected := slices.Repeat([]string{"consistent"}, 6)
	c.requireOutcomes(expected...)
	if progress := c.getState(c.getHeight()).Progress; progress.Saved.Size != savedSize || progress.ConsistentSize != savedSize {
		t.Fatalf("progress is %+v; expected size %d, beyond which values are missing", progress, savedSize)
	}

	// The values do not defer an epoch that hides a view.
	c.attestView(c.signPaddedView(5), 0, 1, 2)
	epoch := c.members[0].core.GetStatus().AcknowledgmentEpoch
	c.finishEpoch(epoch)
	c.requireOutcomes(append(slices.Repeat([]string{"consistent"}, int(epoch)), "unverified:view_unresolved")...)
}

func TestCosigningResumesWhileValuesArrive(t *testing.T) {
	c := newCluster(t, 0)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	m := c.members[0]
	m.log.valuesSize = 1
	c.finishEpoch(1)
	c.isPostingStopped, c.isCommitmentHidden = false, false
	for _, expected := range []audit.Suspension{audit.SuspensionOverdue, ""} {
		m.log.status.IsReceivingValues = expected == ""
		c.runBlocks(3)
		if _, suspension := m.core.Cosign(); suspension != expected {
			t.Fatalf("suspension is %q with IsReceivingValues %t; expected %q", suspension, m.log.status.IsReceivingValues, expected)
		}
	}
}

func TestRetiredLogNeedsNoFurtherCommitment(t *testing.T) {
	c := newCluster(t, 0)
	c.submitTransaction("owner", protocol.Transaction{Retire: new(protocol.Retirement)})
	c.runBlocks(2)
	c.isPostingStopped, c.isCommitmentHidden = true, true
	c.finishEpoch(2)
	c.requireOutcomes("consistent", "consistent", "consistent")
	c.attestView(c.signPaddedView(5), 0, 1, 2)
	c.finishEpoch(3)
	c.requireOutcomes("consistent", "consistent", "consistent", "unverified:view_unresolved")
}
