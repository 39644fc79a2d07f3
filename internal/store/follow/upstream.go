package follow

import "time"

// Values that every aggregator fetched from the servers would take several times the write traffic
// from their uplinks. So most fetch them from an upstream peer, while it keeps up (journal/stream-uplink.md).
const (
	// upstreamLagSamples is the lag of the values behind the replay, in valueSyncInterval, that starts upstreamPenaltySamples.
	upstreamLagSamples     = int(2 * time.Second / valueSyncInterval)
	upstreamPenaltySamples = int(5 * time.Second / valueSyncInterval)
)

// lagMonitor decides whether the values keep up with the replay.
type lagMonitor struct {
	// logSizes has the replayed size at the latest samples, oldest first.
	logSizes       [upstreamLagSamples]uint64
	penaltySamples int
}

// addSample is called every valueSyncInterval. It reports whether the values have recently lagged.
func (m *lagMonitor) addSample(logSize, valuesSize uint64) (hasLagged bool) {
	if m.penaltySamples = max(0, m.penaltySamples-1); valuesSize < m.logSizes[0] {
		m.penaltySamples = upstreamPenaltySamples
	}
	copy(m.logSizes[:], m.logSizes[1:])
	m.logSizes[upstreamLagSamples-1] = logSize
	return m.penaltySamples > 0
}
