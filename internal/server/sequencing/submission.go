package sequencing

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// RequestTimeout bounds each of two waits: for the commit, and for a second replica's root.
	RequestTimeout = 2 * time.Second
	resendTimeout  = 300 * time.Millisecond
	// transferBytesPerSecond extends the timeouts for large data, which crosses the network up to three times.
	transferBytesPerSecond   = 1 << 20
	minVerifyingReadReplicas = 3
	maxQueuedBytes           = 128 << 20
	// MaxInlineWrites signatures take about a millisecond. The owner verifies more beside the rounds.
	MaxInlineWrites = 40
)

// ErrTimeout is the failure of a submission after RequestTimeout.
var ErrTimeout = protocol.Errorf(protocol.CodeUnavailable, "the cluster did not commit the request and agree on its root in time; a write may still be applied")

// Pending is a submission of this replica with the requests that wait for it.
type Pending[Requests any] struct {
	Requests   Requests
	SubmitTime time.Duration
	// RecordBatch sets FirstWrite and ReadsRootIndex to the submission's positions in Batch.Writes and Batch.ReadsTree.
	FirstWrite, ReadsRootIndex int

	encoded    []byte
	resendTime time.Duration
	// verifier and verifierOffset are those of the last send of writes.
	verifier       protocol.PublicKey
	verifierOffset uint64
}

// submissions are on their way into the Raft log. One may be committed
// twice: the first copy answers its requests, and the writes of the second conflict.
type submissions[Requests any] struct {
	nextSequence uint64
	pending      map[uint64]*Pending[Requests]
	// writeLatency is the time that the latest applied submission with writes took.
	writeLatency time.Duration
	// queueingExpiry is the end of Status.AreWritesQueued.
	queueingExpiry time.Duration
	// verifierOffset advances to another neighbor when writes are overdue.
	verifierOffset uint64

	// unverified and unproposed are encoded submissions of any replica.
	unverified, unproposed [][]byte
	// queuedBytes is the total in both and waiting in the proposal window.
	queuedBytes int
}

func getTransferTime(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / transferBytesPerSecond
}

// GetRequestTimeout returns RequestTimeout, extended for byteCount bytes of data.
func GetRequestTimeout(byteCount int) time.Duration {
	return RequestTimeout + getTransferTime(byteCount)
}

// Submit sends content, whose writes have valid signatures, toward the leader. It sets the header of content.
func (c *Core[Requests]) Submit(now time.Duration, requests Requests, content *Submission) {
	s := &c.submissions
	c.now, content.submissionHeader = now, submissionHeader{c.config.Key, s.nextSequence}
	s.nextSequence++
	encoded := content.Encode()
	s.pending[content.Sequence] = &Pending[Requests]{
		Requests: requests, SubmitTime: now, encoded: encoded, resendTime: now + resendTimeout + getTransferTime(len(encoded)),
	}
	c.sendSubmission(s.pending[content.Sequence])
}

// ReportUndelivered says that message could not be sent. The writes that its recipient has yet to verify go to another replica.
func (c *Core[Requests]) ReportUndelivered(now time.Duration, message Message) {
	for _, pending := range c.submissions.pending {
		if pending.verifier == message.To {
			pending.resendTime = min(pending.resendTime, now)
		}
	}
}

// sendSubmission passes writes to a second replica, and reads to the leader.
func (c *Core[Requests]) sendSubmission(pending *Pending[Requests]) {
	if !hasWrites(pending.encoded) {
		c.sendToLeader(pending.encoded)
	} else if verifier := c.selectVerifier(CountWrites(pending.encoded)); verifier != (protocol.PublicKey{}) {
		pending.verifier, pending.verifierOffset = verifier, c.submissions.verifierOffset
		c.send(verifier, RouteVerify, pending.encoded)
	}
}

// selectVerifier returns the replica for the second check of this one's writes. For few writes in a small cluster that is
// the leader, which saves a hop. Otherwise the leader is the busiest replica, so it is a neighbor by key order.
func (c *Core[Requests]) selectVerifier(writeCount int) protocol.PublicKey {
	switch {
	case len(c.cluster.Membership.ReadReplicas) >= minVerifyingReadReplicas, writeCount > MaxInlineWrites && len(c.members) > 2:
		neighbors := slices.DeleteFunc(slices.Clone(c.members), func(key protocol.PublicKey) bool { return key == c.cluster.Leader })
		slices.SortFunc(neighbors, replication.CompareKeys)
		position, _ := slices.BinarySearchFunc(neighbors, c.config.Key, replication.CompareKeys)
		return neighbors[(uint64(position)+c.submissions.verifierOffset)%uint64(len(neighbors))]
	case !c.isLeader():
		return c.cluster.Leader
	case c.agreement.activePeer != protocol.PublicKey{}:
		return c.agreement.activePeer
	}
	return c.peers[c.random.IntN(len(c.peers))]
}

func (c *Core[Requests]) sendToLeader(encoded []byte) {
	if c.isLeader() {
		c.enqueue(&c.submissions.unproposed, encoded)
	} else {
		c.send(c.cluster.Leader, RoutePropose, encoded)
	}
}

// enqueue drops encoded when the queues are full; its origin sends it again.
func (c *Core[Requests]) enqueue(queue *[][]byte, encoded []byte) {
	if c.submissions.queuedBytes < maxQueuedBytes {
		c.submissions.queuedBytes += len(encoded)
		*queue = append(*queue, encoded)
		c.effects.IsStepDue = c.effects.IsStepDue || c.round.phase == phaseIdle
	}
}

// resendSubmissions repeats pending submissions after a change of leader or a timeout, and expires old ones.
func (c *Core[Requests]) resendSubmissions(hasNewLeader bool) {
	s := &c.submissions
	for _, sequence := range slices.Sorted(maps.Keys(s.pending)) {
		pending := s.pending[sequence]
		age, isWrite := c.now-pending.SubmitTime, hasWrites(pending.encoded)
		if isWrite && age > GetRequestTimeout(len(pending.encoded))/4 {
			s.queueingExpiry = c.now + sheddingDuration
		}
		// A copy of writes that are not much older than the last applied ones would only add to the queue that delays them.
		isProbablyQueued := isWrite && age < min(2*s.writeLatency, RequestTimeout*3/4)
		if age > GetRequestTimeout(len(pending.encoded)) {
			delete(s.pending, sequence)
			c.fail(ErrTimeout, pending)
		} else if hasNewLeader || c.now > pending.resendTime && !isProbablyQueued {
			if !hasNewLeader && isWrite && pending.verifierOffset == s.verifierOffset {
				s.verifierOffset++
			}
			pending.resendTime = c.now + max(age, resendTimeout) + getTransferTime(len(pending.encoded))
			c.sendSubmission(pending)
			c.effects.ResendCount++
		}
	}
}

func (c *Core[Requests]) fail(err error, failed ...*Pending[Requests]) {
	for _, pending := range failed {
		c.effects.Failures = append(c.effects.Failures, Failure[Requests]{pending.Requests, err})
	}
}

// VerifySubmissions is the second signature check, of Step.Unverified. verify returns one result for each write.
// It uses no core, so it may run beside the core's events. The valid submissions go to AddVerified.
func VerifySubmissions(unverified [][]byte, verify func([]*protocol.Write) []bool) (valid [][]byte, errs []error) {
	var writes []*protocol.Write
	decoded := make([]*Submission, len(unverified))
	for index, encoded := range unverified {
		next := new(Submission)
		if err := next.decode(encoded); err != nil {
			errs = append(errs, err)
			continue
		}
		decoded[index] = next
		for position := range next.Writes {
			writes = append(writes, &next.Writes[position].Write)
		}
	}
	isValid := verify(writes)
	for index, next := range decoded {
		if next == nil {
			continue
		}
		if slices.Contains(isValid[:len(next.Writes)], false) {
			errs = append(errs, fmt.Errorf("submission of replica %s has a write with an invalid signature", next.Origin))
		} else {
			valid = append(valid, unverified[index])
		}
		isValid = isValid[len(next.Writes):]
	}
	return valid, errs
}

// AddVerified takes the valid submissions of VerifySubmissions.
func (c *Core[Requests]) AddVerified(valid [][]byte) {
	for _, encoded := range valid {
		c.sendToLeader(encoded)
	}
}
