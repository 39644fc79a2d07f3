package consensus

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyAValidatorWithARecentFinalBlockSignsItsStatus(t *testing.T) {
	c := newRunningCluster(t)
	m, request := c.members[0], protocol.NewStatusRequest(protocol.Hash{1})
	signer := m.core.GetStatusSigner()
	ledger := c.genesis.Ledger
	dueSlot := m.core.tree.final.Header.Slot + ledger.ConfirmationDepth
	expirySlot := dueSlot + min(ledger.ConfirmationDepth+ledger.EpochBlocks/2, ledger.EpochBlocks*3/4)
	signed, err := signer.SignStatus(expirySlot-1, request)
	if err != nil || !c.genesis.Validators[0].PublicKey.Verify(signed.Status.FreshStatement(c.genesis.ID(), request.Challenge, expirySlot-1-dueSlot), signed.Signature) {
		t.Fatalf("before slot %d, the answer is %+v, with error %v", expirySlot, signed, err)
	}
	if _, err := signer.SignStatus(expirySlot, request); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Errorf("in slot %d, the error is %v; expected a refusal", expirySlot, err)
	}
	c.start(m)
	if _, err := new(m.core.GetStatusSigner()).SignStatus(c.getSlot(), request); err == nil {
		t.Error("a recovering validator signs its status")
	}
}
