package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A proposal is split into consecutive entries, so that a large one never keeps
// a follower from hearing its leader. The first byte of each says whether more follow.
const (
	maxFragmentBytes = 512 << 10

	fragmentLast      = 0
	fragmentContinued = 1
)

// Applied is the store's metadata.
type Applied struct {
	Position
	// MembershipIndex is the index of the entry that set Membership.
	MembershipIndex uint64
	Membership      Membership
	ClusterID       ClusterID
}

// identifiedMetadataVersion is followed by a ClusterID and by metadata of version 1.
const identifiedMetadataVersion = 2

// Code implements wire.Message for version 1, which has no ClusterID.
func (a *Applied) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&a.Term)
	c.Uint(&a.Index)
	c.Uint(&a.MembershipIndex)
	a.Membership.Code(c)
}

func (a *Applied) encode() []byte {
	if a.ClusterID == (ClusterID{}) {
		return wire.Encode(a)
	}
	return wire.Append(append([]byte{identifiedMetadataVersion}, a.ClusterID[:]...), a)
}

// DecodeApplied decodes the metadata of a store, which is empty for a new one.
func DecodeApplied(metadata []byte) (applied Applied, err error) {
	if len(metadata) > 1+len(applied.ClusterID) && metadata[0] == identifiedMetadataVersion {
		applied.ClusterID, metadata = ClusterID(metadata[1:]), metadata[1+len(applied.ClusterID):]
	}
	if len(metadata) > 0 {
		err = wire.Decode(metadata, &applied)
	}
	return applied, err
}

// Store is the replicated state machine.
type Store interface {
	// Commit atomically stores metadata and the effect of the proposal at a Raft index, which may be nil.
	Commit(index uint64, proposal, metadata []byte) error
	// Sync makes every Commit durable.
	Sync() error
	// Import durably replaces the store with that of exporter, and returns its metadata.
	// If the transfer fails, the store is unchanged and metadata is nil. An error is a local fault.
	Import(exporter protocol.PublicKey) (metadata []byte, err error)
}

// Task is a change of the store: committed entries, a snapshot to download, or the state of a new cluster.
type Task struct {
	// message is a MsgStorageApply, a MsgSnap, or nil for a new cluster.
	message *raftpb.Message
	// exporter is the sender of a MsgSnap.
	exporter protocol.PublicKey
	// applied is the store's metadata after the task.
	applied Applied
}

// GetExporter returns the replica whose store the task imports, if it does.
func (t *Task) GetExporter() (exporter protocol.PublicKey, isImport bool) {
	return t.exporter, t.exporter != protocol.PublicKey{}
}

// Applier runs the tasks of one Core. It shares no state with the core, so the two may run concurrently.
type Applier struct {
	store   Store
	applied Applied
	// fragments are the committed parts of an incomplete proposal. The applied position stays before them.
	fragments [][]byte
}

// NewApplier returns the applier of a store whose metadata is applied.
func NewApplier(store Store, applied Applied) *Applier {
	return &Applier{store: store, applied: applied}
}

// Run changes the store as task says. After an error the replica must stop.
func (a *Applier) Run(task *Task) error {
	defer func() { task.applied = a.applied }()
	if task.message == nil {
		a.applied = task.applied
		return errors.Join(a.store.Commit(a.applied.Index, nil, a.applied.encode()), a.store.Sync())
	}
	if a.applied.Index < task.message.GetSnapshot().GetMetadata().GetIndex() {
		metadata, err := a.store.Import(task.exporter)
		if metadata != nil && err == nil {
			a.fragments = nil
			a.applied, err = DecodeApplied(metadata)
		}
		return err
	}
	for _, entry := range task.message.GetEntries() {
		if err := a.applyEntry(entry); err != nil {
			return fmt.Errorf("apply Raft entry %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}

func (a *Applier) applyEntry(entry *raftpb.Entry) error {
	if entry.GetIndex() <= a.applied.Index {
		return nil // A downloaded snapshot includes it.
	}
	// The source of a snapshot may have restarted from an old disk after its offer. A restart recovers from that.
	if expected := a.applied.Index + uint64(len(a.fragments)) + 1; entry.GetIndex() != expected {
		return fmt.Errorf("the store expects Raft entry %d", expected)
	}
	var proposal []byte
	switch data := entry.GetData(); {
	case entry.GetType() == raftpb.EntryConfChange:
		change := new(raftpb.ConfChange)
		if err := proto.Unmarshal(data, change); err != nil {
			return err
		}
		a.applied.MembershipIndex, a.applied.Membership = entry.GetIndex(), Membership{}
		if err := wire.Decode(change.GetContext(), &a.applied.Membership); err != nil {
			return err
		}
	case len(data) == 0: // A new leader's empty entry ends a truncated proposal.
	case data[0] == fragmentContinued:
		a.fragments = append(a.fragments, data[1:])
		return nil
	case len(a.fragments) > 0:
		proposal = slices.Concat(append(a.fragments, data[1:])...)
	default:
		proposal = data[1:]
	}
	a.fragments, a.applied.Position = nil, Position{entry.GetTerm(), entry.GetIndex()}
	return a.store.Commit(a.applied.Index, proposal, a.applied.encode())
}

// Propose appends proposal, which is not empty, to the log if this replica leads. It may be lost in any case.
func (c *Core) Propose(now time.Duration, proposal []byte) {
	if c.now = now; c.raft == nil {
		return
	}
	var entries []*raftpb.Entry
	for fragment := range slices.Chunk(proposal, maxFragmentBytes) {
		entries = append(entries, &raftpb.Entry{Data: slices.Concat([]byte{fragmentContinued}, fragment)})
	}
	entries[len(entries)-1].Data[0] = fragmentLast
	c.leadership.drain.held = append(c.leadership.drain.held, entries)
	c.releaseProposals()
	c.advance()
}

// FinishTask takes a task that Applier.Run has completed.
func (c *Core) FinishTask(now time.Duration, task *Task) {
	c.now = now
	c.setApplied(task.applied)
	switch {
	case c.recovery.awaitsMembership:
		c.recovery.awaitsMembership = false
	case task.message == nil:
		c.adoptTerm(bootstrapPosition)
	case task.message.GetType() == raftpb.MsgSnap:
		// After a failed transfer, the leader repeats its offer.
		if c.isDownloading = false; c.applied.Index >= task.message.GetSnapshot().GetMetadata().GetIndex() {
			c.step(task.message)
		}
	default:
		c.health.tasks.finish(now)
		for _, response := range task.message.GetResponses() {
			c.applyMembershipChanges(response.GetEntries())
			_ = c.raft.Step(response) // A local message is never refused.
		}
	}
	c.advance()
}

func (c *Core) applyMembershipChanges(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange || entry.GetIndex() <= c.restoredIndex {
			continue
		}
		change := new(raftpb.ConfChange)
		if c.err = errors.Join(c.err, proto.Unmarshal(entry.GetData(), change)); c.err == nil {
			c.raft.ApplyConfChange(change)
		}
	}
}

// resolveSnapshot turns the leader's offer into a MsgSnap of the local store, if
// that is recent enough. Otherwise it starts a download and returns false.
func (c *Core) resolveSnapshot(offer *raftpb.Message) bool {
	if offer.GetTerm() < c.state.Term {
		return false
	}
	if c.applied.Index < offer.GetSnapshot().GetMetadata().GetIndex() {
		if !c.isDownloading {
			c.isDownloading = true
			c.sendReport(false)
			c.effects.Tasks = append(c.effects.Tasks, &Task{message: offer, exporter: c.findKey(offer.GetFrom())})
		}
		return false
	}
	offer.Snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(c.applied.Index), Term: new(c.applied.Term), ConfState: c.membership.makeConfState(),
	}}
	return true
}
