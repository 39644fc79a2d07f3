package directory

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestActivationBindsAndChainsLaterWrites(t *testing.T) {
	f, follower := newFixture(t, 16), openFollower(t, true)
	activation := testLog.NewActivation(protocol.Hash{1})
	testLog.SignBoundWrite(activation, ownerKey)
	upgraded, otherLedger := testLog.Activate(activation), testLog.Activate(testLog.NewActivation(protocol.Hash{2}))
	signDeletion := func(log *protocol.Log, version uint64, predecessor *protocol.Write) *protocol.Write {
		write := &protocol.Write{Key: "chained", Version: version, Tombstone: true, Predecessor: predecessor.Hash()}
		log.SignWrite(write, ownerKey)
		return write
	}
	first := signDeletion(testLog, 1, nil)
	second := signDeletion(upgraded, 2, first)
	third := signDeletion(upgraded, 3, second)
	early := signDeletion(upgraded, 1, nil)
	late := []*protocol.Write{signDeletion(testLog, 4, nil), signDeletion(otherLedger, 4, nil), signDeletion(upgraded, 4, second), activation}
	var batch []protocol.WriteWithValue
	for _, write := range append([]*protocol.Write{early, first, activation, second, third}, late...) {
		batch = append(batch, protocol.WriteWithValue{Write: *write})
	}
	initialSize := len(f.entries)
	sequenced, err := f.store.Sequence(Batch{Writes: batch}, Commit{})
	testutil.RequireNoError(t, err)
	for index, result := range sequenced.Results {
		if isValid := 1 <= index && index <= 4; isValid != (result.Refusal == nil) {
			t.Fatalf("write %d has refusal %v; expected validity %t", index, result.Refusal, isValid)
		} else if isValid {
			f.entries = append(f.entries, result.Entry)
		}
	}
	if invalid, err := follower.Replay(fetchPage(t, f.store, follower), Commit{}); invalid != nil || err != nil {
		t.Fatalf("Replay of a valid log returned %+v, %v", invalid, err)
	}
	for _, store := range []*Store{f.store, reopenStore(t, follower)} {
		var lookup Lookup
		testutil.RequireNoError(t, store.Read("chained", &lookup))
		if log, err := store.GetActiveLog(); err != nil || log.GetBinding() != activation.Binding || *lookup.Proof.Record != *third {
			t.Fatalf("store has log %+v, error %v and record %+v; expected the activation and %+v", log, err, lookup.Proof.Record, third)
		}
	}
	for index, write := range append(late, early) {
		entries, store := f.encodeEntries(), openFollower(t, true)
		if write == early {
			entries = entries[:initialSize]
		}
		entries = append(entries, wire.Encode(&protocol.Entry{Write: write}))
		invalid, err := store.Replay(signPage(t, entries, 0, len(entries)), Commit{})
		if err != nil || invalid == nil || invalid.Index != uint64(len(entries)-1) {
			t.Fatalf("Replay of invalid write %d returned %+v, %v", index, invalid, err)
		}
		var evidence protocol.Evidence
		testutil.RequireNoError(t, wire.Decode(wire.Encode(&protocol.Evidence{InvalidEntry: invalid}), &evidence))
		testutil.RequireNoError(t, testLog.VerifyEvidence(&evidence))
		if write == early && evidence.NeedsFormat2() {
			t.Error("a verifier of format 1 cannot decode the evidence against a log of format 1")
		}
		if evidence.InvalidEntry.Activation = nil; write == early {
			evidence.InvalidEntry.Key = nil
		}
		if write.Binding.HasFormat2() {
			if testLog.VerifyEvidence(&evidence) == nil {
				t.Errorf("evidence against write %d convicts without the proof of the entry format", index)
			}
			testutil.RequireNoError(t, testLog.BeforeFormat2().VerifyEvidence(&evidence))
		}
	}
}
