package sequencing

import (
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

// SetLedger takes the audit of this log at the ledger's tip. It reports whether this replica
// posts the commitments, which the owner then gets from a Committer for its latest checkpoint.
func (c *Core[Requests]) SetLedger(tip *contract.LogState) (postsCommitments bool) {
	c.Recovery.SetLedger(tip)
	return c.isLeader() && c.status.Head.Size > 0 && c.findSigningRefusal(c.status.Head.Size) == ""
}

// GetServedHead returns the latest agreed head, or zero unless the replica serves.
func (s *Status) GetServedHead() protocol.TreeHead {
	if s.Refusal != "" || !s.Recovery.IsCurrent {
		return protocol.TreeHead{}
	}
	return s.Head
}
