package server

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/server/queue"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes on the peer port.
const (
	// routeVerify takes a submission whose writes only its origin has verified.
	routeVerify = "/v1/server/verify"
	// routePropose takes a submission that has no writes, or whose writes two replicas have verified.
	routePropose = "/v1/server/propose"
	routeRoot    = "/v1/server/root"
	routeServing = "/v1/server/serving"
)

const (
	// requestTimeout bounds each of two waits: for the commit, and for the confirmation.
	requestTimeout = 2 * time.Second
	resendTimeout  = 300 * time.Millisecond
	// transferBytesPerSecond extends both timeouts for large data, which crosses the network up to three times.
	transferBytesPerSecond   = 1 << 20
	maxOneWayBytes           = 512 << 10
	minVerifyingReadReplicas = 3
	maxQueuedBytes           = 128 << 20
)

var errTimeout = protocol.Errorf(protocol.CodeUnavailable, "the cluster did not commit and confirm the request in time; a write may still be applied")

// pendingSubmission is a submission of this replica with the requests that wait for it.
type pendingSubmission struct {
	reads     []*readCall
	readsTree protocol.BatchTree
	writes    []*writeCall
	// buffers hold the responses of reads.
	buffers []*responseBuffer

	encoded                []byte
	submitTime, resendTime time.Time
	// verifierOffset is the sequencer's at the last send.
	verifierOffset atomic.Uint64
}

// sequencer gets submissions into the Raft log. A submission may be committed
// twice: the first copy answers its requests, and the writes of the second conflict.
type sequencer struct {
	replica *replica

	unverified, unproposed *queue.Queue[[]byte]
	window                 proposalWindow
	// windowState has the term and the leader for which window holds. It belongs to the scheduler's goroutine.
	windowState cluster.State
	// queuedBytes is the total in both queues and waiting in window.
	queuedBytes atomic.Int64
	// verifierOffset advances to another neighbor when writes are overdue.
	verifierOffset atomic.Uint64

	mutex        sync.Mutex
	nextSequence uint64
	pending      map[uint64]*pendingSubmission
	// writeLatency is the time that the latest applied submission with writes took.
	writeLatency time.Duration
}

func newSequencer(r *replica) *sequencer {
	return &sequencer{
		replica: r, unverified: queue.New[[]byte](), unproposed: queue.New[[]byte](),
		nextSequence: rand.Uint64N(wire.MaxUint / 2), pending: map[uint64]*pendingSubmission{},
	}
}

// submit sends content toward the leader and keeps pending until it is applied or expires.
// Like every other send of the sequencer, it takes effect with the next FlushPeers.
func (s *sequencer) submit(pending *pendingSubmission, content *submission) {
	s.mutex.Lock()
	content.submissionHeader = submissionHeader{s.replica.key, s.nextSequence}
	s.nextSequence++
	s.mutex.Unlock()
	sizeHint := 0
	for _, write := range pending.writes {
		sizeHint += len(write.call.Request)
	}
	pending.encoded, pending.submitTime = content.encode(sizeHint), time.Now()
	pending.resendTime = pending.submitTime.Add(resendTimeout + getTransferTime(len(pending.encoded)))
	s.mutex.Lock()
	s.pending[content.Sequence] = pending
	s.mutex.Unlock()
	s.send(pending)
}

func getTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / transferBytesPerSecond
}

// getRequestTimeout returns requestTimeout, extended for byteCount bytes of data.
func getRequestTimeout(byteCount int) time.Duration {
	return requestTimeout + getTransferTime(byteCount)
}

// claim removes and returns the pending submission that header names, or nil.
func (s *sequencer) claim(header submissionHeader) *pendingSubmission {
	if header.Origin != s.replica.key {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := s.pending[header.Sequence]
	delete(s.pending, header.Sequence)
	if pending != nil && len(pending.writes) > 0 {
		s.writeLatency = time.Since(pending.submitTime)
	}
	return pending
}

// selectVerifier returns the replica for the second check of this one's writes. In a small cluster that is the
// leader, which saves a hop. In a large one the leader is the busiest replica, so it is a neighbor by key order.
func (s *sequencer) selectVerifier() protocol.PublicKey {
	r := s.replica
	leader, membership := r.cluster.GetState().Leader, r.cluster.GetMembership()
	switch {
	case len(membership.ReadReplicas) >= minVerifyingReadReplicas:
		return selectNeighbor(slices.Concat(membership.Voters, membership.ReadReplicas), r.key, leader, s.verifierOffset.Load())
	case leader == r.key:
		return r.signer.getActivePeer()
	}
	return leader
}

// selectNeighbor returns the member that follows own by offset+1, without own and leader. It reorders members.
func selectNeighbor(members []protocol.PublicKey, own, leader protocol.PublicKey, offset uint64) protocol.PublicKey {
	compareKeys := func(a, b protocol.PublicKey) int { return bytes.Compare(a[:], b[:]) }
	members = slices.DeleteFunc(members, func(key protocol.PublicKey) bool { return key == own || key == leader })
	slices.SortFunc(members, compareKeys)
	position, _ := slices.BinarySearchFunc(members, own, compareKeys)
	return members[(uint64(position)+offset)%uint64(len(members))]
}

// send passes writes to a second replica, and reads to the leader.
func (s *sequencer) send(pending *pendingSubmission) {
	if len(pending.writes) == 0 {
		s.sendToLeader(pending.encoded)
		return
	}
	pending.verifierOffset.Store(s.verifierOffset.Load())
	s.sendToPeer(s.selectVerifier(), routeVerify, pending.encoded, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		pending.resendTime = time.Now().Add(reportInterval)
	})
}

// sendToPeer keeps a large submission off the connection that carries Raft's heartbeats.
// It calls onFailure if it learns that the submission was not delivered.
func (s *sequencer) sendToPeer(key protocol.PublicKey, route string, encoded []byte, onFailure func()) {
	switch peer := s.replica.node.Peer(key); {
	case peer == nil:
		onFailure()
	case len(encoded) <= maxOneWayBytes:
		if !peer.Queue(route, encoded) {
			onFailure()
		}
	default:
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), getRequestTimeout(len(encoded)))
			defer cancel()
			if _, err := peer.Call(ctx, route, encoded); err != nil {
				onFailure()
			}
		}()
	}
}

func (s *sequencer) sendToLeader(encoded []byte) {
	r := s.replica
	if leader := r.cluster.GetState().Leader; leader == r.key {
		s.enqueue(s.unproposed, encoded)
	} else {
		s.sendToPeer(leader, routePropose, encoded, func() {})
	}
}

// enqueue drops encoded when the queues are full; its origin sends it again.
func (s *sequencer) enqueue(target *queue.Queue[[]byte], encoded []byte) {
	if s.queuedBytes.Load() < maxQueuedBytes {
		s.queuedBytes.Add(int64(len(encoded)))
		target.Add(encoded)
	}
}

func (s *sequencer) makeReceiver(target *queue.Queue[[]byte]) transport.Handler {
	return func(call *transport.Call) {
		s.enqueue(target, call.Request)
		call.Respond(nil)
	}
}

// resendSubmissions repeats pending submissions after a change of leader or a timeout, and expires old ones.
func (s *sequencer) resendSubmissions(ctx context.Context) error {
	ticker := time.NewTicker(resendTimeout / 6)
	defer ticker.Stop()
	for {
		var hasNewLeader bool
		select {
		case <-ctx.Done():
			return nil
		case <-s.replica.cluster.LeaderChanges():
			hasNewLeader = true
		case <-ticker.C:
		}
		due, expired := s.collectOverdue(time.Now(), hasNewLeader)
		for _, pending := range expired {
			s.replica.failSubmission(pending, errTimeout)
		}
		if !hasNewLeader && slices.ContainsFunc(due, s.wasSentToCurrentVerifier) {
			s.verifierOffset.Add(1)
		}
		for _, pending := range due {
			s.send(pending)
		}
		s.replica.node.FlushPeers()
		s.replica.metrics.resends.Add(float64(len(due)))
	}
}

func (s *sequencer) wasSentToCurrentVerifier(pending *pendingSubmission) bool {
	return len(pending.writes) > 0 && pending.verifierOffset.Load() == s.verifierOffset.Load()
}

func (s *sequencer) collectOverdue(now time.Time, hasNewLeader bool) (due, expired []*pendingSubmission) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for sequence, pending := range s.pending {
		if age := now.Sub(pending.submitTime); age > getRequestTimeout(len(pending.encoded)) {
			delete(s.pending, sequence)
			expired = append(expired, pending)
		} else if hasNewLeader || now.After(pending.resendTime) && !s.isProbablyQueued(pending, age) {
			pending.resendTime = now.Add(max(age, resendTimeout) + getTransferTime(len(pending.encoded)))
			due = append(due, pending)
		}
	}
	slices.SortFunc(due, func(a, b *pendingSubmission) int { return a.submitTime.Compare(b.submitTime) })
	return due, expired
}

// isProbablyQueued reports whether pending has writes and is not much older than the last
// writes were when they were applied. A copy would only add to the queue that delays it.
func (s *sequencer) isProbablyQueued(pending *pendingSubmission, age time.Duration) bool {
	return len(pending.writes) > 0 && age < min(2*s.writeLatency, requestTimeout*3/4)
}

// verifySubmissions is the second signature check of other replicas' writes.
func (s *sequencer) verifySubmissions() {
	group := s.unverified.Take()
	var writes []*protocol.Write
	decoded, errs := make([]submission, len(group)), make([]error, len(group))
	for index, encoded := range group {
		s.queuedBytes.Add(-int64(len(encoded)))
		errs[index] = decoded[index].decode(encoded)
		for position := range decoded[index].Writes {
			writes = append(writes, &decoded[index].Writes[position].Write)
		}
	}
	isValid := directory.VerifySignatures(s.replica.log, writes)
	for index, encoded := range group {
		count := len(decoded[index].Writes)
		if errs[index] == nil && !slices.Contains(isValid[:count], false) {
			s.sendToLeader(encoded)
		} else {
			s.replica.node.Logger.Error("a replica submitted corrupt data or an invalid signature", "origin", decoded[index].Origin, "error", errs[index])
		}
		isValid = isValid[count:]
	}
}

// proposeBatches makes one Raft entry of the submissions that the window admits, or several if they are large, and returns their size.
func (s *sequencer) proposeBatches() (totalBytes int) {
	if state := s.replica.cluster.GetState(); state.Term != s.windowState.Term || state.Leader != s.windowState.Leader {
		s.windowState = *state
		s.queuedBytes.Add(-int64(s.window.reset()))
	}
	now := time.Now()
	group, droppedBytes := s.window.admit(now, s.unproposed.Take())
	for len(group) > 0 {
		count, byteCount := 1, len(group[0])
		for ; count < min(len(group), maxBatchSubmissions) && byteCount+len(group[count]) <= maxBatchBytes; count++ {
			byteCount += len(group[count])
		}
		next := batch{TimestampMillis: uint64(max(0, now.UnixMilli())), Submissions: group[:count]}
		s.replica.cluster.Propose(wire.Append(make([]byte, 0, byteCount+16+4*count), &next))
		group, totalBytes = group[count:], totalBytes+byteCount
	}
	s.queuedBytes.Add(-int64(totalBytes + droppedBytes))
	return totalBytes
}

// failSubmission refuses the requests of pending.
func (r *replica) failSubmission(pending *pendingSubmission, err error) {
	for _, read := range pending.reads {
		read.call.Fail(err)
	}
	for _, write := range pending.writes {
		write.call.Fail(err)
	}
	r.metrics.unavailable.Add(float64(len(pending.reads) + len(pending.writes)))
	r.releaseSubmission(pending)
}

// releaseSubmission returns what the requests of pending hold of the admission limits.
func (r *replica) releaseSubmission(pending *pendingSubmission) {
	var keyCount, writeBytes int64
	for _, read := range pending.reads {
		keyCount += int64(len(read.request.Queries))
	}
	for _, write := range pending.writes {
		writeBytes += write.cost
	}
	r.pendingKeys.Add(-keyCount)
	r.pendingWriteBytes.Add(-writeBytes)
	for _, buffer := range pending.buffers {
		r.releaseBuffer(buffer)
	}
}
