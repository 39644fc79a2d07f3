package server

import (
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func makeChain(log *protocol.Log, key string, length int) (chain []protocol.WriteWithValue) {
	var previous *protocol.Write
	for range length {
		previous = &protocol.Write{Key: key, Version: previous.GetVersion() + 1, Tombstone: true, Predecessor: previous.Hash()}
		log.SignWrite(previous, protocoltest.NewKey("owner"))
		chain = append(chain, protocol.WriteWithValue{Write: *previous})
	}
	return chain
}

func TestUpgradedLogOrdersChainsAndProvesTheLatestRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, leader := &session{cluster: c}, c.replicas[0]
	waitUntil(t, "rules version 4 is final", func() bool {
		view := leader.running.ledger.view.Load()
		return view != nil && view.final.HasRulesVersion(4)
	})
	activation, foreign := c.log.NewActivation(c.genesis.ID()), c.log.NewActivation(protocol.Hash{1})
	for _, write := range []*protocol.Write{activation, foreign} {
		c.log.SignBoundWrite(write, protocoltest.NewKey("owner"))
	}
	results, err := client.write(leader, protocol.WriteWithValue{Write: *foreign}, protocol.WriteWithValue{Write: *activation}, c.makeOwnerWrite("unbound", 1, nil))
	if testutil.RequireNoError(t, err); results[0].Refusal == nil || results[1].Holder == nil || results[2].Refusal == nil {
		t.Fatalf("the results are %+v; expected only the activation for this ledger to apply", results)
	}

	upgraded := c.log.Activate(activation)
	chain := makeChain(upgraded, "chained", 9)
	var calls sync.WaitGroup
	for index := len(chain) - 3; index >= 0; index -= 3 { // The last request arrives first, and each at another replica.
		calls.Go(func() {
			results, err := (&session{cluster: c}).write(c.replicas[index/3], chain[index:index+3]...)
			for _, result := range results {
				if result.Refusal != nil {
					err = &result.Refusal.Error
				}
			}
			if err != nil {
				t.Errorf("the request from version %d failed: %v", index+1, err)
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	calls.Wait()

	conflicting := protocol.Write{Key: "chained", Version: 2, Tombstone: true, OperationID: protocol.OperationID{1}}
	upgraded.SignWrite(&conflicting, protocoltest.NewKey("owner"))
	results, err = client.write(leader, protocol.WriteWithValue{Write: conflicting}, chain[0])
	if testutil.RequireNoError(t, err); results[0].Latest == nil || *results[0].Latest.Entry.Write != chain[8].Write || *results[0].Holder.Entry.Write != chain[1].Write {
		t.Errorf("the conflict has result %+v; expected the holder of version 2 and the latest entry, of version 9", results[0])
	}
	if results[1].Latest != nil {
		t.Errorf("a retry has the latest entry %+v; expected only its receipt", results[1].Latest)
	}
}

func TestReservedWritesNeedAFinalBlock(t *testing.T) {
	t.Parallel()
	r := &replica{log: protocol.NewLog(protocoltest.NewGenesis(1).Log.Descriptor, nil), ledger: new(ledgerFollower)}
	activation := r.log.NewActivation(r.ledger.ledgerID)
	requireCode(t, r.checkReservedWrite(activation), protocol.CodeUnavailable)
	r.ledger.view.Store(&ledgerView{final: new(contract.LogState)})
	requireCode(t, r.checkReservedWrite(activation), protocol.CodeUnavailable)
	requireCode(t, r.checkReservedWrite(protocol.NewPolicyWrite(protocoltest.NewPolicy(r.ledger.ledgerID, r.log, 1))), protocol.CodeInvalid)
}
