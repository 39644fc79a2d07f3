package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/server/raftlog"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// As after a SIGKILL, the newer disk has the last saved entries in its Raft log, but beyond its store and its stored commit index.
func TestOutdatedVotersAcceptANewerDiskWithUnappliedSavedEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	current, client := c.replicas[0], &session{cluster: c}
	storePath, earlierStorePath := filepath.Join(current.config.DataDirectory, "directory"), c.getPath("earlier-store")
	restoreOld := c.backUpDuringRestart(c.replicas...)
	c.stopAll()
	testutil.RequireNoError(t, os.CopyFS(earlierStorePath, os.DirFS(storePath)))
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	savedSize := client.requireWrite(current, c.makeOwnerWrite("key", 1, []byte("value"))).Index + 1
	c.saveLog(current, savedSize)
	c.stopAll()
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(storePath), os.Rename(earlierStorePath, storePath)))
	currentTerm := c.rewindCommitIndex(current)
	restoreCurrent := c.backUpDisks(current)
	restoreOld()
	for term := uint64(0); term <= currentTerm; {
		c.stopAll()
		c.start(c.replicas...)
		leader, _ := c.findLeader()
		term = c.getStatus(leader).Term
	}
	c.waitUntilListening(c.replicas[1])
	outdated := c.replicas[1].running
	waitUntil(t, "the outdated voter knows the saved size", func() bool {
		view := outdated.ledger.view.Load()
		return view != nil && view.final.Progress.Saved.Size >= savedSize
	})
	outdatedSize := outdated.store.Size()

	c.stop(current)
	restoreCurrent()
	c.start(current)
	c.waitUntilListening(current)
	waitUntil(t, "the newer disk offers a longer log", func() bool {
		return outdated.fetchPrefix(current.key, protocol.TreeHead{Size: savedSize}).Size > outdatedSize
	})
	var failure error
	if err := outdated.cluster.ReplaceStore(t.Context(), current.key, outdated.store.GetStatus().Head); !errors.Is(err, cluster.ErrStoreReplaced) {
		testutil.RequireNoError(t, err)
	}
	if size := outdated.store.Size(); size < savedSize {
		failure = fmt.Errorf("the store has size %d after a snapshot of size %d; expected at least the saved size %d", size, current.running.store.Size(), savedSize)
	}
	testutil.ExpectFailure(t, failure)
}

// rewindCommitIndex lowers the stored commit index of a stopped replica to the applied index of its store, and returns the stored term.
func (c *testCluster) rewindCommitIndex(target *testReplica) uint64 {
	store, err := directory.Open(directory.Options{Path: filepath.Join(target.config.DataDirectory, "directory"), Log: c.log})
	testutil.RequireNoError(c, err)
	applied, err := replication.DecodeApplied(store.GetStatus().Metadata)
	testutil.RequireNoError(c, errors.Join(err, store.Close()))
	log, err := raftlog.Open(raftlog.Options{
		FileSystem: vfs.Default, Path: filepath.Join(target.config.DataDirectory, "raft"), RetainedBytes: 4 << 20, Applied: applied.Position,
	})
	testutil.RequireNoError(c, err)
	term := log.GetState().GetTerm() + 1 // Sync does not write a commit index alone.
	log.SetState(&raftpb.HardState{Term: &term, Commit: &applied.Index})
	testutil.RequireNoError(c, errors.Join(log.Sync(), log.Close()))
	return term
}
