package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/protocol"
)

const routeFetchValue = "/v4/server/fetch-value" // protocol.Write, the value

func (r *replica) registerValueRoutes(peers *inbound.Server) {
	peers.Handle(api.RouteStage, protocol.MaxMessageBytes, inbound.Blocking(r.stager.handleStage))
	peers.Handle(routeFetchValue, maxQueryBytes, inbound.Blocking(func(_ context.Context, request []byte) ([]byte, error) {
		var write protocol.Write
		if err := protocol.DecodeRequest(request, &write); err != nil {
			return nil, err
		}
		value, err := r.store.ReadBlob(&write)
		if r.ReportReadError(err); errors.As(err, new(*directory.DamagedBlobError)) || errors.Is(err, objectstore.ErrLostValue) {
			return nil, protocol.Errorf(protocol.CodeNotFound, "%v", err)
		}
		return value, err
	}))
}

// listPeers returns the other replicas that are members or are configured to become members.
func (r *replica) listPeers() []protocol.PublicKey {
	status := r.cluster.GetStatus()
	keys := slices.Concat(status.Membership.ListPeers(r.key), status.Configured.ListPeers(r.key))
	slices.SortFunc(keys, replication.CompareKeys)
	return slices.Compact(keys)
}

func (r *replica) callPeer(key protocol.PublicKey, route string, request []byte, timeout time.Duration) ([]byte, error) {
	peer := r.node.Peer(key)
	if peer == nil {
		return nil, fmt.Errorf("member %s is not in peers", key)
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return peer.Call(ctx, route, request)
}

func isLargeValue(write protocol.WriteWithValue) bool {
	return len(write.Value) > directory.MaxInlineValueBytes
}
