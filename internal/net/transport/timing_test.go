package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCallCarriesItsTimeoutAndRetryTime(t *testing.T) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	expected, calls := protocol.Error{Code: protocol.CodeOverloaded, Message: "busy", RetryAfter: 250 * time.Millisecond}, make(chan *inbound.Call, 1)
	server.Handle("/refuse", 0, func(call *inbound.Call) { call.Fail(&expected) })
	server.Handle("/hold", 0, func(call *inbound.Call) { calls <- call })
	go func() { _ = server.Serve(t.Context()) }()
	var client *Client
	for _, isStream := range []bool{true, false} {
		client, err = NewClient(server.Endpoint(), ClientOptions{Stream: isStream})
		testutil.RequireNoError(t, err)
		t.Cleanup(client.Close)
		_, err = client.Call(t.Context(), protocol.RoutePing, nil)
		testutil.RequireNoError(t, err)
		_, err = client.Call(t.Context(), "/refuse", nil)
		if refusal, _ := errors.AsType[*protocol.Error](err); refusal == nil || *refusal != expected {
			t.Fatalf("stream %t: the refusal is %#v; expected %#v", isStream, refusal, expected)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, _ = client.Call(ctx, "/hold", nil)
	testutil.WaitUntil(t, 10*time.Second, "the call has expired", (<-calls).IsExpired)
}
