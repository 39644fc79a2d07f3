package client_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestStatusChecksOfOneEpochAskTheSameValidators(t *testing.T) {
	const queryCount = 6
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations = true })
	for range queryCount {
		expectEqual(t, "confirmed", f.get(f.newClient(client.Options{}), "key").Confirmed, false)
		time.Sleep(2 * f.genesis.Ledger.BlockInterval()) // The Network reuses a result for this time.
	}
	reusedCount := 0 // A hedge may reach further validators.
	for _, validator := range f.validators {
		if f.countCalls(protocol.RouteLogStatus, validator) >= queryCount-1 {
			reusedCount++
		}
	}
	expectEqual(t, "the validators are reused", reusedCount >= f.genesis.GetValidatorWitnessCount(), true)
}
