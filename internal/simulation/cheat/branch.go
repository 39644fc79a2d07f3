package cheat

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// paddingEntryCount puts a padded branch beyond any size that the real log reaches in a run.
const paddingEntryCount = 1 << 32

// branch is a private continuation of the real log, signed with the server's
// key. It has no copy of the state, only the proofs of the keys that it serves.
// The log is the real one below baseSize, one repeated tick up to paddingEnd,
// and appended entries from there.
type branch struct {
	provider *provider
	// onSign is called with every checkpoint that the branch signs.
	onSign func(protocol.Checkpoint)

	mutex                      sync.Mutex
	baseSize, paddingEnd, size uint64
	nodes                      protocol.PartialTree
	// paddingHashes[level] is the hash of every perfect subtree within the padding.
	paddingHashes []protocol.Hash
	state         state
}

// state is a state root and the answers to some keys under it.
type state struct {
	root    protocol.Hash
	results map[string]protocol.ReadResult
}

func newBranch(provider *provider, baseSize uint64, state state, onSign func(protocol.Checkpoint)) *branch {
	return &branch{
		provider: provider, onSign: onSign, state: state,
		baseSize: baseSize, paddingEnd: baseSize, size: baseSize, nodes: protocol.PartialTree{},
	}
}

// applyWrite updates the root and every proof for a write to one of the state's
// keys. That key must already have a record.
func (s *state) applyWrite(result protocol.ReadResult) {
	write := result.State.Record
	keyHash, recordHash, previous := protocol.HashKey(write.Key), write.Hash(), s.results[write.Key].State
	s.root = previous.ComputeRootAfter(write)
	result.State.Siblings = previous.Siblings
	for key, other := range s.results {
		if key == write.Key {
			continue
		}
		otherHash := protocol.HashKey(key)
		splitDepth, subtree := keyHash.CommonPrefixLength(&otherHash), protocol.HashTrieLeaf(&keyHash, &recordHash)
		if splitDepth >= len(other.State.Siblings) { // The other key is absent, and the written leaf proves that.
			other.State.Neighbor = &protocol.TrieLeaf{KeyHash: keyHash, RecordHash: recordHash}
			s.results[key] = other
			continue
		}
		for depth := len(previous.Siblings) - 1; depth > splitDepth; depth-- {
			children := [2]protocol.Hash{previous.Siblings[depth], previous.Siblings[depth]}
			children[keyHash.Bit(depth)] = subtree
			subtree = protocol.HashTrieNode(&children[0], &children[1])
		}
		other.State.Siblings = slices.Clone(other.State.Siblings)
		other.State.Siblings[splitDepth] = subtree
		s.results[key] = other
	}
	s.results[write.Key] = result
}

// setState replaces the state without an entry, which makes the next entry invalid.
func (b *branch) setState(state state) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.state = state
}

// appendPadding appends paddingEntryCount valid ticks. It must precede every other entry.
func (b *branch) appendPadding() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tick := b.newEntry()
	for hash := tick.LeafHash(); len(b.paddingHashes) < protocol.MaxTreeHeight; hash = protocol.HashChildren(hash, hash) {
		b.paddingHashes = append(b.paddingHashes, hash)
	}
	b.size += paddingEntryCount
	b.paddingEnd = b.size
}

func (b *branch) newEntry() protocol.Entry {
	return protocol.Entry{TimestampMillis: uint64(time.Now().UnixMilli()), StateRoot: b.state.root}
}

func (b *branch) appendEntry(write *protocol.Write, readsRoot protocol.Hash) protocol.IndexedEntry {
	entry := b.newEntry()
	entry.Write, entry.ReadsRoot = write, readsRoot
	b.nodes.AddLeaves(b.size, entry.LeafHash())
	b.size++
	return protocol.IndexedEntry{Index: b.size - 1, Entry: entry}
}

// appendWrite appends the record of result, without checking it.
func (b *branch) appendWrite(result protocol.ReadResult) protocol.IndexedEntry {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.state.applyWrite(result)
	return b.appendEntry(result.State.Record, protocol.Hash{})
}

func (b *branch) readNode(node protocol.NodeID) (protocol.Hash, error) {
	begin, end := node.Index<<node.Level, (node.Index+1)<<node.Level
	switch {
	case end <= b.baseSize || begin >= b.paddingEnd:
		return b.nodes.ReadNode(node)
	case begin >= b.baseSize && end <= b.paddingEnd:
		return b.paddingHashes[node.Level], nil
	}
	left, err := b.readNode(protocol.NodeID{Level: node.Level - 1, Index: 2 * node.Index})
	if err != nil {
		return left, err
	}
	right, err := b.readNode(protocol.NodeID{Level: node.Level - 1, Index: 2*node.Index + 1})
	return protocol.HashChildren(left, right), err
}

// loadBaseNodes fetches the real log's nodes that a proof with cuts at positions needs, unless it has them.
func (b *branch) loadBaseNodes(ctx context.Context, positions []uint64) error {
	cuts := protocol.NormalizeCuts(b.baseSize, positions...)
	if _, err := protocol.ProveRanges(cuts, b.nodes.ReadNode); err == nil {
		return nil
	}
	proof, err := b.provider.fetchProof(ctx, b.baseSize, cuts[:len(cuts)-1]...)
	if err != nil {
		return err
	}
	begin, hashes := uint64(0), proof.Hashes
	for _, cut := range cuts {
		for node := range protocol.RangeNodes(begin, cut) {
			b.nodes[node], hashes = hashes[0], hashes[1:]
		}
		begin = cut
	}
	return nil
}

// signedTick is a tick and the checkpoint whose last entry it is.
type signedTick struct {
	protocol.IndexedEntry
	checkpoint protocol.Checkpoint
}

// appendTick appends a tick and signs the branch.
func (b *branch) appendTick(ctx context.Context, readsRoot protocol.Hash) (signedTick, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.loadBaseNodes(ctx, nil); err != nil {
		return signedTick{}, err
	}
	tick := b.appendEntry(nil, readsRoot)
	proof, err := protocol.ProveRanges([]uint64{b.size}, b.readNode)
	if err != nil {
		return signedTick{}, err
	}
	frontier := protocol.Frontier{Size: b.size, Hashes: proof.Hashes}
	checkpoint := b.provider.log.SignCheckpoint(frontier.Head(), b.provider.signingKey)
	b.onSign(checkpoint)
	return signedTick{IndexedEntry: tick, checkpoint: checkpoint}, nil
}

// prove returns the proof under the first size entries that links views and includes the leaves at indexes.
func (b *branch) prove(ctx context.Context, size uint64, views protocol.ViewList, indexes ...uint64) (protocol.RangeProof, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err := b.loadBaseNodes(ctx, views.Sizes); err != nil {
		return protocol.RangeProof{}, err
	}
	return views.Prove(size, indexes, b.readNode)
}

// getResult returns the branch's answer to query.
func (b *branch) getResult(query protocol.KeyQuery) (protocol.ReadResult, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	result, found := b.state.results[query.Key]
	if !found {
		return result, protocol.Errorf(protocol.CodeUnavailable, "the branch has no proof of key %q", query.Key)
	}
	if query.OmitsValue(result.State.Record) {
		result.Value = nil
	}
	return result, nil
}

// answerRead answers protocol.RouteRead.
func (b *branch) answerRead(ctx context.Context, request *protocol.ReadRequest) (wire.Message, error) {
	response := new(protocol.ReadResponse)
	for _, query := range request.Queries {
		result, err := b.getResult(query)
		if err != nil {
			return nil, err
		}
		response.Results = append(response.Results, result)
	}
	tick, err := b.appendTick(ctx, protocol.HashReadLeaf(request.Nonce, request.HashKeys()...))
	if err != nil {
		return nil, err
	}
	response.Checkpoint, response.Tick = tick.checkpoint, tick.Entry
	response.Proof, err = b.prove(ctx, tick.checkpoint.Size, request.Views, tick.Index)
	return response, err
}

// answerWrite answers protocol.RouteWrite for keys that have a record by the same publisher.
func (b *branch) answerWrite(ctx context.Context, request *protocol.WriteRequest) (wire.Message, error) {
	response := new(protocol.WriteResponse)
	var indexes []uint64
	for _, write := range request.Writes {
		result, err := b.getResult(protocol.KeyQuery{Key: write.Write.Key})
		if err != nil {
			return nil, err
		}
		result.State.Record, result.Value = &write.Write, write.Value
		holder := b.appendWrite(result)
		response.Results, indexes = append(response.Results, protocol.WriteResult{Holder: &holder}), append(indexes, holder.Index)
	}
	tick, err := b.appendTick(ctx, protocol.Hash{})
	if err != nil {
		return nil, err
	}
	response.Checkpoint = tick.checkpoint
	response.Proof, err = b.prove(ctx, tick.checkpoint.Size, request.Views, indexes...)
	return response, err
}
