package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// ClaimRecords returns what this node may sign about keys for a client that reads without the provider (journal/member-reads.md).
// It goes on after a conviction, and while the provider withholds something, since neither removes a head from the log.
func (c *Core) ClaimRecords(keys []string) (*Membership, []protocol.RecordClaim, error) {
	c.refreshLog()
	membership, err := c.GetMembership()
	if err != nil {
		return nil, nil, err
	}
	if cause := c.findReadSuspension(membership); cause != "" {
		return nil, nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator answers no reads; its suspension is %q", cause)
	}
	// A deletion that applies during this call must still exclude the record that it replaces.
	isDeleted := make([]bool, len(keys))
	for index, key := range keys {
		registrationKey, _ := protocol.GetRegistrationKey(key)
		isDeleted[index] = c.hasUnappliedDeletion(key) || c.hasUnappliedDeletion(registrationKey)
	}
	records, head, err := c.config.Log.LocateRecords(keys)
	if err != nil {
		return nil, nil, err
	}
	confirmedSize, claims := c.findConfirmedPrefixSize(), make([]protocol.RecordClaim, len(keys))
	isPolicyWithheld := c.findPolicySuspension() == SuspensionPolicyWithheld
	for index, key := range keys {
		switch {
		case isDeleted[index], c.followsWithheldDeletion(key, records[index]):
			claims[index].Kind = protocol.ClaimDeletionPending
		case isPolicyWithheld && records[index].LogSize > max(c.policy.logSize, confirmedSize): // The replaced online key may have written it.
			claims[index].Kind = protocol.ClaimUnavailable
		default:
			claims[index], c.forced.withheld.vouchedSize = c.claimRecord(records[index], confirmedSize), max(c.forced.withheld.vouchedSize, records[index].LogSize)
		}
	}
	if !c.containsHead(head) {
		return nil, nil, protocol.Errorf(protocol.CodeUnavailable, "a snapshot has replaced this aggregator's log")
	}
	return membership, claims, nil
}

// findReadSuspension returns the cause for which the log may lack a confirmed write, or a migration may lack one of the log.
func (c *Core) findReadSuspension(membership *Membership) Suspension {
	switch {
	case c.suspension.isRetired:
		return SuspensionRetired
	case !c.hasTakenOver(membership):
		return SuspensionHandover
	case c.lacksRetainedHead(), c.mayLackEarlierHead(membership):
		return SuspensionMissingView
	case c.lacksValues(membership):
		return SuspensionMissingValue
	case c.findPolicySuspension() == SuspensionUnknownPolicy:
		return SuspensionUnknownPolicy
	}
	return ""
}

// mayLackEarlierHead reports whether the log may lack a head that this node helped to confirm before its start.
func (c *Core) mayLackEarlierHead(membership *Membership) bool {
	return !c.cosigner.hasCaughtUp && !c.containsEveryPeerHead(membership.Group)
}

// containsEveryPeerHead stands for hasCaughtUp after a conviction, when a conflicting view may be that of a victim or a confirmed one.
// The heads of 2f peers are too few, because one of them may have lost its disk too and replayed the same wrong branch.
func (c *Core) containsEveryPeerHead(group protocol.AggregatorGroup) bool {
	return !slices.ContainsFunc(group, func(member protocol.Endpoint) bool {
		head := c.peerHeads.heads[member.PublicKey]
		return member.PublicKey != c.self && (head == nil || !c.peerHeads.isContained(head))
	})
}

// isAwaitingEveryPeer reports whether only containsEveryPeerHead can end this member's read suspension.
func (c *Core) isAwaitingEveryPeer() bool {
	membership := c.cosigner.membership
	return membership != nil && c.tip.ConvictionCount > 0 && !c.suspension.isRetired && c.mayLackEarlierHead(membership)
}

// findConfirmedPrefixSize returns the size of the longest prefix of the log that this node knows 2f+1 members to contain.
func (c *Core) findConfirmedPrefixSize() (size uint64) {
	if quorum := c.confirmations.getQuorum(); quorum != nil && c.containsHead(quorum[len(quorum)-1].Head) {
		size = quorum[len(quorum)-1].Head.Size
	}
	if saved := c.final.Progress.Saved; saved.Size > size && c.containsHead(saved) {
		size = saved.Size
	}
	return size
}

func (c *Core) claimRecord(record api.RecordLocation, confirmedSize uint64) protocol.RecordClaim {
	claim := protocol.RecordClaim{Kind: protocol.ClaimCurrent, RecordHash: record.Hash}
	if record.LogSize > confirmedSize {
		var err error
		if claim.Anchor, err = c.config.Log.HeadAt(record.LogSize); !c.checkLogError(err) {
			return protocol.RecordClaim{Kind: protocol.ClaimUnavailable}
		}
	}
	return claim
}
