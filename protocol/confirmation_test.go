package protocol_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// cosignedLog is a log of 40 ticks. heads is indexed by size.
type cosignedLog struct {
	*protocoltest.Log
	cosigners *protocol.Cosigners
	heads     []protocol.TreeHead
}

func newCosignedLog(readsRoot protocol.Hash) cosignedLog {
	genesis, log := protocoltest.NewGenesis(1), protocoltest.NewLog()
	heads := []protocol.TreeHead{{}}
	for range 40 {
		heads = append(heads, log.AppendTick(readsRoot).TreeHead)
	}
	return cosignedLog{log, protocol.NewCosigners(genesis.ID(), log.Log, &genesis.Log), heads}
}

func getMemberKey(member int) *protocol.PrivateKey {
	return protocoltest.NewKey(fmt.Sprint("aggregator", member))
}

// confirmView has member i cosign the head of sizes[i].
func (l cosignedLog) confirmView(t *testing.T, viewSize uint64, sizes ...uint64) *protocol.DetachedConfirmation {
	var cosignatures []protocol.Cosignature
	for member, size := range sizes {
		cosignatures = append(cosignatures, l.cosigners.Cosign(l.heads[size], member, getMemberKey(member)))
	}
	detached, err := protocol.NewDetachedConfirmation(viewSize, cosignatures, l.ReadNode)
	testutil.RequireNoError(t, err)
	return detached
}

func TestCosignaturesOnDifferentHeadsConfirmOnlyTheirPrefix(t *testing.T) {
	log, branch := newCosignedLog(protocol.Hash{1}), newCosignedLog(protocol.Hash{2})
	for size := uint64(1); size <= 40; size++ {
		detached := log.confirmView(t, size, 40, size, (size+40)/2)
		if members, err := log.cosigners.VerifyDetachedConfirmation(log.heads[size], detached); err != nil || members != 0b111 || !log.cosigners.IsQuorum(members) {
			t.Fatalf("view of size %d has members %b: %v", size, members, err)
		}
		if _, err := log.cosigners.VerifyDetachedConfirmation(branch.heads[size], detached); err == nil {
			t.Fatalf("the log's frontier of size %d confirmed a branch", size)
		}
		detached.View = branch.confirmView(t, size).View
		if _, err := log.cosigners.VerifyDetachedConfirmation(branch.heads[size], detached); err == nil {
			t.Fatalf("the log's cosignatures confirmed a branch of size %d", size)
		}
	}
}

func TestDamagedConfirmationHasNoQuorum(t *testing.T) {
	for name, damage := range map[string]func(*protocol.Confirmation, *protocol.Cosigners){
		"repeated member": func(f *protocol.Confirmation, _ *protocol.Cosigners) { f.Cosignatures[1] = f.Cosignatures[0] },
		"other member":    func(f *protocol.Confirmation, _ *protocol.Cosigners) { f.Cosignatures[0].Member = 3 },
		"unknown member":  func(f *protocol.Confirmation, _ *protocol.Cosigners) { f.Cosignatures[0].Member = 4 },
		"smaller head":    func(f *protocol.Confirmation, _ *protocol.Cosigners) { f.Cosignatures[0].Size = 4 },
		"missing hash":    func(f *protocol.Confirmation, _ *protocol.Cosigners) { f.Hashes = f.Hashes[:len(f.Hashes)-1] },
		"surplus hash":    func(f *protocol.Confirmation, _ *protocol.Cosigners) { f.Hashes = append(f.Hashes, protocol.Hash{}) },
		"other ledger":    func(_ *protocol.Confirmation, g *protocol.Cosigners) { g.Ledger[0]++ },
		"other log":       func(_ *protocol.Confirmation, g *protocol.Cosigners) { g.Log.ID[0]++ },
		"old sequence":    func(_ *protocol.Confirmation, g *protocol.Cosigners) { g.ConfigurationSequence++ },
		"edited sequence": func(f *protocol.Confirmation, g *protocol.Cosigners) {
			f.ConfigurationSequence, g.ConfigurationSequence = 1, 1
		},
	} {
		log := newCosignedLog(protocol.Hash{1})
		detached := log.confirmView(t, 5, 9, 9, 30)
		damage(&detached.Confirmation, log.cosigners)
		if members, _ := log.cosigners.VerifyDetachedConfirmation(log.heads[5], detached); log.cosigners.IsQuorum(members) {
			t.Errorf("%s: the view is confirmed", name)
		}
	}
}

func TestViewAnswerBindsViewAndStatus(t *testing.T) {
	log := newCosignedLog(protocol.Hash{1})
	answer := log.cosigners.SignViewAnswer(log.heads[3], protocol.ViewUnknown, getMemberKey(1))
	testutil.RequireNoError(t, log.cosigners.VerifyViewAnswer(log.heads[3], 1, &answer))
	edited := answer
	edited.Status = protocol.ViewConflicting
	if log.cosigners.VerifyViewAnswer(log.heads[4], 1, &answer) == nil || log.cosigners.VerifyViewAnswer(log.heads[3], 1, &edited) == nil {
		t.Fatal("an answer verified for another view or status")
	}
}

func TestRelayedAcknowledgmentBindsConfigurationSequence(t *testing.T) {
	log := newCosignedLog(protocol.Hash{1})
	ledger, attestation := log.cosigners.Ledger, &protocol.Attestation{}
	statement := log.RelayedAcknowledgmentStatement(ledger, 2, 7, protocol.HashAcknowledgmentLeaf(attestation.Hash(), nil))
	relayed := &protocol.RelayedAcknowledgment{Member: 1, Acknowledgment: protocol.Acknowledgment{Epoch: 7, ConfigurationSequence: 2, Signature: getMemberKey(1).Sign(statement)}}
	testutil.RequireNoError(t, log.VerifyRelayedAcknowledgment(ledger, log.cosigners.Group, attestation, relayed))
	if relayed.Acknowledgment.ConfigurationSequence = 1; log.VerifyRelayedAcknowledgment(ledger, log.cosigners.Group, attestation, relayed) == nil {
		t.Fatal("an acknowledgment verified with an edited configuration sequence")
	}
}

func TestBoundariesNeedFreshQuorum(t *testing.T) {
	cosigners, nonce := newCosignedLog(protocol.Hash{1}).cosigners, protocol.Hash{9}
	signBoundaries := func(members ...int) *protocol.RelayedBoundaries {
		relayed := new(protocol.RelayedBoundaries)
		for _, member := range members {
			relayed.Boundaries = append(relayed.Boundaries, cosigners.SignBoundary(protocol.HashBoundaryLeaf(nonce), protocol.EpochResponse{Epoch: 3}, member, getMemberKey(member)))
		}
		return relayed
	}
	testutil.RequireNoError(t, cosigners.VerifyBoundaries(nonce, signBoundaries(0, 2, 3)))
	if cosigners.VerifyBoundaries(protocol.Hash{8}, signBoundaries(0, 2, 3)) == nil {
		t.Error("boundaries verified for another nonce")
	}
	for _, members := range [][]int{{0, 2}, {0, 0, 0, 1, 2}} {
		if cosigners.VerifyBoundaries(nonce, signBoundaries(members...)) == nil {
			t.Errorf("the boundaries of members %v verified", members)
		}
	}
}

func TestConfirmationMessagesRoundTrip(t *testing.T) {
	log := newCosignedLog(protocol.Hash{1})
	detached, acknowledgment := log.confirmView(t, 5, 9, 9, 30), protocol.Acknowledgment{Epoch: 2}
	for _, sample := range []wire.Message{
		&protocol.ViewQuery{Log: log.ID, View: log.Checkpoint()},
		&protocol.ViewAnswer{ConfigurationSequence: 1, Status: protocol.ViewUnknown, Confirmation: detached},
		&protocol.AttestationBatch{Attestations: []protocol.Attestation{{RejectedCount: 1}}},
		&protocol.AcknowledgmentBatch{Trees: []protocol.AcknowledgmentTree{{Epoch: 2, ConfigurationSequence: 1, Leaves: []protocol.AcknowledgedAttestation{{Index: 3}}}}},
		&protocol.RelayedAcknowledgments{Acknowledgments: []protocol.RelayedAcknowledgment{{Member: 1, Acknowledgment: acknowledgment}}},
		&protocol.RelayedBoundaries{Boundaries: []protocol.SignedBoundary{{Member: 2, Boundary: protocol.EpochResponse{Epoch: 1}}}},
	} {
		if decoded := newMessageLike(sample); wire.Decode(wire.Encode(sample), decoded) != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("%T does not round-trip", sample)
		}
	}
}
