package node

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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
		for _, route := range []string{profileRoute, "/control/echo"} {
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
	expectCode(t, second.Peer(first.Key.Public()), profileRoute, protocol.CodeForbidden)
	expectCode(t, connectAs(t, newTestKey(50), first), profileRoute, protocol.CodeUnavailable)
	profile, err := control.FetchCPUProfile(t.Context(), 10*time.Millisecond)
	if err != nil || !bytes.HasPrefix(profile, []byte{0x1f, 0x8b}) {
		t.Errorf("CPU profile: %d bytes without a gzip header, or error %v", len(profile), err)
	}
}
