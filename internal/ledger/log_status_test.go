package ledger

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestAnonymousCallersCannotUseUpARelaysStatusCalls(t *testing.T) {
	const callRate, callCount = 2, 100
	relayKey := protocoltest.NewKey("server")
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocoltest.NewKey("validator0")})
	testutil.RequireNoError(t, err)
	server.SetRegisteredNodes([]protocol.PublicKey{relayKey.Public()})
	server.Handle(protocol.RouteLogStatus, 0, limitAnonymousCalls(callRate, func(call *inbound.Call) { call.Respond(nil) }))
	testutil.RunInBackground(t.Context(), t, server.Serve)
	countAnswers := func(key *protocol.PrivateKey) (answerCount int) {
		client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{Stream: true, Key: key})
		testutil.RequireNoError(t, err)
		defer client.Close()
		for range callCount {
			if _, err := client.Call(t.Context(), protocol.RouteLogStatus, nil); err == nil {
				answerCount++
			} else if !protocol.HasCode(err, protocol.CodeOverloaded) {
				t.Fatal(err)
			}
		}
		return answerCount
	}
	start := time.Now()
	if count := countAnswers(nil); count < callRate || float64(count) > callRate*(1+time.Since(start).Seconds()) {
		t.Errorf("an anonymous caller got %d answers in %s at a rate of %d", count, time.Since(start), callRate)
	}
	if count := countAnswers(relayKey); count != callCount {
		t.Errorf("a registered caller got %d answers; expected %d", count, callCount)
	}
}
