package deterministic

import (
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// recordKey is the directory's only key, so its state trie is one leaf.
const recordKey = "manifest"

// branch is one log that the server has signed. It only grows.
type branch struct {
	identity *protocol.Log
	entries  []protocol.Entry
	// records holds the record of recordKey after each entry, and heads the head after each.
	records    []*protocol.Write
	heads      []protocol.TreeHead
	frontier   protocol.Frontier
	nodes      protocol.PartialTree
	checkpoint protocol.Checkpoint
	// invalidIndex is the index of the first invalid entry, or 0.
	invalidIndex uint64
}

func (b *branch) getSize() uint64 { return uint64(len(b.entries)) }

func (b *branch) getRecord() *protocol.Write {
	if len(b.records) == 0 {
		return nil
	}
	return b.records[len(b.records)-1]
}

func (b *branch) clone() *branch {
	cloned := *b
	cloned.entries, cloned.records, cloned.heads = slices.Clone(b.entries), slices.Clone(b.records), slices.Clone(b.heads)
	cloned.frontier, cloned.nodes = b.frontier.Clone(), maps.Clone(b.nodes)
	return &cloned
}

// contains reports whether head is a prefix of the first size entries.
func (b *branch) contains(head protocol.TreeHead, size uint64) bool {
	return head.Size > 0 && head.Size <= size && b.heads[head.Size-1] == head
}

// appendEntry appends entry with the state root of record.
func (b *branch) appendEntry(entry protocol.Entry, record *protocol.Write) {
	if record != nil {
		keyHash, recordHash := protocol.HashKey(recordKey), record.Hash()
		entry.StateRoot = protocol.HashTrieLeaf(&keyHash, &recordHash)
	}
	leaf := entry.LeafHash()
	b.nodes.AddLeaves(b.getSize(), leaf)
	for id := (protocol.NodeID{Index: b.getSize()}); id.Index%2 == 1; {
		id = protocol.NodeID{Level: id.Level + 1, Index: id.Index / 2}
		b.nodes[id] = must(b.nodes.ReadNode(id))
	}
	b.frontier.Append(leaf)
	b.entries, b.records, b.heads = append(b.entries, entry), append(b.records, record), append(b.heads, b.frontier.Head())
}

func (b *branch) appendWrite(valueHash protocol.Hash) {
	write := &protocol.Write{Key: recordKey, Version: b.getRecord().GetVersion() + 1, ValueHash: valueHash}
	b.identity.SignWrite(write, ownerKey)
	b.appendEntry(protocol.Entry{Write: write}, write)
}

// answerRead appends and signs a tick for a read with nonce.
func (b *branch) answerRead(nonce protocol.Hash) *protocol.ReadResponse {
	tree := protocol.NewBatchTree([]protocol.Hash{protocol.HashReadLeaf(nonce, protocol.HashKey(recordKey))})
	b.appendEntry(protocol.Entry{ReadsRoot: tree.Root()}, b.getRecord())
	b.checkpoint = b.identity.SignCheckpoint(b.frontier.Head(), serverKey)
	size := b.getSize()
	response := &protocol.ReadResponse{
		Checkpoint: b.checkpoint, Tick: b.entries[size-1], Proof: b.prove(size, size-1),
		Results: []protocol.ReadResult{{State: protocol.StateProof{Record: b.getRecord()}}},
	}
	tree.ExtendPath(&response.Path, 0)
	return response
}

func (b *branch) prove(size uint64, positions ...uint64) protocol.RangeProof {
	return must(protocol.ProveRanges(protocol.NormalizeCuts(size, positions...), b.nodes.ReadNode))
}

// replica is the first size entries of a branch, under a checkpoint that may be larger.
type replica struct {
	branch     *branch
	size       uint64
	checkpoint protocol.Checkpoint
}

var errBeyondLog = protocol.Errorf(protocol.CodeNotFound, "beyond the replayed log")

func (b *branch) getReplica() replica { return replica{b, b.getSize(), b.checkpoint} }

func (r *replica) contains(head protocol.TreeHead) bool {
	return r.size > 0 && r.branch.contains(head, r.size)
}

// GetStatus implements audit.Log.
func (r *replica) GetStatus() audit.LogStatus {
	return audit.LogStatus{Size: r.size, ValuesSize: r.size, Checkpoint: r.checkpoint}
}

// HeadAt implements audit.Log.
func (r *replica) HeadAt(size uint64) (protocol.TreeHead, error) {
	if size == 0 || size > r.size {
		return protocol.TreeHead{}, errBeyondLog
	}
	return r.branch.heads[size-1], nil
}

// ReadNode implements audit.Log.
func (r *replica) ReadNode(id protocol.NodeID) (protocol.Hash, error) {
	if (id.Index+1)<<id.Level > r.size {
		return protocol.Hash{}, errBeyondLog
	}
	return r.branch.nodes.ReadNode(id)
}

// Prove implements audit.Log.
func (r *replica) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	isBeyondLog := func(position uint64) bool { return position > r.size && position < size }
	if size == 0 || (size > r.size && size != r.checkpoint.Size) || slices.ContainsFunc(positions, isBeyondLog) {
		return protocol.RangeProof{}, errBeyondLog
	}
	return r.branch.prove(size, positions...), nil
}

// ObserveWrite implements audit.Log.
func (r *replica) ObserveWrite(_ string, version uint64) (*protocol.Observation, error) {
	for index := range r.size {
		if write := r.branch.entries[index].Write; write != nil && write.Version == version {
			return r.observeEntry(index), nil
		}
	}
	return nil, errBeyondLog
}

// ObserveState implements audit.Log.
func (r *replica) ObserveState(string) (*protocol.Observation, error) {
	if r.size == 0 {
		return nil, errBeyondLog
	}
	observation := r.observeEntry(r.size - 1)
	observation.State = &protocol.StateProof{Record: r.branch.records[r.size-1]}
	return observation, nil
}

func (r *replica) observeEntry(index uint64) *protocol.Observation {
	return &protocol.Observation{
		Checkpoint: r.checkpoint, Index: index, Entry: r.branch.entries[index], Proof: r.branch.prove(r.checkpoint.Size, index, index+1), Key: recordKey,
	}
}

// accuseEntry returns evidence against the tick at index, which is valid only if that tick is invalid.
func (r *replica) accuseEntry(index uint64) *protocol.Evidence {
	return &protocol.Evidence{InvalidEntry: &protocol.InvalidEntry{
		Checkpoint: r.checkpoint, Index: index, Previous: wire.Encode(&r.branch.entries[index-1]), Entry: wire.Encode(&r.branch.entries[index]),
		Proof: r.branch.prove(r.checkpoint.Size, index-1, index, index+1),
	}}
}
