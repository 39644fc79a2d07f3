package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	routePinValue   = "/v2/server/pin-value"   // protocol.WriteWithValue, directory.Pin
	routeRenewPin   = "/v1/server/renew-pin"   // directory.PinRenewal, directory.Pin
	routeFetchValue = "/v1/server/fetch-value" // protocol.Write, the value
	fetchRetryDelay = 250 * time.Millisecond

	reasonFetchingValue = "fetching a committed value; keep the other replicas and their disks"
)

func (r *replica) registerValueRoutes(peers *inbound.Server) {
	peers.Handle(routePinValue, protocol.MaxMessageBytes, inbound.Blocking(func(_ context.Context, request []byte) ([]byte, error) {
		var write protocol.WriteWithValue
		if err := wire.DecodeShared(request, &write); err != nil {
			return nil, err
		}
		pin, err := r.store.PinValue(&write)
		return wire.Encode(&pin), err
	}))
	peers.Handle(routeRenewPin, maxQueryBytes, inbound.BlockingWire(func(_ context.Context, renewal *directory.PinRenewal) (wire.Message, error) {
		pin, err := r.store.RenewPin(renewal)
		return &pin, err
	}))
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
	switch route {
	case routePinValue, routeRenewPin:
		return peer.Upload(r.ctx, route, request, timeout)
	case routeFetchValue:
		return peer.Download(r.ctx, route, request, timeout)
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	return peer.Call(ctx, route, request)
}

func isLargeValue(write protocol.WriteWithValue) bool {
	return len(write.Value) > directory.MaxInlineValueBytes
}

// requestValue returns the value of write, or nil and the error of each peer. It starts with the peer that provided the previous one.
func (r *replica) requestValue(write *protocol.Write) (value []byte, errs []error) {
	keys, firstIndex := r.listPeers(), int(r.valueSourceIndex.Load())
	for offset := range keys {
		index := (firstIndex + offset) % len(keys)
		value, err := r.callPeer(keys[index], routeFetchValue, wire.Encode(write), sequencing.GetRequestTimeout(protocol.MaxValueBytes))
		if err = cmp.Or(err, (&protocol.WriteWithValue{Write: *write, Value: value}).CheckValue()); err == nil {
			r.valueSourceIndex.Store(uint32(index))
			return value, nil
		}
		errs = append(errs, err)
	}
	return nil, errs
}

// fetchValue implements directory.Batch.FetchValue, for a replica that has joined or lost its disk since the value was pinned.
func (r *replica) fetchValue(write *protocol.Write) ([]byte, error) {
	r.isFetchingValue.Store(true)
	for ; r.ctx.Err() == nil; _ = wait.Sleep(r.ctx, fetchRetryDelay) {
		value, errs := r.requestValue(write)
		if value != nil {
			return value, nil
		}
		if index := slices.IndexFunc(errs, func(err error) bool { return protocol.HasCode(err, protocol.CodePruned) }); index >= 0 && r.ctx.Err() == nil {
			return nil, errs[index]
		}
		if len(errs) > 0 && !slices.ContainsFunc(errs, func(err error) bool { return !protocol.HasCode(err, protocol.CodeNotFound) }) {
			// The write that replaces or restores the value is behind this one. verifyValues finds the missing blob.
			r.node.Logger.Error("every replica has lost a committed value; continuing without it", "key", write.Key, "version", write.Version)
			return nil, protocol.Errorf(protocol.CodePruned, "no replica has the value of key %q version %d", write.Key, write.Version)
		}
		r.node.Logger.Warn("no replica provides a committed value", "key", write.Key, "version", write.Version, "error", errors.Join(errs...))
	}
	return nil, r.ctx.Err()
}
