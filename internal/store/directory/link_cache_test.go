package directory

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Forced deletions skip each multiple of skipInterval after the first few, so the search has no skip link.
func TestFindWriteReachesEveryRetainedVersion(t *testing.T) {
	const key, lastVersion, prunedCount = "deep", 2000, 50
	f, activation := newFixture(t, 1), testLog.NewActivation(protocol.Hash{1})
	testLog.SignBoundWrite(activation, ownerKey)
	writes, log := []protocol.WriteWithValue{{Write: *activation}}, testLog.Activate(activation)
	for version := uint64(1); version <= lastVersion; version++ {
		write := protocol.Write{Key: key, Version: version, Tombstone: true, IsForced: version%skipInterval == 0 && version > 4*skipInterval}
		if write.IsForced {
			version++
			write.Version++
		}
		log.SignWrite(&write, ownerKey)
		writes = append(writes, protocol.WriteWithValue{Write: write})
	}
	firstIndex := f.store.Size() + 1 + prunedCount
	f.sequence(writes...)
	testutil.RequireNoError(t, f.store.Prune(firstIndex))
	for _, offset := range append([]int{5 * skipInterval}, f.random.Perm(lastVersion)...) {
		version := uint64(offset) + 1
		if found, err := f.store.FindWrite(key, version); version <= prunedCount {
			requireCode(t, err, protocol.CodePruned)
		} else if err != nil || !found.Entry.Write.HoldsVersion(version) || found.Entry.LeafHash() != f.entries[found.Index].LeafHash() {
			t.Fatalf("FindWrite of version %d returned %+v and error %v", version, found.Entry.Write, err)
		}
	}
}

func TestLinkCacheIsBoundedAndKeepsTheOldestPosition(t *testing.T) {
	cache, latest := newLinkCache(), versionLinks{version: 1 << 20}
	for version := range uint64(3 * maxCachedLinks) {
		cache.addPosition(protocol.Hash{}, versionLinks{links{entry: version + 1}, version + 1})
	}
	positions, _ := cache.positions.Get(protocol.Hash{})
	if first, _ := cache.findPosition(protocol.Hash{}, 1, latest); len(positions) > maxCachedLinks || first.entry != 1 {
		t.Errorf("the cache has %d positions, and starts at %+v", len(positions), first)
	}
}
