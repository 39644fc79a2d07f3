package edge

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tallyrod/tallyrod/protocol"
)

// confirmationTimeout ends the wait of a read whose server has failed after it answered the batch.
const confirmationTimeout = protocol.MaxConfirmationHold + 50*time.Millisecond

// confirmationCache holds the latest quorum of cosignatures. The zero value is empty.
type confirmationCache struct {
	refresh singleflight.Group
	mutex   sync.Mutex
	// cosignatures is immutable and ascending by size. Their heads have no root.
	cosignatures []protocol.Cosignature
}

// addConfirmation ignores nil, and a confirmation that is older than the cached one.
func (c *confirmationCache) addConfirmation(confirmation *protocol.Confirmation) {
	if confirmation == nil || len(confirmation.Cosignatures) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.cosignatures) > 0 && confirmation.Cosignatures[0].Size < c.cosignatures[0].Head.Size {
		return
	}
	c.cosignatures = make([]protocol.Cosignature, len(confirmation.Cosignatures))
	for index, compact := range confirmation.Cosignatures {
		c.cosignatures[index] = compact.Expand(confirmation.ConfigurationSequence, protocol.TreeHead{Size: compact.Size})
	}
}

// findCosignatures returns nil unless the cached quorum covers size.
func (c *confirmationCache) findCosignatures(size uint64) []protocol.Cosignature {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.cosignatures) == 0 || c.cosignatures[0].Head.Size < size {
		return nil
	}
	return c.cosignatures
}

func (e *edge) fetchConfirmation(ctx context.Context, view protocol.TreeHead) (*protocol.DetachedConfirmation, error) {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	detached := new(protocol.DetachedConfirmation)
	if err := e.queryServer(ctx, protocol.RouteConfirmation, &view, detached); err != nil {
		return nil, err
	}
	e.confirmations.addConfirmation(&detached.Confirmation)
	return detached, nil
}

// answerConfirmation confirms the view of an earlier response. One confirmation of the edge's latest head serves all older views.
func (e *edge) answerConfirmation(ctx context.Context, view *protocol.TreeHead) (*protocol.DetachedConfirmation, error) {
	if head := e.hashes.getHead(); view.Size <= head.Size && e.confirmations.findCosignatures(view.Size) == nil {
		_, _, _ = e.confirmations.refresh.Do("", func() (any, error) { return e.fetchConfirmation(ctx, head) }) // After an error, view is forwarded.
	}
	if cosignatures := e.confirmations.findCosignatures(view.Size); cosignatures != nil && view.Size > 0 {
		e.hashes.mutex.RLock()
		detached, err := protocol.NewDetachedConfirmation(view.Size, cosignatures, e.hashes.readNode)
		e.hashes.mutex.RUnlock()
		if err == nil && detached.View.Head() == *view {
			return detached, nil
		}
	}
	return e.fetchConfirmation(ctx, *view)
}

// proveUnderHead is relay.Options.Prove.
func (e *edge) proveUnderHead(ctx context.Context, head protocol.TreeHead, positions []uint64) (protocol.RangeProof, error) {
	e.hashes.mutex.RLock()
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(head.Size, positions...), e.hashes.readNode)
	e.hashes.mutex.RUnlock()
	if err != nil {
		var response protocol.ProofResponse
		if err := e.queryServer(ctx, protocol.RouteProof, &protocol.ProofRequest{Size: head.Size, Positions: positions}, &response); err != nil {
			return proof, err
		}
		proof = response.Proof
	}
	if _, err := proof.Verify(head); err != nil {
		return proof, protocol.Errorf(protocol.CodeUnavailable, "the servers' log has no prefix of size %d and root %s", head.Size, head.Root)
	}
	return proof, nil
}
