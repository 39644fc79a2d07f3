package audit_test

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The members' state is beyond their latest checkpoint, so they cannot prove that it lacks the write.
func TestConvictionForADroppedWriteNamesTheKeyWithoutAFurtherCheckpoint(t *testing.T) {
	checkConviction := func(t *testing.T, wrapLog func(audit.Log) audit.Log) error {
		c := newIdleCluster(t, 0)
		for _, m := range c.members {
			var err error
			m.core, err = audit.New(audit.Config{
				Genesis: c.genesis, Identity: c.identity, Key: m.key, Log: wrapLog(m.log), ScanStored: m.scanStored,
				SummarizeEpoch: func(epoch uint64) protocol.BundleSummary { return protocol.BundleSummary{Epoch: epoch} },
			}, nil)
			c.requireNoError(err)
		}
		c.runBlocks(2)
		observations := observeWrite(c.server.Fork(), "key", "dropped")
		c.appendTicks(4)
		c.uploadReceipts(observations, 0, 1, 2)
		c.finishEpoch(0)
		c.requireOutcomes("convicted")
		_, convictions := c.listFinalRecords()
		for _, evidence := range convictions {
			if served, _ := evidence.Observations(); served != nil && served.Key == "key" {
				return nil
			}
		}
		return errors.New("no conviction names the key of the dropped write")
	}
	t.Run("with a checkpoint", func(t *testing.T) {
		testutil.RequireNoError(t, checkConviction(t, func(log audit.Log) audit.Log { return log }))
	})
	t.Run("without one", func(t *testing.T) {
		testutil.ExpectFailure(t, checkConviction(t, func(log audit.Log) audit.Log { return pendingStateLog{log} }))
	})
}
