package server

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// See journal/bug-servers-partitioned-from-ledger.md.
func TestServingReplicaProvidesACommitmentWithoutTheLedger(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	r := &replica{
		node: &node.Node{Genesis: genesis}, log: protocol.NewLog(genesis.Log.Descriptor, nil), signingKey: protocoltest.NewKey("server"), sequencer: new(sequencer),
	}
	r.sequencer.status.Store(&sequencing.Status{Checkpoint: r.log.SignCheckpoint(protocol.TreeHead{Size: 1}, r.signingKey)})
	follower := &ledgerFollower{replica: r, ledgerID: genesis.ID()}
	follower.view.Store(new(ledgerView))
	_, err := follower.answerCommitment(t.Context(), nil)
	testutil.RequireNoError(t, err)
	follower.view.Store(nil)
	if _, err = follower.answerCommitment(t.Context(), nil); err != nil {
		err = fmt.Errorf("the aggregators have no commitment to relay: %w", err)
	}
	testutil.ExpectFailure(t, err)
}
