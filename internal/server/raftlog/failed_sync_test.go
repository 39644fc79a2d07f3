package raftlog

import (
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestEntriesRecoveredAfterAFailedSyncAreDurable(t *testing.T) {
	disk := crashdisk.NewWritebackDisk()
	appendEntry := func(failsSync bool) (index uint64) {
		log, err := Open(Options{FileSystem: disk, Path: "raft", RetainedBytes: 64 << 10})
		testutil.RequireNoError(t, err)
		_, last := log.GetBounds()
		disk.FailNextSync(func(name string) bool { return failsSync && !strings.HasSuffix(name, spareName) })
		err = errors.Join(log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(last.Index + 1)}}), log.Sync(), log.Close())
		if (err != nil) != failsSync {
			t.Fatalf("error is %v with failsSync %t", err, failsSync)
		}
		return last.Index + 1
	}
	appendEntry(true)
	syncedIndex := appendEntry(false)
	testutil.RequireNoError(t, disk.Remount())
	if index := appendEntry(false); index != syncedIndex+1 {
		t.Fatalf("the next index is %d after index %d was synced", index, syncedIndex)
	}
}
