package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestDialOutlastsASlowResolverAndASilentAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration = 40 * time.Second
		startedAt := time.Now()
		conn, err := dialHost(t.Context(), "node.example:443", func(ctx context.Context, _ string) ([]string, error) {
			time.Sleep(lookupDuration)
			return []string{"silent", "refusing", "working"}, ctx.Err()
		}, func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "silent:443":
				<-ctx.Done()
			case "working:443":
				conn, _ := net.Pipe()
				return conn, nil
			}
			return nil, net.ErrClosed
		})
		if duration := time.Since(startedAt); conn == nil || duration != lookupDuration+nextAddressDelay {
			t.Errorf("the dial returned %v after %v; expected a connection after %v", err, duration, lookupDuration+nextAddressDelay)
		}
	})
}

func TestDialFailsOnceEveryAddressHasFailed(t *testing.T) {
	_, err := dialHost(t.Context(), "node.example:443", func(context.Context, string) ([]string, error) { return []string{"first", "second"}, nil },
		func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("error is %v; expected %v", err, net.ErrClosed)
	}
}

// A dial that is slower than each call must still connect for a later one.
func TestOnlyASupersededCallAbandonsItsDial(t *testing.T) {
	for cause, expectedErr := range map[error]error{ErrSuperseded: context.Canceled, context.DeadlineExceeded: nil, context.Canceled: nil} {
		synctest.Test(t, func(t *testing.T) {
			dialErrors := make(chan error, 1)
			client := newTestClient(t, protocol.Endpoint{URL: "http://127.0.0.1:1"}, ClientOptions{PrefersOneConnection: true, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				time.Sleep(time.Minute)
				dialErrors <- ctx.Err()
				return nil, net.ErrClosed
			}})
			ctx, cancel := context.WithCancelCause(t.Context())
			time.AfterFunc(time.Second, func() { cancel(cause) })
			_, _ = client.Call(ctx, protocol.RouteRead, nil)
			if err := <-dialErrors; !errors.Is(err, expectedErr) {
				t.Errorf("after the cause %q, the dial's context has error %v; expected %v", cause, err, expectedErr)
			}
		})
	}
}
