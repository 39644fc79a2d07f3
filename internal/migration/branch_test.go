package migration

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// inventedLog has size identical entries, so that any size can be proven without storing it.
type inventedLog struct{ size uint64 }

var inventedEntry = make(protocol.Bytes, protocol.MaxEntryBytes)

func (l inventedLog) proveRanges(positions ...uint64) protocol.RangeProof {
	proof, _ := protocol.ProveRanges(protocol.NormalizeCuts(l.size, positions...), func(node protocol.NodeID) (protocol.Hash, error) {
		hash := protocol.HashLeaf(inventedEntry)
		for range node.Level {
			hash = protocol.HashChildren(hash, hash)
		}
		return hash, nil
	})
	return proof
}

func (l inventedLog) getHead() protocol.TreeHead {
	return (&protocol.Frontier{Size: l.size, Hashes: l.proveRanges().Hashes}).Head()
}

// newInventingNetwork returns an aggregator with honest, and one that serves 16 entries of invented a second under the signature of signer.
func newInventingNetwork(honest *protocoltest.Log, invented inventedLog, signer string, pageCount *int) *follow.Network {
	network := newNetwork(honest, honest)
	_, aggregators := network.ListSources()
	callHonest, proposal := network.Call, honest.SignProposal(invented.getHead(), protocoltest.NewKey(signer))
	network.Call = func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
		if endpoint == aggregators[0] {
			return callHonest(ctx, endpoint, route, request, response)
		} else if proof, isProof := request.(*protocol.ProofRequest); isProof {
			response.(*protocol.ProofResponse).Proof = invented.proveRanges(proof.Positions...)
			return ctx.Err()
		}
		time.Sleep(time.Second)
		page, start := response.(*api.Page), request.(*api.PageRequest).Start
		for range min(16, invented.size-start) {
			page.Entries = append(page.Entries, inventedEntry)
		}
		*pageCount++
		page.Proposal, page.Proof = &proposal, invented.proveRanges(start, start+uint64(len(page.Entries)))
		return ctx.Err()
	}
	return network
}

func TestInventedLastHeadDoesNotDelayTheMigration(t *testing.T) {
	for name, test := range map[string]struct {
		invented                  inventedLog
		signer                    string
		honestCount, maxPageCount int
	}{
		"unsigned head that a quorum needs": {inventedLog{4000}, "aggregator3", 2, 1},
		"signed head":                       {inventedLog{4000}, "server", 3, 15},
		"signed head of too many entries":   {inventedLog{2 * maxSurplusEntries}, "server", 3, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				honest, pageCount := newSavedLog(), 0
				lastHeads := []memberHead{{LastHead: protocol.LastHead{Member: 3, Head: test.invented.getHead()}}}
				for member := range test.honestCount {
					lastHeads = append(lastHeads, memberHead{LastHead: protocol.LastHead{Member: uint64(member), Head: honest.Checkpoint().TreeHead}})
				}
				log := &contract.LogState{Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}}
				branches, err := new(migration).fetchConfirmed(t.Context(), newInventingNetwork(honest, test.invented, test.signer, &pageCount), log, lastHeads)
				if (err == nil) != (test.honestCount == 3) || len(branches) != 1 || branches[0].getSize() != honest.Size() || pageCount > test.maxPageCount {
					t.Errorf("%d branches and error %v took %d invented pages; expected the honest branch and at most %d", len(branches), err, pageCount, test.maxPageCount)
				}
			})
		})
	}
}
