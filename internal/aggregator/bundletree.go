package aggregator

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A chunk is a perfect subtree of chunkLevel. A proof rereads one from the epoch's file.
	chunkLevel = 6
	chunkSize  = 1 << chunkLevel
	// maxCachedAttestations bounds the cached trees to about 90 MiB, and maxCachedTrees their verdict proofs.
	maxCachedAttestations = maxEpochAttestations
	maxCachedTrees        = 1024
)

// bundleTree indexes the file of a decided epoch, with about 5 bytes for each attestation.
type bundleTree struct {
	epoch uint64
	// prefixes has the first bytes of each attestation's hash.
	prefixes []uint32
	// offsets has the file offset of each chunk, then the end of the last.
	offsets []int64
	// levels holds the perfect subtrees from chunkLevel up.
	levels [][]protocol.Hash
	// tail holds the compact range after the last whole chunk.
	tail    protocol.PartialTree
	verdict atomic.Pointer[protocol.RecordProof]
}

func buildBundleTree(source *archive, epoch uint64) (*bundleTree, error) {
	tree, offset := &bundleTree{epoch: epoch, tail: protocol.PartialTree{}}, int64(1)
	var chunk protocol.Frontier
	var level []protocol.Hash
	_, err := source.scanFile(epoch, func(encoded []byte) error {
		if chunk.Size == 0 {
			tree.offsets = append(tree.offsets, offset)
		}
		hash := protocol.HashLeaf(encoded)
		tree.prefixes, offset = append(tree.prefixes, binary.BigEndian.Uint32(hash[:])), offset+frameHeaderBytes+int64(len(encoded))
		if chunk.Append(hash); chunk.Size == chunkSize {
			level, chunk = append(level, chunk.Hashes[0]), protocol.Frontier{Hashes: chunk.Hashes[:0]}
		}
		return nil
	})
	for node := range protocol.RangeNodes(uint64(len(level))*chunkSize, uint64(len(tree.prefixes))) {
		tree.tail[node] = chunk.Hashes[len(tree.tail)]
	}
	for tree.offsets = append(tree.offsets, offset); len(level) > 0; {
		parents := make([]protocol.Hash, len(level)/2)
		for index := range parents {
			parents[index] = protocol.HashChildren(level[2*index], level[2*index+1])
		}
		tree.levels, level = append(tree.levels, level), parents
	}
	return tree, describeMissingFile(err, epoch)
}

func describeMissingFile(err error, epoch uint64) error {
	if errors.Is(err, fs.ErrNotExist) {
		return protocol.Errorf(protocol.CodePruned, "this aggregator no longer has the attestations of epoch %d", epoch)
	}
	return err
}

func newDamagedBundleError(epoch uint64) error {
	return protocol.Errorf(protocol.CodeInternal, "this aggregator's file of the attestations of epoch %d is damaged", epoch)
}

func (t *bundleTree) readChunk(source *archive, chunkIndex int) (protocol.PartialTree, error) {
	file, err := os.Open(source.getFilePath(t.epoch))
	if err != nil {
		return nil, describeMissingFile(err, t.epoch)
	}
	defer file.Close()
	leaves, length := make(protocol.PartialTree, chunkSize), t.offsets[chunkIndex+1]-t.offsets[chunkIndex]
	frames := bufio.NewReaderSize(io.NewSectionReader(file, t.offsets[chunkIndex], length), int(length))
	validBytes, err := scanFrames(io.MultiReader(bytes.NewReader([]byte{protocol.FormatVersion}), frames), func(encoded []byte) error {
		leaves.AddLeaves(uint64(chunkIndex*chunkSize+len(leaves)), protocol.HashLeaf(encoded))
		return nil
	})
	if err == nil && validBytes != 1+length {
		err = newDamagedBundleError(t.epoch)
	}
	return leaves, err
}

// proveAttestation returns a proof without its Verdict.
func (t *bundleTree) proveAttestation(source *archive, hash protocol.Hash) (*protocol.BundleProof, error) {
	expected := binary.BigEndian.Uint32(hash[:])
	for index, prefix := range t.prefixes {
		if prefix != expected {
			continue
		}
		leaves, err := t.readChunk(source, index/chunkSize)
		if err != nil {
			return nil, err
		}
		if proof := (&protocol.BundleProof{Index: uint64(index)}); leaves[protocol.NodeID{Index: proof.Index}] == hash {
			proof.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(uint64(len(t.prefixes)), proof.Index, proof.Index+1), func(node protocol.NodeID) (protocol.Hash, error) {
				if hash, found := t.tail[node]; found {
					return hash, nil
				} else if node.Level < chunkLevel {
					return leaves.ReadNode(node)
				}
				return t.levels[node.Level-chunkLevel][node.Index], nil
			})
			return proof, err
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "attestation %s is not in the bundle of epoch %d", hash, t.epoch)
}

// bundleTreeCache holds the most recently used trees.
type bundleTreeCache struct {
	// scanMutex limits the scans of files to one core. A cached tree does not wait for it.
	scanMutex sync.Mutex
	mutex     sync.Mutex
	trees     []*bundleTree // the most recent first
}

func (c *bundleTreeCache) findTree(epoch uint64) *bundleTree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.trees, func(tree *bundleTree) bool { return tree.epoch == epoch })
	if index < 0 {
		return nil
	}
	tree := c.trees[index]
	c.trees = slices.Insert(slices.Delete(c.trees, index, index+1), 0, tree)
	return tree
}

func (c *bundleTreeCache) addTree(added *bundleTree) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var treeCount, attestationCount int
	c.trees = slices.DeleteFunc(slices.Insert(c.trees, 0, added), func(tree *bundleTree) bool {
		treeCount, attestationCount = treeCount+1, attestationCount+len(tree.prefixes)
		return treeCount > maxCachedTrees || attestationCount > maxCachedAttestations
	})
}

func (c *bundleTreeCache) loadTree(source *archive, epoch uint64) (*bundleTree, error) {
	if tree := c.findTree(epoch); tree != nil {
		return tree, nil
	}
	c.scanMutex.Lock()
	defer c.scanMutex.Unlock()
	if tree := c.findTree(epoch); tree != nil {
		return tree, nil
	}
	tree, err := buildBundleTree(source, epoch)
	if err == nil {
		c.addTree(tree)
	}
	return tree, err
}
