package sequencing

import (
	"cmp"
	"time"
)

// DefaultMinWriteRate is the default of Config.MinWriteRate.
const DefaultMinWriteRate = 100

const (
	// outageWriteRate is the minimum rate while fewer than 2f+1 aggregators answer, because no lower rate would bring a verdict sooner.
	outageWriteRate = 5000
	// The window is how far the log may be ahead of the aggregators: baseUnreplayedEntries and half of what they
	// replayed in the last windowSpan. That keeps them busy, and a confirmation well within its hold.
	baseUnreplayedEntries = 2048
	windowSpan            = 4 * TimerInterval
	// Every read waits until the bytes before it have crossed the aggregators' links. So the window also ends after baseUnreplayedBytes,
	// which take 100 ms at 5 Mbit/s, and what the aggregators replay in windowSpan or in two round trips, whichever is longer.
	baseUnreplayedBytes = 64 << 10
	maxRoundTrip        = 500 * time.Millisecond
	// The latest maxBacklogBytes are tracked in steps of backlogStepBytes.
	maxBacklogBytes  = 64 << 20
	backlogStepBytes = 4 << 10
	// A submission counts as one write for each pacedWriteBytes of it, if that is more than it has.
	pacedWriteBytes = 1 << 10
	// A submission of up to maxSmallWrites does not wait for the credit that larger ones have used.
	maxSmallWrites = 64
	// maxPacedBurst is how much unused time the minimum rate accumulates.
	maxPacedBurst = 250 * time.Millisecond
)

// AggregatorProgress is the state of the fastest 2f+1 aggregators.
type AggregatorProgress struct {
	ReplayedSize uint64
	// IsUnreachable says that fewer than 2f+1 answer.
	IsUnreachable bool
}

// pacer limits the leader's writes to what the fastest 2f+1 aggregators take.
//
// It spreads the writes evenly, at a little over the recent replay rate. Released at once, the window would be one batch that occupies one
// stage after the other, and every read would wait for it (journal/write-pipeline.md).
// Beyond the window it admits half of the aggregators' progress, so that their lag shrinks, or else the minimum rate.
type pacer struct {
	minWriteRate, baseEntries int
	// maxRoundTime bounds the unused time that one round may use within the window.
	maxRoundTime time.Duration

	logSize  uint64
	progress AggregatorProgress
	// replayedBytes counts the bytes that have left backlog.
	replayedBytes int
	// replaySamples has the results of getReplayed at the latest timer intervals, oldest first.
	replaySamples [windowSpan/TimerInterval + 1]writeVolume
	// roundTrip is the time from a batch to the report of its replay, while few bytes precede it.
	roundTrip time.Duration
	// backlog has the batches that the aggregators lack.
	backlog      []backlogStep
	backlogBytes int

	// roundTime and roundReplayed are those at the start of the current round.
	roundTime     time.Duration
	roundReplayed writeVolume
	// freeEntries and freeBytes are the rest of the window.
	freeEntries, freeBytes int
	// The credits are in writes, and may be overdrawn. spreadCredit applies within the window, and
	// lagCredit beyond it. smallCredit is lagCredit for small submissions, and counts only those.
	spreadCredit, lagCredit, smallCredit float64
}

// backlogStep is consecutive batches that end at size.
type backlogStep struct {
	size      uint64
	byteCount int
	// time is that of the last batch. isUnqueued says that the backlog was too small then to delay it.
	time       time.Duration
	isUnqueued bool
}

func newPacer(config Config) pacer {
	return pacer{
		minWriteRate: cmp.Or(config.MinWriteRate, DefaultMinWriteRate), baseEntries: cmp.Or(config.UnreplayedEntries, baseUnreplayedEntries),
		maxRoundTime: max(2*config.TickInterval, TimerInterval/2),
	}
}

// SetAggregatorProgress takes the latest reports of the aggregators.
func (c *Core[Requests]) SetAggregatorProgress(progress AggregatorProgress) {
	p, latest := &c.pacer, backlogStep{}
	for p.progress = progress; len(p.backlog) > 0 && p.backlog[0].size <= progress.ReplayedSize; p.dropOldestStep() {
		latest, p.replayedBytes = p.backlog[0], p.replayedBytes+p.backlog[0].byteCount
	}
	if latest.isUnqueued { // One late report raises the estimate only a little.
		sample := min(p.roundTime-latest.time, maxRoundTrip)
		p.roundTrip = min(sample, p.roundTrip+(sample-p.roundTrip)/4)
	}
}

// getReplayed returns the total that the aggregators have replayed. It counts each entry as a write.
func (p *pacer) getReplayed() writeVolume {
	return writeVolume{writeCount: int(p.progress.ReplayedSize), byteCount: p.replayedBytes}
}

// subtractVolumes returns the progress between two results of getReplayed. A restart of aggregators can lower their size.
func subtractVolumes(later, earlier writeVolume) writeVolume {
	return writeVolume{writeCount: max(0, later.writeCount-earlier.writeCount), byteCount: later.byteCount - earlier.byteCount}
}

func (p *pacer) dropOldestStep() {
	p.backlog, p.backlogBytes = p.backlog[1:], p.backlogBytes-p.backlog[0].byteCount
}

func (p *pacer) sampleReplay() {
	copy(p.replaySamples[:], p.replaySamples[1:])
	p.replaySamples[len(p.replaySamples)-1] = p.getReplayed()
}

// addBatch takes an applied batch of byteCount bytes that ends at size.
func (p *pacer) addBatch(size uint64, byteCount int) {
	if p.logSize = size; len(p.backlog) == 0 || p.backlog[len(p.backlog)-1].byteCount >= backlogStepBytes {
		p.backlog = append(p.backlog, backlogStep{})
	}
	last := &p.backlog[len(p.backlog)-1]
	last.size, last.byteCount, p.backlogBytes = size, last.byteCount+byteCount, p.backlogBytes+byteCount
	last.time, last.isUnqueued = p.roundTime, p.backlogBytes <= baseUnreplayedBytes/4
	for p.backlogBytes-p.backlog[0].byteCount >= maxBacklogBytes {
		p.dropOldestStep()
	}
}

// startRound takes the total of the writes that are proposed but not applied.
func (p *pacer) startRound(now time.Duration, unapplied writeVolume) {
	recent := subtractVolumes(p.replaySamples[len(p.replaySamples)-1], p.replaySamples[0])
	p.freeEntries = p.baseEntries + recent.writeCount/2 - max(0, int(p.logSize)-int(p.progress.ReplayedSize)) - unapplied.writeCount
	// The bytes since the latest sample count too, so that the window opens within a few rounds of a burst.
	recentBytes := float64(p.replayedBytes - p.replaySamples[0].byteCount)
	p.freeBytes = baseUnreplayedBytes + int(recentBytes*max(1, 2*p.roundTrip.Seconds()/windowSpan.Seconds())) - p.backlogBytes - unapplied.byteCount

	elapsed, spreadRate := now-p.roundTime, float64(baseUnreplayedEntries+recent.writeCount)/windowSpan.Seconds()
	p.spreadCredit = min(p.spreadCredit+spreadRate*elapsed.Seconds(), spreadRate*p.maxRoundTime.Seconds())

	minRate, progressCount := float64(p.minWriteRate), subtractVolumes(p.getReplayed(), p.roundReplayed).countPacedWrites()
	if p.progress.IsUnreachable {
		minRate = max(minRate, outageWriteRate)
	}
	// A lagging aggregator reports a whole page at once, so that credit lasts for several rounds.
	for _, credit := range []*float64{&p.lagCredit, &p.smallCredit} {
		*credit = max(min(*credit+minRate*elapsed.Seconds(), minRate*maxPacedBurst.Seconds()), min(*credit+float64(progressCount)/2, float64(p.baseEntries)/2))
	}
	p.roundTime, p.roundReplayed = now, p.getReplayed()
}

// admit reports whether volume may be proposed in this round, and then counts it.
func (p *pacer) admit(volume writeVolume) bool {
	pacedCount := float64(volume.countPacedWrites())
	isSmall := pacedCount <= maxSmallWrites
	if p.spreadCredit < 0 && (!isSmall || p.spreadCredit < -MaxSubmissionWrites) {
		return false
	}
	if p.freeEntries <= 0 || p.freeBytes <= 0 {
		if isSmall && p.smallCredit >= 0 {
			p.smallCredit -= pacedCount
		} else if p.lagCredit < 0 {
			return false
		}
		p.lagCredit -= pacedCount
	} else {
		// The progress has reopened the window, and must not count twice. The aggregators have also taken what was overdrawn.
		// If volume exceeds the window, the next large submission waits until the excess is replayed.
		p.lagCredit, p.smallCredit = float64(min(0, p.freeBytes-volume.byteCount))/(2*pacedWriteBytes), 0
	}
	p.freeEntries, p.freeBytes, p.spreadCredit = p.freeEntries-volume.writeCount, p.freeBytes-volume.byteCount, p.spreadCredit-float64(volume.writeCount)
	return true
}
