package sequencing

import (
	"encoding/binary"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RoundNumberBytes is the size of a message on RouteCollect and RouteCollected.
const RoundNumberBytes = 8

// Wait says what ends the pause after a Step.
type Wait uint8

// Kinds of pauses. An earlier call of NextStep is harmless.
const (
	// WaitNone is no pause.
	WaitNone Wait = iota
	// WaitForDeadline ends at Step.Deadline.
	WaitForDeadline
	// WaitForPeers ends at Step.Deadline or with Effects.IsStepDue.
	WaitForPeers
	// WaitForWork ends with an admitted request or with Effects.IsStepDue.
	WaitForWork
)

// Step is what the owner does, in the order of the fields, before it calls NextStep again.
type Step struct {
	IsRoundStart bool
	// Unverified goes to VerifySubmissions.
	Unverified [][]byte
	// SubmitsWrites and SubmitsReads ask for a Submit of the admitted requests of that kind.
	SubmitsWrites, SubmitsReads bool
	Wait                        Wait
	Deadline                    time.Duration
}

type phase uint8

const (
	phaseIdle phase = iota
	// Phases of a leader.
	phaseRequest
	phaseCollect
	phasePropose
	phasePause
	// Phases of any other replica.
	phaseRespond
	phaseAwaitRequest
)

// round aligns the submissions of all replicas with the leader's batches,
// so that a request waits for one tick interval and not for two in a row. In a
// round, the leader collects every replica's submissions and proposes them.
// Only latency depends on rounds: a replica that is not asked submits by itself.
type round struct {
	phase               phase
	startTime, deadline time.Duration

	number uint64
	// awaited are the peers that the round waits for: those that answered the previous one before its end.
	// A shorter wait would make each submission that just misses it wait for a whole round.
	awaited, responsive map[protocol.PublicKey]bool
	// active are the peers that have answered any round during this one. peerCount is their number in the previous one.
	active    map[protocol.PublicKey]bool
	peerCount int

	// requested answers the latest RouteCollect, until a round takes it as its response.
	requested, response Message
}

// NextStep advances the round. timestampMillis is the wall clock, on which no decision
// depends. hasRequests says that the owner has admitted requests that it has not submitted.
func (c *Core[Requests]) NextStep(now time.Duration, timestampMillis uint64, hasRequests bool) Step {
	r, s, interval := &c.round, &c.submissions, c.config.TickInterval
	for c.now = now; ; {
		isRequested := r.requested.Route != ""
		switch r.phase {
		case phaseIdle:
			if !hasRequests && !isRequested && len(s.unverified)+len(s.unproposed) == 0 {
				return Step{Wait: WaitForWork}
			}
			return c.startRound()
		case phaseRequest:
			c.requestSubmissions()
			r.phase, r.deadline = phaseCollect, max(r.startTime+interval, now+interval/2)
		case phaseCollect:
			if len(r.awaited) > 0 && now < r.deadline {
				return Step{Wait: WaitForPeers, Deadline: r.deadline}
			}
			// Reads need no signature check, so those that arrived meanwhile join this batch.
			r.phase = phasePropose
			return Step{Unverified: c.takeUnverified(), SubmitsReads: true}
		case phasePropose:
			if r.phase = phaseIdle; c.proposeBatches(timestampMillis) {
				r.phase, r.deadline = phasePause, r.startTime+interval
			}
		case phasePause:
			if now < r.deadline {
				return Step{Wait: WaitForDeadline, Deadline: r.deadline}
			}
			c.recordLeaderRound()
			return c.startRound()
		case phaseRespond:
			c.proposeBatches(timestampMillis) // Raft drops what peers sent to a former leader, and they send it again.
			c.send(r.response.To, r.response.Route, r.response.Data)
			r.phase, r.deadline = phaseAwaitRequest, r.startTime+interval*5/4
		case phaseAwaitRequest:
			if !isRequested && now < r.deadline {
				return Step{Wait: WaitForPeers, Deadline: r.deadline}
			}
			r.phase = phaseIdle
		}
	}
}

func (c *Core[Requests]) startRound() Step {
	r := &c.round
	if r.startTime, r.response, r.requested = c.now, r.requested, (Message{}); c.isLeader() {
		// This replica's writes return from their second check before the verifier's RouteCollected.
		r.phase = phaseRequest
		return Step{IsRoundStart: true, SubmitsWrites: true}
	}
	r.phase = phaseRespond
	return Step{IsRoundStart: true, Unverified: c.takeUnverified(), SubmitsWrites: true, SubmitsReads: true}
}

func (c *Core[Requests]) takeUnverified() (taken [][]byte) {
	taken, c.submissions.unverified = c.submissions.unverified, nil
	for _, encoded := range taken {
		c.submissions.queuedBytes -= len(encoded)
	}
	return taken
}

func (c *Core[Requests]) requestSubmissions() {
	r := &c.round
	r.number++
	r.awaited, r.responsive = r.responsive, r.awaited
	r.peerCount = len(r.active)
	clear(r.responsive)
	clear(r.active)
	number := binary.BigEndian.AppendUint64(nil, r.number)
	for _, key := range c.peers {
		c.send(key, RouteCollect, number)
	}
}

func (c *Core[Requests]) receiveCollect(leader protocol.PublicKey, number []byte) {
	c.round.requested, c.effects.IsStepDue = Message{To: leader, Route: RouteCollected, Data: number}, true
}

func (c *Core[Requests]) receiveCollected(peer protocol.PublicKey, number []byte) {
	r := &c.round
	if r.active[peer] = true; len(number) != RoundNumberBytes || binary.BigEndian.Uint64(number) != r.number {
		return
	}
	if r.responsive[peer] = true; r.awaited[peer] {
		if delete(r.awaited, peer); len(r.awaited) == 0 && r.phase == phaseCollect {
			c.effects.IsStepDue = true
		}
	}
}

// proposeBatches makes one proposal of the submissions that the window admits, or
// several if they are large. It reports whether there were any, or any still wait.
func (c *Core[Requests]) proposeBatches(timestampMillis uint64) (isBusy bool) {
	s := &c.submissions
	if !c.Recovery.GetStatus().IsCurrent {
		// A batch would fork an outdated log. The origins send their submissions again.
		for _, encoded := range s.unproposed {
			s.queuedBytes -= len(encoded)
		}
		s.unproposed = nil
	}
	group, droppedBytes := c.window.admit(c.now, timestampMillis, s.unproposed, &c.pacer)
	s.unproposed, s.queuedBytes, isBusy = nil, s.queuedBytes-droppedBytes, len(group)+len(c.window.waiting) > 0
	for len(group) > 0 {
		count, byteCount := 1, len(group[0])
		for ; count < min(len(group), maxBatchSubmissions) && byteCount+len(group[count]) <= maxBatchBytes; count++ {
			byteCount += len(group[count])
		}
		next := encodedBatch{TimestampMillis: timestampMillis, Submissions: group[:count]}
		c.effects.Proposals = append(c.effects.Proposals, wire.Append(make([]byte, 0, byteCount+16+4*count), &next))
		group, s.queuedBytes, c.load.byteCount = group[count:], s.queuedBytes-byteCount, c.load.byteCount+byteCount
	}
	return isBusy
}
