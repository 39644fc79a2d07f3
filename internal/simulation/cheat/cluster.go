package cheat

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/protocol"
)

// addFaults blocks routes on every node of role until removeFaults is called.
func (i *Injector) addFaults(ctx context.Context, role deployment.Role, faults netfault.Faults) (removeFaults func() (blockedCount uint64, err error), err error) {
	byNode := map[*deployment.Node]netfault.Faults{}
	for _, target := range i.options.Cluster.ListNodes(role) {
		byNode[target] = faults
	}
	return i.options.Cluster.AddNetworkFaults(ctx, byNode)
}

func (t *trial) addFaultsUntilScored(ctx context.Context, role deployment.Role, faults netfault.Faults) error {
	removeFaults, err := t.addFaults(ctx, role, faults)
	if err == nil {
		t.cleanups = append(t.cleanups, func(context.Context) error {
			_, err := removeFaults()
			return err
		})
	}
	return err
}

// replacedNode is a listener on the public port of one of the devnet's own nodes, with that node's key.
type replacedNode struct {
	server *inbound.Server
	key    *protocol.PrivateKey
	// restartNode brings the honest node back, once server is closed.
	restartNode func(context.Context) error
}

// replaceNode kills target and binds its public port.
func (i *Injector) replaceNode(ctx context.Context, target *deployment.Node) (*replacedNode, error) {
	key, keyErr := target.LoadKey()
	address, err := url.Parse(target.Endpoint.URL)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, err
	}
	options := inbound.ServerOptions{Key: key}
	if address.Scheme == "http" {
		options.Key = nil
	}
	replacement := &replacedNode{key: key}
	if replacement.restartNode, err = i.options.Cluster.KillNode(ctx, target); err != nil {
		return nil, err
	}
	if replacement.server, err = inbound.Listen(address.Host, options); err != nil {
		return nil, errors.Join(err, replacement.restartNode(ctx))
	}
	return replacement, nil
}

// replaceFollower replaces a server other than the leader. One trial at a time
// may do so, which leaves the honest servers a majority.
func (t *trial) replaceFollower(ctx context.Context) (*replacedNode, error) {
	select {
	case t.serverTakeover <- struct{}{}:
	case <-ctx.Done():
		return nil, fmt.Errorf("another cheat has replaced a server: %w", context.Cause(ctx))
	}
	t.cleanups = append(t.cleanups, func(context.Context) error {
		<-t.serverTakeover
		return nil
	})
	leader, err := t.options.Cluster.FindLeader(ctx)
	if err != nil {
		return nil, err
	}
	servers := t.options.Cluster.ListNodes(deployment.RoleServer)
	if servers[0] == leader {
		return t.replaceNode(ctx, servers[1])
	}
	return t.replaceNode(ctx, servers[0])
}
