// Package receipt is the part of answering reads that servers and edges share, and the batch that an edge sends to a server.
package receipt

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// MaxReadRequestBytes bounds an encoded protocol.ReadRequest.
const MaxReadRequestBytes = protocol.MaxRequestKeys*(protocol.MaxKeyBytes+16) + 1<<10

// Read is a client's read request. It must not be copied after Decode.
type Read struct {
	Request protocol.ReadRequest
	// Leaf is what the reads root of a tick must contain.
	Leaf         protocol.Hash
	FirstKeyHash protocol.Hash
	// TakesConfirmation says that the response is a protocol.ConfirmedResponse.
	TakesConfirmation bool
	// queries and viewSizes spare a typical request two allocations.
	queries   [1]protocol.KeyQuery
	viewSizes [2]uint64
}

// Decode sets Request and its hashes. The error has CodeInvalid.
func (r *Read) Decode(encoded []byte) error {
	r.Request.Queries, r.Request.Views.Sizes = r.queries[:0], r.viewSizes[:0]
	if err := protocol.DecodeRequest(encoded, &r.Request); err != nil {
		return err
	}
	if len(r.Request.Queries) == 0 {
		return protocol.Errorf(protocol.CodeInvalid, "read request has no key")
	}
	var buffer [4]protocol.Hash
	keyHashes := buffer[:0]
	for _, query := range r.Request.Queries {
		keyHashes = append(keyHashes, protocol.HashKey(query.Key))
	}
	r.Leaf, r.FirstKeyHash = protocol.HashReadRequest(r.Request.Nonce, keyHashes...), keyHashes[0]
	return nil
}

// CompleteResponse adds the range proof to a response that has all other fields, and clears the shared siblings of its state proofs.
// valueBytes is the size of its values, loaded or not.
func (r *Read) CompleteResponse(response *protocol.ReadResponse, valueBytes int, readNode protocol.NodeReader) (err error) {
	if valueBytes > protocol.MaxValueBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "the values of the read total %d bytes; the limit is %d", valueBytes, protocol.MaxValueBytes)
	}
	size := response.Checkpoint.Size
	if err := CheckViews(&r.Request.Views, size); err != nil {
		return err
	}
	response.OmitSharedNodes(&r.Request)
	response.Proof, err = r.Request.Views.ProveReusing(response.Proof, size, []uint64{size - 1}, readNode)
	return err
}

// CheckViews returns an error unless a checkpoint of the given size is newer
// than every view. A tick follows its request, so it is for all views of this log.
func CheckViews(views *protocol.ViewList, size uint64) error {
	for _, viewSize := range views.Sizes {
		if viewSize >= size {
			return protocol.Errorf(protocol.CodeUnavailable, "the request has a view of size %d, but the log has size %d", viewSize, size)
		}
	}
	return nil
}

// EncodeSuffix returns what follows the receipt in a protocol.ConfirmedResponse. confirmation may be nil.
func EncodeSuffix(confirmation *protocol.Confirmation) []byte {
	return wire.Encode(&protocol.ConfirmedResponse{Receipt: new(wire.Empty), Confirmation: confirmation})
}
