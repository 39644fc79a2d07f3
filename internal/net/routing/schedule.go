package routing

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxBusyWait bounds the wait for a node that is slow but answers other calls.
	// Hedging such calls at once would multiply the load of an overloaded cluster.
	maxBusyWait = 1500 * time.Millisecond
	// minTransferTime is how long progress defers the hedge of a call to the auditors. A faulty one can send padding at any rate.
	minTransferTime = time.Second
	minBackoff      = 25 * time.Millisecond
	maxBackoff      = time.Second
	// maxHedgeToAllDelay keeps a provider that inflates the round trip, together with one faulty aggregator, from delaying its conviction.
	maxHedgeToAllDelay = 500 * time.Millisecond
	// maxHeaderBytes exceeds the header of a request, which the transport sends at most twice in one attempt.
	maxHeaderBytes = 512
	// maxOverloadWait is how long a replica that refuses with a retry time keeps its client from dialing another.
	maxOverloadWait = 4 * time.Second
	// refusalTimeout is how long a call goes on with the remaining nodes after most have refused it.
	refusalTimeout = 2 * time.Second
)

// target is one node of a call. Its times are uptimes.
type target struct {
	node *Node
	// isFinished says that the node has succeeded or refused, and isLate that its running attempt needs a replacement.
	wasStarted, isRunning, isLate, isFinished bool
	// isSecondAttempt says that the node has another target, whose connection may be dead.
	isSecondAttempt bool
	err             error
	retryAt         time.Duration
	// sentAt and progressAt are the times of the attempt's first and latest bytes, or else of its start.
	sentAt, progressAt time.Duration
	byteCount          int
}

func (t *target) start(now time.Duration) {
	*t = target{node: t.node, wasStarted: true, isRunning: true, sentAt: now, progressAt: now}
}

func (t *target) recordProgress(byteCount int, now time.Duration) {
	if t.byteCount == 0 {
		t.sentAt = now
	}
	t.byteCount, t.progressAt = t.byteCount+byteCount, now
}

// schedule decides when each node of one call is tried.
type schedule struct {
	replicas                                            *replicaCall // may be nil
	roundTrip                                           *RoundTrip
	neededCount, witnessCount                           int
	hold, minHedgeDelay, maxHedgeDelay, fixedHedgeDelay time.Duration
	hedgesToAll, replacesSlowNodes, canEndEarly         bool
	isSameParty                                         func(*Node) bool // may be nil

	targets                                   []*target
	successCount, refusalCount, overloadCount int
	secondAttemptCount                        int
	// hasRetryTime says that a refusal for overload has named a retry time.
	hasRetryTime bool
	lastErr      error
	// No attempt starts before pausedUntil, and none at an unconnected node before firstDialAt. At slowAt, the first attempts that still run are slow.
	startedAt, firstOverloadAt, pausedUntil, firstDialAt, slowAt, lastRefusalAt time.Duration
}

// plan is the next action of a call: to fail with err, to start target, or else to wait until wakeAt.
type plan struct {
	err    error
	target *target
	// isHedge says that another attempt is running.
	isHedge bool
	wakeAt  time.Duration
}

// planNext keeps as many attempts running and not late as results are missing.
func (s *schedule) planNext(now time.Duration) plan {
	next, timelyCount, transferCount := plan{wakeAt: never}, 0, 0
	for index, running := range s.targets {
		if s.isTransferring(running, now) {
			transferCount, next.wakeAt = transferCount+1, min(next.wakeAt, s.getStallTime(running))
		}
		if next.isHedge = next.isHedge || running.isRunning; !running.isRunning || running.isLate {
			continue
		}
		if lateAt := s.updateLateness(running, index < s.neededCount, now); !running.isLate {
			timelyCount, next.wakeAt = timelyCount+1, min(next.wakeAt, lateAt)
			if running.byteCount == 0 && s.fixedHedgeDelay == 0 { // Its first byte may bring lateAt forward.
				next.wakeAt = min(next.wakeAt, now+s.roundTrip.getHedgeDelay())
			}
		}
	}
	missingCount := max(s.neededCount-s.successCount, 1)
	if remainingCount := len(s.targets) - s.successCount - s.refusalCount; remainingCount == 0 || (remainingCount < missingCount && !s.canEndEarly) {
		return plan{err: s.selectError()}
	}
	if timelyCount >= missingCount && !s.isHedgingToAll() {
		return next
	}
	candidate, startAt, awaitsBudget := s.selectCandidate(now, next.isHedge)
	if awaitsBudget {
		next.wakeAt = min(next.wakeAt, now+budgetPollInterval)
	}
	if s.witnessCount > 0 && s.successCount+s.refusalCount == 0 && slices.Index(s.targets, candidate) >= s.witnessCount {
		startAt = max(startAt, s.startedAt+maxBusyWait)
	}
	if s.refusalCount > (len(s.targets)-s.secondAttemptCount)/2 && timelyCount+transferCount == 0 && !awaitsBudget && (candidate == nil || candidate.wasStarted) {
		if next.wakeAt = min(next.wakeAt, s.lastRefusalAt+refusalTimeout); now >= next.wakeAt {
			return plan{err: s.selectError()}
		}
	}
	if startAt <= now {
		next.target = candidate
	} else {
		next.wakeAt = min(next.wakeAt, startAt)
	}
	return next
}

// addSecondAttempts adds another target for each node whose attempt is late, because that may be on a dead connection.
// It only closes the idle connections if the request is large, and does nothing in an overload or once a response is arriving.
func (s *schedule) addSecondAttempts(requestBytes int, now time.Duration) {
	if s.overloadCount > 0 || slices.ContainsFunc(s.targets, func(t *target) bool { return t.isRunning && t.byteCount > 2*(requestBytes+maxHeaderBytes) }) {
		return
	}
	for _, first := range s.targets {
		if !first.isRunning || !first.isLate {
			continue
		}
		if requestBytes > maxSmallTransferBytes {
			first.node.CloseIfSilent(now - first.sentAt)
			continue
		}
		s.targets = append(s.targets, &target{node: first.node, isSecondAttempt: true})
		s.secondAttemptCount++
	}
}

func (s *schedule) countBytes() (byteCount int) {
	for _, attempted := range s.targets {
		byteCount += attempted.byteCount
	}
	return byteCount
}

func (s *schedule) isHedgingToAll() bool {
	return s.hedgesToAll && len(s.targets) > s.neededCount && s.targets[s.neededCount].wasStarted
}

// isRunningAtWitnesses reports whether the running attempts are known to include one at an honest node.
func (s *schedule) isRunningAtWitnesses() bool {
	runningCount := 0
	for _, attempted := range s.targets {
		if attempted.isRunning {
			runningCount++
		}
	}
	return s.witnessCount > 0 && runningCount >= s.witnessCount
}

// getDelay returns how long running may move no byte.
func (s *schedule) getDelay(running *target) time.Duration {
	roundTrip, _ := s.roundTrip.Get()
	margin := s.roundTrip.getHedgeDelay() - roundTrip
	if s.replicas == nil { // The provider can inflate the estimate, so that one silent auditor would hold the call.
		roundTrip = min(roundTrip, initialRoundTrip)
	}
	delay := max(roundTrip+margin, s.minHedgeDelay) + s.hold
	if running.byteCount == 0 { // The delay has one round trip of the handshakes.
		delay += (handshakeRoundTrips - 1) * roundTrip
	}
	return delay
}

// getStallTime returns when running has paused or is too slow, unless it makes progress.
func (s *schedule) getStallTime(running *target) time.Duration {
	return s.getDelay(running) + min(running.progressAt+getDrainTime(running.byteCount), running.sentAt+time.Duration(running.byteCount)*maxTimePerByte)
}

// isTransferring reports whether attempted is moving a large message. It may be late, but only by its age, and its node may be the only one with the answer.
func (s *schedule) isTransferring(attempted *target, now time.Duration) bool {
	return s.replicas == nil && s.fixedHedgeDelay == 0 && attempted.isRunning && attempted.byteCount > maxSmallTransferBytes && now < s.getStallTime(attempted)
}

// isPartyTransferring reports whether node is of the party of isSameParty, and a node of that is transferring.
func (s *schedule) isPartyTransferring(node *Node, now time.Duration) bool {
	return s.isSameParty != nil && s.isSameParty(node) &&
		slices.ContainsFunc(s.targets, func(other *target) bool { return s.isSameParty(other.node) && s.isTransferring(other, now) })
}

// updateLateness returns when running is late unless it makes progress, and marks it and its node if that time has come.
func (s *schedule) updateLateness(running *target, isInitial bool, now time.Duration) (lateAt time.Duration) {
	if s.fixedHedgeDelay > 0 {
		lateAt = running.sentAt + s.fixedHedgeDelay
		if running.isLate = now >= lateAt; running.isLate {
			running.node.MarkSlow()
		}
		return lateAt
	}
	lateAt = s.getStallTime(running)
	if s.replicas == nil && !s.isRunningAtWitnesses() { // The delays double, so that a slow link carries few copies.
		lateAt = min(lateAt, running.sentAt+s.getDelay(running)+max(minTransferTime, running.sentAt-s.startedAt))
	}
	if s.maxHedgeDelay > 0 { // It also applies to a node that keeps sending bytes.
		lateAt = min(lateAt, running.sentAt+s.maxHedgeDelay)
	}
	silentAt := time.Duration(running.node.answeredAt.Load()) + minHedgeMargin
	if s.hedgesToAll {
		lateAt = min(lateAt, s.startedAt+maxHedgeToAllDelay)
	} else {
		lateAt = max(lateAt, min(silentAt, running.sentAt+maxBusyWait))
	}
	if isInitial {
		if lateAt = min(lateAt, s.slowAt); now >= s.slowAt {
			running.node.MarkSlow()
		}
	}
	if running.isLate = now >= lateAt; running.isLate && now >= silentAt && (s.hold == 0 || s.hedgesToAll) {
		running.node.suspend()
	}
	return lateAt
}

// selectCandidate returns the node that may start first, and when. Of those that may start now, one that was not tried comes first.
func (s *schedule) selectCandidate(now time.Duration, isHedge bool) (candidate *target, startAt time.Duration, awaitsBudget bool) {
	startAt = never
	for _, idle := range s.targets {
		if idle.isRunning || idle.isFinished || s.isPartyTransferring(idle.node, now) {
			continue
		}
		dialAt := s.replicas.getDialTime(idle, now, isHedge, false)
		awaitsBudget = awaitsBudget || dialAt > 0 && !idle.wasStarted
		if !idle.wasStarted && now < s.firstDialAt && idle.node.needsDial(now) {
			dialAt = max(dialAt, s.firstDialAt)
		}
		if idleStartAt := max(idle.retryAt, dialAt); idleStartAt < startAt {
			candidate, startAt = idle, idleStartAt
		}
	}
	// The budget already spaces the dials. With the pauses between them too, a call would time out before it reached the last replica.
	if s.replicas != nil && !s.hasRetryTime && candidate != nil && !candidate.wasStarted && candidate.node.needsDial(now) {
		return candidate, startAt, awaitsBudget
	}
	return candidate, max(startAt, s.pausedUntil), awaitsBudget
}

func (s *schedule) recordOutcome(finished *target, err error, now time.Duration) {
	elapsed := now - s.startedAt
	finished.isRunning, finished.err = false, err
	// A key mismatch explains a failed call better than a node that is down.
	if getErrorCode(err) != protocol.CodeUnavailable || !errors.Is(s.lastErr, transport.ErrKeyMismatch) {
		s.lastErr = cmp.Or(err, s.lastErr)
	}
	switch {
	case err == nil:
		if finished.isFinished = true; finished.isLate && s.replicas != nil {
			s.replicas.balancer.recordSlowAnswer(now)
		}
		if s.successCount++; s.replacesSlowNodes && s.successCount > s.neededCount/2 {
			s.slowAt = min(s.slowAt, now+2*max(elapsed, s.roundTrip.getHedgeDelay()))
		}
	case isFinal(err):
		finished.isFinished, s.lastRefusalAt = true, now
		s.refusalCount++
	case getErrorCode(err) == protocol.CodeOverloaded:
		s.recordOverload(finished, now)
	case s.neededCount > 1:
		finished.retryAt = now + computeBackoff(8*elapsed) // Without a quorum, every client repeats such calls until their timeout.
	default:
		finished.retryAt = now + computeBackoff(elapsed/4) // An outage may end at any time, whereas retries prolong an overload.
	}
	if retryAfter := getRetryAfter(err); retryAfter > 0 {
		finished.retryAt = max(finished.retryAt, now+retryAfter+rand.N(retryAfter/2+1))
	}
}

// recordOverload lets one other node be tried at once. After that the whole call backs off, so the nodes' number does not multiply the overload.
// A refusal with a retry time comes from a live node and not from a proxy's rate limit, so that other node must already be connected.
func (s *schedule) recordOverload(refused *target, now time.Duration) {
	if s.overloadCount++; s.overloadCount == 1 {
		s.firstOverloadAt = now
	}
	if refused.retryAt = now + computeBackoff(now-s.firstOverloadAt); s.overloadCount > 1 {
		s.pausedUntil = max(refused.retryAt, now+getRetryAfter(refused.err))
	}
	switch hasRetryTime := getRetryAfter(refused.err) > 0; {
	case hasRetryTime && s.replicas != nil:
		s.firstDialAt, s.hasRetryTime = s.firstOverloadAt+maxOverloadWait, true
	case s.neededCount == 1 && !s.hedgesToAll && (hasRetryTime || s.overloadCount > 1):
		s.firstDialAt = max(s.firstDialAt, s.firstOverloadAt+min(maxBackoff, cmp.Or(s.maxHedgeDelay, s.fixedHedgeDelay, never)))
	}
}

func computeBackoff(base time.Duration) time.Duration {
	backoff := min(max(base, minBackoff), maxBackoff)
	return backoff/2 + rand.N(backoff)
}

// selectError returns the refusal with the most frequent status, so that one misconfigured proxy does not decide the call's error.
func (s *schedule) selectError() error {
	selected, selectedCount, counts := cmp.Or(s.lastErr, errNoNodeLeft), 0, map[protocol.ErrorCode]int{}
	for _, refused := range s.targets {
		if code := getErrorCode(refused.err); refused.isFinished && refused.err != nil {
			if counts[code]++; counts[code] > selectedCount {
				selected, selectedCount = refused.err, counts[code]
			}
		}
	}
	return selected
}
