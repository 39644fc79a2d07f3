package migration

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/operations/owner"
	"github.com/tallyrod/tallyrod/protocol"
)

// collectApprovals completes request with the ledger's owner policy.
func (m *migration) collectApprovals(request owner.Request) ([]protocol.Approval, error) {
	request.Ledger, request.CurrentPolicy = m.remote.Genesis.ID(), *m.remote.GetFinalState().LatestLog().GetOwnerPolicy()
	return owner.CollectApprovals(m.RequestDirectory, request)
}

// OutcomeUnauthorized was never confirmed, and is a write of a replaced owner key or an owner policy that the ledger never had. The key keeps its
// earlier record. Without an index, it is a listed record that needs such a policy, and the key is deleted because no node has the earlier state.
const OutcomeUnauthorized Outcome = "unauthorized"

// installPolicy gives the state the ledger's owner policy, which may be nil. The old provider may have refused
// its record, or have stored the policies of a thief of the previous roots. If only a listing with those is left, ownerKey deletes what they have authorized.
func (s *replayedState) installPolicy(policy *protocol.SignedPolicy, ownerKey *protocol.PrivateKey) error {
	log, err := s.GetActiveLog()
	if err != nil {
		return err
	}
	expected := log.GetInitialPolicy()
	if policy != nil {
		expected = &policy.OwnerPolicy
	}
	var foreignKeys []protocol.PublicKey
	for stored := log.GetPolicy(); !bytes.Equal(stored.Statement(), expected.Statement()); stored = log.GetPolicy() {
		switch {
		case stored.Sequence >= expected.Sequence:
			foreignKeys = append(foreignKeys, stored.OnlineKey)
			s.RemoveRecord(protocol.FormatPolicyKey(stored.Sequence))
		case !log.HasFormat2() || log.VerifyPolicy(stored, policy) != nil:
			return fmt.Errorf("the log has owner policy %d with online key %s, which is neither the ledger's nor the one before it; restore an export into a new cluster", stored.Sequence, stored.OnlineKey)
		default:
			write := protocol.NewPolicyWrite(policy)
			log.SignWrite(write, protocol.GenerateKey())
			if err := s.SetRecord(write); err != nil {
				return err
			}
		}
		if log, err = s.GetActiveLog(); err != nil {
			return err
		}
	}
	if foreignKeys = slices.DeleteFunc(foreignKeys, log.WasOwnerKey); len(foreignKeys) == 0 {
		return nil
	}
	s.DropRegistrations(foreignKeys)
	return s.deleteRecordsOfKeys(foreignKeys, ownerKey)
}

// deleteRecordsOfKeys deletes what onlineKeys have written, or a publisher under their registrations. No reader of the successor could verify it.
func (s *replayedState) deleteRecordsOfKeys(onlineKeys []protocol.PublicKey, ownerKey *protocol.PrivateKey) error {
	type registrationID struct {
		key     string
		version uint64
	}
	isForeign := func(record *protocol.Write) bool {
		return record.RegistrationVersion == 0 && !protocol.IsReservedKey(record.Key) && slices.Contains(onlineKeys, record.Signer)
	}
	registrations, records := map[registrationID]bool{}, []protocol.Write{}
	addRegistration := func(record *protocol.Write) {
		if isForeign(record) {
			registrations[registrationID{record.Key, record.Version}] = true
		}
	}
	err := s.VisitRecords(false, func(page *protocol.RecordsResponse) error {
		for index := range page.Registrations {
			addRegistration(&page.Registrations[index])
		}
		for index := range page.Records {
			addRegistration(&page.Records[index].Write)
		}
		return nil
	})
	err = errors.Join(err, s.VisitRecords(false, func(page *protocol.RecordsResponse) error {
		for _, record := range page.Records {
			if key, _ := protocol.GetRegistrationKey(record.Write.Key); isForeign(&record.Write) || registrations[registrationID{key, record.Write.RegistrationVersion}] {
				records = append(records, record.Write)
			}
		}
		return nil
	}))
	for _, record := range records {
		s.laterWrites = append(s.laterWrites, LaterWrite{Key: record.Key, Version: record.Version, Tombstone: record.Tombstone, ValueHash: record.ValueHash, Outcome: OutcomeUnauthorized})
		tombstone := &protocol.Write{Key: record.Key, Version: record.Version + 1, Tombstone: true, Binding: s.base.Log.GetBinding()}
		_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
		if err = cmp.Or(err, s.addTombstone(tombstone, ownerKey)); err != nil {
			break
		}
	}
	return err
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
