package contract

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// GetSignedPolicy returns the latest owner policy while the log was the latest one, or nil.
func (l *LogState) GetSignedPolicy() *protocol.SignedPolicy { return l.extension.ownerPolicy }

// GetOwnerPolicy is GetSignedPolicy, but returns the initial policy in place of nil.
func (l *LogState) GetOwnerPolicy() *protocol.OwnerPolicy {
	if l.extension.ownerPolicy == nil {
		return l.LatestConfiguration().Descriptor.GetInitialPolicy()
	}
	return &l.extension.ownerPolicy.OwnerPolicy
}

// applyOwnerPolicy takes any sender, because the approvals authorize the policy.
func (b *block) applyOwnerPolicy(transaction *protocol.Transaction) error {
	log, policy := b.state.LatestLog(), transaction.Policy
	switch {
	case !log.HasRulesVersion(4):
		return errors.New("an owner policy needs rules version 4")
	case policy.Ledger != b.ledgerID:
		return fmt.Errorf("the policy is for ledger %s; this is ledger %s", policy.Ledger, b.ledgerID)
	}
	if err := protocol.NewLog(log.Descriptor(), b.cache).VerifyPolicy(log.GetOwnerPolicy(), policy); err != nil {
		return err
	}
	log.extension.ownerPolicy = policy
	return nil
}
