package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// hashLoadTimeout bounds a call's wait for the bucket. The load continues for the client's next attempt.
const hashLoadTimeout = 3 * time.Second

func (r *replica) uploadHashes(ctx context.Context) error {
	if r.bucket == nil {
		return nil
	}
	return r.bucket.RunHashUploads(ctx, r.store, min(r.config.Retention/4, time.Minute), r.node.Logger)
}

// admitWithHashes calls admit once the hashes that prove views are in memory, because no tick may wait for the bucket.
func (r *replica) admitWithHashes(call *inbound.Call, views *protocol.ViewList, admit func()) {
	check := func() error { return r.store.CheckHashesLoaded(views.Sizes) }
	if r.bucket == nil || check() == nil {
		admit()
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), hashLoadTimeout)
		defer cancel()
		if err := r.store.RetryWithHashes(ctx, check); err != nil {
			call.Fail(err)
		} else {
			admit()
		}
	}()
}

func (r *replica) answerHashGroup(ctx context.Context, request *api.HashGroupRequest) (*api.HashGroup, error) {
	if !inbound.IsFromRegisteredNode(ctx) {
		return nil, api.ErrUnregistered
	}
	return readPage(ctx, r, true, func() (*api.HashGroup, error) { return r.store.AnswerHashGroup(request) })
}

// readAuditedNode is a protocol.NodeReader that starts to load an archived node for a later call.
func (r *replica) readAuditedNode(node protocol.NodeID) (protocol.Hash, error) {
	hash, err := r.store.ReadNode(node)
	r.store.StartAuditLoad(err)
	return hash, err
}

// ReadTile implements tiles.Store.
func (s tileStore) ReadTile(level uint8, index uint64, width int) (hashes []protocol.Hash, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), hashLoadTimeout)
	defer cancel()
	err = s.RetryWithHashes(ctx, func() (err error) {
		hashes, err = s.Store.ReadTile(level, index, width)
		return err
	})
	return hashes, err
}

// tileStore waits for archived tiles.
type tileStore struct{ *directory.Store }
