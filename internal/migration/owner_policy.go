package migration

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/operations/owner"
	"github.com/tallyrod/tallyrod/protocol"
)

// collectApprovals completes request with the ledger's owner policy.
func (m *migration) collectApprovals(request owner.Request) ([]protocol.Approval, error) {
	request.Ledger, request.CurrentPolicy = m.remote.Genesis.ID(), *m.remote.GetFinalState().LatestLog().GetOwnerPolicy()
	return owner.CollectApprovals(m.RequestDirectory, request)
}

// installPolicy gives the state the ledger's owner policy, which may be nil. The old provider may have refused its record.
func (s *replayedState) installPolicy(policy *protocol.SignedPolicy) error {
	log, err := s.GetActiveLog()
	if err != nil {
		return err
	}
	switch stored := log.GetPolicy(); {
	case policy == nil && stored.Sequence == 0, policy != nil && bytes.Equal(policy.Statement(), stored.Statement()):
		return nil
	case policy == nil || !log.HasFormat2() || log.VerifyPolicy(stored, policy) != nil:
		return fmt.Errorf("the log has owner policy %d with online key %s, which is neither the ledger's nor the one before it; restore an export into a new cluster", stored.Sequence, stored.OnlineKey)
	}
	write := protocol.NewPolicyWrite(policy)
	log.SignWrite(write, protocol.GenerateKey())
	return s.SetRecord(write)
}

// addTombstone signs tombstone as the owner, and makes it the record of its key.
func (s *replayedState) addTombstone(tombstone *protocol.Write, key *protocol.PrivateKey) error {
	log, err := s.GetActiveLog()
	if err != nil {
		return err
	} else if key.Public() != log.GetOwnerKey() {
		return fmt.Errorf("the deletion of key %q needs the owner's online key %s", tombstone.Key, log.GetOwnerKey())
	}
	if log.HasFormat2() { // Readers expect an online key only in that format.
		tombstone.Binding.Nonce = log.GetBinding().Nonce
	}
	log.SignBoundWrite(tombstone, key)
	return errors.Join(log.VerifyWriteSignature(tombstone), s.SetRecord(tombstone))
}
