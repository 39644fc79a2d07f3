package follow

import (
	"sync"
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
	mutex sync.Mutex
	// deadline is the time at which the running page becomes slow, or zero.
	deadline time.Time
	// slowEnd follows the end of the latest slow page by that page's duration.
	slowEnd time.Time
	// overrun is the total time by which the finished pages exceeded their deadlines.
	overrun time.Duration
}

// startPage times one page at a time.
func (m *speedMonitor) startPage(entryCount int) (finishPage func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start := time.Now()
	m.deadline = start.Add(max(minSlowDuration, time.Duration(entryCount)*maxEntryDuration))
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if overrun := m.getPageOverrun(); overrun > 0 {
			m.overrun, m.slowEnd = m.overrun+overrun, time.Now().Add(time.Since(start))
		}
		m.deadline = time.Time{}
	}
}

// getPageOverrun needs the mutex.
func (m *speedMonitor) getPageOverrun() time.Duration {
	if m.deadline.IsZero() {
		return 0
	}
	return max(0, time.Since(m.deadline))
}

func (m *speedMonitor) getOverrun() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.overrun + m.getPageOverrun()
}

func (m *speedMonitor) isSlow() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getPageOverrun() > 0 || time.Now().Before(m.slowEnd)
}
