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
	// expirySlot is a slot of the validator's own clock, in which its lag reaches maxLagSlots.
	// A relay chooses the signers, so without the lag one partitioned validator and the faulty ones would renew an old status forever.
	expirySlot, maxLagSlots uint64
	// clockSlot is the reading of that clock from which expirySlot was derived. An earlier reading says nothing about the lag.
	clockSlot uint64
	// hasLead says that the slots lead that clock. A reading that skips a slot may then hide a longer pause and a step back.
	hasLead bool
}

// GetStatusSigner returns the signer of the status after the final block.
func (c *Core) GetStatusSigner() StatusSigner {
	if c.err != nil || c.recovery.isActive {
		return StatusSigner{}
	}
	slot, isSlotKnown := c.getLatestSlot()
	maxLagSlots := c.genesis.Ledger.GetMaxStatusLag()
	if !isSlotKnown {
		return StatusSigner{key: c.config.Key, ledgerID: c.ledgerID, status: c.logStatus.status, maxLagSlots: maxLagSlots}
	}
	remainingSlots := subtractSaturating(c.tree.final.Header.Slot+c.genesis.Ledger.ConfirmationDepth+maxLagSlots, slot)
	return StatusSigner{c.config.Key, c.ledgerID, c.logStatus.status, c.clock.slot + remainingSlots, maxLagSlots, c.clock.slot, c.slot > c.clock.slot}
}

// SignStatus answers api.RouteSignStatus while the validator's clock shows clockSlot.
func (s *StatusSigner) SignStatus(clockSlot uint64, request protocol.StatusRequest) (*api.SignedStatus, error) {
	if s.status == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this validator is catching up")
	}
	// A refusal would send every session to a quorum of validators while finality stalls, as it does after an outage.
	lagSlots := s.maxLagSlots
	if s.clockSlot <= clockSlot && clockSlot < s.expirySlot && (!s.hasLead || clockSlot <= s.clockSlot+1) {
		lagSlots = subtractSaturating(s.maxLagSlots, s.expirySlot-clockSlot)
	}
	return &api.SignedStatus{Status: *s.status, LagSlots: lagSlots, Signature: s.key.Sign(s.status.FreshStatement(s.ledgerID, request.Challenge, lagSlots))}, nil
}
