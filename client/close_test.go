package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCloseEndsTheRunningCalls(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.put(c, "alice/key", "first")
	stalledRoutes := make(chan string, 64)
	f.intercept(func(ctx context.Context, route string, serve func() ([]byte, error)) ([]byte, error) {
		if route != protocol.RouteRead && route != protocol.RouteWrite {
			return serve()
		}
		select {
		case stalledRoutes <- route:
		default:
		}
		return stallCall(ctx, route, serve)
	}, f.servers...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	readErrs, putErrs := make(chan error, 1), make(chan error, 1)
	go func() { readErrs <- getError(c.Get(ctx, "alice/key")) }()
	go func() { putErrs <- getError(c.Put(ctx, "alice/key", []byte("second"))) }()
	for seen := map[string]bool{}; len(seen) < 2; {
		seen[<-stalledRoutes] = true
	}
	_ = c.Close(f.ctx) // Only its effect on the calls matters.
	expectError(t, runWithWatchdog(30*time.Second, func() error { return <-readErrs }), client.ErrClosed)
	putErr := runWithWatchdog(30*time.Second, func() error { return <-putErrs })
	expectError(t, putErr, client.ErrClosed)
	expectError(t, putErr, client.ErrUnknownOutcome)
}
