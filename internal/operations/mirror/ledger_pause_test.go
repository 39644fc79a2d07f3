package mirror

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestLedgerPausesOnlyWhileRecordsAreDownloaded(t *testing.T) {
	for route, isPaused := range map[string]bool{protocol.RouteRecords: true, protocol.RouteRecordsAt: true, protocol.RouteEntries: false} {
		synctest.Test(t, func(t *testing.T) {
			answered := make(chan struct{})
			remote := &Remote{call: func(context.Context, protocol.Endpoint, string, wire.Message, wire.Message) error {
				<-answered
				return nil
			}}
			remote.PauseLedgerDuringListings()
			go func() {
				_ = remote.NewNetwork(protocol.Hash{}, nil).Call(t.Context(), protocol.Endpoint{}, route, nil, nil)
			}()
			synctest.Wait()
			var isFollowing atomic.Bool
			go func() {
				remote.waitWhilePaused(t.Context())
				isFollowing.Store(true)
			}()
			if synctest.Wait(); isFollowing.Load() == isPaused {
				t.Errorf("during a call of %s, the ledger is followed: %t", route, isFollowing.Load())
			}
			close(answered)
			if synctest.Wait(); !isFollowing.Load() {
				t.Errorf("the ledger is not followed after a call of %s", route)
			}
		})
	}
}
