package client_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// fixture is a mock cluster and a Network for it.
type fixture struct {
	*mockCluster
	t       *testing.T
	ctx     context.Context
	network *client.Network
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	// All fixtures have the same keys, so a parallel test on the port of a closed node would answer for it.
	f := &fixture{mockCluster: startMockCluster(func() string { return testutil.ReserveAddress(t) }), t: t, ctx: t.Context()}
	t.Cleanup(f.stop)
	f.restartProcess()
	return f
}

// restartProcess ends the background work of all clients, as a crash would, and starts a new Network.
func (f *fixture) restartProcess() {
	if f.network != nil {
		f.network.Close()
	}
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{}))
	f.t.Cleanup(f.network.Close)
}

// newClient returns a client of publisher alice that attests manually unless options has a Clock. Its default policy is wait.
func (f *fixture) newClient(options client.Options) *client.Client {
	f.t.Helper()
	if options.ManualAttestation = options.Clock == nil; options.SigningKey == nil {
		options.SigningKey = protocoltest.NewKey("alice")
	}
	options.Confirmation = cmp.Or(options.Confirmation, client.ConfirmationWait)
	c, err := f.network.NewClient(options)
	expectError(f.t, err, nil)
	return c
}

// withTimeout returns a context for a call that is expected to run into its deadline.
func (f *fixture) withTimeout() context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	f.t.Cleanup(cancel)
	return ctx
}

func (f *fixture) get(c *client.Client, key string) client.Item {
	f.t.Helper()
	item, err := c.Get(f.ctx, key)
	expectError(f.t, err, nil)
	return item
}

func (f *fixture) put(c *client.Client, key, value string) client.WriteStatus {
	f.t.Helper()
	status, err := c.Put(f.ctx, key, []byte(value))
	expectError(f.t, err, nil)
	return status
}

func (f *fixture) attest(c *client.Client) client.AttestationResult {
	f.t.Helper()
	results, err := c.Attest(f.ctx)
	expectError(f.t, err, nil)
	expectEqual(f.t, "attestation count", len(results), 1)
	return results[0]
}

func getError[T any](_ T, err error) error { return err }

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v; expected %v", err, expected)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v; expected %v", name, actual, expected)
	}
}

func waitUntil(t testing.TB, description string, isDone func() bool) {
	t.Helper()
	testutil.WaitUntil(t, 30*time.Second, description, isDone)
}

// manualClock advances only when it fires a timer.
type manualClock struct {
	mutex  sync.Mutex
	now    time.Time
	timers []*manualTimer
}

type manualTimer struct {
	clock    *manualClock
	delay    time.Duration
	dueAt    time.Time
	function func()
}

func (c *manualClock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.now
}

func (c *manualClock) AfterFunc(delay time.Duration, function func()) client.Timer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	timer := &manualTimer{c, delay, c.now.Add(delay), function}
	c.timers = append(c.timers, timer)
	return timer
}

func (t *manualTimer) Stop() bool {
	t.clock.mutex.Lock()
	defer t.clock.mutex.Unlock()
	wasPending := slices.Contains(t.clock.timers, t)
	t.clock.timers = slices.DeleteFunc(t.clock.timers, func(other *manualTimer) bool { return other == t })
	return wasPending
}

// fireTimer waits for a timer, advances the clock to it, runs it and returns its delay.
func (c *manualClock) fireTimer(t *testing.T) time.Duration {
	t.Helper()
	var timer *manualTimer
	waitUntil(t, "a timer is set", func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if len(c.timers) > 0 {
			timer = c.timers[0]
			c.now, c.timers = timer.dueAt, c.timers[1:]
		}
		return timer != nil
	})
	timer.function()
	return timer.delay
}
