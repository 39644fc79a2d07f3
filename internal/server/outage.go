package server

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/protocol"
)

// Without a quorum of aggregators no replica can sign. A replica then names a retry time, so that its clients dial no other (journal/provider-dial-budget.md).
const (
	// minSigningStall exceeds the round trip to any aggregator.
	minSigningStall = time.Second
	// The retry time is between minStallRetryTime and four times that.
	minStallRetryTime = 250 * time.Millisecond
)

// signingMonitor detects that heads wait for cosignatures and no checkpoint follows.
type signingMonitor struct {
	isStalled atomic.Bool
	// The confirmer's mutex guards the sizes of the latest head and checkpoint, and the last time at which the checkpoint was current or grew.
	headSize, checkpointSize uint64
	progressTime             time.Duration
}

func (m *signingMonitor) recordHead(size uint64) { m.headSize = size }

// recordStatus must be called at least every cosigning.TimerInterval.
func (m *signingMonitor) recordStatus(now time.Duration, status *cosigning.Status) {
	if size := status.Checkpoint.Size; size != m.checkpointSize || size >= m.headSize {
		m.checkpointSize, m.progressTime = size, now
	}
	// The time without a leader counts for progressTime, but not for status.Lag.
	if isStalled := !status.HasQuorum && min(status.Lag, now-m.progressTime) >= minSigningStall; isStalled != m.isStalled.Load() {
		m.isStalled.Store(isStalled)
	}
}

// checkStall returns the refusal of a client's read during a stall, or nil. An edge names its own retry times.
func (m *signingMonitor) checkStall(call *inbound.Call) error {
	if !m.isStalled.Load() || call.IsFromRegisteredNode() {
		return nil
	}
	return &protocol.Error{
		Code: protocol.CodeOverloaded, Message: "2f+1 aggregators do not cosign the log, so no replica can answer", RetryAfter: minStallRetryTime + rand.N(3*minStallRetryTime),
	}
}
