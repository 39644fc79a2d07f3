package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/objectstore"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/internal/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A value in a batch delays every request behind it. So every replica stores a large value first, and the batch
// has only a reference. If any replica fails to, the value goes through Raft instead (journal/large-values.md).
const (
	routePinValue   = "/v2/server/pin-value"   // protocol.WriteWithValue, directory.Pin; or an empty probe, empty
	routeFetchValue = "/v1/server/fetch-value" // protocol.Write, the value
	// pinSuspension follows a failure, so that an unresponsive replica does not delay every large write.
	pinSuspension = 10 * time.Second
	// maxConcurrentPinBytes of one value are in transfer at a time, or its copies for a third of the replicas.
	maxConcurrentPinBytes = 1 << 20
	// Unless every replica has answered within probeTimeout, each must answer a probe in that time, which is far below a transfer's timeout.
	probeTimeout    = 500 * time.Millisecond
	fetchRetryDelay = 250 * time.Millisecond
)

func (r *replica) registerValueRoutes(peers *inbound.Server) {
	peers.Handle(routePinValue, protocol.MaxMessageBytes, inbound.Blocking(func(_ context.Context, request []byte) ([]byte, error) {
		var write protocol.WriteWithValue
		if len(request) == 0 {
			return nil, nil
		} else if err := wire.DecodeShared(request, &write); err != nil {
			return nil, err
		}
		pin, err := r.store.PinValue(&write)
		return wire.Encode(&pin), err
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
	case routePinValue:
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

// replaceLargeValues replaces each large value of content that every replica has stored with a reference.
func (r *replica) replaceLargeValues(content *sequencing.Submission) {
	for index := range content.Writes {
		write := &content.Writes[index]
		if !isLargeValue(*write) {
			continue
		}
		if expirySize, isPinned := r.pinValue(write); isPinned {
			content.References = append(content.References, valueref.Reference{WriteIndex: uint64(index), ValueBytes: uint64(len(write.Value)), ExpirySize: expirySize})
			write.Value = nil
		}
	}
}

func (r *replica) pinValue(write *protocol.WriteWithValue) (expirySize uint64, isPinned bool) {
	if r.pinBytes.Acquire(r.ctx, int64(len(write.Value))) != nil {
		return 0, false
	}
	defer r.pinBytes.Release(int64(len(write.Value)))
	if failureTime := r.pinFailureTime.Load(); failureTime != nil && time.Since(*failureTime) < pinSuspension {
		return 0, false
	}
	expirySize, err := r.pinOnAllReplicas(write)
	if err != nil {
		r.pinFailureTime.Store(new(time.Now()))
		r.node.Logger.Warn("a replica did not store a large value; such values go through the Raft log", "duration", pinSuspension, "error", err)
		return 0, false
	}
	r.pinSuccessTime.Store(new(time.Now()))
	return expirySize, true
}

func (r *replica) pinOnAllReplicas(write *protocol.WriteWithValue) (expirySize uint64, err error) {
	var calls errgroup.Group
	keys := r.listPeers()
	if successTime := r.pinSuccessTime.Load(); successTime == nil || time.Since(*successTime) > probeTimeout {
		for _, key := range keys {
			calls.Go(func() error {
				_, err := r.callPeer(key, routePinValue, nil, probeTimeout)
				return err
			})
		}
		if err := calls.Wait(); err != nil {
			return 0, err
		}
	}
	keys = append(keys, r.key)
	expirySizes, request := make([]uint64, len(keys)), wire.Encode(write)
	calls.SetLimit(max(1, maxConcurrentPinBytes/len(write.Value), len(keys)/3))
	for index, key := range keys {
		calls.Go(func() (err error) {
			expirySizes[index], err = r.pinOnReplica(key, write, request)
			return err
		})
	}
	err = calls.Wait()
	return slices.Min(expirySizes), err
}

func (r *replica) pinOnReplica(key protocol.PublicKey, write *protocol.WriteWithValue, request []byte) (expirySize uint64, err error) {
	var pin directory.Pin
	var response []byte
	if key == r.key {
		pin, err = r.store.PinValue(write)
	} else if response, err = r.callPeer(key, routePinValue, request, sequencing.GetRequestTimeout(len(write.Value))); err == nil {
		err = wire.Decode(response, &pin)
	}
	if err == nil && pin.ValueHash != write.Write.ValueHash {
		err = fmt.Errorf("replica %s stored a value with hash %s; expected %s", key, pin.ValueHash, write.Write.ValueHash)
	}
	if size := r.store.Size(); err == nil && !pin.IsUsableAt(size) {
		err = fmt.Errorf("replica %s is so far behind that its copy would expire at log size %d; the log has size %d", key, pin.ExpirySize, size)
	}
	return pin.ExpirySize, err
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
