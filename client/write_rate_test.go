package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// A signature names no predecessor, so a key has one write in flight and the last puts time out.
func TestConcurrentPutsOfOneKeyCompleteOnASlowCluster(t *testing.T) {
	const putCount, writeLatency = 40, 100 * time.Millisecond
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.put(c, "alice/key", "first")
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		time.Sleep(writeLatency)
		return answer()
	}), f.servers...)
	ctx, cancel := context.WithTimeout(f.ctx, putCount*writeLatency/2)
	defer cancel()
	var puts errgroup.Group
	for index := range putCount {
		puts.Go(func() error { return getError(c.Put(ctx, "alice/key", fmt.Append(nil, index))) })
	}
	testutil.ExpectFailure(t, puts.Wait())
}

func TestBackloggedPutStartsNoRequestThatItMustCancel(t *testing.T) {
	const timeout, writeLatency = 3 * time.Second, 2600 * time.Millisecond
	f := newFixture(t)
	c := f.newClient(client.Options{ManualResend: true})
	f.put(c, "alice/key", "first")
	requestStarted, markStarted := context.WithCancel(f.ctx)
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		markStarted()
		time.Sleep(writeLatency)
		return answer()
	}), f.servers...)
	var puts errgroup.Group
	puts.Go(func() error { return getError(c.Put(f.ctx, "alice/key", []byte("earlier"))) })
	<-requestStarted.Done()
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	defer cancel()
	puts.Go(func() error {
		time.Sleep(writeLatency / 2)
		return getError(c.Put(f.ctx, "alice/key", []byte("later")))
	})
	status, err := c.Put(ctx, "alice/key", []byte("backlogged"))
	expectError(t, err, client.ErrUnavailable)
	expectEqual(t, "state of the backlogged put", status.State, "")
	expectError(t, puts.Wait(), nil)
	expectEqual(t, "version", f.get(c, "alice/key").Version, 3)
}
