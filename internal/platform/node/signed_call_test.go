package node

import (
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Plaintext stands for a connection that does not prove the node's key, as one with a public authority's certificate.
func TestSignedCallAcceptsOnlyTheNodesFreshResponse(t *testing.T) {
	for name, descriptor := range map[string]protocol.LogDescriptor{
		"new cluster":     {Directory: "test.0123456789abcdef"},
		"new successor":   {Directory: "test", Generation: 1, WriteNonce: 7},
		"earlier release": {Directory: "test", Generation: 1},
	} {
		t.Run(name, func(t *testing.T) {
			config, log := newTestConfig(t, 1, false), protocol.NewLog(descriptor, nil)
			config.Plaintext = true
			n, err := Open(config, "aggregator")
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { testutil.RequireNoError(t, n.Close()) })
			n.HandleSigned(log, "/echo", 100, func(call *inbound.Call) { call.Respond(call.Request) })
			var firstResponse atomic.Pointer[[]byte]
			n.HandleSigned(log, "/replay", 100, func(call *inbound.Call) {
				if sign := call.WrapResponse; sign != nil {
					call.WrapResponse = func(response []byte) []byte {
						firstResponse.CompareAndSwap(nil, new(sign(response)))
						return *firstResponse.Load()
					}
				}
				call.Respond(call.Request)
			})
			testutil.RunInBackground(t.Context(), t, n.PublicServer.Serve)
			expectEcho := func(description string, log *protocol.Log, key protocol.PublicKey, route string, isAccepted bool) {
				request, response := protocol.Hash{1}, protocol.Hash{}
				err := n.CallSigned(t.Context(), log, protocol.Endpoint{URL: n.PublicServer.Endpoint().URL, PublicKey: key}, route, &request, &response)
				if (err == nil) != isAccepted || (response == request) != isAccepted {
					t.Errorf("%s: response is %s with error %v; expected acceptance %t", description, response, err, isAccepted)
				}
			}
			otherLog := descriptor
			otherLog.Generation++
			expectEcho("the node", log, n.Key.Public(), "/echo", true)
			expectEcho("another key", log, newTestKey(2).Public(), "/echo", false)
			expectEcho("another log", protocol.NewLog(otherLog, nil), n.Key.Public(), "/echo", false)
			expectEcho("the first response", log, n.Key.Public(), "/replay", true)
			expectEcho("its replay", log, n.Key.Public(), "/replay", false)
			client, err := n.Dial(n.PublicServer.Endpoint())
			testutil.RequireNoError(t, err)
			if _, err := client.Call(t.Context(), "/echo", wire.Encode(new(wire.Empty))); !protocol.HasCode(err, protocol.CodeInvalid) {
				t.Errorf("a request without a nonce returned %v; expected CodeInvalid", err)
			}
		})
	}
}
