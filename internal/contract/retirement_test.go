package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestRetirementFixesSavedHead(t *testing.T) {
	c, retirement := newChain(t, 1), protocol.Transaction{Retire: new(protocol.Retirement)}
	c.runHonestEpoch(0)
	saved := c.getLogState().Progress.Saved
	c.expectRefusal("a retirement by the server", c.seal("server", retirement))
	c.addBlock(c.seal("owner", retirement))
	c.expectRefusal("a second retirement", c.seal("owner", retirement))

	c.log.AppendTick(protocol.Hash{})
	c.runHonestEpoch(1)
	c.expectOutcomes(protocol.Consistent, protocol.Consistent)
	if progress, audited := c.getLogState().Progress, c.listVerdicts()[1].Audited; progress.Saved != saved || progress.ConsistentSize != saved.Size || audited.Size <= saved.Size {
		t.Fatalf("progress is %+v after an audit of size %d; expected it to stay at size %d", progress, audited.Size, saved.Size)
	}
}
