package follow

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestHashGroupComesFromProofsIfItsRouteIsRefused(t *testing.T) {
	levels := [][]protocol.Hash{make([]protocol.Hash, 2*api.HashGroupEntries)}
	for index := range levels[0] {
		levels[0][index] = protocol.Hash{byte(index), byte(index >> 8), byte(index >> 16)}
	}
	for below := levels[0]; len(below) > 1; below = levels[len(levels)-1] {
		level := make([]protocol.Hash, len(below)/2)
		for index := range level {
			var pair protocol.Frontier
			pair.Append(below[2*index])
			pair.Append(below[2*index+1])
			level[index] = pair.Head().Root
		}
		levels = append(levels, level)
	}
	source := Source(func(route string, request, response wire.Message) (err error) {
		if route != protocol.RouteProof {
			return api.ErrUnregistered
		}
		proofRequest := request.(*protocol.ProofRequest)
		response.(*protocol.ProofResponse).Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(proofRequest.Size, proofRequest.Positions...),
			func(node protocol.NodeID) (protocol.Hash, error) { return levels[node.Level][node.Index], nil })
		return err
	})
	leaves, err := source.FetchLastHashGroup(protocol.TreeHead{Size: 2 * api.HashGroupEntries, Root: levels[len(levels)-1][0]})
	if err != nil || !slices.Equal(leaves, levels[0][api.HashGroupEntries:]) {
		t.Errorf("the %d hashes differ from those of group 1, with error %v", len(leaves), err)
	}
}
