package routing

import (
	"sync/atomic"
	"time"
)

const (
	// initialRoundTrip applies until the first sample, so that a new client on a slow link does not hedge its first request.
	initialRoundTrip = 600 * time.Millisecond
	maxRoundTrip     = 2 * time.Second
	// A node may be silent for the round trip and a margin between these bounds before another is tried too.
	minHedgeMargin = 200 * time.Millisecond
	maxHedgeMargin = time.Second
	// handshakeRoundTrips is what TCP and TLS 1.3 take before a request.
	handshakeRoundTrips = 2
)

// RoundTrip estimates the time from a small request to its response, as RFC 6298 does for
// TCP. The zero value has no sample. It is safe for concurrent use, which may lose a sample.
type RoundTrip struct {
	smoothed, variation atomic.Int64
}

// AddSample records one round trip. The first one, which may be a stored result of Get, replaces the initial estimate.
func (r *RoundTrip) AddSample(sample time.Duration) {
	sample = min(max(sample, time.Microsecond), maxRoundTrip)
	smoothed, variation := time.Duration(r.smoothed.Load()), time.Duration(r.variation.Load())
	if smoothed == 0 {
		smoothed, variation = sample, sample/4
	} else {
		smoothed, variation = smoothed+(sample-smoothed)/8, variation+((sample-smoothed).Abs()-variation)/4
	}
	r.smoothed.Store(int64(smoothed))
	r.variation.Store(int64(variation))
}

// Get returns the estimate, and false if that is still the initial one.
func (r *RoundTrip) Get() (estimate time.Duration, isMeasured bool) {
	if smoothed := r.smoothed.Load(); smoothed != 0 {
		return time.Duration(smoothed), true
	}
	return initialRoundTrip, false
}

// ExtendTimeout adds the round trips of a new connection and one request to the time that a node may take.
func (r *RoundTrip) ExtendTimeout(timeout time.Duration) time.Duration {
	estimate, _ := r.Get()
	return timeout + (handshakeRoundTrips+1)*estimate
}

func (r *RoundTrip) getHedgeDelay() time.Duration {
	estimate, _ := r.Get()
	return estimate + min(max(4*time.Duration(r.variation.Load()), minHedgeMargin), maxHedgeMargin)
}
