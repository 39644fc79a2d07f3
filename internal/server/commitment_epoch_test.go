package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newFollowerWithoutLedger returns the follower of a serving replica that no validator has answered.
func newFollowerWithoutLedger() *ledgerFollower {
	genesis := protocoltest.NewGenesis(2)
	r := &replica{
		node: &node.Node{Genesis: genesis}, log: protocol.NewLog(genesis.Log.Descriptor, nil), signingKey: protocoltest.NewKey("server"), sequencer: new(sequencer),
	}
	r.sequencer.replica, r.confirmer = r, new(confirmer)
	r.sequencer.status.Store(new(sequencing.Status))
	r.confirmer.checkpoint.Store(new(r.log.SignCheckpoint(protocol.TreeHead{Size: 1}, r.signingKey)))
	return &ledgerFollower{replica: r, ledgerID: genesis.ID(), storedConfigurations: []protocol.LogConfiguration{genesis.Log}}
}

// makeCommitmentRequest adds the proof of a block in finalEpoch, unless that is 0.
func makeCommitmentRequest(l *ledgerFollower, sender string, epoch, finalEpoch uint64) *protocol.CommitmentRequest {
	genesis, request := l.replica.node.Genesis, l.replica.log.SignCommitmentRequest(l.ledgerID, epoch, protocoltest.NewKey(sender))
	if height := finalEpoch * genesis.Ledger.EpochBlocks; height > 0 {
		request.Final = new(protocoltest.ProveFinality(genesis, protocol.Header{Height: height, Slot: height}))
	}
	return &request
}

func requireCommitmentEpoch(t *testing.T, l *ledgerFollower, request wire.Message, expected uint64) {
	t.Helper()
	encoded, err := l.answerCommitment(t.Context(), wire.Encode(request))
	testutil.RequireNoError(t, err)
	var commitment protocol.Commitment
	testutil.RequireNoError(t, wire.Decode(encoded, &commitment))
	testutil.RequireNoError(t, l.replica.log.VerifyCommitment(l.ledgerID, &commitment))
	if commitment.Epoch != expected {
		t.Fatalf("the commitment is for epoch %d; expected %d", commitment.Epoch, expected)
	}
}

func TestServingReplicaProvidesACommitmentWithoutTheLedger(t *testing.T) {
	for name, hasOutdatedTip := range map[string]bool{"no tip": false, "outdated tip": true} {
		t.Run(name, func(t *testing.T) {
			l := newFollowerWithoutLedger()
			if hasOutdatedTip {
				l.view.Store(&ledgerView{tipHeight: 1, final: &contract.LogState{Configurations: l.storedConfigurations}})
				requireCommitmentEpoch(t, l, new(wire.Empty), 0)
			}
			requireCommitmentEpoch(t, l, makeCommitmentRequest(l, "new aggregator", 3, 3), 3)
			// Finality pauses in epoch 3.
			requireCommitmentEpoch(t, l, makeCommitmentRequest(l, "aggregator0", 5, 3), 3)
			requireCommitmentEpoch(t, l, makeCommitmentRequest(l, "aggregator1", 5, 3), 5)
		})
	}
}

func TestFaultyAggregatorGetsNoCommitmentForAFutureEpoch(t *testing.T) {
	const futureEpoch = 1000
	l := newFollowerWithoutLedger()
	requireRefusal := func(request wire.Message, expected protocol.ErrorCode) {
		t.Helper()
		if _, err := l.answerCommitment(t.Context(), wire.Encode(request)); !protocol.HasCode(err, expected) {
			t.Fatalf("the error is %v; expected code %d", err, expected)
		}
	}
	requireRefusal(new(wire.Empty), protocol.CodeUnavailable)
	for _, sender := range []string{"aggregator0", "aggregator0", "aggregator4", "aggregator5", "client"} {
		requireRefusal(makeCommitmentRequest(l, sender, futureEpoch, 0), protocol.CodeUnavailable)
	}
	forgedClaim, forgedProof := makeCommitmentRequest(l, "aggregator1", 2, 0), makeCommitmentRequest(l, "aggregator0", futureEpoch, futureEpoch)
	forgedClaim.Epoch, forgedProof.Final.Signatures[0].Signature = futureEpoch, protocol.Signature{}
	requireRefusal(forgedClaim, protocol.CodeInvalid)
	requireRefusal(forgedProof, protocol.CodeInvalid)
	requireRefusal(&protocol.CommitmentRequest{Final: new(protocol.FinalityProof)}, protocol.CodeInvalid)
	requireCommitmentEpoch(t, l, makeCommitmentRequest(l, "aggregator1", 2, 0), 2)
	requireCommitmentEpoch(t, l, makeCommitmentRequest(l, "aggregator0", futureEpoch, 2), 2)
}
