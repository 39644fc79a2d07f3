package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// See journal/bug-migration-frees-no-disk.md.
func TestFullDisksDoNotDeferACheatedEpoch(t *testing.T) {
	const lastEpoch = 6
	c := newCluster(t, 0)
	c.attestView(c.signPaddedView(100), 0, 1, 2)
	c.setDisksFull(len(c.members), true)
	c.finishEpoch(lastEpoch)
	var err error
	if verdicts, _ := c.listFinalRecords(); len(verdicts) == 0 {
		err = fmt.Errorf("epoch 0 has no final verdict after epoch %d", lastEpoch)
	}
	testutil.ExpectFailure(t, err)
}
