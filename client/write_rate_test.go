package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The first put gets its response only once the second has applied, so a client with one write in flight times out.
func TestConcurrentPutsOfOneKeyCompleteOnASlowCluster(t *testing.T) {
	const putCount = 40
	f := newFixture(t)
	f.change(func() {
		activation := f.log.NewActivation(f.genesis.ID())
		f.log.SignBoundWrite(activation, protocoltest.NewKey("owner"))
		f.log.AppendWrite(activation)
		f.log.Log = f.log.Activate(activation)
	})
	c := f.newClient(client.Options{ManualResend: true, Confirmation: client.ConfirmationRequire})
	f.put(c, "alice/key", "first")
	isFirstApplied, markFirstApplied := context.WithCancel(f.ctx)
	isSecondApplied, markSecondApplied := context.WithCancel(f.ctx)
	defer markSecondApplied()
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		encoded, err := answer()
		if response := new(protocol.WriteResponse); wire.Decode(encoded, response) == nil && response.Results[0].Holder != nil {
			if markFirstApplied(); response.Results[0].Holder.Entry.Write.Version > 2 {
				markSecondApplied()
			}
			<-isSecondApplied.Done()
		}
		return encoded, err
	}), f.servers...)
	var puts errgroup.Group
	for index := range putCount {
		puts.Go(func() error { return getError(c.Put(f.ctx, "alice/key", fmt.Append(nil, index))) })
		if <-isFirstApplied.Done(); index == 1 {
			select {
			case <-isSecondApplied.Done():
			case <-time.After(client.DefaultTimeout):
			}
		}
	}
	expectError(t, puts.Wait(), nil)
	expectEqual(t, "version", f.get(c, "alice/key").Version, putCount+1)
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
