package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const codeSuccess protocol.ErrorCode = 0

var controlKey = newTestKey(99)

func getPeerConfig(n *Node) PeerConfig { return PeerConfig{n.Key.Public(), n.PeerServer.Address()} }

func connectAs(t *testing.T, key *protocol.PrivateKey, n *Node) *ControlClient {
	t.Helper()
	client, err := NewControlClient(key, getPeerConfig(n))
	testutil.RequireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func expectCode(t *testing.T, caller transport.Caller, route string, expected protocol.ErrorCode) {
	t.Helper()
	_, err := caller.Call(t.Context(), route, nil)
	if (err != nil || expected != codeSuccess) && !protocol.HasCode(err, expected) {
		t.Errorf("%s returned %#v, expected code %d", route, err, expected)
	}
}

func startDevnetPair(t *testing.T) (first, second *Node) {
	t.Helper()
	var nodes [2]*Node
	for index := range byte(2) {
		config := newTestConfig(t, index, true)
		config.ControlKey = controlKey.Public()
		nodes[index] = startNode(t, config)
	}
	for _, n := range nodes {
		testutil.RequireNoError(t, n.SetPeers([]PeerConfig{getPeerConfig(nodes[0]), getPeerConfig(nodes[1])}))
	}
	return nodes[0], nodes[1]
}

func TestControlRequiresDevnetAndKey(t *testing.T) {
	config := newTestConfig(t, 1, false)
	config.ControlKey = controlKey.Public()
	_, err := Open(config, "validator")
	expectErrorText(t, err, "does not declare a devnet")

	for _, devnet := range []bool{false, true} {
		config := newTestConfig(t, 1, devnet)
		config.Peers = []PeerConfig{{newTestKey(2).Public(), "node.invalid:1"}}
		n := startNode(t, config)
		listed := connectAs(t, newTestKey(2), n)
		public, err := n.Dial(n.PublicServer.Endpoint())
		testutil.RequireNoError(t, err)
		expectCode(t, listed, "/echo", codeSuccess)
		for _, route := range []string{faultsRoute, profileRoute, "/control/echo"} {
			expectCode(t, listed, route, protocol.CodeNotFound)
			expectCode(t, public, route, protocol.CodeNotFound)
		}
		expectCode(t, connectAs(t, controlKey, n), "/echo", protocol.CodeUnavailable) // not in the allow-list
	}
}

func TestControlRoutesAreForTheControlKeyAlone(t *testing.T) {
	first, second := startDevnetPair(t)
	control := connectAs(t, controlKey, first)
	expectCode(t, control, "/control/echo", codeSuccess)
	expectCode(t, control, "/echo", protocol.CodeForbidden)
	expectCode(t, second.Peer(first.Key.Public()), faultsRoute, protocol.CodeForbidden)
	expectCode(t, connectAs(t, newTestKey(50), first), faultsRoute, protocol.CodeUnavailable)
	profile, err := control.FetchCPUProfile(t.Context(), 10*time.Millisecond)
	if err != nil || !bytes.HasPrefix(profile, []byte{0x1f, 0x8b}) {
		t.Errorf("CPU profile: %d bytes without a gzip header, or error %v", len(profile), err)
	}
}

func TestFaultsBlockTheSelectedTraffic(t *testing.T) {
	first, second := startDevnetPair(t)
	control := connectAs(t, controlKey, first)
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
			_, setError := control.SetFaults(t.Context(), test.faults)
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
