package transport

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressTimeoutEndsOnlySlowTransfers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for bytesPerSecond, isSlow := range map[int]bool{0: true, 500: true, 1000: false, 1_000_000: false} {
			ctx, cancel := WithProgressTimeout(t.Context(), 3*time.Second, 1000)
			for range 60 {
				time.Sleep(time.Second)
				getProgressCallback(ctx)(bytesPerSecond)
			}
			if err := context.Cause(ctx); errors.Is(err, context.DeadlineExceeded) != isSlow {
				t.Errorf("at %d bytes per second the cause is %v", bytesPerSecond, err)
			}
			if time.Sleep(4 * time.Second); ctx.Err() == nil {
				t.Errorf("a pause after %d bytes per second did not end the context", bytesPerSecond)
			}
			cancel()
		}
	})
}
