package transport

import (
	"bufio"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestDownloadBehindATransferIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewDownloadLimiter(2, 2, func() time.Duration { return time.Second })
		transferCtx, releaseTransfer, err := limiter.Acquire(t.Context())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, admitResponse(transferCtx, bufio.NewReader(strings.NewReader(""))))
		_, releaseQueued, err := limiter.Acquire(t.Context())
		testutil.RequireNoError(t, err)
		defer releaseQueued()

		if time.Sleep(5 * time.Second); limiter.startSlots.TryAcquire(1) {
			t.Fatal("a start slot was released during a transfer")
		}
		releaseTransfer()
		if time.Sleep(2 * stallRecheckInterval); !limiter.startSlots.TryAcquire(2) {
			t.Error("the stalled operation holds its start slot after the transfer")
		}
	})
}
