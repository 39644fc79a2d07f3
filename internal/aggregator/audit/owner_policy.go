package audit

import "github.com/tallyrod/tallyrod/protocol"

// checkPolicyIsCurrent returns an error with CodeUnavailable if the log has a later owner policy than c.tip. After a restart, c.tip
// may be any old final state, from another node or from a stored takeover proof, and so may name keys that have been replaced.
func (c *Core) checkPolicyIsCurrent() error {
	if c.suspension.isRetired { // A policy that the ledger never had must not keep the last head from a migration.
		return nil
	}
	nextSequence := c.tip.GetOwnerPolicy().Sequence + 1
	if record, _, err := c.config.Log.ReadRecord(protocol.FormatPolicyKey(nextSequence)); c.checkLogError(err) && record != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "the log has owner policy %d, which this aggregator has not read from the ledger yet", nextSequence)
	}
	return nil
}
