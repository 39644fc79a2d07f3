package audit

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// withheldSizes lets a member that starts behind a withheld deletion or policy state where the confirmations stopped, instead of its
// own later head. A confirmation by its earlier disk has 2f other cosigners, so the claims of any 2f peers bound it.
type withheldSizes struct {
	// vouchedSize bounds what this node has cosigned or served with its present disk.
	vouchedSize uint64
	// first and latest have a summary of each peer, while this node has not cosigned. Only the first ones stand for
	// its earlier disk, because a peer may since have lost its own or become faulty. The latest ones have the later confirmations.
	first, latest map[protocol.PublicKey]*Summary
}

// listSummaryDeletions returns Summary.Deletions. No cosignature ends the withheld size of a deletion that a convicted log has applied,
// so a rebuilt peer needs those too. Revocations get the room first.
func (c *Core) listSummaryDeletions() []protocol.Write {
	deletions := slices.Clip(c.ListForcedDeletions())
	if !c.forced.offers.hasWithheldSizes || !c.isConvicted() {
		return deletions
	}
	for _, isRevocation := range []bool{true, false} {
		for _, held := range c.forced.pending {
			if held.state == deletionObsolete && held.withheldSize > 0 && classifyDeletion(&held.Write).isRevocation == isRevocation && len(deletions) < api.MaxForcedDeletions {
				deletions = append(deletions, held.Write)
			}
		}
	}
	return deletions
}

// addWithheldSizes completes summary. A node that has not taken over yet has vouched for nothing more than its disk shows.
func (c *Core) addWithheldSizes(summary *Summary) {
	var startingSize uint64
	if !c.cosigner.hasHandover {
		startingSize = max(1, c.forced.withheld.vouchedSize)
	}
	sizes := make([]uint64, len(summary.Deletions))
	for index := range summary.Deletions {
		if held := c.forced.findPending(&summary.Deletions[index]); held != nil {
			sizes[index] = cmp.Or(held.withheldSize, startingSize)
		}
	}
	if slices.ContainsFunc(sizes, func(size uint64) bool { return size > 0 }) {
		summary.WithheldSizes = sizes
	}
	if c.final != nil && c.findPolicySuspension() == SuspensionPolicyWithheld {
		summary.PolicyWithheldSize = cmp.Or(startingSize, c.getPolicyWithheldSize())
	}
}

func (c *Core) receiveWithheldSizes(peer protocol.PublicKey, summary *Summary) {
	w := &c.forced.withheld
	if c.cosigner.latest != nil || c.final == nil {
		w.first, w.latest = nil, nil
		return
	} else if w.first == nil {
		w.first, w.latest = map[protocol.PublicKey]*Summary{}, map[protocol.PublicKey]*Summary{}
	}
	w.latest[peer] = &Summary{LastHead: summary.LastHead, Deletions: summary.Deletions, WithheldSizes: summary.WithheldSizes, PolicyWithheldSize: summary.PolicyWithheldSize}
	w.first[peer] = cmp.Or(w.first[peer], w.latest[peer])
	for _, held := range c.forced.offers.slots {
		if size := c.boundDeletionSize(held, held.withheldSize); size < held.withheldSize {
			held.withheldSize = size
			c.putDeletion(held)
		}
	}
	c.adoptAppliedDeletions(peer)
	if size := c.boundPolicySize(c.policy.logSize); size < c.policy.logSize {
		c.policy.logSize = size
		c.putValue(string(kindPolicy), &c.policy)
	}
}

// adoptAppliedDeletions gives a withheld size to those of peer's deletions that the convicted log has applied, if f+1 members state one.
// A rebuilt member replays such a deletion without ever finding it due.
func (c *Core) adoptAppliedDeletions(peer protocol.PublicKey) {
	summary := c.forced.withheld.latest[peer]
	if summary == nil || len(summary.WithheldSizes) == 0 || !c.hasCaughtUp || !c.isConvicted() {
		return
	}
	head := c.getLastHead()
	for _, deletion := range summary.Deletions {
		held := c.forced.findPending(&deletion)
		if (held != nil && held.state != deletionObsolete) || !c.hasHonestWithheldSize(peer, &deletion) {
			continue
		}
		if held == nil {
			held = &pendingDeletion{HeldDeletion: HeldDeletion{Write: deletion}, source: peer, isQueued: true, obsoleteHead: head}
			if held.state = c.judgeDeletion(&held.HeldDeletion, c.readKeyRecords(deletion.Key)); held.state != deletionObsolete || !c.hasRoom(&deletion, peer) {
				continue
			}
			c.addDeletion(held)
		}
		if size := c.boundDeletionSize(held, cmp.Or(held.withheldSize, head.Size)); size != held.withheldSize {
			held.withheldSize, c.forced.offers.hasWithheldSizes = size, true
			c.putDeletion(held)
		}
	}
}

// hasHonestWithheldSize reports whether f+1 members of a group of peer state a withheld size for deletion.
func (c *Core) hasHonestWithheldSize(peer protocol.PublicKey, deletion *protocol.Write) bool {
	return slices.ContainsFunc(c.listGroupsOf(peer), func(group protocol.AggregatorGroup) bool {
		claimCount := 0
		for _, member := range group {
			if summary := c.forced.withheld.latest[member.PublicKey]; summary != nil && summary.findWithheldSize(deletion) > 0 {
				claimCount++
			}
		}
		return claimCount > len(group)-group.Quorum()
	})
}

// findWithheldSize returns the element of WithheldSizes for deletion, or 0.
func (s *Summary) findWithheldSize(deletion *protocol.Write) uint64 {
	if index := slices.Index(s.Deletions, *deletion); 0 <= index && index < len(s.WithheldSizes) {
		return s.WithheldSizes[index]
	}
	return 0
}

func (c *Core) boundDeletionSize(held *pendingDeletion, size uint64) uint64 {
	return c.boundWithheldSize(size, func(summary *Summary) uint64 { return summary.findWithheldSize(&held.Write) })
}

func (c *Core) boundPolicySize(size uint64) uint64 {
	return c.boundWithheldSize(size, func(summary *Summary) uint64 { return summary.PolicyWithheldSize })
}

// boundWithheldSize lowers size to what a quorum of each configuration claims. A peer for which getClaim returns 0 claims its last head.
func (c *Core) boundWithheldSize(size uint64, getClaim func(*Summary) uint64) uint64 {
	if size == 0 || c.cosigner.latest != nil {
		return size
	}
	bound := max(1, c.forced.withheld.vouchedSize, c.findConfirmedPrefixSize())
	raiseBound := func(group protocol.AggregatorGroup, summaries map[protocol.PublicKey]*Summary) {
		claims := slices.Repeat([]uint64{wire.MaxUint}, len(group))
		for index, member := range group {
			if summary := summaries[member.PublicKey]; summary != nil {
				claims[index] = cmp.Or(getClaim(summary), summary.LastHead.Size)
			} else if member.PublicKey == c.self {
				claims[index] = 0
			}
		}
		slices.Sort(claims)
		bound = max(bound, claims[group.Quorum()-1])
	}
	for _, configuration := range c.final.ListConfigurations() {
		raiseBound(configuration.AggregatorGroups[0], c.forced.withheld.latest)
		if group, _, found := configuration.FindAggregator(c.self); found && group == 0 {
			raiseBound(configuration.AggregatorGroups[0], c.forced.withheld.first)
		}
	}
	return min(size, bound)
}
