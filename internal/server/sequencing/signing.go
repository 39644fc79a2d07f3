package sequencing

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxUnagreedTicks = 4096
	// reportInterval is how often a voter sends its latest root to every member.
	reportInterval = 100 * time.Millisecond
)

// ErrDiverged says that most voters, and at least two, agree on another root than this replica has computed.
var ErrDiverged = errors.New("this replica's log differs from that of two others")

// Errors of Status.CheckExport.
var (
	// ErrUnagreed says that the importer must sequence the retained batches after Status.AgreedSize again.
	ErrUnagreed = errors.New("no quorum has agreed on this replica's root")
	// ErrDisputed says that it must sequence all of them again.
	ErrDisputed = protocol.Errorf(protocol.CodeConflict, "another replica disputes this replica's root")
)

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

type peerReport struct {
	peer protocol.PublicKey
	head protocol.TreeHead
}

// AppliedTick is a batch that waits for another replica's root.
type AppliedTick[Requests any] struct {
	// Submissions are those of this replica in the batch.
	Submissions []*Pending[Requests]

	rootReport
	applyTime, timeout time.Duration
}

// agreement compares this replica's heads with those of its peers.
type agreement[Requests any] struct {
	ticks   []*AppliedTick[Requests]
	reports map[uint64][]peerReport
	latest  rootReport
	// reportedIndex is the highest Raft index in any peer's report.
	reportedIndex uint64
	// disputeTime is when Status.IsDisputed became true.
	disputeTime time.Duration
	// activePeer last reported the newest root.
	activePeer     protocol.PublicKey
	nextReportTime time.Duration
}

// RecordBatch takes the committed batch at a Raft index, and the head of the log after it.
// The owner prepares the responses of the tick's submissions, and then calls AddTick.
func (c *Core[Requests]) RecordBatch(now time.Duration, index uint64, batch *Batch, head protocol.TreeHead) *AppliedTick[Requests] {
	c.now = now
	c.window.release(batch.TimestampMillis)
	c.pacer.addBatch(head.Size, batch.byteCount)
	tick := &AppliedTick[Requests]{rootReport: rootReport{index, head}, applyTime: now, timeout: GetRequestTimeout(batch.byteCount)}
	for _, part := range batch.parts {
		if pending := c.submissions.pending[part.Sequence]; pending != nil && part.Origin == c.config.Key {
			if delete(c.submissions.pending, part.Sequence); hasWrites(pending.encoded) {
				c.submissions.writeLatency = now - pending.SubmitTime
			}
			pending.FirstWrite, pending.ReadsRootIndex, pending.encoded = part.firstWrite, part.readsRootIndex, nil
			tick.Submissions = append(tick.Submissions, pending)
		}
	}
	// The leader reports to every member, and another voter to the leader and the read replicas. The periodic report covers a faulty leader.
	// Among more than three voters, the leader's report alone makes no majority.
	if c.isLeader() || c.getRootQuorum() > 2 {
		c.sendReport(tick.rootReport, c.members...)
	} else {
		c.sendReport(tick.rootReport, c.cluster.Leader)
		c.sendReport(tick.rootReport, c.cluster.Membership.ReadReplicas...)
	}
	return tick
}

// AddTick takes the results of RecordBatch in order.
func (c *Core[Requests]) AddTick(now time.Duration, tick *AppliedTick[Requests]) {
	a := &c.agreement
	if c.now, a.latest, a.ticks = now, tick.rootReport, append(a.ticks, tick); len(a.ticks) > maxUnagreedTicks {
		c.failTick(a.ticks[0], ErrTimeout)
		a.ticks = a.ticks[1:]
	}
	c.compareReports(len(a.ticks) - 1)
}

// sendReport does nothing on a read replica, which only receives reports.
func (c *Core[Requests]) sendReport(report rootReport, recipients ...protocol.PublicKey) {
	if !c.isVoter() {
		return
	}
	encoded := wire.Encode(&report)
	for _, key := range recipients {
		c.send(key, RouteRoot, encoded)
	}
}

// repeatReport sends the periodic report, and fails the requests of expired ticks.
func (c *Core[Requests]) repeatReport() {
	a := &c.agreement
	if c.now < a.nextReportTime {
		return
	}
	a.nextReportTime = c.now + reportInterval
	c.sendReport(a.latest, c.members...)
	for _, tick := range a.ticks {
		if c.now > tick.applyTime+tick.timeout {
			c.failTick(tick, ErrTimeout)
		}
	}
}

func (c *Core[Requests]) receiveReport(peer protocol.PublicKey, data []byte) {
	a := &c.agreement
	var report rootReport
	if wire.Decode(data, &report) != nil {
		return
	}
	c.availability.reportTicks[peer] = c.availability.tickCount
	if report.index >= a.reportedIndex {
		a.reportedIndex, a.activePeer = report.index, peer
	}
	isRepeated := slices.ContainsFunc(a.reports[report.index], func(other peerReport) bool { return other.peer == peer })
	if report.index <= c.status.AgreedIndex || (isRepeated && !c.status.IsDisputed) {
		return
	}
	if len(a.reports) >= maxUnagreedTicks {
		clear(a.reports) // This replica is far behind. A later report covers all earlier batches.
	}
	if !isRepeated {
		a.reports[report.index] = append(a.reports[report.index], peerReport{peer, report.head})
	}
	if position := slices.IndexFunc(a.ticks, func(tick *AppliedTick[Requests]) bool { return tick.index == report.index }); position >= 0 {
		c.compareReports(position)
	}
}

// getRootQuorum returns the number of voters that must have computed a head before it is signed, or outvotes another.
func (c *Core[Requests]) getRootQuorum() int { return max(2, len(c.cluster.Membership.Voters)/2+1) }

func countReports(reports []peerReport, matches func(peerReport) bool) (count int) {
	for _, report := range reports {
		if matches(report) {
			count++
		}
	}
	return count
}

// compareReports releases up to the tick at position if a quorum has this replica's head, and fails if one agrees on another head.
// Only voters count, so that any two quorums intersect.
func (c *Core[Requests]) compareReports(position int) {
	own := c.agreement.ticks[position].rootReport
	reports := slices.DeleteFunc(append(slices.Clip(c.agreement.reports[own.index]), peerReport{c.config.Key, own.head}), func(report peerReport) bool {
		return !slices.Contains(c.cluster.Membership.Voters, report.peer)
	})
	if c.err != nil {
		return
	}
	if countReports(reports, func(report peerReport) bool { return report.head == own.head }) >= c.getRootQuorum() {
		c.releaseAgreedTicks(position)
		return
	}
	for _, report := range reports {
		if own.head == report.head {
			continue
		}
		if c.hasLeadersHistory() && countReports(reports, func(other peerReport) bool { return other.head == report.head }) >= c.getRootQuorum() {
			c.err = fmt.Errorf("%w: at Raft index %d it computed size %d and root %s, but they computed size %d and root %s",
				ErrDiverged, own.index, own.head.Size, own.head.Root, report.head.Size, report.head.Root)
		} else if !c.status.IsDisputed {
			c.status.IsDisputed, c.agreement.disputeTime = true, c.now
			c.effects.Warnings.Addf("replica %s computed another root at Raft index %d; waiting for a third", report.peer, own.index)
		}
	}
}

// hasLeadersHistory reports whether the store's batches are those of the current leader. A restore of the voters repeats Raft
// indexes with other batches, so another root at the same index would prove no corruption.
func (c *Core[Requests]) hasLeadersHistory() bool {
	return c.cluster.HasAppliedTerm && !c.cluster.Leader.IsZero() && !c.cluster.IsAbandoned
}

// releaseAgreedTicks releases the ticks up to position, whose head a peer has computed too.
func (c *Core[Requests]) releaseAgreedTicks(position int) {
	a := &c.agreement
	last := a.ticks[position]
	c.status.AgreedIndex, c.status.AgreedSize, c.status.IsDisputed = last.index, last.head.Size, false
	maps.DeleteFunc(a.reports, func(index uint64, _ []peerReport) bool { return index <= last.index })
	if last.head.Size < c.Recovery.GetStatus().RequiredSize {
		return // A faster replica's commitment is on the ledger. These ticks wait until a head that reaches it is agreed.
	}
	for _, tick := range a.ticks[:position] {
		if len(tick.Submissions) == 0 {
			continue
		}
		// The peer's report covers this head only as a prefix of the agreed log.
		if c.isPrefix(tick.head, last.head) {
			c.releaseTick(tick)
		} else {
			c.failTick(tick, protocol.Errorf(protocol.CodeUnavailable, "no second replica agrees on the root at size %d", tick.head.Size))
		}
	}
	c.releaseTick(last)
	a.ticks = slices.Delete(a.ticks, 0, position+1)
}

// isPrefix reports whether the log's hashes prove that head extends prefix.
func (c *Core[Requests]) isPrefix(prefix, head protocol.TreeHead) bool {
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(head.Size, prefix.Size), c.config.Log.ReadNode)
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

// releaseTick is the only function that lets a head be proposed or signed. tick's head is the agreed one or a prefix of it.
func (c *Core[Requests]) releaseTick(tick *AppliedTick[Requests]) {
	if reason := c.findSigningRefusal(c.status.AgreedSize); reason != "" {
		c.failTick(tick, protocol.Errorf(protocol.CodeUnavailable, "%s", reason))
		return
	}
	c.status.Head = tick.head
	c.effects.Agreed = append(c.effects.Agreed, AgreedTick[Requests]{tick.head, tick.timeout, tick.Submissions})
}

// findSigningRefusal returns why the replica must not sign a log of the given size, or "".
func (c *Core[Requests]) findSigningRefusal(size uint64) string {
	if c.cluster.IsRecovering || c.cluster.IsAbandoned {
		return cmp.Or(c.cluster.RecoveryRefusal, "recovering from a majority of the other voters with the leader, or from all voters")
	}
	return c.Recovery.FindRefusal(size)
}

func (c *Core[Requests]) failTick(tick *AppliedTick[Requests], err error) {
	c.fail(err, tick.Submissions...)
	tick.Submissions = nil
}

// CheckExport decides whether the store's state at size may be copied to a replica that has waited for the given time.
// A copy of a corrupt store would agree with its roots, so the error is ErrUnagreed or ErrDisputed unless a quorum has agreed.
func (s *Status) CheckExport(size uint64, waited time.Duration) (isDecided bool, err error) {
	switch {
	case s.AgreedSize >= size:
		return true, nil
	case waited <= RequestTimeout:
		return false, nil
	case s.IsDisputed:
		return true, ErrDisputed
	}
	return true, ErrUnagreed
}
