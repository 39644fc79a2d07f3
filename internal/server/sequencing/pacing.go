package sequencing

import (
	"cmp"
	"time"
)

// DefaultMinWriteRate is the default of Config.MinWriteRate.
const DefaultMinWriteRate = 5000

const (
	// The log may be ahead of the aggregators by baseUnreplayedEntries and what they replayed in the last
	// replaySampleCount timer intervals. That keeps them busy, and a confirmation well within its hold.
	baseUnreplayedEntries = 2048
	replaySampleCount     = 4
	// maxUnreceivedBytes bounds the writes whose values the aggregators lack. It is tracked in steps of backlogStepBytes.
	maxUnreceivedBytes = 64 << 20
	backlogStepBytes   = 256 << 10
	// A submission counts as one write for each pacedWriteBytes of it, if that is more than it has.
	pacedWriteBytes = 1 << 10
	// A submission of up to maxSmallWrites does not wait for the time that larger ones have used.
	maxSmallWrites = 64
	// maxPacedBurst is how much unused time the minimum rate accumulates.
	maxPacedBurst = 250 * time.Millisecond
)

// pacer limits the leader's writes to what the fastest 2f+1 aggregators take, or else to the minimum rate.
type pacer struct {
	logSize, replayedSize uint64
	// unreplayedEntries, unless it is 0, replaces baseUnreplayedEntries.
	unreplayedEntries int
	// replaySamples has replayedSize at the latest timer intervals, oldest first.
	replaySamples [replaySampleCount]uint64
	// backlog has the batches whose values the aggregators lack, or their latest maxUnreceivedBytes.
	backlog      []backlogStep
	backlogBytes int

	// freeEntries and freeBytes are what the current round may still propose beyond the minimum rate.
	freeEntries, freeBytes int
	// writeInterval is the time of one write at the minimum rate, which allows the next at nextTime.
	writeInterval, nextTime time.Duration
	// nextSmallTime is nextTime for small submissions, and counts only those.
	nextSmallTime time.Duration
}

// backlogStep is consecutive batches that end at size.
type backlogStep struct {
	size      uint64
	byteCount int
}

func newPacer(minWriteRate int) pacer {
	return pacer{writeInterval: time.Second / time.Duration(cmp.Or(minWriteRate, DefaultMinWriteRate))}
}

// SetAggregatorProgress takes the log sizes up to which the fastest 2f+1 aggregators have replayed the entries and received the values.
func (c *Core[Requests]) SetAggregatorProgress(replayedSize, valuesSize uint64) {
	p := &c.pacer
	for p.replayedSize = replayedSize; len(p.backlog) > 0 && p.backlog[0].size <= valuesSize; {
		p.dropOldestStep()
	}
}

func (p *pacer) dropOldestStep() {
	p.backlog, p.backlogBytes = p.backlog[1:], p.backlogBytes-p.backlog[0].byteCount
}

func (p *pacer) sampleReplay() {
	copy(p.replaySamples[:], p.replaySamples[1:])
	p.replaySamples[replaySampleCount-1] = p.replayedSize
}

// addBatch takes an applied batch of byteCount bytes that ends at size.
func (p *pacer) addBatch(size uint64, byteCount int) {
	if p.logSize = size; len(p.backlog) == 0 || p.backlog[len(p.backlog)-1].byteCount >= backlogStepBytes {
		p.backlog = append(p.backlog, backlogStep{})
	}
	last := &p.backlog[len(p.backlog)-1]
	last.size, last.byteCount, p.backlogBytes = size, last.byteCount+byteCount, p.backlogBytes+byteCount
	for p.backlogBytes-p.backlog[0].byteCount >= maxUnreceivedBytes {
		p.dropOldestStep()
	}
}

// startRound takes the total of the writes that are proposed but not applied.
func (p *pacer) startRound(unapplied writeVolume) {
	recentEntries := max(0, int(p.replayedSize)-int(p.replaySamples[0]))
	p.freeEntries = cmp.Or(p.unreplayedEntries, baseUnreplayedEntries) + recentEntries - (int(p.logSize) - int(p.replayedSize)) - unapplied.writeCount
	p.freeBytes = maxUnreceivedBytes - p.backlogBytes - unapplied.byteCount
}

// admit reports whether volume may be proposed now, and then counts it.
func (p *pacer) admit(now time.Duration, volume writeVolume) bool {
	if p.freeEntries <= 0 || p.freeBytes <= 0 {
		duration := p.writeInterval * time.Duration(volume.countPacedWrites())
		if volume.countPacedWrites() <= maxSmallWrites && now >= p.nextSmallTime {
			p.nextSmallTime = max(p.nextSmallTime, now-maxPacedBurst) + duration
		} else if now < p.nextTime {
			return false
		}
		p.nextTime = max(p.nextTime, now-maxPacedBurst) + duration
	}
	p.freeEntries, p.freeBytes = p.freeEntries-volume.writeCount, p.freeBytes-volume.byteCount
	return true
}
