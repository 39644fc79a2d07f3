package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// No deletion leaves a member's queue during an outage.
func TestMemberTakesEveryRevocationDuringAnOutage(t *testing.T) {
	const publisherCount, documentedLimit = 400, 359
	c := newFormat2Cluster(t)
	for index := range publisherCount {
		c.server.Register(fmt.Sprint("n", index))
	}
	c.runCosignedBlocks(1, true)
	var err error
	for index := 0; index < publisherCount && err == nil; index++ {
		if !c.forceDeletion(c.members[0], c.signForcedDeletion("owner", fmt.Sprint(protocol.RegistrationPrefix, "n", index), 1000)) {
			if err = fmt.Errorf("the member refuses revocation %d", index+1); index < documentedLimit {
				t.Fatal(err)
			}
		}
	}
	testutil.ExpectFailure(t, err)
}

// The clock of a queued deletion starts only at its offer, so the provider gets the full delay for each batch.
func TestNoAcknowledgedDeletionStaysConfirmedBeyondTheForcedDelay(t *testing.T) {
	c := newFormat2Cluster(t)
	keys, delayBlocks := c.queueDeletions(200), audit.ForcedDelayMillis/c.genesis.Ledger.BlockIntervalMillis
	c.runCosignedBlocks(delayBlocks-2, true)
	c.applyOffers(len(keys))
	c.runCosignedBlocks(delayBlocks-2, true)
	var err error
	if cosignature, _ := c.members[0].core.Cosign(); cosignature != nil && !c.server.Records[keys[len(keys)-1]].Tombstone {
		err = fmt.Errorf("%d blocks after its acknowledgment, the member cosigns a log without the last deletion; expected at most %d", 2*(delayBlocks-2), delayBlocks)
	}
	testutil.ExpectFailure(t, err)
}
