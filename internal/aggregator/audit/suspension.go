package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// suspensionDelayMillis is how long an adopted view may be missing from the log while this node cosigns.
const suspensionDelayMillis = 2000

// Suspension is why an aggregator cosigns nothing. It is empty while it cosigns.
type Suspension string

// Causes of a suspension.
const (
	SuspensionEvidence       Suspension = "evidence"
	SuspensionRetired        Suspension = "retired"
	SuspensionRecovering     Suspension = "recovering"
	SuspensionNotMember      Suspension = "not_member"
	SuspensionHandover       Suspension = "handover"
	SuspensionMissingView    Suspension = "missing_view"
	SuspensionMissingValue   Suspension = "missing_value"
	SuspensionOverdue        Suspension = "overdue"
	SuspensionWriteWithheld  Suspension = "write_withheld"
	SuspensionPolicyWithheld Suspension = "policy_withheld"
	SuspensionUnknownPolicy  Suspension = "unknown_policy"
)

// IsStatusNormal reports whether the node is a working member that knows of no evidence, retirement or successor.
func (s Suspension) IsStatusNormal() bool {
	return s == "" || s == SuspensionMissingView || s == SuspensionMissingValue || s.isCausedByWrites()
}

// isCausedByWrites reports whether s is about which writes the log has. Every other cause takes precedence.
func (s Suspension) isCausedByWrites() bool {
	return s == SuspensionWriteWithheld || s == SuspensionPolicyWithheld || s == SuspensionUnknownPolicy
}

// suspensionState holds the causes of a suspension that must outlast a restart.
type suspensionState struct {
	isRetired bool
	// evidence is the first that this node verified.
	evidence *protocol.Evidence
	// overdueSize, unless it is 0, is the least size of a commitment for overdueEpoch that settles this node's overdue reports.
	overdueEpoch, overdueSize uint64
	// retained is the log's head before the latest snapshot, or zero once the log is known to stand for it.
	retained protocol.TreeHead
	// retainedProposal extends retained, or is nil. It shows restarted peers that the server has proposed that branch.
	retainedProposal *protocol.Proposal `sample:"-"`
}

// Code implements wire.Message.
func (s *suspensionState) Code(c *wire.Codec) {
	c.Bool(&s.isRetired)
	wire.Optional(c, &s.evidence)
	c.Uint(&s.overdueEpoch)
	c.Uint(&s.overdueSize)
	s.retained.Code(c)
	wire.Trailing(c, &s.retainedProposal)
}

func (c *Core) putSuspension() { c.putValue(string(kindSuspension), &c.suspension) }

// hasTakenOver reports whether membership is that of the active configuration, whose handover is complete.
func (c *Core) hasTakenOver(membership *Membership) bool {
	c.cosigner.hasHandover = c.cosigner.hasHandover || (membership.ConfigurationSequence == c.handover.sequence && c.isHandoverComplete())
	return c.cosigner.hasHandover && membership.ConfigurationSequence == c.handover.sequence
}

func (c *Core) findSuspension() Suspension {
	membership, err := c.GetMembership()
	if err == nil {
		c.hasTakenOver(membership)
	}
	switch {
	case c.isConvicted() || (c.tip != nil && c.tip.ConvictionCount > 0):
		return SuspensionEvidence
	case c.suspension.isRetired:
		return SuspensionRetired
	case !c.isRecovered:
		return SuspensionRecovering
	case err != nil:
		return SuspensionNotMember
	case !c.cosigner.hasHandover:
		return SuspensionHandover
	case c.lacksRetainedHead() || !c.hasRecoveredHeads():
		return SuspensionMissingView
	case c.hasMissingView():
		return SuspensionMissingView
	case c.isStillOverdue():
		return SuspensionOverdue
	case c.lacksValues(membership):
		return SuspensionMissingValue
	case c.findDueKey() != "":
		return SuspensionWriteWithheld
	}
	return c.findPolicySuspension()
}

// hasMissingView makes no exception for replay lag. A view below the log's hashes is missing once a request for its proof has failed.
func (c *Core) hasMissingView() bool {
	return slices.ContainsFunc(c.segments, func(held *segment) bool { return c.nowMillis >= held.suspensionMillis }) ||
		slices.ContainsFunc(c.views, func(held *view) bool {
			return c.nowMillis >= held.suspensionMillis && !held.isArchived && (held.Size > c.getCheckpointedSize() || held.suspensionMillis == 0 || held.proofRequestCount > 1) || held.isConflicting
		})
}

// recordOverdue suspends cosigning until the subject of an overdue report for epoch has arrived.
func (c *Core) recordOverdue(epoch uint64, omitted omission) {
	if omitted.unaccounted == nil && c.log.Checkpoint.Size == 0 && c.tip.LatestCommitment().Size == 0 && len(c.tip.Views) == 0 {
		return // The server needs cosignatures for its first commitment.
	}
	state, size := &c.suspension, max(c.getViewSize(epoch), omitted.neededSize)
	if omitted.neededSize == 0 && omitted.unaccounted != nil {
		size = max(size, omitted.unaccounted.Size)
	}
	if (epoch > state.overdueEpoch || size > state.overdueSize) && !c.isOverdueSettled(epoch, size) {
		state.overdueEpoch, state.overdueSize = max(epoch, state.overdueEpoch), max(size, state.overdueSize)
		c.putSuspension()
	}
}

// isOverdueSettled ignores the values while a saved one is missing. If every node has lost it,
// only another write of its key ends that, which needs cosignatures. lacksValues covers the unsaved ones.
func (c *Core) isOverdueSettled(epoch, neededSize uint64) bool {
	return c.holdsCommitment(epoch, neededSize) || (c.log.ValuesSize < c.final.Progress.Saved.Size && c.holdsCommittedEntries(epoch, neededSize))
}

func (c *Core) isStillOverdue() bool {
	state := &c.suspension
	if state.overdueSize > 0 && c.isOverdueSettled(state.overdueEpoch, state.overdueSize) {
		state.overdueEpoch, state.overdueSize = 0, 0
		c.putSuspension()
	}
	return state.overdueSize > 0
}

// GetEvidence returns the first evidence that this node verified, or nil. The caller must not modify it.
func (c *Core) GetEvidence() *protocol.Evidence { return c.suspension.evidence }
