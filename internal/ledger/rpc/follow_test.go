package rpc_test

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startValidator serves a mock validator that has state for every block.
func startValidator(t *testing.T, state []byte, getHeads func() *api.Heads) protocol.Endpoint {
	return startValidatorWithStates(t, func(protocol.Hash) []byte { return state }, getHeads)
}

func startValidatorWithStates(t *testing.T, getState func(blockHash protocol.Hash) []byte, getHeads func() *api.Heads) protocol.Endpoint {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	if err != nil {
		t.Fatal(err)
	}
	server.Handle(api.RouteHeads, 256, func(call *inbound.Call) { go func() { call.Respond(wire.Encode(getHeads())) }() })
	server.Handle(api.RouteState, 256, func(call *inbound.Call) { go func() { call.Respond(getState(protocol.Hash(call.Request))) }() })
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context()) })
	t.Cleanup(serving.Wait)
	return server.Endpoint()
}

// One validator of four vouches for a block of its own, serves a wrong state, and reports new blocks without end.
func TestFollowerBoundsALyingValidator(t *testing.T) {
	genesis, state, forgedState := ledgertest.NewGenesis(4, protocol.FinalityQuorum), []byte("state"), []byte("forged")
	genesis.Ledger.BlockIntervalMillis = 100
	header, forged := protocol.Header{Parent: genesis.ID(), StateRoot: protocol.HashBytes(state)}, protocol.Header{Height: 9, Slot: 9, StateRoot: protocol.HashBytes(forgedState)}
	var pollCount atomic.Uint64
	genesis.Validators[0].URL = startValidator(t, forgedState, func() *api.Heads {
		sequence := pollCount.Add(1)
		// Every second page is larger than a correct validator's.
		transactions := slices.Repeat([][]byte{{1}}, api.MaxSeenWrites<<(sequence%2))
		headers := []protocol.Header{forged, forged, header}
		return &api.Heads{Tips: headers, Finals: headers, Blocks: []api.SeenBlock{{Header: protocol.Header{Height: sequence}, Transactions: transactions}}}
	}).URL
	for index := 1; index < len(genesis.Validators); index++ {
		genesis.Validators[index].URL = startValidator(t, state, func() *api.Heads {
			return &api.Heads{Tips: []protocol.Header{header}, Finals: []protocol.Header{header}}
		}).URL
	}
	client, err := rpc.NewClient(genesis, rpc.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	const burstWrites, expectedWrites = 9 * api.MaxSeenWrites, 12 * api.MaxSeenWrites
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	start, writeCount := time.Now(), 0
	_ = client.Follow(ctx, func(update rpc.Update) {
		if update.Tip.Header != header || update.Final.Header != header || !bytes.Equal(update.Tip.State, state) || !bytes.Equal(update.Final.State, state) {
			t.Errorf("tip is %+v and final block is %+v; expected %+v", update.Tip, update.Final, header)
		}
		for _, block := range update.Blocks {
			if writeCount += len(block.Transactions); len(block.Transactions) > api.MaxSeenWrites {
				t.Errorf("a block has %d transactions; expected at most %d", len(block.Transactions), api.MaxSeenWrites)
			}
		}
		if writeCount >= expectedWrites {
			cancel()
		}
	})
	limit := burstWrites + 3*int(genesis.Ledger.WritesPerBlock)*int(time.Since(start)/genesis.Ledger.BlockInterval())
	if writeCount < expectedWrites || writeCount > limit {
		t.Errorf("the follower delivered %d writes; expected %d to %d", writeCount, expectedWrites, limit)
	}
}

func TestFetchOfTheTipDoesNotWaitForThatOfTheFinalBlock(t *testing.T) {
	genesis, state := ledgertest.NewGenesis(4, protocol.FinalityQuorum), []byte("state")
	final := protocol.Header{Parent: genesis.ID(), StateRoot: protocol.HashBytes(state)}
	tip := protocol.Header{Height: 1, Slot: 1, Parent: final.Hash(), StateRoot: final.StateRoot}
	tipRequested, markTipRequested := context.WithCancel(t.Context())
	defer markTipRequested()
	var hasFinalTimedOut atomic.Bool
	getState := func(blockHash protocol.Hash) []byte {
		if blockHash == tip.Hash() {
			markTipRequested()
		}
		select {
		case <-tipRequested.Done():
		case <-time.After(2 * time.Second):
			hasFinalTimedOut.Store(true)
		}
		return state
	}
	for index := range genesis.Validators {
		genesis.Validators[index].URL = startValidatorWithStates(t, getState, func() *api.Heads {
			return &api.Heads{Tips: []protocol.Header{tip, final}, Finals: []protocol.Header{final}}
		}).URL
	}
	client, err := rpc.NewClient(genesis, rpc.Options{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var first rpc.Update
	_ = client.Follow(ctx, func(update rpc.Update) { first = update; cancel() })
	if first.Tip.Header != tip || first.Final.Header != final || hasFinalTimedOut.Load() {
		t.Errorf("the update has the heights %d and %d, and the final block's fetch timed out: %t; expected 1, 0 and false", first.Tip.Header.Height, first.Final.Header.Height, hasFinalTimedOut.Load())
	}
}
