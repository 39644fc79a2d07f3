package status

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// While finality stalls, no relay gets a signed status. Anonymous calls can then make the validators refuse the check for which a read waits.
func TestFloodOfTheValidatorsFailsNoReadWhileFinalityStalls(t *testing.T) {
	renewStatus := func(proofCount, refusalCount int) error {
		h, genesis := newHarness(t), &protocol.Genesis{Validators: make([]protocol.Endpoint, 7)}
		check := h.Renew(h.now)
		h.FinishRequest(h.now, h.expectRequest(SourceProvider, 0), ErrNotSigned)
		h.FinishRequest(h.now, h.expectRequest(SourceAggregator, 0), ErrNotSigned)
		h.FinishRequest(h.now, h.expectRequest(SourceValidators, 0), CheckProofCount(genesis, proofCount, refusalCount, errRefused))
		if !check.IsFinished {
			t.Fatal("the check has not finished")
		}
		if h.Validity.IsExpired(h.now) {
			return check.Err
		}
		return nil
	}
	testutil.RequireNoError(t, renewStatus(0, 0))
	testutil.ExpectFailure(t, renewStatus(4, 3))
}
