package directory

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestForcedDeletionSkipsVersionsOnce(t *testing.T) {
	const key, forcedVersion = "forced", 300_001
	f, follower := newFixture(t, 16), openFollower(t, true)
	activation := testLog.NewActivation(protocol.Hash{1})
	testLog.SignBoundWrite(activation, ownerKey)
	sign := func(key string, version uint64, isForced bool) protocol.Write {
		write := protocol.Write{Key: key, Version: version, Tombstone: true, IsForced: isForced}
		testLog.Activate(activation).SignWrite(&write, ownerKey)
		return write
	}
	batch := []protocol.WriteWithValue{{Write: *activation}}
	addWrites := func(first, last uint64) {
		for version := first; version <= last; version++ {
			batch = append(batch, protocol.WriteWithValue{Write: sign(key, version, version == forcedVersion)})
		}
	}
	addWrites(1, 70)
	addWrites(forcedVersion, forcedVersion+70)
	batch = append(batch, protocol.WriteWithValue{Write: sign("current", 1, false)}, protocol.WriteWithValue{Write: sign("current", 9, true)})
	validCount, last := len(batch), uint64(forcedVersion+70)
	wrongHistory := sign(key, last+10, true)
	wrongHistory.ReplacedVersion = last - 1
	invalid := []protocol.Write{sign(key, forcedVersion, true), sign(key, 71, false), sign(key, last+protocol.MaxForcedSkip+1, true), sign("absent", 5, true)}
	for index := range invalid {
		batch = append(batch, protocol.WriteWithValue{Write: invalid[index]})
		invalid[index].SetReplacedVersion(last)
	}
	sequenced, err := f.store.Sequence(Batch{Writes: batch}, Commit{})
	testutil.RequireNoError(t, err)
	for index, result := range sequenced.Results {
		if (index < validCount) != (result.Refusal == nil) {
			t.Fatalf("write %d has refusal %v; expected %d valid writes", index, result.Refusal, validCount)
		} else if result.Refusal == nil {
			f.entries = append(f.entries, result.Entry)
		}
	}
	if invalid, err := follower.Replay(fetchPage(t, f.store, follower), Commit{}); invalid != nil || err != nil {
		t.Fatalf("Replay of a valid log returned %+v, %v", invalid, err)
	}
	for _, store := range []*Store{f.store, follower} {
		var lookup Lookup
		testutil.RequireNoError(t, store.Read("current", &lookup))
		testutil.RequireNoError(t, lookup.Proof.Verify(store.GetStatus().StateRoot, "current"))
	}
	for version, expected := range map[uint64]uint64{1: 1, 64: 64, 70: 70, 71: forcedVersion, 128: forcedVersion, forcedVersion: forcedVersion, forcedVersion + 1: forcedVersion + 1} {
		for _, store := range []*Store{f.store, follower} {
			if holder, err := store.FindWrite(key, version); err != nil || holder.Entry.Write.Version != expected || !holder.Entry.Write.HoldsVersion(version) {
				t.Fatalf("FindWrite of version %d returned %+v, %v; expected version %d", version, holder.Entry.Write, err, expected)
			}
		}
	}
	for index, write := range append(invalid, wrongHistory) {
		entries := append(f.encodeEntries(), wire.Encode(&protocol.Entry{Write: &write}))
		evidence, err := openFollower(t, true).Replay(signPage(t, entries, 0, len(entries)), Commit{})
		if err != nil || evidence == nil || evidence.Index != uint64(len(entries)-1) {
			t.Fatalf("Replay of invalid write %d returned %+v, %v", index, evidence, err)
		}
		if violation, err := evidence.FindViolation(testLog); err != nil || strings.Contains(violation, "state root") {
			t.Errorf("invalid write %d has violation %q, %v; expected a refusal by the transition rule", index, violation, err)
		}
	}
}

// The replaced record is in the store, or earlier in the same batch.
func TestForcedDeletionReplacesOnlyARecordThatExcludesItsOrdinaryForm(t *testing.T) {
	for name, test := range map[string]struct {
		version, chainDepth uint64
		operation           byte
		isValid             bool
	}{"limit": {2, 0, 0, true}, "ordinary form": {2, 0, 1, false}, "later write": {3, 0, 0, false}, "kept chain": {3, 1, 0, true}} {
		for _, isStored := range []bool{false, true} {
			f, activation := newFixture(t, 16), testLog.NewActivation(protocol.Hash{1})
			testLog.SignBoundWrite(activation, ownerKey)
			log, writes := testLog.Activate(activation), []protocol.WriteWithValue{{Write: *activation}}
			for version := uint64(1); version <= test.version; version++ {
				write := protocol.Write{Key: "key", Version: version, Tombstone: true, OperationID: protocol.OperationID{test.operation}}
				if version == 3 {
					write.Predecessor, write.ChainDepth = writes[2].Write.Hash(), test.chainDepth
				}
				log.SignWrite(&write, ownerKey)
				writes = append(writes, protocol.WriteWithValue{Write: write})
			}
			if isStored {
				_, err := f.store.Sequence(Batch{Writes: writes}, Commit{})
				testutil.RequireNoError(t, err)
				writes = nil
			}
			forced := protocol.Write{Key: "key", Version: 1000, Tombstone: true, IsForced: true, MaxChainStart: 2, OperationID: protocol.OperationID{1}}
			log.SignWrite(&forced, ownerKey)
			sequenced, err := f.store.Sequence(Batch{Writes: append(writes, protocol.WriteWithValue{Write: forced})}, Commit{})
			testutil.RequireNoError(t, err)
			if refusal := sequenced.Results[len(writes)].Refusal; (refusal == nil) != test.isValid {
				t.Errorf("%s, stored %t: refusal is %v", name, isStored, refusal)
			}
			var lookup Lookup
			testutil.RequireNoError(t, f.store.Read("key", &lookup))
			testutil.RequireNoError(t, lookup.Proof.Verify(f.store.GetStatus().StateRoot, "key"))
		}
	}
}
