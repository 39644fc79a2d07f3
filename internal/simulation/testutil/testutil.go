// Package testutil has the assertions, waits and addresses that the tests of several packages share.
package testutil

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	pollInterval = 5 * time.Millisecond
	// The ports lie below those of a devnet and below every ephemeral range,
	// so no outgoing connection takes the port of a stopped node.
	firstPort, portCount = 2000, 4000
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls isDone, and ends the test if timeout passes first.
func WaitUntil(t testing.TB, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	WaitUntilInContext(ctx, t, description, isDone)
}

// WaitUntilInContext polls isDone, and ends the test if ctx ends first.
func WaitUntilInContext(ctx context.Context, t testing.TB, description string, isDone func() bool) {
	t.Helper()
	if err := wait.Until(ctx, pollInterval, func() (bool, error) { return isDone(), nil }); err != nil {
		t.Fatalf("timeout while waiting (%s): %v", description, err)
	}
}

// RunInBackground returns a function that cancels run and waits for it. The end
// of the test does the same. Any error except the cancellation fails the test.
func RunInBackground(ctx context.Context, t testing.TB, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan error, 1)
	go func() { done <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// ReserveAddress returns a free loopback address. Until the test ends it binds
// the UDP port that is portCount higher, which keeps other tests from choosing the address.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	for range portCount {
		port := firstPort + rand.IntN(portCount)
		address := fmt.Sprint("127.0.0.1:", port)
		reservation, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port+portCount))
		if err != nil {
			continue
		}
		t.Cleanup(func() { _ = reservation.Close() })
		if listener, err := net.Listen("tcp", address); err == nil {
			RequireNoError(t, listener.Close())
			return address
		}
	}
	t.Fatalf("no free port from %d to %d", firstPort, firstPort+portCount-1)
	return ""
}
