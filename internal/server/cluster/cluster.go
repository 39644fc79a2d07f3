// Package cluster connects a replication.Core to the clock, the peers, the Raft log and the directory store.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/server/raftlog"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// RouteSnapshot exports a store with the batches that no quorum has agreed on.
	RouteSnapshot          = "/v4/raft/snapshot"
	routeSnapshotKeepalive = "/v4/raft/snapshot-keepalive"
)

// StateMachine turns committed proposals into changes of the store.
type StateMachine interface {
	// Apply commits the effects of proposals to the store, in order. Each commit has the metadata of its last proposal.
	Apply(proposals []replication.Proposal) error
	// DecodeBatch returns the store's input for an applied proposal.
	DecodeBatch(proposal replication.Proposal) (directory.Batch, error)
	// FindAudit returns what a snapshot from exporter must be verified against, or nil if nothing applies.
	FindAudit(ctx context.Context, exporter *transport.Peer) *directory.Audit
	// ConfirmHead returns nil if the log of a peer other than exporter contains head.
	ConfirmHead(exporter protocol.PublicKey, head protocol.TreeHead) error
	// ReportReadError takes the result of a read of the store, which may be nil.
	ReportReadError(err error)
	// HasHistory reports whether the store's log has no gap that a peer could fill.
	HasHistory() bool
	// GetSequencingStatus returns the status of the agreement on roots and of the audit.
	GetSequencingStatus() *sequencing.Status
}

// Options configure a Cluster.
type Options struct {
	Node         *node.Node
	Store        *directory.Store
	StateMachine StateMachine
	LogID        protocol.Hash
	// LogRetention is the age limit of the applied Raft log.
	LogRetention time.Duration
	// Configured is the membership in this replica's configuration.
	Configured      replication.Membership
	ElectionTimeout time.Duration
	FileSystem      vfs.FS
	LogPath         string
	LogBytes        int64
	AgreedHeadPath  string
}

// Cluster is one replica's part of the Raft group.
type Cluster struct {
	options      Options
	log          *raftlog.Log
	startTime    time.Time
	tickInterval time.Duration
	// initial is the store's metadata at the start.
	initial replication.Applied
	agreed  *agreedHead

	// mutex guards core and err, which stops the cluster.
	mutex sync.Mutex
	core  *replication.Core
	err   error

	status        atomic.Pointer[replication.Status]
	statusChanges chan struct{}
	// The Raft library's flow control bounds appends and tasks.
	appends *queue.Queue[replication.Append]
	tasks   *queue.Queue[*replication.Task]

	// syncedIndex is the compaction limit before the last sync of the store.
	syncedIndex uint64
	exportMutex sync.Mutex
	exports     map[protocol.PublicKey]*export
}

// Open loads the Raft log and registers the peer routes.
func Open(options Options) (c *Cluster, err error) {
	c = &Cluster{
		options: options, startTime: time.Now(), exports: map[protocol.PublicKey]*export{}, statusChanges: make(chan struct{}, 1),
		appends: queue.New[replication.Append](), tasks: queue.New[*replication.Task](),
	}
	c.agreed = &agreedHead{path: options.AgreedHeadPath, store: options.Store}
	if err := c.agreed.load(); err != nil {
		return nil, err
	}
	status := options.Store.GetStatus()
	if len(status.Metadata) == 0 && status.Head.Size > 0 {
		return nil, errors.New("directory store has entries but no Raft position")
	}
	if c.initial, err = replication.DecodeApplied(status.Metadata); err != nil {
		return nil, fmt.Errorf("directory store metadata: %w", err)
	}
	c.log, err = raftlog.Open(raftlog.Options{
		FileSystem: options.FileSystem, Path: options.LogPath, RetainedBytes: options.LogBytes, Retention: options.LogRetention, Applied: c.initial.Position,
	})
	if err != nil {
		return nil, err
	}
	if c.log.IsDamaged {
		options.Node.Logger.Warn("discarded the end of a damaged Raft log; recovery restores it from peers", "path", options.LogPath)
	}
	config := replication.Config{
		Key: options.Node.Key.Public(), LogID: options.LogID, Configured: options.Configured, ElectionTimeout: options.ElectionTimeout,
		Log: c.log.MemoryStorage, HardState: c.log.GetState(), Applied: c.initial, Incarnation: uint64(time.Now().UnixMicro()), Seed: rand.Uint64(),
		Logger: &raft.DefaultLogger{Logger: slog.NewLogLogger(options.Node.Logger.Handler(), slog.LevelDebug)},
	}
	c.core, c.tickInterval = replication.New(config), config.GetTickInterval()
	c.status.Store(new(c.core.GetStatus()))
	peers := options.Node.PeerServer
	for _, route := range []string{replication.RouteRaft, replication.RouteFanout, replication.RouteReport, replication.RouteProbe} {
		peers.Handle(route, framing.MaxMessageBytes, func(call *inbound.Call) {
			c.update(func(now time.Duration) { c.core.Receive(now, call.Peer(), route, call.Request) })
			call.Respond(nil)
		})
	}
	peers.Handle(replication.RouteRecovery, 64<<10, inbound.Blocking(c.answerRecovery))
	peers.Handle(routeProposals, 1<<10, inbound.BlockingWire(c.answerProposals))
	peers.Handle(routeSnapshotKeepalive, 0, inbound.Blocking(c.answerKeepalive))
	peers.Handle(RouteSnapshot, 1<<10, inbound.Blocking(c.answerSnapshot))
	return c, nil
}

// ListLoops returns the functions that recover and then take part in the group until their context ends or the disk fails.
// The caller runs them concurrently. The first error must stop the StateMachine too, because the apply loop waits for it.
func (c *Cluster) ListLoops() []func(context.Context) error {
	return []func(context.Context) error{
		func(ctx context.Context) error { return wait.Repeat(ctx, c.tickInterval, c.tick) },
		func(ctx context.Context) error { return c.appends.Consume(ctx, c.persist) },
		c.runTasks,
		func(ctx context.Context) error { return wait.Repeat(ctx, time.Second, c.compact) },
	}
}

// Close releases the log and any snapshots. The loops and the peer server must have returned.
func (c *Cluster) Close() error {
	c.closeExports(0)
	return c.log.Close()
}

// GetStatus returns the current status, which must not be modified.
func (c *Cluster) GetStatus() *replication.Status { return c.status.Load() }

// StatusChanges receives a value after the status has changed.
func (c *Cluster) StatusChanges() <-chan struct{} { return c.statusChanges }

// Propose appends proposal, which is not empty, to the log if this replica leads. It may be lost in any case.
func (c *Cluster) Propose(proposal []byte) {
	c.update(func(now time.Duration) { c.core.Propose(now, proposal) })
}

// Configure replaces the configured membership.
func (c *Cluster) Configure(membership replication.Membership) {
	c.update(func(time.Duration) { c.core.Configure(membership) })
}

// Resign prepares a planned stop, and reports whether a hand-over of the lead is still in progress.
func (c *Cluster) Resign() (isHandingOver bool) {
	c.update(func(now time.Duration) { isHandingOver = c.core.Resign(now) })
	return isHandingOver
}

func (c *Cluster) tick() (err error) {
	hasHistory := c.options.StateMachine.HasHistory()
	c.update(func(now time.Duration) {
		for _, key := range c.GetStatus().Membership.Voters {
			if peer := c.options.Node.Peer(key); peer != nil {
				sentCount, lostCount := peer.CountSegments()
				c.core.RecordSegments(key, sentCount, lostCount)
			}
		}
		c.core.SetAuditState(c.options.StateMachine.GetSequencingStatus().Recovery.Audit)
		c.core.Tick(now, hasHistory)
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err
}

// update passes an event to the core and starts its effects. Neither waits for the disk or the
// network, so it runs on the goroutine that has the event, which saves a thread wake-up per message.
func (c *Cluster) update(event func(now time.Duration)) {
	defer c.options.Node.FlushPeers()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return
	}
	event(time.Since(c.startTime))
	var effects replication.Effects
	effects, c.err = c.core.TakeEffects()
	c.publishStatus()
	for _, next := range effects.Appends {
		c.appends.Add(next)
	}
	for _, task := range effects.Tasks {
		c.tasks.Add(task)
	}
	for _, message := range effects.Messages {
		if !c.queueMessage(message) {
			c.core.ReportUnreachable(message.To)
		}
	}
	for _, query := range effects.Queries {
		go c.sendQuery(query)
	}
	for _, warning := range effects.Warnings {
		c.options.Node.Logger.Warn(warning)
	}
}

func (c *Cluster) queueMessage(message replication.Message) bool {
	peer := c.options.Node.Peer(message.To)
	if peer != nil && message.Route == replication.RouteProbe {
		return peer.QueueUrgent(message.Route, message.Data)
	}
	return peer != nil && peer.Queue(message.Route, message.Data)
}

func (c *Cluster) publishStatus() {
	logger, previous, status := c.options.Node.Logger, c.GetStatus(), c.core.GetStatus()
	if status == *previous {
		return
	}
	c.status.Store(new(status))
	wait.Notify(c.statusChanges)
	if previous.IsRecovering != status.IsRecovering {
		logger.Info("recovered the Raft log", "term", status.Term)
	}
	if previous.Leader != status.Leader || previous.Term != status.Term {
		logger.Info("leadership changed", "term", status.Term, "leader", status.Leader)
	}
	if previous.ShedsRequests != status.ShedsRequests {
		logger.Info("shedding of requests changed", "sheds_requests", status.ShedsRequests)
	}
	if previous.Membership != status.Membership {
		logger.Info("membership changed", "voters", status.Membership.Voters, "read_replicas", status.Membership.ReadReplicas)
	}
}

func (c *Cluster) sendQuery(query replication.Query) {
	ctx, cancel := context.WithTimeout(context.Background(), replication.QueryTimeout)
	defer cancel()
	var answer []byte
	if peer := c.options.Node.Peer(query.To); peer != nil {
		answer, _ = peer.Call(ctx, replication.RouteRecovery, query.Data) // The core takes nil for any failure.
	}
	c.update(func(now time.Duration) { c.core.AddRecoveryAnswer(now, query, answer) })
}

func (c *Cluster) answerRecovery(ctx context.Context, request []byte) (answer []byte, err error) {
	c.update(func(now time.Duration) {
		answer, err = c.core.AnswerRecovery(now, inbound.PeerFromContext(ctx), request)
	})
	return answer, err
}
