package cheat

import (
	"context"

	"github.com/goccy/go-yaml"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// handleUnconfirmed serves answer on route, and without a confirmation on confirmedRoute, because no aggregator cosigns a branch.
func handleUnconfirmed[T any, P wire.Pointer[T]](server *inbound.Server, route, confirmedRoute string, answer func(context.Context, P) (wire.Message, error)) {
	handleWire(server, route, answer)
	handleWire(server, confirmedRoute, func(ctx context.Context, request P) (wire.Message, error) {
		receipt, err := answer(ctx, request)
		return &protocol.ConfirmedResponse{Receipt: receipt}, err
	})
}

// HandleBranch forks the log of a devnet now, and makes server answer reads and
// writes of keys from that branch. It serves clients outside a simulated run.
func HandleBranch(ctx context.Context, server *inbound.Server, genesis *protocol.Genesis, signingKey *protocol.PrivateKey, keys ...string) error {
	provider, err := newProvider(genesis, signingKey)
	if err != nil {
		return err
	}
	forked, err := provider.forkLog(ctx, func(protocol.Checkpoint) {}, append([]string{protocol.ActivationKey}, keys...)...)
	if err != nil {
		return err
	}
	handleUnconfirmed(server, protocol.RouteRead, protocol.RouteConfirmedRead, forked.answerRead)
	handleUnconfirmed(server, protocol.RouteWrite, protocol.RouteConfirmedWrite, forked.answerWrite)
	return nil
}

// StartFrozenServer serves HandleBranch on loopback until ctx ends. It returns a
// client.yaml, for the devnet's directory, that sends every operation there.
func StartFrozenServer(ctx context.Context, genesis *protocol.Genesis, signingKey *protocol.PrivateKey, keys ...string) (clientConfig []byte, err error) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	if err != nil {
		return nil, err
	}
	if err := HandleBranch(ctx, server, genesis, signingKey, keys...); err != nil {
		server.Close()
		return nil, err
	}
	go func() { _ = server.Serve(ctx) }() // its clients report a failure
	config := deployment.NewClientConfig("")
	config.EndpointOverrides = map[string]string{}
	for _, honest := range genesis.Log.Servers {
		config.EndpointOverrides[honest.URL] = server.Endpoint().URL
	}
	return yaml.Marshal(config)
}
