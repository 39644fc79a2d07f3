package audit

import (
	"cmp"
	"slices"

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
	if size := c.boundPolicySize(c.policy.logSize); size < c.policy.logSize {
		c.policy.logSize = size
		c.putValue(string(kindPolicy), &c.policy)
	}
}

func (c *Core) boundDeletionSize(held *pendingDeletion, size uint64) uint64 {
	return c.boundWithheldSize(size, func(summary *Summary) uint64 {
		if index := slices.Index(summary.Deletions, held.Write); 0 <= index && index < len(summary.WithheldSizes) {
			return summary.WithheldSizes[index]
		}
		return 0
	})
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
