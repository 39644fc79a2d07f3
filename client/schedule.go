package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// The schedule is in fractions of an epoch. The comments give the times for a 30 s epoch.
const (
	boundaryQueryDivisor = 16 // 1.9 s: from a session's first operation to the query, and the query's timeout
	fallbackDivisor      = 4  // 7.5 s: from the first operation to the attestation if the query fails, and between retries of either
	earlyDivisor         = 3  // 10 s: how much a boundary may be delayed before the client attests for it again
	maxSessionEpochs     = 2  // 60 s: how long a slow or halted ledger can postpone an attestation
)

// boundaryTime is the end of an epoch on this process's monotonic clock.
type boundaryTime struct {
	epoch uint64
	at    time.Time
	// configurationSequence is an unproven hint.
	configurationSequence uint64
}

// fetchBoundary returns the median answer of 2f+1 aggregators, which a faulty one cannot move past an honest one's.
func (l *auditedLog) fetchBoundary() (boundaryTime, error) {
	epochDuration := l.network.genesis.Ledger.EpochDuration()
	ctx, cancel := context.WithTimeout(l.network.ctx, epochDuration/boundaryQueryDivisor)
	defer cancel()
	nodes, seed := l.nodeSet.Load(), rand.Uint32()
	index := nodes.findConfiguration(l.epoch.Load())
	groupIndex := int(seed>>16) % len(nodes.groups[index])
	answers, err := hedgedCall[boundaryTime]{
		nodes: orderNodes(nodes.groups[index][groupIndex], seed), neededCount: nodes.configurations[index].AggregatorGroups[groupIndex].Quorum(),
		delay: min(hedgeDelay, epochDuration/boundaryQueryDivisor/4),
		attempt: func(ctx context.Context, aggregator *node) (boundaryTime, error) {
			var response protocol.EpochResponse
			err := aggregator.callWire(ctx, protocol.RouteEpoch, nil, &response)
			remaining := time.Duration(min(response.MillisToBoundary, uint64(epochDuration.Milliseconds()))) * time.Millisecond
			return boundaryTime{epoch: response.Epoch, at: time.Now().Add(remaining), configurationSequence: response.ConfigurationSequence}, err
		},
	}.run(ctx)
	if err != nil {
		return boundaryTime{}, err
	}
	slices.SortFunc(answers, func(a, b boundaryTime) int { return cmp.Compare(a.configurationSequence, b.configurationSequence) })
	if answers[len(answers)/2].configurationSequence > l.network.current.Load().nodeSet.Load().getSequence() {
		l.network.startRefresh()
	}
	slices.SortFunc(answers, func(a, b boundaryTime) int { return cmp.Or(cmp.Compare(a.epoch, b.epoch), a.at.Compare(b.at)) })
	median := answers[len(answers)/2]
	l.noteEpoch(median.epoch)
	l.lastBoundary.Store(&median)
	return median, nil
}

// findBoundary asks the aggregators for the next boundary. If they do not answer, a boundary of less than
// an epoch ago gives the earliest time of its successor, so that an overload does not multiply the attestations.
func (l *auditedLog) findBoundary() (boundaryTime, error) {
	epochDuration := l.network.genesis.Ledger.EpochDuration()
	boundary, err := l.boundary.start(epochDuration/boundaryQueryDivisor/2, l.fetchBoundary).wait(l.network.ctx)
	last := l.lastBoundary.Load()
	switch {
	case err == nil || last == nil || time.Since(last.at) > epochDuration:
		return boundary, err
	case time.Since(last.at) > 0:
		return boundaryTime{epoch: last.epoch + 1, at: last.at.Add(epochDuration)}, nil
	}
	return *last, nil
}

// planAttestation returns the time until the first boundary after a session's
// first operation, and the epoch that starts there, or 0 if that is unknown.
// It skips the start of attestedEpoch, for which the client has attested: a
// fork delays a boundary after its time was announced.
func (l *auditedLog) planAttestation(getSessionAge func() time.Duration, attestedEpoch uint64) (delay time.Duration, epoch uint64) {
	ledger := l.network.genesis.Ledger
	epochDuration, window := ledger.EpochDuration(), time.Duration(ledger.WindowBlocks)*ledger.BlockInterval()
	boundary, err := l.findBoundary()
	remaining := time.Until(boundary.at)
	switch {
	case err != nil:
		return epochDuration/fallbackDivisor - getSessionAge(), 0
	case boundary.epoch+1 == attestedEpoch && remaining+getSessionAge() < epochDuration/earlyDivisor:
		return remaining + epochDuration, boundary.epoch + 2
	case boundary.epoch+1 == attestedEpoch:
		l.delayedEpoch.Store(attestedEpoch)
	case epochDuration-remaining < min(getSessionAge(), window/2) && (attestedEpoch == 0 || boundary.epoch != attestedEpoch):
		return 0, boundary.epoch // that boundary has just passed, and its window is still open
	}
	return remaining, boundary.epoch + 1
}

// findFurtherDelay returns how much longer an attestation that is due at the start of epoch waits.
// While the ledger loses slots, every announced time is early, so the client asks again before it attests.
// It also does if mustConfirm is set.
func (l *auditedLog) findFurtherDelay(epoch uint64, sessionAge time.Duration, mustConfirm bool) time.Duration {
	if delayed := l.delayedEpoch.Load(); epoch == 0 || !mustConfirm && (delayed == 0 || epoch > delayed+1) {
		return 0
	}
	epochDuration := l.network.genesis.Ledger.EpochDuration()
	boundary, err := l.findBoundary()
	delay := min(time.Until(boundary.at), maxSessionEpochs*epochDuration-sessionAge)
	if err != nil || boundary.epoch >= epoch || delay < epochDuration/boundaryQueryDivisor {
		return 0
	}
	l.delayedEpoch.Store(epoch)
	return delay
}

// markUnattested records that the session has something to attest. The caller holds the mutex.
func (c *Client) markUnattested() {
	if !c.session.Unattested {
		c.session.Unattested = true
		c.log.startProgressCheck()
	}
	c.noteSessionChange()
	c.scheduleAttestation()
}

// sessionSchedule leads one session to its attestation. Its methods are timer callbacks.
//
// Whatever the aggregators answer, a client is never more than one attestation ahead
// of one per epoch. It uses that allowance only for a known boundary, because G2
// needs the attestation there even if the previous one came at another time.
type sessionSchedule struct {
	client        *Client
	log           *auditedLog
	startedAt     time.Time
	attestedEpoch uint64
	// dueEpoch is the epoch at whose start the attestation is planned, or 0 if the boundary is unknown.
	dueEpoch uint64
}

// scheduleAttestation starts the schedule unless it is running. The caller holds the mutex.
func (c *Client) scheduleAttestation() {
	if c.timer == nil && !c.options.ManualAttestation {
		schedule := &sessionSchedule{client: c, log: c.log, startedAt: c.options.Clock.Now(), attestedEpoch: c.attestedEpoch}
		c.setTimer(c.network.genesis.Ledger.EpochDuration()/boundaryQueryDivisor, schedule.planAttestation)
	}
}

func (s *sessionSchedule) getSessionAge() time.Duration {
	return s.client.options.Clock.Now().Sub(s.startedAt)
}

func (s *sessionSchedule) planAttestation(generation uint32) {
	var delay time.Duration
	delay, s.dueEpoch = s.log.planAttestation(s.getSessionAge, s.attestedEpoch)
	s.client.continueTimer(generation, delay, s.attestIfDue)
}

func (s *sessionSchedule) attestIfDue(generation uint32) {
	c, epochDuration := s.client, s.log.network.genesis.Ledger.EpochDuration()
	c.mutex.Lock()
	isAhead := c.nextAttestationTime.Sub(c.options.Clock.Now()) > epochDuration/boundaryQueryDivisor
	c.mutex.Unlock()
	if delay := s.log.findFurtherDelay(s.dueEpoch, s.getSessionAge(), isAhead); delay > 0 {
		c.continueTimer(generation, delay, s.attestIfDue)
		return
	}
	if c.sealIf(c.network.ctx, true, func(now time.Time) bool {
		if c.closed {
			return false
		}
		c.followDirectory()
		return c.timerGeneration == generation && s.admitAttestation(now)
	}) {
		_, _ = c.deliverOutbox(c.network.ctx) // what fails stays in the outbox, and is retried
	}
}

// admitAttestation counts an attestation toward the rate, or else plans it again for later. The caller holds the mutex.
func (s *sessionSchedule) admitAttestation(now time.Time) bool {
	c, epochDuration := s.client, s.log.network.genesis.Ledger.EpochDuration()
	earliestTime := c.nextAttestationTime
	if s.dueEpoch != 0 {
		earliestTime = earliestTime.Add(-epochDuration)
	}
	switch retryDelay := epochDuration / fallbackDivisor; {
	case c.isBacklogged():
		c.setTimer(retryDelay, s.planAttestation)
	case now.Before(earliestTime):
		c.setTimer(min(earliestTime.Sub(now), retryDelay), s.planAttestation)
	default:
		c.attestedEpoch, c.nextAttestationTime = s.dueEpoch, now.Add(max(c.nextAttestationTime.Sub(now), 0)+epochDuration)
		return true
	}
	return false
}

// continueTimer sets the attestation timer unless it was replaced after generation fired. It takes the mutex.
func (c *Client) continueTimer(generation uint32, delay time.Duration, fire func(generation uint32)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.timerGeneration == generation {
		c.setTimer(delay, fire)
	}
}

// scheduleRetry delivers the outbox after delay, unless that is planned already. A retry
// signs nothing and leaves the running session to its schedule. The caller holds the mutex.
func (c *Client) scheduleRetry(delay time.Duration) {
	if len(c.attestations) == 0 || c.retryTimer != nil || c.options.ManualAttestation || c.closed || c.network.ctx.Err() != nil {
		return
	}
	c.retryTimer = c.options.Clock.AfterFunc(delay, func() {
		_, _ = c.deliverOutbox(c.network.ctx) // it schedules the next retry
	})
}

func (c *Client) stopRetry() {
	if c.retryTimer != nil {
		c.retryTimer.Stop()
		c.retryTimer = nil
	}
}

// setTimer replaces the attestation timer. The caller holds the mutex.
func (c *Client) setTimer(delay time.Duration, fire func(generation uint32)) {
	if c.stopTimer(); c.closed || c.network.ctx.Err() != nil {
		return
	}
	generation := c.timerGeneration
	c.timer = c.options.Clock.AfterFunc(max(delay, 0), func() {
		c.mutex.Lock()
		isCurrent := c.timerGeneration == generation
		c.mutex.Unlock()
		if isCurrent {
			fire(generation)
		}
	})
}

func (c *Client) stopTimer() {
	if c.timerGeneration++; c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

// Abandon ends the session without attesting, as a crash would. The client
// stays usable, and its next attestation covers this session too.
func (c *Client) Abandon() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopTimer()
	c.stopRetry()
	c.statusCheckedAt = time.Time{}
}
