package report

import "time"

// slowLatency is the latency above which a Second counts an operation as slow.
const slowLatency = 20 * time.Millisecond

// Second describes the completed operations that were scheduled in one second of the load.
type Second struct {
	Reads  Latencies `json:"reads"`
	Writes Latencies `json:"writes"`
}

// Latencies sums up some operations. A call starts late if the load generator has no free thread or worker.
type Latencies struct {
	Count               uint64 `json:"count"`
	SlowCount           uint64 `json:"over_20_ms"`
	MaxMillis           int64  `json:"max_ms"`
	MaxStartDelayMillis int64  `json:"max_start_delay_ms"`
}

func (l *Latencies) merge(other Latencies) {
	l.Count, l.SlowCount = l.Count+other.Count, l.SlowCount+other.SlowCount
	l.MaxMillis, l.MaxStartDelayMillis = max(l.MaxMillis, other.MaxMillis), max(l.MaxStartDelayMillis, other.MaxStartDelayMillis)
}

// timeline has one element for each second of the load, up to the last with an operation.
type timeline []Second

func (t *timeline) getSecond(index int) *Second {
	for len(*t) <= index {
		*t = append(*t, Second{})
	}
	return &(*t)[index]
}

// add counts an operation that was scheduled at elapsed, unless that is negative or after maxGapDuration.
func (t *timeline) add(elapsed, startDelay, latency time.Duration, isWrite bool) {
	if elapsed < 0 || elapsed > maxGapDuration {
		return
	}
	operation := Latencies{Count: 1, MaxMillis: latency.Milliseconds(), MaxStartDelayMillis: startDelay.Milliseconds()}
	if latency > slowLatency {
		operation.SlowCount = 1
	}
	if second := t.getSecond(int(elapsed / time.Second)); isWrite {
		second.Writes.merge(operation)
	} else {
		second.Reads.merge(operation)
	}
}

func (t *timeline) merge(other timeline) {
	for index, added := range other {
		second := t.getSecond(index)
		second.Reads.merge(added.Reads)
		second.Writes.merge(added.Writes)
	}
}
