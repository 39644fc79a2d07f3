package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestReadForAValueProofFollowsTheTimeOfItsAnchor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for offset, expected := range map[time.Duration]time.Duration{-6 * time.Second: 0, 45 * time.Second: 45 * time.Second} {
			start := time.Now()
			genesis := &protocol.Genesis{StartTime: start.Add(offset), Ledger: protocol.DefaultLedgerParameters()}
			testutil.RequireNoError(t, waitForAnchorTime(t.Context(), genesis, &protocol.Header{}))
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("with an anchor at %s from now, the read starts after %s; expected %s", offset, elapsed, expected)
			}
		}
	})
}
