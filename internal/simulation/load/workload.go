package load

import (
	"iter"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// Workload is the traffic that a [Generator] sends for a scenario, for a driver of another key-value store.
type Workload struct{ schedule schedule }

// NewWorkload returns the whole traffic of s.
func NewWorkload(s *scenario.Scenario) Workload {
	return Workload{schedule{Scenario: s, keys: newKeySpace(s), shard: Shard{Count: 1}}}
}

// FormatKey returns the key at keyIndex.
func (w Workload) FormatKey(keyIndex int) string { return w.schedule.keys.formatKey(keyIndex) }

// GenerateReads yields the time since the start, and the key index, of each read.
func (w Workload) GenerateReads() iter.Seq2[time.Duration, int] {
	return func(yield func(time.Duration, int) bool) {
		w.schedule.generateReads()(func(read scheduledRead) bool { return yield(read.at, read.keyIndex) })
	}
}

// GenerateWrites yields the time since the start, and the key index, of each write.
func (w Workload) GenerateWrites() iter.Seq2[time.Duration, int] {
	return func(yield func(time.Duration, int) bool) {
		w.schedule.generateWrites()(func(write scheduledWrite) bool { return yield(write.at, write.keyIndex) })
	}
}
