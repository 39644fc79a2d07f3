package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxUnconfirmedTicks = 4096
	// largeTickBytes is the size of the unsent responses from which they are left to the signer's goroutine.
	largeTickBytes = 1 << 20
	// reportInterval is how often a voter sends its latest root to every member.
	reportInterval = 100 * time.Millisecond
)

var errDiverged = errors.New("this replica's log differs from that of two others")

// rootReport is the head that a replica computed for the batch at a Raft index.
type rootReport struct {
	index uint64
	head  protocol.TreeHead
}

// Code implements wire.Message.
func (r *rootReport) Code(c *wire.Codec) {
	c.Uint(&r.index)
	r.head.Code(c)
}

// appliedTick is a batch that waits for another replica's root.
type appliedTick struct {
	rootReport
	deadline    time.Time
	submissions []*pendingSubmission
	isLarge     bool
}

// signerEvent is an applied tick, or else a peer's report.
type signerEvent struct {
	tick *appliedTick
	peer protocol.PublicKey
	rootReport
}

// signer signs a head once another replica has computed the same one, and answers its requests.
type signer struct {
	replica *replica
	// events is bounded by the committed batches that the signer has yet to see.
	events     *queue.Queue[signerEvent]
	checkpoint atomic.Pointer[protocol.Checkpoint]
	// confirmedSize is that of the last confirmed head, signed or not.
	confirmedSize atomic.Uint64
	// isDisputed is true if a peer has reported another root since then.
	isDisputed atomic.Bool
	activePeer atomic.Pointer[protocol.PublicKey]

	// mutex guards the remaining fields, and taking events.
	mutex sync.Mutex
	// err stops the signer; run returns it.
	err error
	// hasLargeTick says that answering the latest tick would hold up the goroutine that confirms it.
	hasLargeTick   bool
	latest         rootReport
	confirmedIndex uint64
	// reportedIndex is the highest in any peer's report.
	reportedIndex uint64
	ticks         []*appliedTick
	reports       map[uint64][]signerEvent
}

func newSigner(r *replica) *signer {
	s := &signer{replica: r, events: queue.New[signerEvent](), reports: map[uint64][]signerEvent{}}
	s.checkpoint.Store(new(protocol.Checkpoint))
	return s
}

// getCheckpoint returns the latest signed checkpoint, whose size is 0 before the first.
func (s *signer) getCheckpoint() protocol.Checkpoint { return *s.checkpoint.Load() }

// getActivePeer returns the voter that last reported the newest root, or else any peer.
func (s *signer) getActivePeer() protocol.PublicKey {
	if peer := s.activePeer.Load(); peer != nil {
		return *peer
	}
	if keys := s.replica.node.PeerKeys(); len(keys) > 0 {
		return keys[rand.N(len(keys))]
	}
	return protocol.PublicKey{}
}

// addEvent handles event on the caller's goroutine, which saves a thread wake-up, unless that would take long.
func (s *signer) addEvent(event signerEvent) {
	if (event.tick == nil || !event.tick.isLarge) && s.mutex.TryLock() {
		defer s.mutex.Unlock()
		if s.err == nil && !s.hasLargeTick && s.events.IsEmpty() {
			s.err = s.handleEvent(event)
			return
		}
	}
	s.events.Add(event)
}

// report sends the root of a new batch from the leader to every member, and from
// another voter to the leader. The periodic broadcast covers a faulty leader.
func (s *signer) report(report rootReport) {
	r := s.replica
	if leader := r.cluster.GetState().Leader; leader == r.key {
		s.broadcast(report)
	} else if peer := r.node.Peer(leader); peer != nil && slices.Contains(r.cluster.GetMembership().Voters, r.key) {
		peer.Queue(routeRoot, wire.Encode(&report))
		peer.Flush()
	}
}

// broadcast sends a voter's root to every member. Read replicas only receive.
func (s *signer) broadcast(report rootReport) {
	r, membership := s.replica, s.replica.cluster.GetMembership()
	if !slices.Contains(membership.Voters, r.key) {
		return
	}
	encoded := wire.Encode(&report)
	for _, key := range slices.Concat(membership.Voters, membership.ReadReplicas) {
		if peer := r.node.Peer(key); peer != nil {
			peer.Queue(routeRoot, encoded)
			peer.Flush()
		}
	}
}

func (s *signer) receiveReport(call *transport.Call) {
	defer call.Respond(nil)
	if event := (signerEvent{peer: call.Peer()}); wire.Decode(call.Request, &event.rootReport) == nil {
		s.addEvent(event)
	}
}

func (s *signer) run(ctx context.Context) error {
	ticker := time.NewTicker(reportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			s.mutex.Lock()
			s.broadcast(s.latest)
			s.expireTicks(time.Now())
			s.mutex.Unlock()
		case <-s.events.Ready():
		}
		if err := s.handleQueuedEvents(); err != nil {
			return err
		}
	}
}

func (s *signer) handleQueuedEvents() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, event := range s.events.Take() {
		if s.err == nil {
			s.err = s.handleEvent(event)
		}
	}
	return s.err
}

func (s *signer) handleEvent(event signerEvent) error {
	if event.tick != nil {
		s.hasLargeTick = event.tick.isLarge
		if s.latest, s.ticks = event.tick.rootReport, append(s.ticks, event.tick); len(s.ticks) > maxUnconfirmedTicks {
			s.failTick(s.ticks[0], errTimeout)
			s.ticks = s.ticks[1:]
		}
		return s.compareReports(len(s.ticks) - 1)
	}
	if event.index >= s.reportedIndex {
		s.reportedIndex = event.index
		s.activePeer.Store(new(event.peer))
	}
	isRepeated := slices.ContainsFunc(s.reports[event.index], func(other signerEvent) bool { return other.peer == event.peer })
	if event.index <= s.confirmedIndex || isRepeated {
		return nil
	}
	if len(s.reports) >= maxUnconfirmedTicks {
		clear(s.reports) // This replica is far behind. A later report confirms all earlier batches.
	}
	s.reports[event.index] = append(s.reports[event.index], event)
	if position := slices.IndexFunc(s.ticks, func(tick *appliedTick) bool { return tick.index == event.index }); position >= 0 {
		return s.compareReports(position)
	}
	return nil
}

// compareReports confirms ticks[position] if a peer agrees, and fails if two peers agree on another head.
func (s *signer) compareReports(position int) error {
	own := s.ticks[position].rootReport
	reports := s.reports[own.index]
	if slices.ContainsFunc(reports, func(report signerEvent) bool { return report.head == own.head }) {
		s.confirm(position)
		return nil
	}
	for index, report := range reports {
		if slices.ContainsFunc(reports[:index], func(other signerEvent) bool { return other.head == report.head }) {
			return fmt.Errorf("%w: at Raft index %d it computed size %d and root %s, but they computed size %d and root %s",
				errDiverged, own.index, own.head.Size, own.head.Root, report.head.Size, report.head.Root)
		}
		if !s.isDisputed.Swap(true) {
			s.replica.node.Logger.Warn("a replica computed another root; waiting for a third", "peer", report.peer, "raft_index", own.index)
		}
	}
	return nil
}

// confirm signs and answers the ticks up to position, whose head a peer has computed too.
func (s *signer) confirm(position int) {
	last := s.ticks[position]
	s.confirmedIndex = last.index
	s.confirmedSize.Store(last.head.Size)
	s.isDisputed.Store(false)
	maps.DeleteFunc(s.reports, func(index uint64, _ []signerEvent) bool { return index <= last.index })
	if last.head.Size < s.replica.ledger.requiredSize.Load() {
		return // A faster replica's commitment is on the ledger. These ticks wait until a head that reaches it is confirmed.
	}
	for _, tick := range s.ticks[:position] {
		if len(tick.submissions) == 0 {
			continue
		}
		// The peer's report covers this head only as a prefix of the confirmed log.
		if s.replica.isPrefix(tick.head, last.head) {
			s.signTick(tick)
		} else {
			s.failTick(tick, protocol.Errorf(protocol.CodeUnavailable, "the root at size %d could not be confirmed", tick.head.Size))
		}
	}
	s.signTick(last)
	s.ticks = slices.Delete(s.ticks, 0, position+1)
}

// isPrefix reports whether the store's hashes prove that head extends prefix.
func (r *replica) isPrefix(prefix, head protocol.TreeHead) bool {
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(head.Size, prefix.Size), r.store.ReadNode)
	if err != nil {
		return false
	}
	proven, err := proof.Verify(head)
	if err != nil {
		return false
	}
	actual, _ := proven.PrefixHead(prefix.Size)
	return actual == prefix
}

// signTick is the only function that signs a checkpoint. tick's head is the confirmed one or a prefix of it.
func (s *signer) signTick(tick *appliedTick) {
	r := s.replica
	if reason := r.findSigningRefusal(s.confirmedSize.Load()); reason != "" {
		s.failTick(tick, protocol.Errorf(protocol.CodeUnavailable, "%s", reason))
		return
	}
	checkpoint := r.log.SignCheckpoint(tick.head, r.signingKey)
	s.checkpoint.Store(&checkpoint)
	for _, pending := range tick.submissions {
		r.answerReads(pending.reads, checkpoint)
		r.answerWrites(pending.writes, checkpoint)
		r.releaseSubmission(pending)
		r.metrics.latency.Observe(time.Since(pending.submitTime).Seconds())
	}
}

func (s *signer) failTick(tick *appliedTick, err error) {
	for _, pending := range tick.submissions {
		s.replica.failSubmission(pending, err)
	}
	tick.submissions = nil
}

func (s *signer) expireTicks(now time.Time) {
	for _, tick := range s.ticks {
		if now.After(tick.deadline) {
			s.failTick(tick, errTimeout)
		}
	}
}

// CheckExport implements cluster.StateMachine. A copy of a corrupt store would
// confirm its roots, so the state must be confirmed. If no replica reports at
// all, as when this one has the only disk left, it must at least be undisputed.
func (r *replica) CheckExport(ctx context.Context, size uint64) error {
	for deadline := time.Now().Add(requestTimeout); r.signer.confirmedSize.Load() < size; {
		if wait.Sleep(ctx, monitorInterval) != nil {
			return ctx.Err()
		}
		if time.Now().After(deadline) {
			if r.signer.isDisputed.Load() {
				return fmt.Errorf("another replica disputes this replica's log of size %d", size)
			}
			break
		}
	}
	return nil
}
