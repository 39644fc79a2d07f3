package cheat

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

// HandleBranch forks the log of a devnet now, and makes server answer reads and
// writes of keys from that branch. It serves clients outside a simulated run.
func HandleBranch(ctx context.Context, server *transport.Server, genesis *protocol.Genesis, signingKey *protocol.PrivateKey, keys ...string) error {
	servers, err := newClients(genesis.Log.Servers)
	if err != nil {
		return err
	}
	provider := &provider{log: protocol.NewLog(genesis.Log.Descriptor, nil), signingKey: signingKey, servers: servers}
	base, err := provider.fetchReceipt(ctx, newRandomHash(), keys...)
	if err != nil {
		return err
	}
	forked := newBranch(provider, base.response.Checkpoint.Size, base.getState(), func(protocol.Checkpoint) {})
	handleWire(server, protocol.RouteRead, forked.answerRead)
	handleWire(server, protocol.RouteWrite, forked.answerWrite)
	return nil
}
