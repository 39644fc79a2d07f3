package netfault

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const codeSuccess protocol.ErrorCode = 0

var controlKey = ledgertest.NewKey(99)

// startNode serves /echo on both ports until the test ends.
func startNode(t *testing.T) (*node.Node, node.PeerConfig) {
	genesis, directory := ledgertest.NewGenesis(4, protocol.FinalityQuorum), t.TempDir()
	for index := range genesis.Validators {
		genesis.Validators[index].URL = "https://" + testutil.ReserveAddress(t)
	}
	config := node.Config{
		GenesisFile: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory, "node.key"),
		DataDirectory: filepath.Join(directory, "data"), ControlKey: controlKey.Public(), LogLevel: "error",
	}
	config.SetTrafficFilter(NewFilter)
	encoded, err := json.Marshal(genesis)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(config.GenesisFile, encoded, 0o600))
	testutil.RequireNoError(t, keyfile.Create(config.KeyFile, protocol.GenerateKey()))
	n, err := node.Open(config, "server")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, n.Close()) })
	for _, server := range []*inbound.Server{n.PublicServer, n.PeerServer} {
		server.Handle("/echo", 100, func(call *inbound.Call) { call.Respond(call.Request) })
	}
	testutil.RunInBackground(t.Context(), t, n.Serve)
	return n, node.PeerConfig{PublicKey: n.Key.Public(), Address: n.PeerServer.Address()}
}

func expectCode(t *testing.T, caller transport.Caller, route string, expected protocol.ErrorCode) {
	t.Helper()
	if _, err := caller.Call(t.Context(), route, nil); (err != nil || expected != codeSuccess) && !protocol.HasCode(err, expected) {
		t.Errorf("%s returned %#v, expected code %d", route, err, expected)
	}
}

func TestFaultsBlockTheSelectedTraffic(t *testing.T) {
	first, firstPeer := startNode(t)
	second, secondPeer := startNode(t)
	testutil.RequireNoError(t, first.SetPeers([]node.PeerConfig{secondPeer}))
	testutil.RequireNoError(t, second.SetPeers([]node.PeerConfig{firstPeer}))
	control, err := node.NewControlClient(controlKey, firstPeer)
	testutil.RequireNoError(t, err)
	defer control.Close()
	outboundPublic, err := first.Dial(second.PublicServer.Endpoint())
	testutil.RequireNoError(t, err)
	inboundPublic, err := second.Dial(first.PublicServer.Endpoint())
	testutil.RequireNoError(t, err)
	outboundPeer, inboundPeer := first.Peer(second.Key.Public()), second.Peer(first.Key.Public())
	const blocked, open = protocol.CodeUnavailable, codeSuccess
	for _, test := range []struct {
		name                                 string
		faults                               Faults
		outbound, inboundPeer, inboundPublic protocol.ErrorCode
	}{
		{"unrelated key", Faults{BlockedKeys: second.PeerKeys()}, open, open, open},
		{"peer key", Faults{BlockedKeys: first.PeerKeys()}, blocked, blocked, open},
		{"inbound route", Faults{BlockedInboundRoutes: []string{"/echo"}}, open, blocked, blocked},
		{"outbound route", Faults{BlockedOutboundRoutes: []string{"/echo"}}, blocked, open, open},
		{"isolated", Faults{Isolated: true}, blocked, blocked, blocked},
		{"cleared", Faults{}, open, open, open},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, setError := SetFaults(t.Context(), control, test.faults)
			testutil.RequireNoError(t, setError)
			expectCode(t, outboundPeer, "/echo", test.outbound)
			expectCode(t, outboundPublic, "/echo", test.outbound)
			expectCode(t, inboundPeer, "/echo", test.inboundPeer)
			expectCode(t, inboundPublic, "/echo", test.inboundPublic)
			if accepted := outboundPeer.Send("/echo", nil); accepted != (test.outbound == open) {
				t.Errorf("Send returned %t", accepted)
			}
		})
	}
}
