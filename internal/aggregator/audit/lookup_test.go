package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestReceiptsConvictAfterAPendingLookup(t *testing.T) {
	for name, test := range map[string]struct {
		paddingCount      int
		pendingBlockCount uint64
	}{"in memory": {50, 0}, "stored": {50, 20}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			branch := forkPadded(c.server, test.paddingCount)
			writeKey(c.server, "key", "revoked")
			writeKey(c.server, "key", "replaced")
			c.advanceTime(0)
			for _, m := range c.members {
				m.log.isLookupPending = true
			}
			c.uploadReceipts(readKeys(branch, "other", "key"), 0, 1, 2)
			c.runBlocks(test.pendingBlockCount)
			c.requireEvidence()
			for _, m := range c.members {
				m.log.isLookupPending = false
			}
			c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 4)
			c.requireEvidence("stale_read key 1 2")
		})
	}
}

func TestSignedRecordOfVersionZeroDoesNotHideAStaleRead(t *testing.T) {
	c := newCluster(t, 0)
	branch := forkPadded(c.server, 50)
	writeKey(c.server, "key", "revoked")
	c.advanceTime(0)
	for _, key := range []string{"absent", "other"} {
		branch.Records[key] = &protocol.Write{Key: key}
	}
	c.uploadReceipts(readKeys(branch, "absent", "other"), 0, 1, 2)
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 4)
	c.requireEvidence("stale_read other 0 1")
}
