package routing

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLimiterQueuesCallsAfterARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Limiter
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		started := make(chan string, 2)
		acquire := func(refusal error) error { return l.Acquire(ctx, refusal) }
		for range slowStartLimit + 1 {
			if err := acquire(nil); err != nil {
				t.Fatal(err)
			}
		}
		l.Release(true)
		var timeoutErr error
		go func() { timeoutErr = acquire(nil); started <- "new call" }()
		synctest.Wait()
		go func() { _ = acquire(protocol.Errorf(protocol.CodeOverloaded, "overloaded")); started <- "retry" }()
		synctest.Wait()
		l.Release(false)
		if first, _ := <-started, <-started; first != "retry" || !errors.Is(timeoutErr, context.DeadlineExceeded) {
			t.Fatalf("the %s started first and the new call returned %v; expected the retry and a timeout", first, timeoutErr)
		}
		if l.callCount != slowStartLimit || l.waiters.Len() != 0 {
			t.Fatalf("%d calls run and %d wait; expected %d and 0", l.callCount, l.waiters.Len(), slowStartLimit)
		}
	})
}

func TestLimiterKeepsItsMaximumWithoutARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := Limiter{MaxCallCount: 1}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if first, second := l.Acquire(ctx, nil), l.Acquire(ctx, nil); first != nil || !errors.Is(second, clienterror.ErrUnavailable) {
			t.Fatalf("two calls returned %v and %v; expected nil and %v", first, second, clienterror.ErrUnavailable)
		}
	})
}
