package routing

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestNodeThatIsDownDoesNotHideAKeyMismatch(t *testing.T) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocol.GenerateKey()})
	testutil.RequireNoError(t, err)
	testutil.RunInBackground(t.Context(), t, server.Serve)
	client, err := transport.NewClient(protocol.Endpoint{URL: server.Endpoint().URL, PublicKey: protocol.GenerateKey().Public()}, transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	_, mismatchErr := client.Call(t.Context(), protocol.RouteRead, nil)

	runInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		errs := make(chan error, 1)
		errs <- mismatchErr
		_, err := Call[bool]{Nodes: newTestNodes(2), RoundTrip: newMeasuredRoundTrip(), Attempt: func(context.Context, *Node) (bool, error) {
			select {
			case err := <-errs:
				return false, err
			default:
				return false, protocol.Errorf(protocol.CodeUnavailable, "connection refused")
			}
		}}.Run(ctx)
		if err == nil || !strings.Contains(err.Error(), "genesis mismatch") {
			t.Errorf("error is %v; expected it to name a genesis mismatch", err)
		}
	})
}
