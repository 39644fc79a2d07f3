package deterministic

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

// serverDisk is what a server replica has synced. No slice is modified in place, so a copy is a backup.
type serverDisk struct {
	raftBase    replication.Position
	raftEntries []*raftpb.Entry
	hardState   *raftpb.HardState
	// entries and metadata are the store, which is synced less often than the Raft log.
	entries  []protocol.Entry
	metadata []byte
	// agreedSize is that of the latest synced head that a second replica has computed or verified.
	agreedSize uint64
	staged     stagedValues
}

func resetRaftLog(log *raft.MemoryStorage, base replication.Position) {
	if base.Index > 0 {
		must(0, log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}}))
	}
}

// openRaftLog has the results of raftlog.Open.
func (d *serverDisk) openRaftLog(applied replication.Position) (*raft.MemoryStorage, *raftpb.HardState) {
	log := raft.NewMemoryStorage()
	resetRaftLog(log, d.raftBase)
	must(0, log.Append(d.raftEntries))
	if term, err := log.Term(applied.Index); err != nil || term != applied.Term {
		log = raft.NewMemoryStorage()
		resetRaftLog(log, applied)
	}
	_, last := replication.GetBounds(log)
	return log, &raftpb.HardState{
		Term: new(max(d.hardState.GetTerm(), last.Term)), Vote: new(d.hardState.GetVote()), Commit: new(max(applied.Index, min(d.hardState.GetCommit(), last.Index))),
	}
}

func (d *serverDisk) saveRaftLog(log *raft.MemoryStorage) {
	base, last := replication.GetBounds(log)
	if d.raftBase, d.raftEntries = base, nil; last.Index > base.Index {
		d.raftEntries = slices.Clone(must(log.Entries(base.Index+1, last.Index+1, math.MaxUint64)))
	}
}

// openStore returns the log with the synced entries.
func (d *serverDisk) openStore(w *world) *branch {
	store := newBranch(w)
	store.copyEntries(d.entries)
	return store
}
