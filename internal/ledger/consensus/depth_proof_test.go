package consensus

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestDepthProofToleratesFewerFaultsThanCanForgeIt(t *testing.T) {
	c := newCluster(t, 7, protocol.FinalityDepth, 1)
	c.runSlots(4)
	c.mustSubmit(c.members[0], newRegistered(0, 0))
	getProof := func(slotCount uint64) *protocol.RecordProof {
		c.runSlots(slotCount)
		proof, err := c.members[0].core.GetRecordProof(0)
		if err != nil {
			t.Fatal(err)
		}
		return proof
	}
	// Correct leaders have built 5 blocks on the record's. Two faulty ones add the rest.
	forged := *getProof(c.genesis.Ledger.ConfirmationDepth + 1)
	finality := &forged.Finality
	finality.Descendants, finality.Signatures = finality.Descendants[:5:5], finality.Signatures[:5:5]
	for header, slot := finality.Descendants[4], c.getSlot(); uint64(len(finality.Descendants)) < c.genesis.Ledger.ConfirmationDepth; slot++ {
		if leader := c.genesis.GetLeader(slot); leader < 2 {
			header = protocol.Header{Height: header.Height + 1, Slot: slot, Parent: header.Hash()}
			signature := ledgertest.NewKey(leader).Sign(protocol.BlockStatement(c.genesis.ID(), header.Hash()))
			finality.Descendants = append(finality.Descendants, header)
			finality.Signatures = append(finality.Signatures, protocol.ValidatorSignature{Validator: uint64(leader), Signature: signature})
		}
	}
	if count := forged.CountToleratedFaults(c.genesis); forged.Verify(c.genesis, nil) == nil && count >= 2 {
		t.Errorf("a proof that 2 validators forged tolerates %d", count)
	}
	if count := getProof(2).CountToleratedFaults(c.genesis); count != 2 {
		t.Errorf("2 blocks after finality, the proof tolerates %d faulty validators; expected 2", count)
	}
}
