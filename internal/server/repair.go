package server

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	reasonVerifyingValues = "serving, but still verifying the large values on its disk and in any bucket; keep the other replicas and their disks"
	reasonDamagedValues   = "serving, but large values are missing or damaged and no peer has provided them yet; keep the other replicas and their disks"
)

// isAbandoned reports whether a value is missing on every peer too, and is replaced or belongs in the bucket.
func (r *replica) isAbandoned(item *values.Item, peers []protocol.Endpoint) bool {
	return (r.values != nil || item.IsReplaced()) && item.IsRefusedBy(peers)
}

// countLostValues counts the abandoned values that are current.
func (r *replica) countLostValues() int {
	peers := r.listPeerEndpoints()
	return r.store.GetInventory().CountItems(func(item *values.Item) bool { return !item.IsReplaced() && r.isAbandoned(item, peers) })
}

// findValueProblem returns why the replica is not known to hold its large values, or "".
func (r *replica) findValueProblem() string {
	inventory, peers := r.store.GetInventory(), r.listPeerEndpoints()
	// After a restore no node has some replaced values. A minority of the replicas that is down is not waited for to confirm that.
	workingPeers := inventory.ListWorkingSources(peers)
	if 2*len(workingPeers) < len(peers) {
		workingPeers = peers
	}
	isAwaited := func(item *values.Item) bool {
		return !item.IsArriving() && !r.isAbandoned(item, peers) && (!item.IsReplaced() || !item.IsRefusedBy(workingPeers))
	}
	switch {
	case !inventory.IsVerified():
		return reasonVerifyingValues
	case inventory.CountItems(isAwaited) > 0:
		return reasonDamagedValues
	}
	return ""
}

// ReportReadError implements cluster.StateMachine. It starts the repair of a damaged value, and stops the replica after any other corruption.
func (r *replica) ReportReadError(err error) {
	if damaged, isDamaged := errors.AsType[*directory.DamagedBlobError](err); isDamaged {
		r.store.GetInventory().AddSuspect(damaged.Hash)
	} else if errors.Is(err, directory.ErrCorrupt) {
		r.stop(err)
	}
}

// repairValues fetches the missing values from the other replicas and from the aggregators.
func (r *replica) repairValues(ctx context.Context) error {
	network := &follow.Network{Call: r.callValueSource, ListSources: r.listValueSources, Logger: r.node.Logger}
	return network.RunRepairs(ctx, &values.Repairer{Store: r.store, Logger: r.node.Logger}, func(endpoint protocol.Endpoint, source follow.Source) values.FetchFunction {
		if endpoint != makePeerEndpoint(endpoint.PublicKey) {
			return source.FetchValues
		}
		return func(missing *values.Missing) ([]protocol.Bytes, error) {
			var page protocol.EntriesResponse
			err := source(routeFetchValue, &protocol.Write{Key: missing.ValueHash.String(), Version: 1, ValueHash: missing.ValueHash}, &page) // A peer looks only the hash up.
			if protocol.HasCode(err, protocol.CodeNotFound) {
				return nil, nil
			}
			return page.Values, err
		}
	})
}

// makePeerEndpoint names a replica, which callValueSource reaches on its peer port.
func makePeerEndpoint(key protocol.PublicKey) protocol.Endpoint {
	return protocol.Endpoint{URL: "replica " + key.String(), PublicKey: key}
}

func (r *replica) listPeerEndpoints() (endpoints []protocol.Endpoint) {
	for _, key := range r.listPeers() {
		endpoints = append(endpoints, makePeerEndpoint(key))
	}
	return endpoints
}

func (r *replica) listValueSources() (peers, members []protocol.Endpoint) {
	configurations := r.ledger.storedConfigurations
	if view := r.ledger.view.Load(); view != nil {
		configurations = view.final.ListConfigurations()
	}
	for _, configuration := range configurations {
		for _, member := range configuration.AggregatorGroups[0] {
			if !slices.Contains(members, member) {
				members = append(members, member)
			}
		}
	}
	return r.listPeerEndpoints(), members
}

// callValueSource is follow.Network.Call. It returns the answer to routeFetchValue as the only value of a page of entries.
func (r *replica) callValueSource(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	if route != routeFetchValue {
		client, err := r.node.DialHTTP(endpoint)
		if err != nil {
			return err
		}
		return transport.CallWire(ctx, client, route, request, response)
	}
	peer := r.node.Peer(endpoint.PublicKey)
	if peer == nil {
		return errors.New("it is not in peers")
	}
	value, err := peer.Download(ctx, route, wire.Encode(request), sequencing.GetRequestTimeout(protocol.MaxValueBytes))
	response.(*protocol.EntriesResponse).Values = []protocol.Bytes{value}
	return err
}
