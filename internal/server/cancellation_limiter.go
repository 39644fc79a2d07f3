package server

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	signerCancellationBytesPerSecond = 1 << 10
	signerCancellationBurstBytes     = 1 << 20
	totalCancellationBytesPerSecond  = 4 << 10
	totalCancellationBurstBytes      = 8 << 20
)

// cancellationLimiter limits the writes that leave a value unchanged. A replica cannot tell a cancellation from a
// repeated put, so each signer has a limit of its own, below the total of all publishers. The zero value is ready for use.
type cancellationLimiter struct {
	mutex sync.Mutex
	total *rate.Limiter
	// signers has only those with an accepted write, so total bounds its growth.
	signers map[protocol.PublicKey]*rate.Limiter
}

// allowWrite charges byteCount for an authorized write, unless that exceeds a limit. The total does not apply to the owner.
func (l *cancellationLimiter) allowWrite(now time.Time, write *protocol.Write, byteCount int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.signers == nil {
		l.total, l.signers = rate.NewLimiter(totalCancellationBytesPerSecond, totalCancellationBurstBytes), map[protocol.PublicKey]*rate.Limiter{}
	}
	signer := l.signers[write.Signer]
	if signer == nil {
		signer = rate.NewLimiter(signerCancellationBytesPerSecond, signerCancellationBurstBytes)
	}
	if signer.TokensAt(now) < float64(byteCount) || write.RegistrationVersion != 0 && !l.total.AllowN(now, byteCount) {
		return false
	}
	l.signers[write.Signer] = signer
	return signer.AllowN(now, byteCount)
}

func (l *cancellationLimiter) resetLimits() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.signers = nil
}
