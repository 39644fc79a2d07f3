package load

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// schedule derives one shard's operations from the scenario alone.
type schedule struct {
	*scenario.Scenario
	keys  keySpace
	shard Shard
}

// segment is a time of constant traffic.
type segment struct {
	start, end                        time.Duration
	readsPerSecond, writesPerSecond   float64
	deleteFraction                    float64
	hotReadFraction, hotWriteFraction float64
	hotKeyCount                       int
}

// listSegments returns the bursts and the times between them, in order.
func (s schedule) listSegments() []segment {
	steady := segment{readsPerSecond: s.Readers.ReadsPerSecond, writesPerSecond: s.Publishers.WritesPerSecond, deleteFraction: s.Publishers.DeleteFraction}
	var segments []segment
	byStart := func(left, right scenario.Burst) int { return cmp.Compare(left.At, right.At) }
	for _, burst := range slices.SortedFunc(slices.Values(s.Bursts), byStart) {
		steady.end = burst.At
		segments = append(segments, steady, segment{
			start: burst.At, end: min(burst.At+burst.Duration, s.Duration),
			readsPerSecond:  steady.readsPerSecond * *cmp.Or(burst.ReadMultiplier, new(1.0)),
			writesPerSecond: steady.writesPerSecond * *cmp.Or(burst.WriteMultiplier, new(1.0)),
			deleteFraction:  *cmp.Or(burst.DeleteFraction, &s.Publishers.DeleteFraction),
			hotReadFraction: burst.HotFraction, hotWriteFraction: burst.HotWriteFraction, hotKeyCount: burst.HotKeys,
		})
		steady.start = segments[len(segments)-1].end
	}
	steady.end = s.Duration
	return append(segments, steady)
}

// generateArrivals divides each segment into one interval per operation and
// yields a uniform time in each, so that the count is exactly the rate's.
func (s schedule) generateArrivals(random *rand.Rand, getRate func(*segment) float64) iter.Seq2[time.Duration, *segment] {
	return func(yield func(time.Duration, *segment) bool) {
		for _, segment := range s.listSegments() {
			length := segment.end - segment.start
			count := math.Round(getRate(&segment) * length.Seconds())
			for index := 0.0; index < count; index++ {
				if !yield(segment.start+time.Duration((index+random.Float64())/count*float64(length)), &segment) {
					return
				}
			}
		}
	}
}

// scheduledRead is one read. at is the time since the start of the load.
type scheduledRead struct {
	at       time.Duration
	keyIndex int
}

// generateReads yields the shard's equal share of the reads.
func (s schedule) generateReads() iter.Seq[scheduledRead] {
	return func(yield func(scheduledRead) bool) {
		random, popularity := newRandom(s.Seed, streamReads, s.shard.Index), newZipf(s.Keys.Zipf, s.Keys.Count)
		for at, segment := range s.generateArrivals(random, func(segment *segment) float64 { return segment.readsPerSecond / float64(s.shard.Count) }) {
			read := scheduledRead{at: at}
			switch {
			case random.Float64() < segment.hotReadFraction:
				read.keyIndex = random.IntN(segment.hotKeyCount)
			case random.Float64() < s.Readers.MissingKeyFraction:
				read.keyIndex = s.Keys.Count + random.IntN(s.Keys.Count)
			default:
				read.keyIndex = popularity.drawRank(random)
			}
			if !yield(read) {
				return
			}
		}
	}
}

// scheduledWrite is one write, whose value generateBytes makes from valueSeed and valueSize.
type scheduledWrite struct {
	at                  time.Duration
	keyIndex, valueSize int
	valueSeed           uint64
	isDelete            bool
}

// generateWrites draws the writes of all shards, and yields those of this shard's publishers.
func (s schedule) generateWrites() iter.Seq[scheduledWrite] {
	return func(yield func(scheduledWrite) bool) {
		random, activity := newRandom(s.Seed, streamWrites, 0), newZipf(s.Publishers.Zipf, s.keys.publisherCount)
		for at, segment := range s.generateArrivals(random, func(segment *segment) float64 { return segment.writesPerSecond }) {
			write := scheduledWrite{
				at: at, valueSize: drawValueSize(random, s.Keys.ValueBytes), valueSeed: random.Uint64(),
				isDelete: random.Float64() < segment.deleteFraction,
			}
			if random.Float64() < segment.hotWriteFraction {
				write.keyIndex = random.IntN(segment.hotKeyCount)
			} else {
				publisher := activity.drawRank(random)
				write.keyIndex = publisher + s.keys.publisherCount*newZipf(s.Keys.Zipf, s.keys.countKeys(publisher)).drawRank(random)
			}
			if write.keyIndex%s.keys.publisherCount%s.shard.Count == s.shard.Index && !yield(write) {
				return
			}
		}
	}
}

// sessionWindow assigns reads to sessions. Sessions are numbered in the order
// in which they start and end, at a constant rate, so onlineCount consecutive
// numbers are online at any time. Session n belongs to reader n modulo the
// number of readers. A session opens with its first read.
type sessionWindow struct {
	random          *rand.Rand
	onlineCount     int
	sessionDuration time.Duration
	// The sessions from firstOpen to nextUnopened-1 are open.
	firstOpen, nextUnopened int
}

func (s schedule) newSessionWindow() *sessionWindow {
	return &sessionWindow{
		random:          newRandom(s.Seed, streamSessions, s.shard.Index),
		onlineCount:     max(1, int(math.Round(s.Readers.OnlineFraction*float64(s.shard.countOwned(s.Readers.Count))))),
		sessionDuration: s.Readers.SessionDuration,
	}
}

// advance calls end for each open session that is over at elapsed.
func (w *sessionWindow) advance(elapsed time.Duration, end func(session int)) {
	endedCount := int(float64(w.onlineCount) * float64(elapsed) / float64(w.sessionDuration))
	for ; w.firstOpen < min(endedCount, w.nextUnopened); w.firstOpen++ {
		end(w.firstOpen)
	}
	w.firstOpen, w.nextUnopened = max(w.firstOpen, endedCount), max(w.nextUnopened, endedCount)
}

// selectSession returns the session of the next read: one that has not read yet, or else any that is online.
func (w *sessionWindow) selectSession() (session int, isFirstRead bool) {
	if w.nextUnopened < w.firstOpen+w.onlineCount {
		w.nextUnopened++
		return w.nextUnopened - 1, true
	}
	return w.firstOpen + w.random.IntN(w.onlineCount), false
}
