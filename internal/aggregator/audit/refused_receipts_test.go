package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Until the log shows the write that they miss, the victim's receipts look like the decoys.
func TestDecoysLeaveRoomForReceiptsThatMissAWithheldWrite(t *testing.T) {
	c := newCluster(t, 4)
	branch := forkPadded(c.server, 50)
	c.setReplayStopped(true)
	writeKey(c.server, "key", "revoked")
	c.floodReceipts(branch)
	err := c.members[0].core.AddReceipts(&audit.Receipts{ReceiptUpload: protocol.ReceiptUpload{Observations: readKeys(branch, "key")}})
	if !protocol.HasCode(err, protocol.CodeOverloaded) {
		c.requireNoError(err)
	}
	testutil.ExpectFailure(t, err)
}
