package aggregator

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxCachedBundleTrees = 2

// bundleTree holds every perfect subtree of a bundle; levels[0] has the attestation hashes.
type bundleTree struct {
	epoch  uint64
	levels [][]protocol.Hash
}

func newBundleTree(epoch uint64, leaves []protocol.Hash) *bundleTree {
	tree := &bundleTree{epoch: epoch, levels: [][]protocol.Hash{leaves}}
	for level := leaves; len(level) > 1; {
		parents := make([]protocol.Hash, len(level)/2)
		for index := range parents {
			parents[index] = protocol.HashChildren(level[2*index], level[2*index+1])
		}
		tree.levels, level = append(tree.levels, parents), parents
	}
	return tree
}

func (t *bundleTree) readNode(node protocol.NodeID) (protocol.Hash, error) {
	return t.levels[node.Level][node.Index], nil
}

// bundleTreeCache also limits the scans of files to one at a time.
type bundleTreeCache struct {
	mutex sync.Mutex
	trees []*bundleTree
}

func (c *bundleTreeCache) loadTree(source *archive, epoch uint64) (*bundleTree, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.trees, func(tree *bundleTree) bool { return tree.epoch == epoch }); index >= 0 {
		return c.trees[index], nil
	}
	var leaves []protocol.Hash
	_, err := source.scanFile(epoch, func(encoded []byte) error {
		leaves = append(leaves, protocol.HashLeaf(encoded))
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, protocol.Errorf(protocol.CodePruned, "this aggregator no longer has the attestations of epoch %d", epoch)
	} else if err != nil {
		return nil, err
	}
	c.trees = slices.Insert(c.trees[:min(len(c.trees), maxCachedBundleTrees-1)], 0, newBundleTree(epoch, leaves))
	return c.trees[0], nil
}

func (a *aggregator) handleBundleProof(ctx context.Context, request *protocol.BundleProofRequest) (wire.Message, error) {
	recordIndex, found, err := a.database.getIndex(makeVerdictKey(request.Epoch))
	if err != nil {
		return nil, err
	} else if !found {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no final verdict lists a retained bundle of this aggregator for epoch %d", request.Epoch)
	}
	tree, err := a.bundleTrees.loadTree(a.archive, request.Epoch)
	if err != nil {
		return nil, err
	}
	position := slices.Index(tree.levels[0], request.AttestationHash)
	if position < 0 {
		return nil, protocol.Errorf(protocol.CodeNotFound, "attestation %s is not in the bundle of epoch %d", request.AttestationHash, request.Epoch)
	}
	verdict, err := a.ledger.GetRecordProof(ctx, recordIndex)
	if err != nil {
		return nil, err
	}
	response := &protocol.BundleProof{Index: uint64(position), Verdict: *verdict}
	response.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(uint64(len(tree.levels[0])), response.Index, response.Index+1), tree.readNode)
	return response, err
}
