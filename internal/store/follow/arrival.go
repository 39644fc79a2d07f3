package follow

import (
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// minValueBytesPerSecond is half of the rate that an aggregator's link must carry.
	minValueBytesPerSecond = 50 << 10
	// maxArrivalCredit is the time in which a value of the largest size arrives at that rate.
	maxArrivalCredit = protocol.MaxValueBytes * time.Second / minValueBytesPerSecond
)

// arrivalMonitor decides whether verified values arrive at minValueBytesPerSecond. It is safe for concurrent use.
type arrivalMonitor struct {
	mutex sync.Mutex
	// deadline is the time by which the next value must arrive.
	deadline time.Time
}

func (m *arrivalMonitor) setCredit(credit time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deadline = time.Now().Add(credit)
}

func (m *arrivalMonitor) addBytes(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deadline = time.Now().Add(min(maxArrivalCredit, max(0, time.Until(m.deadline))+time.Duration(byteCount)*time.Second/minValueBytesPerSecond))
}

func (m *arrivalMonitor) isOnSchedule() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Now().Before(m.deadline)
}

// IsReceivingValues reports whether only this node's link or disk delays the missing values: no source refuses or throttles them.
func (f *Follower) IsReceivingValues() bool { return f.arrivals.isOnSchedule() && f.IsFetchingValues() }

// updateArrivalCredit makes the servers earn the credit with values after all of them have failed.
func (f *Follower) updateArrivalCredit() {
	if f.getJournalDemand() == DemandNone && f.getListedValueDemand() == DemandNone && f.getRepairDemand() == DemandNone && f.findPushedValues() == nil {
		f.arrivals.setCredit(maxArrivalCredit)
	} else if !f.IsFetchingValues() {
		f.arrivals.setCredit(0)
	}
}
