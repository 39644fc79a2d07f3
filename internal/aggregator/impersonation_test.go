package aggregator

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// checkImpostorSummary fails if an aggregator of directoryName takes an empty summary from a node without its peer's key.
// Plaintext stands for a connection with a public authority's certificate, which proves that key no more.
func checkImpostorSummary(t *testing.T, directoryName string) error {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	log := protocol.NewLog(protocol.LogDescriptor{Directory: directoryName}, nil)
	impostor := &node.Node{Key: protocoltest.NewKey("impostor"), PublicServer: server}
	impostor.HandleSigned(log, RouteSummary, maxQueryBytes, func(call *inbound.Call) { call.Respond(wire.Encode(new(audit.Summary))) })
	testutil.RunInBackground(t.Context(), t, server.Serve)
	a := &aggregator{node: &node.Node{Key: protocoltest.NewKey("aggregator0"), Genesis: protocoltest.NewGenesis(1)}, identity: log}
	callAs := func(name string) error {
		peer := protocol.Endpoint{URL: server.Endpoint().URL, PublicKey: protocoltest.NewKey(name).Public()}
		client, err := a.node.Dial(peer)
		testutil.RequireNoError(t, err)
		defer client.Close()
		return a.callPeer(t.Context(), peer, RouteSummary, codeFlag(new(true)), new(audit.Summary))
	}
	if testutil.RequireNoError(t, callAs("impostor")); callAs("aggregator1") == nil {
		return errors.New("the aggregator took a summary from a node without the peer's key")
	}
	return nil
}

func TestImpostorHidesNoViews(t *testing.T) {
	testutil.RequireNoError(t, checkImpostorSummary(t, "test.0123456789abcdef"))
}

func TestImpostorHidesNoViewsOfAnEarlierReleasesLog(t *testing.T) {
	testutil.RequireNoError(t, checkImpostorSummary(t, "test"))
}
