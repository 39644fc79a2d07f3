package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// pendingStateLog is a log whose latest state no checkpoint covers.
type pendingStateLog struct{ audit.Log }

func (pendingStateLog) ObserveState(string) (*protocol.Observation, error) {
	return nil, audit.ErrLookupPending
}

func TestStaleReadConvictsWithoutAFurtherCheckpoint(t *testing.T) {
	c := newCluster(t, 0)
	branch := forkPadded(c.server, 50)
	writeKey(c.server, "key", "revoked")
	c.advanceTime(0)
	var receipts audit.Receipts
	receipts.Observations = []protocol.Observation{*branch.Observe("key", protocol.Hash{})}
	if convicts, err := receipts.CompareWithLog(pendingStateLog{c.members[0].log}); !convicts || err != nil {
		t.Errorf("CompareWithLog returned %t and error %v; expected a conviction", convicts, err)
	}
}
