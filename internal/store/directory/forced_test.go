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
