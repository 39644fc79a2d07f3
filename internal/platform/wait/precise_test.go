package wait

import (
	"context"
	"testing"
	"time"
)

func TestPreciseTimerSleepsUntilDurationOrCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	timer, err := NewPreciseTimer(ctx)
	if err != nil {
		t.Fatal(err)
	}
	defer timer.Close()
	for _, duration := range []time.Duration{-time.Second, 0, 3 * time.Millisecond, time.Nanosecond, 3 * time.Millisecond} {
		start := time.Now()
		if err := timer.Sleep(duration); err != nil || time.Since(start) < duration {
			t.Errorf("Sleep(%s) returned %v after %s", duration, err, time.Since(start))
		}
	}
	time.AfterFunc(time.Millisecond, cancel)
	for range 2 {
		if err := timer.Sleep(time.Hour); err != nil || ctx.Err() == nil {
			t.Errorf("Sleep returned %v with context error %v; expected nil after the cancellation", err, ctx.Err())
		}
	}
}
