package follow

import (
	"sync/atomic"
	"time"
)

const (
	// The replay is slow if a page takes longer than minSlowDuration, and than maxEntryDuration for each entry.
	minSlowDuration = 200 * time.Millisecond
	// maxEntryDuration gives twice the rate that a server takes without a quorum, so backpressure bounds the lag of a node that is not slow.
	maxEntryDuration = 100 * time.Microsecond
)

// speedMonitor times the replay, without the waits for its source. It is safe for concurrent use.
type speedMonitor struct {
	// deadline is the time at which the running page becomes slow, or nil.
	deadline atomic.Pointer[time.Time]
	// slowEnd follows the end of the latest slow page by that page's duration, or is nil.
	slowEnd atomic.Pointer[time.Time]
}

func (m *speedMonitor) startPage(entryCount int) (finishPage func()) {
	start := time.Now()
	deadline := start.Add(max(minSlowDuration, time.Duration(entryCount)*maxEntryDuration))
	m.deadline.Store(&deadline)
	return func() {
		if now := time.Now(); now.After(deadline) {
			m.slowEnd.Store(new(now.Add(now.Sub(start))))
		}
		m.deadline.CompareAndSwap(&deadline, nil)
	}
}

func (m *speedMonitor) isSlow() bool {
	now, deadline, slowEnd := time.Now(), m.deadline.Load(), m.slowEnd.Load()
	return (deadline != nil && now.After(*deadline)) || (slowEnd != nil && now.Before(*slowEnd))
}
