package wait

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

var errStop = errors.New("stop")

func TestPollingEndsWithResultOrContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), 10500*time.Millisecond, errStop)
		defer cancel()
		start, callCount := time.Now(), 0
		err := Until(ctx, time.Second, func() (bool, error) { callCount++; return callCount == 3, nil })
		if err != nil || time.Since(start) != 2*time.Second {
			t.Fatalf("Until returned %v after %s; expected nil after 2s", err, time.Since(start))
		}
		if err := Repeat(ctx, time.Second, func() error { return errStop }); !errors.Is(err, errStop) {
			t.Fatalf("Repeat returned %v; expected the error of handle", err)
		}
		callCount = 0
		if err := Repeat(ctx, time.Second, func() error { callCount++; return nil }); err != nil || callCount != 7 {
			t.Fatalf("Repeat returned %v after %d calls; expected nil after 7", err, callCount)
		}
		if err := Until(ctx, time.Second, func() (bool, error) { return false, nil }); !errors.Is(err, errStop) {
			t.Fatalf("Until returned %v; expected the cause", err)
		}
	})
}

func TestValueWakesWaiterThatWasBusyDuringTheChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var count Value[int]
		value, err := count.Until(t.Context(), func(value int) bool {
			count.Store(value + 1)
			return value == 3
		})
		if value != 3 || err != nil {
			t.Fatalf("Until returned %d, %v; expected 3", value, err)
		}
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Second, errStop)
		defer cancel()
		if value, err := count.Until(ctx, func(int) bool { return false }); value != 4 || !errors.Is(err, errStop) {
			t.Fatalf("Until returned %d, %v; expected 4 and the cause", value, err)
		}
	})
}
