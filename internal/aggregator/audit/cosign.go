package audit

import (
	"github.com/tallyrod/tallyrod/protocol"
)

// Membership is this node's position in group 0 of the configuration in force. It is immutable.
type Membership struct {
	*protocol.Cosigners
	Member int
}

// cosigner is the volatile state of cosigning. The durable log stands for every cosigned head.
type cosigner struct {
	membership *Membership
	// hasHandover says that a quorum of each earlier configuration has stopped, and its last heads are among the views.
	hasHandover bool
	// hasCaughtUp says that the log has contained every view that this node recovered, while it knew of no evidence.
	hasCaughtUp bool
	latest      *protocol.Cosignature
}

// GetMembership returns an error unless this node is a recovered member of group 0 of the active configuration.
// A new member also has one from its first epoch on, in which clients may send it their views before the takeover.
func (c *Core) GetMembership() (*Membership, error) {
	if err := c.checkRecovery(); err != nil {
		return nil, err
	}
	configuration := c.getActiveConfiguration()
	if group, _, found := configuration.FindAggregator(c.self); !found || group != 0 {
		configuration = c.final.ConfigurationAt(c.header.epoch)
	}
	if current := c.cosigner.membership; current != nil && current.ConfigurationSequence == configuration.Sequence {
		return current, nil
	}
	group, member, found := configuration.FindAggregator(c.self)
	if !found || group != 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator is not in group 0 of configuration %d", configuration.Sequence)
	}
	membership := &Membership{protocol.NewCosigners(c.ledgerID, c.config.Identity, configuration), member}
	c.cosigner = cosigner{membership: membership}
	return membership, nil
}

// Cosign returns the cosignature on the log's head, or on the prefix that ends one window beyond
// the log's checkpoint, or nil if there is none. During a suspension it returns only the cause.
func (c *Core) Cosign() (*protocol.Cosignature, Suspension) {
	c.refreshLog()
	c.updateDeletions()
	suspension, state := c.findSuspension(), &c.cosigner
	if state.hasCaughtUp = state.hasCaughtUp || suspension == "" || suspension == SuspensionOverdue || suspension.isCausedByWrites(); suspension != "" {
		return nil, suspension
	}
	if c.clearWithheldSizes(); state.latest == nil {
		c.adoptMinReadSize()
	}
	if head := c.getCosignableHead(); head.Size > 0 && (state.latest == nil || state.latest.Head != head) {
		c.cosignedHeads[c.header.epoch], c.forced.withheld.vouchedSize = head, max(c.forced.withheld.vouchedSize, head.Size)
		state.latest = new(state.membership.CosignWithMinReadSize(head, c.forced.minReadSize, state.membership.Member, c.config.Key))
		c.confirmations.addMatched(*state.latest, c.header.epoch)
	}
	return state.latest, ""
}

// updateConfirmations stores the cosignatures during a suspension, in which a restarted node could not repeat its own.
func (c *Core) updateConfirmations() {
	held := c.confirmations
	held.matchAwaited(c.log.Size, c.header.epoch)
	if offer := held.takeOffer(c.log.Checkpoint.Size, c.nowMillis); offer != nil {
		c.effects.Offer = offer
	}
	if held.hasChanged && (c.suspension.isRetired || c.suspension.overdueSize > 0 || c.isConvicted()) {
		held.hasChanged, c.needsReconcile = false, true
		c.putValue(string(kindCosignatures), held)
	}
}

// GetLastCosignature returns the latest result of Cosign, or nil. A server needs it during a suspension too, to sign the checkpoint that it must commit to.
func (c *Core) GetLastCosignature() *protocol.Cosignature {
	if membership := c.cosigner.membership; c.cosigner.latest == nil && membership != nil && membership.ConfigurationSequence == c.handover.sequence {
		return c.confirmations.findCosignature(uint64(membership.Member))
	}
	return c.cosigner.latest
}

// requireView makes every ok report and every further cosignature depend on checkpoint.
func (c *Core) requireView(checkpoint protocol.Checkpoint) {
	opened, _ := c.openView(checkpoint, 0) // Every caller has verified the signature.
	if opened != nil {
		opened.suspensionMillis = 0
	} else if len(c.segments) > 0 && c.segments[0].epoch == 0 {
		c.segments[0].suspensionMillis = 0
	}
}
