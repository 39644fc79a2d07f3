package consensus

import (
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// StatusSigner signs the final log status for relays. It is immutable, so it needs no access to the core. The zero value signs nothing.
type StatusSigner struct {
	key      *protocol.PrivateKey
	ledgerID protocol.Hash
	status   *protocol.LogStatus
	// expirySlot is a slot of the validator's own clock.
	expirySlot uint64
}

// GetMaxFinalAge returns the number of slots after that of its final block in which a validator signs that block's status.
// A relay chooses the signers, so without this bound one partitioned validator and the faulty ones would renew an old status forever.
func GetMaxFinalAge(ledger *protocol.LedgerParameters) uint64 {
	return 2*ledger.ConfirmationDepth + ledger.EpochBlocks/2
}

// GetStatusSigner returns the signer of the status after the final block.
func (c *Core) GetStatusSigner() StatusSigner {
	if c.err != nil || c.recovery.isActive {
		return StatusSigner{}
	}
	remainingSlots := subtractSaturating(c.tree.final.Header.Slot+GetMaxFinalAge(&c.genesis.Ledger), c.slot)
	return StatusSigner{c.config.Key, c.ledgerID, c.logStatus.status, c.clock.slot + remainingSlots}
}

// SignStatus answers api.RouteSignStatus while the validator's clock shows clockSlot.
func (s *StatusSigner) SignStatus(clockSlot uint64, request protocol.StatusRequest) (*api.SignedStatus, error) {
	if s.status == nil || clockSlot >= s.expirySlot {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this validator is catching up, or has no recent final block")
	}
	return &api.SignedStatus{Status: *s.status, Signature: s.key.Sign(s.status.FreshStatement(s.ledgerID, request.Challenge))}, nil
}
