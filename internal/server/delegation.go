package server

import (
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Responses and replication share the leader's uplink. When it is full, the followers lag, their clients move to
// the leader, and the cluster stays behind (journal/separate-machines.md). So a leader with enough peers refuses
// reads and writes for delegationDuration once it has proposed minDelegationBytes within delegationWindow:
// about 6,000 small writes a second. The duration outlasts the gaps between the batches of a congested cluster.
const (
	delegationWindow   = 250 * time.Millisecond
	delegationDuration = 2 * time.Second
	minDelegationBytes = 512 << 10
	minDelegationPeers = 5
)

// errDelegated is not CodeOverloaded, which would make a client reduce its calls to the other replicas too.
var errDelegated = protocol.Errorf(protocol.CodeUnavailable, "this replica leads a busy cluster and leaves reads and writes to the other replicas")

// delegation decides when the leader leaves requests to its peers. Only the scheduler's goroutine may call noteRound.
type delegation struct {
	windowStart time.Time
	byteCount   int
	peerCount   int
	// expiry is nil while requests are admitted. It is a time because an idle leader has no rounds.
	expiry atomic.Pointer[time.Time]
}

// noteRound records a round in which this replica proposed byteCount bytes and waited for peerCount peers.
func (d *delegation) noteRound(now time.Time, byteCount, peerCount int) {
	if now.Sub(d.windowStart) >= delegationWindow {
		d.windowStart, d.byteCount, d.peerCount = now, 0, 0
	}
	d.byteCount, d.peerCount = d.byteCount+byteCount, max(d.peerCount, peerCount)
	if d.byteCount >= minDelegationBytes && d.peerCount >= minDelegationPeers {
		d.expiry.Store(new(now.Add(delegationDuration)))
	}
}

// checkAdmission returns errDelegated while requests are left to the peers.
func (d *delegation) checkAdmission() error {
	expiry := d.expiry.Load()
	if expiry == nil {
		return nil
	}
	if time.Now().After(*expiry) {
		d.expiry.CompareAndSwap(expiry, nil)
		return nil
	}
	return errDelegated
}
