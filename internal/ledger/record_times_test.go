package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRecordAfterAClockStepHasTheTimeOfItsBlock(t *testing.T) {
	testutil.RequireLongTests(t)
	c := startCluster(t, protocol.FinalityQuorum)
	validators := []int{0, 1, 2, 3, 4, 5, 6}
	for _, validator := range validators {
		c.waitUntilFinal(validator, 1)
	}
	testutil.RequireNoError(t, c.controller.InjectClockStep(c.ctx, validators, time.Hour, 5*time.Second))
	for _, validator := range validators {
		c.waitUntil("the slots lead the corrected clock", func() bool {
			status := c.waitUntilFinal(validator, 1)
			return status.Slot > status.ClockSlot+1000
		})
	}
	earliest := time.Now().Add(-c.genesis.Ledger.BlockInterval())
	var proof *protocol.RecordProof
	c.waitUntil("the record is final", func() bool {
		_ = c.client.Submit(c.ctx, ledgertest.NewTransaction(api.ClassRegistered, 0, 0, 1)) // repeated until it has its effect
		var err error
		proof, err = c.client.GetRecordProof(c.ctx, 0)
		return err == nil
	})
	for _, validator := range validators {
		c.waitUntilFinal(validator, proof.Block.Height)
	}
	latest := time.Now()
	for _, validator := range validators {
		c.stops[validator]()
		c.start(validator)
	}
	for _, validator := range validators {
		c.waitUntilFinal(validator, proof.Block.Height+10)
	}
	if actual := c.client.GetRecordTime(c.ctx, &api.Record{Block: proof.Block}); actual.Before(earliest) || actual.After(latest) {
		t.Errorf("the record's time is %s; expected %s to %s", actual, earliest, latest)
	}
}
