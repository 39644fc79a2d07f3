package directory

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestOwnerPolicyReplacesTheKeyOfLaterWrites(t *testing.T) {
	f, follower := newFixture(t, 17), openFollower(t, true)
	audit := f.appendAuditedBatches()
	activation := testLog.NewActivation(protocol.Hash{1})
	testLog.SignBoundWrite(activation, ownerKey)
	log, online, publisher := testLog.Activate(activation), protocoltest.NewKey("online1"), protocoltest.NewKey("late")
	sign := func(write *protocol.Write, key *protocol.PrivateKey, value []byte) protocol.WriteWithValue {
		if write.Version, write.Tombstone = 1, value == nil; value != nil {
			write.ValueHash = protocol.HashBytes(value)
		}
		log.SignWrite(write, key)
		return protocol.WriteWithValue{Write: *write, Value: value}
	}
	first, second := protocoltest.NewPolicy(protocol.Hash{1}, log, 1), protocoltest.NewPolicy(protocol.Hash{1}, log, 2)
	unapproved := sign(protocol.NewPolicyWrite(first), ownerKey, nil)
	first.Approvals = append(first.Approvals[:2], protocol.Approval{Signer: ownerKey.Public(), Signature: ownerKey.Sign(first.Statement())})
	valid := []protocol.WriteWithValue{
		{Write: *activation}, sign(&protocol.Write{Key: "by-first-key"}, ownerKey, nil), sign(protocol.NewPolicyWrite(first), publisher, nil),
		sign(&protocol.Write{Key: "_publishers/late"}, online, wire.Encode(new(publisher.Public()))), sign(&protocol.Write{Key: "by-online-key"}, online, nil),
		sign(protocol.NewPolicyWrite(second), online, nil), sign(&protocol.Write{Key: "late/key", RegistrationVersion: 1}, publisher, nil),
	}
	initialSize := len(f.entries)
	invalidByOffset := map[int]protocol.WriteWithValue{
		1: unapproved, 2: sign(&protocol.Write{Key: "early"}, online, nil), 3: sign(&protocol.Write{Key: "stolen"}, ownerKey, nil),
		4: sign(protocol.NewPolicyWrite(protocoltest.NewPolicy(protocol.Hash{1}, log, 3)), online, nil),
		5: sign(&protocol.Write{Key: protocol.FormatPolicyKey(2)}, online, nil), 6: sign(&protocol.Write{Key: "late/stolen"}, online, nil),
	}
	var batch []protocol.WriteWithValue
	for offset, write := range valid {
		if offset > 0 {
			batch = append(batch, invalidByOffset[offset])
		}
		batch = append(batch, write)
	}
	sequenced, err := f.store.Sequence(Batch{Writes: batch}, Commit{})
	testutil.RequireNoError(t, err)
	for index, result := range sequenced.Results {
		if isValid := index%2 == 0; isValid != (result.Refusal == nil) {
			t.Fatalf("write %d has refusal %v; expected validity %t", index, result.Refusal, isValid)
		} else if isValid {
			f.entries = append(f.entries, result.Entry)
		}
	}
	for _, batches := range [][]Batch{{{Writes: batch}}, nil} { // A snapshot's link and its batches apply the same rule.
		if isComplete, err := f.importWithBatches(audit, f.store.Size()-uint64(len(batches)*(len(valid)+1)), batches); !isComplete || err != nil {
			t.Fatalf("the import with %d batches returned %t, %v", len(batches), isComplete, err)
		}
	}
	replayAll(t, f.store, follower)
	for _, store := range []*Store{f.store, reopenStore(t, follower)} {
		checkRecordsUnderPolicies(t, store)
	}
	for offset, write := range invalidByOffset {
		entries := f.encodeEntries()[:initialSize+offset]
		entries = append(entries, wire.Encode(&protocol.Entry{Write: &write.Write}))
		invalid, err := openFollower(t, true).Replay(signPage(t, entries, 0, len(entries)), Commit{})
		if err != nil || invalid == nil || invalid.Index != uint64(len(entries)-1) {
			t.Fatalf("Replay of the invalid write at offset %d returned %+v, %v", offset, invalid, err)
		}
		testutil.RequireNoError(t, testLog.VerifyEvidence(copyMessage(t, &protocol.Evidence{InvalidEntry: invalid})))
	}
}

// checkRecordsUnderPolicies reads like a client, which accepts the first online key only after it has learned that policy.
func checkRecordsUnderPolicies(t *testing.T, store *Store) {
	reader := protocol.NewLog(testLog.LogDescriptor, nil)
	read := func(key string) *protocol.ReadResult {
		var lookup Lookup
		testutil.RequireNoError(t, store.Read(key, &lookup))
		testutil.RequireNoError(t, lookup.Proof.Verify(store.GetStatus().StateRoot, key))
		return copyMessage(t, &protocol.ReadResult{State: lookup.Proof, Endorsement: lookup.Endorsement})
	}
	for _, hasPolicy := range []bool{false, true} {
		if hasPolicy {
			_, err := reader.LearnPolicy(reader.GetInitialPolicy(), read(protocol.FormatPolicyKey(1)).State.Record)
			testutil.RequireNoError(t, err)
		}
		for key, isValid := range map[string]bool{"by-first-key": true, protocol.FormatPolicyKey(2): true, "by-online-key": hasPolicy, "late/key": hasPolicy} {
			result := read(key)
			if err := reader.VerifyRecord(result.State.Record, result.Endorsement); (err == nil) != isValid || reader.NeedsPolicies(result.State.Record, result.Endorsement) == isValid {
				t.Errorf("VerifyRecord of key %q returned %v; expected validity %t", key, err, isValid)
			}
		}
	}
}
