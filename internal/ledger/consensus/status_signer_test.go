package consensus

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyAValidatorWithARecentFinalBlockSignsItsStatus(t *testing.T) {
	c := newRunningCluster(t)
	m, request := c.members[0], protocol.NewStatusRequest(protocol.Hash{1})
	signer := m.core.GetStatusSigner()
	expirySlot := m.core.tree.final.Header.Slot + 2*c.genesis.Ledger.ConfirmationDepth + c.genesis.Ledger.EpochBlocks/2
	signed, err := signer.SignStatus(expirySlot-1, request)
	if err != nil || !c.genesis.Validators[0].PublicKey.Verify(signed.Status.FreshStatement(c.genesis.ID(), request.Challenge), signed.Signature) {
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
