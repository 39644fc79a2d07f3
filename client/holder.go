package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var errHolderNotSaved = errors.New("the entry is beyond the saved head")

// holderQuery asks for the entry of a key and version, with a proof under a head that the audit covers.
type holderQuery struct {
	protocol.HolderRequest
	log *auditedLog
	// view is zero, or a view of the client's session.
	saved, view protocol.TreeHead
}

// findHolder returns the status that any node proves, which for a skipped version has that of the forced deletion.
// Without a view, it fails with errHolderNotSaved for an entry beyond saved.
func (q holderQuery) findHolder(ctx context.Context) (WriteStatus, error) {
	const minTimeout = DefaultTimeout / 4
	// The extension leaves half of the caller's time to the read that follows a failure.
	ctx, cancel := context.WithTimeout(ctx, max(minTimeout, limitTimeout(ctx, q.log.network.roundTrip.ExtendTimeout(minTimeout), 0.5)))
	defer cancel()
	return routing.Call[WriteStatus]{
		Nodes: q.log.listHolders(rand.Uint32()), RoundTrip: &q.log.network.roundTrip, Attempt: q.proveHolder,
		IsFatal: func(err error) bool { return errors.Is(err, errHolderNotSaved) },
	}.GetFirst(ctx)
}

func (q holderQuery) proveHolder(ctx context.Context, holder *routing.Node) (WriteStatus, error) {
	var held protocol.IndexedEntry
	if err := holder.CallWire(ctx, protocol.RouteHolder, wire.Encode(&q.HolderRequest), &held); err != nil {
		return WriteStatus{}, err
	}
	write := held.Entry.Write
	if write == nil || write.Key != q.Key || !write.HoldsVersion(q.Version) {
		return WriteStatus{}, fmt.Errorf("entry %d does not hold key %q version %d", held.Index, q.Key, q.Version)
	}
	status := WriteStatus{
		Key: q.Key, Version: write.Version, State: WriteSaved, Confirmed: true, ValueHash: write.ValueHash, OperationID: write.OperationID,
		Receipt: WriteReceipt{Log: q.log.ID, Head: q.saved, Index: held.Index, LeafHash: held.Entry.LeafHash()},
	}
	if held.Index >= q.saved.Size {
		if q.view.Size == 0 {
			return WriteStatus{}, errHolderNotSaved
		}
		if err := q.log.VerifyWriteSignature(write); err != nil {
			return WriteStatus{}, err
		}
		status.State, status.Confirmed, status.Receipt.Head = WriteReceipted, false, q.view
	}
	request := protocol.ProofRequest{Size: status.Receipt.Head.Size, Positions: []uint64{held.Index, held.Index + 1}}
	var response protocol.ProofResponse
	if err := holder.CallWire(ctx, protocol.RouteProof, wire.Encode(&request), &response); err != nil {
		return WriteStatus{}, err
	}
	return status, response.Proof.VerifyInclusion(status.Receipt.Head, held.Index, status.Receipt.LeafHash)
}
