package rpc_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFollowerReceivesPagesThatOutlastTheCallTimeout(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	genesis, state := ledgertest.NewGenesis(4, protocol.FinalityQuorum), []byte("state")
	headers := []protocol.Header{{Parent: genesis.ID(), StateRoot: protocol.HashBytes(state)}}
	for index := range genesis.Validators {
		genesis.Validators[index].URL = startValidator(t, state, func() *api.Heads {
			time.Sleep(3500 * time.Millisecond)
			return &api.Heads{Tips: headers, Finals: headers}
		}).URL
	}
	client, err := rpc.NewClient(genesis, rpc.Options{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := client.Follow(ctx, func(rpc.Update) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatalf("Follow delivered no update: %v", err)
	}
}
