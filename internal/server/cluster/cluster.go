// Package cluster replicates a directory store with Raft: elections, recovery
// after every start, snapshots, log compaction and membership changes.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/server/raftlog"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes on the peer port. Their version is that of the messages.
const (
	routeRaft     = "/v1/raft/message"
	routeRelay    = "/v1/raft/relay"
	routeRecovery = "/v1/raft/recovery"
	routeReport   = "/v1/raft/report"
	routeSnapshot = "/v1/raft/snapshot"
)

// A proposal is split into consecutive entries, so that a large one never keeps
// a follower from hearing its leader. The first byte of each says whether more follow.
const (
	maxFragmentBytes = 512 << 10

	fragmentLast      = 0
	fragmentContinued = 1
)

// StateMachine turns committed proposals into changes of the store.
type StateMachine interface {
	// Apply commits the effect of the proposal at a Raft index to the store, with metadata.
	Apply(index uint64, proposal, metadata []byte) error
	// CheckExport returns nil once the store's state at size may be copied to another replica.
	CheckExport(ctx context.Context, size uint64) error
	// FindAudit returns what a snapshot from exporter must be verified against, or nil if nothing applies.
	FindAudit(ctx context.Context, exporter *transport.Peer) *directory.Audit
	// HasHistory reports whether the store's log has no gap that a peer could fill.
	HasHistory() bool
}

// Options configure a Cluster.
type Options struct {
	Node         *node.Node
	Store        *directory.Store
	StateMachine StateMachine
	// Configured is the membership in this replica's configuration.
	Configured      Membership
	ElectionTimeout time.Duration
	FileSystem      vfs.FS
	LogPath         string
	LogBytes        int64
}

// State is a replica's view of the cluster. It is immutable.
type State struct {
	Term uint64
	// Leader is zero if none is known.
	Leader protocol.PublicKey
	// IsRecovering is true until the log has everything that this replica may have acknowledged before its start.
	IsRecovering bool
	// Last is the end of the log, durable or not.
	Last raftlog.Position
}

// Cluster is one replica's part of the Raft group.
type Cluster struct {
	options Options
	key     protocol.PublicKey
	id      uint64
	log     *raftlog.Log

	state      atomic.Pointer[State]
	applied    atomic.Pointer[appliedState]
	configured atomic.Pointer[configuration]
	// floor is the least log that a candidate must have; nil before the first successful recovery round.
	floor atomic.Pointer[raftlog.Position]
	// raftAppliedIndex is the applied index as the Raft library knows it.
	raftAppliedIndex atomic.Uint64
	// syncedIndex is the value of raftAppliedIndex before the last sync of the store.
	syncedIndex  uint64
	incarnations incarnations
	// leaderChanges receives a value when the term or the leader changes.
	leaderChanges chan struct{}

	// driver is nil unless Raft is running.
	driver atomic.Pointer[driver]
	// inbox has the messages of peers and the proposals. The Raft library's flow
	// control bounds the other queues: completions, appends and applications.
	inbox                              chan *raftpb.Message
	completions, appends, applications *queue.Queue[*raftpb.Message]

	// fragments are the committed parts of an incomplete proposal. The applied position stays before them.
	fragments [][]byte

	isDownloading atomic.Bool
	unlinked      unlinkedSnapshots
	exportMutex   sync.Mutex
	exports       map[protocol.PublicKey]*export
	reports       storeReports
}

// Open loads the Raft log and registers the peer routes.
func Open(options Options) (*Cluster, error) {
	key := options.Node.Key.Public()
	c := &Cluster{
		options: options, key: key, id: deriveID(key), exports: map[protocol.PublicKey]*export{},
		leaderChanges: make(chan struct{}, 1), inbox: make(chan *raftpb.Message, 4096),
		completions: queue.New[*raftpb.Message](), appends: queue.New[*raftpb.Message](), applications: queue.New[*raftpb.Message](),
	}
	c.reports.historyTimes = map[protocol.PublicKey]time.Time{}
	c.incarnations.merge(incarnationMap{c.id: uint64(time.Now().UnixMicro())})
	c.Configure(options.Configured)
	err := c.loadAppliedState()
	if err != nil {
		return nil, err
	}
	c.log, err = raftlog.Open(raftlog.Options{
		FileSystem: options.FileSystem, Path: options.LogPath, RetainedBytes: options.LogBytes, Applied: c.applied.Load().Position,
	})
	if err != nil {
		return nil, err
	}
	if c.log.IsDamaged {
		options.Node.Logger.Warn("discarded the end of a damaged Raft log; recovery restores it from peers", "path", options.LogPath)
	}
	c.publishStoredState()
	peers := options.Node.PeerServer
	peers.Handle(routeRaft, transport.MaxMessageBytes, c.receiveMessage)
	peers.Handle(routeRelay, transport.MaxMessageBytes, c.receiveRelayedAppend)
	peers.Handle(routeRecovery, 64<<10, transport.BlockingCBOR(c.answerRecovery))
	peers.Handle(routeReport, 1<<10, c.receiveReport)
	peers.Handle(routeSnapshot, 1<<10, transport.Blocking(c.answerSnapshot))
	return c, nil
}

func (c *Cluster) publishStoredState() {
	_, last := c.log.GetBounds()
	c.state.Store(&State{Term: c.log.GetState().GetTerm(), IsRecovering: true, Last: last})
}

// Run recovers and then takes part in the group until ctx ends or the disk fails.
func (c *Cluster) Run(ctx context.Context) error {
	outcome := c.waitForRecoveryQuorum(ctx)
	if outcome == nil {
		return nil
	}
	driver, err := c.startRaft(outcome)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return driver.run(ctx) })
	group.Go(func() error { return c.sendReports(ctx) })
	group.Go(func() error { c.refreshFloor(ctx); return nil })
	group.Go(func() error { return c.appends.Consume(ctx, c.persist) })
	group.Go(func() error {
		return c.applications.Consume(ctx, func(messages []*raftpb.Message) error { return c.apply(ctx, messages) })
	})
	group.Go(func() error { return wait.Repeat(ctx, time.Second, c.compact) })
	return group.Wait()
}

// Close releases the log and any snapshots. Run and the peer server must have returned.
func (c *Cluster) Close() error {
	c.closeExports(0)
	return c.log.Close()
}

// GetState returns the current state.
func (c *Cluster) GetState() *State { return c.state.Load() }

// GetMembership returns the applied membership, which must not be modified. It is empty before the replica has joined.
func (c *Cluster) GetMembership() *Membership { return &c.applied.Load().Membership }

// LeaderChanges receives a value after the term or the leader has changed.
func (c *Cluster) LeaderChanges() <-chan struct{} { return c.leaderChanges }

// Propose appends proposal, which is not empty, to the log if this replica leads. It may be lost in any case.
func (c *Cluster) Propose(proposal []byte) {
	var entries []*raftpb.Entry
	for fragment := range slices.Chunk(proposal, maxFragmentBytes) {
		entries = append(entries, &raftpb.Entry{Data: slices.Concat([]byte{fragmentContinued}, fragment)})
	}
	entries[len(entries)-1].Data[0] = fragmentLast
	c.enqueue(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &c.id, Entries: entries})
}

// enqueue passes message to Raft, at once if it is running. The driver must not call it.
func (c *Cluster) enqueue(message *raftpb.Message) {
	select {
	case c.inbox <- message:
	default:
	}
	c.advance()
}

// appliedState is the store's metadata.
type appliedState struct {
	raftlog.Position
	// MembershipIndex is the index of the entry that set Membership.
	MembershipIndex uint64
	Membership      Membership
}

// Code implements wire.Message.
func (a *appliedState) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&a.Term)
	c.Uint(&a.Index)
	c.Uint(&a.MembershipIndex)
	a.Membership.Code(c)
}

func (c *Cluster) loadAppliedState() error {
	applied, status := new(appliedState), c.options.Store.GetStatus()
	if len(status.Metadata) > 0 {
		if err := wire.Decode(status.Metadata, applied); err != nil {
			return fmt.Errorf("directory store metadata: %w", err)
		}
	} else if status.Head.Size > 0 {
		return errors.New("directory store has entries but no Raft position")
	}
	c.applied.Store(applied)
	return nil
}
