package aggregator

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestViewThatAFullDirectLaneRefusesConvicts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2, 3)
	c.server.writeKey("key", "first")
	hidden := c.server.forkLog().AppendTick(protocol.Hash{1})
	submitViews := func(client string, views ...protocol.Checkpoint) (isRefused bool) {
		key, attestation := protocoltest.NewKey(client), &protocol.Attestation{Log: c.server.log.ID, Views: views}
		attestation.Sign(key)
		err := c.ledger.SubmitTo(c.ctx, 0, protocol.Transaction{DirectAttestation: attestation}.Seal(c.genesis.ID(), attestation.Log, key))
		if !protocol.HasCode(err, protocol.CodeOverloaded) {
			c.requireNoError(err)
		}
		return err != nil
	}
	appendViews := func(viewCount int) (views []protocol.Checkpoint) {
		c.server.editLog(func(log *protocoltest.Log) {
			for range viewCount {
				views = append(views, log.AppendTick(protocol.Hash{}))
			}
		})
		return views
	}
	for number, isFull := 0, false; !isFull; number++ {
		isFull = submitViews(fmt.Sprint("client", number), appendViews(1)...)
	}
	// If a block has just made room, the attestation waits for more blocks than the test's timeout.
	submitViews("victim", append(appendViews(15), hidden)...)
	c.waitForEvidence(func(evidence *protocol.Evidence) bool {
		return evidence.Equivocation != nil && evidence.Equivocation.Smaller == hidden
	})
}
