package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// routePrefix takes a TreeHead, and returns the head of the peer's log at that size, or its last one if that is smaller.
const routePrefix = "/v1/server/prefix"

func (r *replica) answerPrefix(_ context.Context, request *protocol.TreeHead) (wire.Message, error) {
	head, err := r.store.HeadAt(min(request.Size, r.store.Size()))
	return &head, err
}

// fetchPrefix returns zero if the call fails.
func (r *replica) fetchPrefix(peer protocol.PublicKey, request protocol.TreeHead) (head protocol.TreeHead) {
	if response, err := r.callPeer(peer, routePrefix, wire.Encode(&request), sequencing.RequestTimeout); err != nil || wire.Decode(response, &head) != nil {
		return protocol.TreeHead{}
	}
	return head
}

// ConfirmHead implements cluster.StateMachine.
func (r *replica) ConfirmHead(exporter protocol.PublicKey, head protocol.TreeHead) error {
	for _, peer := range r.listPeers() {
		if peer != exporter && r.fetchPrefix(peer, head) == head {
			return nil
		}
	}
	return fmt.Errorf("no replica but the exporter has the head of size %d and root %s", head.Size, head.Root)
}

// replaceOutdatedStore copies the store of a peer that has returned with a newer disk, if this log lacks a signed checkpoint.
// Raft cannot do that: the outdated voters have elected a leader, whose term makes their log count as the later one.
func (r *replica) replaceOutdatedStore(ctx context.Context) error {
	var previous protocol.TreeHead
	return wait.Repeat(ctx, time.Second, func() error {
		own, missing := r.store.GetStatus().Head, r.sequencer.getStatus().MissingHead
		isCatchingUp := own != previous
		if previous = own; missing.Size <= own.Size || isCatchingUp {
			return nil
		}
		for _, peer := range r.listPeers() {
			// The peer may not have applied the end of its Raft log yet.
			if head := r.fetchPrefix(peer, missing); head == missing || (own.Size < head.Size && head.Size < missing.Size && r.fetchPrefix(peer, own) == own) {
				if err := r.cluster.ReplaceStore(ctx, peer, own); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
