package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

const (
	// The SDK has at most readSpan of the peak reads and writeSpan of the peak writes in flight, or
	// its share of a minimum if that is more. A further maxBacklog of them waits, with
	// its latency running, and the rest is shed.
	readSpan = 250 * time.Millisecond
	// A write may need the read of its version first.
	writeSpan         = 2 * readSpan
	minReadsInFlight  = 6000
	minWritesInFlight = 2048
	// independentSpan is added for independent clients, which do not wait for each other even if all their calls time out.
	// A queued call would get a new timeout, and so outlive an outage that the call of a real client does not.
	independentSpan = client.DefaultTimeout
	maxBacklog      = 10 * time.Second
	maxQueueLength  = 8 << 20
	// One goroutine starts at most maxDispatcherRate reads a second. Each start wakes a thread, so it would fall behind near 90,000 (journal/shared-connection-limit.md).
	maxDispatcherRate = 25_000
	// minSleep batches the sends of a high rate, so that each does not cost a timer.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds the delay of a session's end and of a cancellation.
	maxSleep = 50 * time.Millisecond
	// attestationWorkers clients attest at once at a boundary. The others wait, and that time is counted.
	attestationWorkers = 960
	// maxSharedConnections to each server leave room for the reads beside the relayed attestations of a boundary.
	// With the SDK's default, reads wait for a connection, as no real client would (journal/confirmation-policy.md).
	maxSharedConnections = 2048
)

// traffic is the state of one call of Run.
type traffic struct {
	*Generator
	schedule schedule
	// Each kind of call has its own pool, so that a stall of one does not delay the others.
	sessionEnds *workerPool
	writes      *writePool
	// reads has the pool of each dispatcher.
	reads []*workerPool
	// callCtx is not derived from a cancellable context, whose lock all calls would share.
	callCtx context.Context
	start   history.Time
	// isAtBoundary is set while the clients attest at an epoch boundary.
	isAtBoundary atomic.Bool
	saturation   saturationProbe
}

// Run sends the scheduled operations from start on, whatever their latency.
// It returns when they have finished and every session has ended.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	if !g.hasTraffic {
		g.sleepUntil(ctx, g.recorder.ConvertTime(start)+g.scenario.Duration, nil)
		return ctx.Err()
	}
	s := schedule{Scenario: g.scenario, keys: g.keys, shard: g.trafficShard}
	var peak segment
	for _, next := range s.listSegments() {
		peak.readsPerSecond, peak.writesPerSecond = max(peak.readsPerSecond, next.readsPerSecond), max(peak.writesPerSecond, next.writesPerSecond)
	}
	t := &traffic{
		Generator: g, schedule: s,
		reads: g.newReadPools(peak.readsPerSecond), writes: newWritePool(g.newPoolForRate(peak.writesPerSecond, writeSpan, minWritesInFlight)),
		sessionEnds: g.newSessionEndPool(), callCtx: context.WithoutCancel(ctx), start: g.recorder.ConvertTime(start),
	}
	t.sleepUntil(ctx, t.start, nil)
	cpuSeconds, ledgerWrites := getCPUSeconds(), g.monitor.getState().tip.TotalWrites
	g.counters.sessions.Store(0)
	g.counters.connections.Store(0)
	stopProgress := t.startProgress()

	var senders sync.WaitGroup
	boundaryCtx, stopBoundaries := context.WithCancel(ctx)
	senders.Go(func() { t.sendWrites(ctx) })
	senders.Go(func() { t.collectGarbage(boundaryCtx) })
	senders.Go(func() { t.saturation.measure(boundaryCtx) })
	if s.Readers.Attest == scenario.AttestEpochBoundary {
		senders.Go(func() { t.attestAtBoundaries(ctx, boundaryCtx) })
	}
	openReaders := make([][]*Client, len(t.reads))
	var dispatchers sync.WaitGroup
	for index := range t.reads {
		dispatchers.Go(func() { openReaders[index] = t.sendReads(ctx, index) })
	}
	dispatchers.Wait()
	cpuSeconds, ledgerWrites = getCPUSeconds()-cpuSeconds, max(ledgerWrites, g.monitor.getState().tip.TotalWrites)-ledgerWrites
	stopBoundaries()
	senders.Wait()
	for _, pool := range slices.Concat(t.reads, []*workerPool{t.writes.workerPool, t.sessionEnds}) {
		pool.close(ctx)
	}
	stopProgress()
	g.recorder.Record(&history.Load{
		Started: t.start, Ended: t.start + s.Duration, OfferedCount: g.counters.offered.Load(), ShedCount: g.counters.shed.Load(),
		ProofBytes: g.counters.proofBytes.Load(), LedgerWrites: ledgerWrites, CPUSeconds: cpuSeconds,
		SessionCount: g.counters.sessions.Load(), ConnectionCount: g.counters.connections.Load(),
	})

	for _, reader := range slices.Concat(openReaders...) {
		if reader.abandonsSession.Load() {
			reader.abandon()
		}
	}
	g.attestAll(ctx, g.listScheduledClients())
	return ctx.Err()
}

func (g *Generator) newPoolForRate(perSecond float64, inFlightSpan time.Duration, minInFlight int) *workerPool {
	if perSecond /= float64(g.trafficShard.Count); g.hasIndependentClients() {
		inFlightSpan += independentSpan
	}
	maxWorkers := max(minInFlight/g.trafficShard.Count, int(perSecond*(inFlightSpan+g.getEmulatedDelay()).Seconds()))
	return newWorkerPool(maxWorkers, min(maxQueueLength, minInFlight+int(perSecond*maxBacklog.Seconds())))
}

// newReadPools divides the limits of the shard's reads among its dispatchers.
func (g *Generator) newReadPools(perSecond float64) []*workerPool {
	pools := make([]*workerPool, max(1, min(len(g.readers), int(math.Ceil(perSecond/float64(g.trafficShard.Count)/maxDispatcherRate)))))
	for index := range pools {
		pools[index] = g.newPoolForRate(perSecond/float64(len(pools)), readSpan, minReadsInFlight/len(pools))
	}
	return pools
}

// newSessionEndPool queues no independent client. In an outage each attestation takes its whole timeout, so a queue would
// keep ever more sessions open and dialing, up to one for every reader.
func (g *Generator) newSessionEndPool() *workerPool {
	maxWorkers := attestationWorkers
	if g.hasIndependentClients() {
		maxWorkers = max(maxWorkers, len(g.readers))
	}
	return newWorkerPool(maxWorkers, len(g.readers)+1)
}

// getEmulatedDelay returns what the emulated round trips add at most to a call on a new connection.
func (g *Generator) getEmulatedDelay() time.Duration {
	if bounds := g.scenario.Readers.RoundTrip; len(bounds) > 0 {
		return 3 * bounds[1]
	}
	return 0
}

// getCPUSeconds returns the user and system time of this process.
func getCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for an invalid argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// sleepUntil returns false if ctx has ended. It passes the time to onWake, if set, while it waits.
func (g *Generator) sleepUntil(ctx context.Context, end history.Time, onWake func(history.Time)) bool {
	for now := g.recorder.Now(); now < end && ctx.Err() == nil; now = g.recorder.Now() {
		if onWake != nil {
			onWake(now)
		}
		time.Sleep(min(max(end-now, minSleep), maxSleep))
	}
	return ctx.Err() == nil
}

// runOperation applies the policy after a cheat, unless the clients fail closed. It repeats an operation that the first cheat made fail under ConfirmationRequire.
func (t *traffic) runOperation(operation func(context.Context) error) error {
	if t.scenario.Readers.FailsClosed {
		return operation(t.callCtx)
	}
	if !t.isAfterServerCheat() {
		if err := operation(t.callCtx); err == nil || !t.isAfterServerCheat() || t.GetPolicy() != client.ConfirmationRequire {
			return err
		}
	}
	return operation(client.WithConfirmation(t.callCtx, t.getPolicyAfterCheat()))
}

// isAfterServerCheat follows the schedule of the cheats that another shard runs.
func (t *traffic) isAfterServerCheat() bool {
	return t.hasServerCheated.Load() || slices.ContainsFunc(t.config.RemoteCheats, func(cheat scenario.Cheat) bool {
		return cheat.Kind.IsByServer() && cheat.At <= t.recorder.Now()-t.start
	})
}

// countOffer counts an operation, and returns isAccepted. One that its pool has not accepted is shed.
func (t *traffic) countOffer(isAccepted bool) bool {
	t.counters.offered.Add(1)
	if !isAccepted {
		t.counters.shed.Add(1)
	}
	return isAccepted
}

func (c *counters) countResult(err error) {
	if err == nil {
		c.completed.Add(1)
		return
	}
	c.failed.Add(1)
	c.firstError.CompareAndSwap(nil, new(err))
}

// sendWrites leaves concurrent writes of one key to the SDK, which orders them.
func (t *traffic) sendWrites(ctx context.Context) {
	for write := range t.schedule.generateWrites() {
		if !t.sleepUntil(ctx, t.start+write.at, nil) {
			return
		}
		t.countOffer(t.writes.trySubmitWrite(t.getPublisher(write.keyIndex), write.keyIndex, func() {
			mutation := client.Mutation{Key: t.keys.formatKey(write.keyIndex), Delete: write.isDelete}
			if !write.isDelete {
				mutation.Value = generateBytes(write.valueSeed, write.valueSize)
			}
			t.counters.countResult(t.runOperation(func(ctx context.Context) error {
				_, err := t.getPublisher(write.keyIndex).write(ctx, mutation, t.start+write.at)
				return err
			}))
		}))
	}
}

// sendReads draws the whole schedule, and performs the part of the readers whose index modulo the number of dispatchers is
// dispatcherIndex. It returns at the end of the load, with those whose sessions are still open.
func (t *traffic) sendReads(ctx context.Context, dispatcherIndex int) (openReaders []*Client) {
	sessions := t.schedule.newSessionWindow()
	getReader := func(session int) *Client { return t.readers[session%len(t.readers)] }
	isOwned := func(session int) bool { return session%len(t.readers)%len(t.reads) == dispatcherIndex }
	endSession := func(session int) {
		if isOwned(session) {
			t.releaseSession(getReader(session))
		}
	}
	advance := func(now history.Time) { sessions.advance(now-t.start, endSession) }
	for read := range t.schedule.generateReads() {
		if !t.sleepUntil(ctx, t.start+read.at, advance) {
			return nil
		}
		advance(t.start + read.at)
		session, isFirstRead := sessions.selectSession()
		isAbandoned := isFirstRead && sessions.random.Float64() < t.scenario.Readers.AbandonFraction
		if !isOwned(session) {
			continue
		}
		reader := getReader(session)
		if reader.sessionReferences.Add(1); isFirstRead {
			reader.sessionReferences.Add(1)
			reader.abandonsSession.Store(isAbandoned)
		}
		if !t.countOffer(t.reads[dispatcherIndex].trySubmit(func() { t.performRead(reader, read) })) {
			t.releaseSession(reader)
		}
	}
	t.sleepUntil(ctx, t.start+t.scenario.Duration, advance)
	for session := sessions.firstOpen; session < sessions.nextUnopened; session++ {
		if isOwned(session) {
			openReaders = append(openReaders, getReader(session))
		}
	}
	return openReaders
}

func (t *traffic) performRead(reader *Client, read scheduledRead) {
	var item client.Item
	err := t.runOperation(func(ctx context.Context) (err error) {
		item, err = reader.read(ctx, t.keys.formatKey(read.keyIndex), t.start+read.at)
		return err
	})
	t.counters.readLatencies.add(t.recorder.Now() - t.start - read.at)
	t.counters.proofBytes.Add(uint64(item.ProofByteCount))
	t.counters.countResult(err)
	t.releaseSession(reader)
}

// releaseSession ends the reader's session once it is over and has no read in
// flight. If the pool is full, the client attests in its next session or the drain.
func (t *traffic) releaseSession(reader *Client) {
	if reader.sessionReferences.Add(-1) == 0 {
		t.sessionEnds.trySubmit(func() { reader.endSession(t.callCtx) })
	}
}

func (c *Client) endSession(ctx context.Context) {
	if c.abandonsSession.Load() {
		c.abandon()
	} else {
		_, _ = c.Attest(ctx) // a failed attestation stays in the outbox, and needsAttestation stays set
	}
}

// attestAtBoundaries makes all clients with unattested operations attest as
// soon as any validator reaches a boundary, until boundaryCtx ends.
func (t *traffic) attestAtBoundaries(ctx, boundaryCtx context.Context) {
	ledger, clients := t.config.Genesis.Ledger, t.listScheduledClients()
	for {
		epoch := ledger.EpochAt(t.GetTipHeight())
		if _, err := t.monitor.waitUntil(boundaryCtx, func(state *ledgerState) bool { return ledger.EpochAt(state.tip.Height) > epoch }); err != nil {
			return
		}
		burst := &history.AttestationBurst{Epoch: epoch, Started: t.recorder.Now()}
		t.isAtBoundary.Store(true)
		burst.AcknowledgedCount, burst.FailedCount = t.attestOver(ctx, clients, t.scenario.Readers.BoundarySpread, (*Client).sendAttestations)
		t.isAtBoundary.Store(false)
		burst.Ended = t.recorder.Now()
		t.recorder.Record(burst)
		t.printProgress("epoch %d ended: %d attestations acknowledged in %.2f s, %d failed",
			epoch, burst.AcknowledgedCount, (burst.Ended - burst.Started).Seconds(), burst.FailedCount)
	}
}

func (g *Generator) listScheduledClients() []*Client { return slices.Concat(g.publishers, g.readers) }

func (g *Generator) listExtraClients() []*Client {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.extraClients)
}

// attestAll is attestOver without a spread, for the end of each client's session.
func (g *Generator) attestAll(ctx context.Context, clients []*Client) (acknowledgedCount, failedCount uint64) {
	return g.attestOver(ctx, clients, 0, (*Client).Attest)
}

// attestOver calls attest for each of clients that needs it now, at even
// intervals over spread. It starts none after an epoch and the SDK's timeout.
func (g *Generator) attestOver(ctx context.Context, clients []*Client, spread time.Duration,
	attest func(*Client, context.Context) ([]client.AttestationResult, error)) (acknowledgedCount, failedCount uint64) {
	start, callCtx := g.recorder.Now(), context.WithoutCancel(ctx)
	ctx, cancel := context.WithTimeout(ctx, g.config.Genesis.Ledger.EpochDuration()+client.DefaultTimeout)
	defer cancel()
	var due []*Client
	for _, candidate := range clients {
		if candidate.needsAttestation.Load() {
			due = append(due, candidate)
		}
	}
	var acknowledged, succeeded atomic.Uint64
	pool := newWorkerPool(attestationWorkers, len(due))
	for index, attester := range due {
		if !g.sleepUntil(ctx, start+spread/time.Duration(len(due))*time.Duration(index), nil) {
			break
		}
		pool.trySubmit(func() {
			if !attester.needsAttestation.Load() { // its session has ended meanwhile
				succeeded.Add(1)
			} else if ctx.Err() == nil {
				results, err := attest(attester, callCtx)
				if err == nil && areAllCovered(results) {
					succeeded.Add(1)
					acknowledged.Add(uint64(len(results)))
				}
			}
		})
	}
	pool.close(ctx)
	return acknowledged.Load(), uint64(len(due)) - succeeded.Load()
}

func (t *traffic) countPendingCalls() int64 {
	count := t.writes.pendingCount.Load()
	for _, pool := range t.reads {
		count += pool.pendingCount.Load()
	}
	return count
}

func (t *traffic) startProgress() (stop func()) {
	var previousCount uint64
	return startProgress(func() {
		completedCount, state := t.counters.completed.Load(), t.monitor.getState()
		line := fmt.Sprintf("load: %.0f of %.0f s, %.0f operations/s, read %s, %d in flight, %d failed, %d shed; height %d, %s",
			(t.recorder.Now() - t.start).Seconds(), t.scenario.Duration.Seconds(), float64(completedCount-previousCount)/progressInterval.Seconds(),
			t.counters.readLatencies.takePercentiles(), t.countPendingCalls(),
			t.counters.failed.Load(), t.counters.shed.Load(), state.tip.Height, state.describeLastVerdict())
		if err := *cmp.Or(t.counters.firstError.Swap(nil), new(error)); err != nil {
			line += "; error: " + err.Error()
		}
		previousCount = completedCount
		t.printProgress("%s", line)
		if warning := t.saturation.takeWarning(progressInterval); warning != "" {
			t.printProgress("load: %s", warning)
		}
	})
}
