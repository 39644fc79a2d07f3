package poster

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxCrossCheckViews keeps a cross-check well below protocol.MaxTransactionBytes.
const maxCrossCheckViews = 8

// ListMissingProofs returns the commitment and cross-check transactions that
// tip lacks and that the sender's log can prove.
//
// The log has logSize leaves, read by readNode. candidate is the server's latest
// commitment, or nil; it is posted if the contract needs it. pendingSizes are
// sizes of commitments that may be included first, on this or another branch.
func ListMissingProofs(tip *contract.LogState, candidate *protocol.Commitment, logSize uint64, readNode protocol.NodeReader, pendingSizes ...uint64) ([]protocol.Transaction, error) {
	var transactions []protocol.Transaction
	// Cross-checks use the first commitment that covers a view, so that they stay
	// the same transaction from block to block and from sender to sender.
	var heads []protocol.TreeHead
	for _, commitment := range tip.Commitments {
		if commitment.Size <= logSize {
			heads = append(heads, commitment.TreeHead)
		}
	}
	if candidate != nil && candidate.Checkpoint.Size <= logSize && tip.NeedsCommitment(candidate) {
		cuts := protocol.NormalizeCuts(candidate.Checkpoint.Size, append(pendingSizes, tip.LatestCommitment().Size)...)
		proof, err := protocol.ProveRanges(cuts, readNode)
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, protocol.Transaction{Commitment: &protocol.ProvenCommitment{Commitment: *candidate, Proof: proof}})
		heads = append(heads, candidate.Checkpoint.TreeHead)
	}
	if len(heads) == 0 {
		return transactions, nil
	}
	var sizes []uint64
	for _, view := range tip.ListUnresolvedViews(wire.MaxUint) {
		if view.Size > heads[len(heads)-1].Size {
			continue
		}
		// A view whose hashes are in object storage, or yet to be copied, must not delay the commitment or the other views.
		if _, err := protocol.ProveRanges([]uint64{view.Size}, readNode); !protocol.HasCode(err, protocol.CodeUnavailable) && !protocol.HasCode(err, protocol.CodePruned) {
			sizes = append(sizes, view.Size)
		}
	}
	slices.Sort(sizes)
	for chunk := range slices.Chunk(slices.Compact(sizes), maxCrossCheckViews) {
		head := heads[slices.IndexFunc(heads, func(head protocol.TreeHead) bool { return head.Size >= chunk[len(chunk)-1] })]
		proof, err := protocol.ProveRanges(protocol.NormalizeCuts(head.Size, chunk...), readNode)
		if err != nil {
			return nil, err
		}
		transactions = append(transactions, protocol.Transaction{CrossCheck: &protocol.CrossCheck{Commitment: head, Proof: proof}})
	}
	return transactions, nil
}
