package deterministic

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// recordKey is the only key that is written, unless a keySetup names another, so the state trie is one leaf.
	recordKey = "manifest"
	// decoyKey is never written, so no two receipts of it contradict each other.
	decoyKey = "decoy"
)

// branch is one log that the server has signed. It only grows.
type branch struct {
	identity *protocol.Log
	keySetup
	entries []protocol.Entry
	// records holds the record of recordKey after each entry, and heads the head after each.
	records    []*protocol.Write
	heads      []protocol.TreeHead
	frontier   protocol.Frontier
	nodes      protocol.PartialTree
	checkpoint protocol.Checkpoint
	// invalidIndex is the index of the first invalid entry, or 0.
	invalidIndex uint64
	// discardedIndex is the index of a write whose value no aggregator gets, or 0.
	discardedIndex uint64
	// The gapSize leaves from gapIndex on are arbitrary hashes without entries, records or heads.
	gapIndex, gapSize uint64
}

func newBranch(w *world) *branch {
	return &branch{identity: w.identity, keySetup: w.plan.keySetup, nodes: protocol.PartialTree{}}
}

func (b *branch) getSize() uint64 { return b.frontier.Size }

// getOffset returns the offset in entries, records and heads of a leaf index outside the gap.
func (b *branch) getOffset(index uint64) uint64 {
	if index < b.gapIndex {
		return index
	}
	return index - b.gapSize
}

// getIndex is the inverse of getOffset.
func (b *branch) getIndex(offset uint64) uint64 {
	if offset < b.gapIndex {
		return offset
	}
	return offset + b.gapSize
}

func (b *branch) isInGap(size uint64) bool { return size > b.gapIndex && size <= b.gapIndex+b.gapSize }

func (b *branch) getHead(size uint64) protocol.TreeHead { return b.heads[b.getOffset(size-1)] }

// padTo appends valid ticks up to size.
func (b *branch) padTo(size uint64) {
	for b.getSize() < size {
		b.appendEntry(protocol.Entry{}, b.getRecord())
	}
}

// skipTo extends the tree to size without entries. Nobody can replay the branch afterwards.
func (b *branch) skipTo(size uint64) {
	b.gapIndex, b.gapSize, b.frontier = b.getSize(), size-b.getSize(), protocol.Frontier{Size: size}
	for id := range protocol.RangeNodes(b.gapIndex, size) {
		b.nodes[id] = protocol.Hash{id.Level}
	}
	for id := range protocol.RangeNodes(0, size) {
		b.nodes[id] = must(b.nodes.ReadNode(id))
		b.frontier.Hashes = append(b.frontier.Hashes, b.nodes[id])
	}
}

// proveState returns the proof of key in the trie whose only leaf is record, which may be nil.
func proveState(key string, record *protocol.Write) protocol.StateProof {
	if record == nil || key == record.Key {
		return protocol.StateProof{Record: record}
	}
	return protocol.StateProof{Neighbor: &protocol.TrieLeaf{KeyHash: protocol.HashKey(record.Key), RecordHash: record.Hash()}}
}

func (b *branch) getRecord() *protocol.Write {
	if len(b.records) == 0 {
		return b.initialRecord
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
	return head.Size > 0 && head.Size <= size && !b.isInGap(head.Size) && b.getHead(head.Size) == head
}

// appendEntry appends entry with the state root of record.
func (b *branch) appendEntry(entry protocol.Entry, record *protocol.Write) {
	if record != nil {
		keyHash, recordHash := protocol.HashKey(record.Key), record.Hash()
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

// copyEntries appends the valid entries that follow in another log.
func (b *branch) copyEntries(entries []protocol.Entry) {
	for _, entry := range entries {
		b.appendEntry(entry, cmp.Or(entry.Write, b.getRecord()))
	}
}

func (b *branch) prove(size uint64, positions ...uint64) protocol.RangeProof {
	return must(protocol.ProveRanges(protocol.NormalizeCuts(size, positions...), b.nodes.ReadNode))
}

// logCopy is the first size entries of a branch, under a checkpoint or proposal that may be larger.
type logCopy struct {
	branch     *branch
	size       uint64
	checkpoint protocol.Checkpoint
	// proposal counts only if it is larger than checkpoint.
	proposal protocol.Proposal
	// isLagging says that the replay has a backlog, and isDiskFull that it has stopped.
	isLagging, isDiskFull bool
	// firstHashSize is the size below which entries and hashes await their backfill, or 0.
	firstHashSize uint64
}

var (
	errBeyondLog   = protocol.Errorf(protocol.CodeNotFound, "beyond the replayed log")
	errBelowHashes = protocol.Errorf(protocol.CodePruned, "below the hashes of the log")
)

func (b *branch) getCopy() logCopy {
	return logCopy{branch: b, size: b.checkpoint.Size, checkpoint: b.checkpoint}
}

func (r *logCopy) getProposal() protocol.Proposal {
	if r.proposal.Head.Size > r.checkpoint.Size {
		return r.proposal
	}
	return r.checkpoint.AsProposal()
}

// selectPage returns what directory.Store.AnswerPage serves from start on.
func (r *logCopy) selectPage(start uint64) logCopy {
	page := *r
	if start < r.checkpoint.Size {
		page.size, page.proposal = min(r.size, r.checkpoint.Size), protocol.Proposal{}
	}
	return page
}

func (r *logCopy) contains(head protocol.TreeHead) bool {
	return r.size > 0 && r.branch.contains(head, r.size)
}

// GetStatus implements audit.Log.
func (r *logCopy) GetStatus() audit.LogStatus {
	status := audit.LogStatus{Size: r.size, ValuesSize: r.size, FirstHashSize: r.firstHashSize, Proposal: r.getProposal(), Checkpoint: r.checkpoint}
	if status.HasBacklog, status.IsDiskFull = r.isLagging, r.isDiskFull; r.size > 0 && r.branch.discardedIndex > 0 {
		status.ValuesSize = min(r.size, r.branch.discardedIndex)
	}
	return status
}

// GetCheckpointSize implements audit.Log.
func (r *logCopy) GetCheckpointSize() uint64 { return r.checkpoint.Size }

// AddCheckpoint implements audit.Log.
func (r *logCopy) AddCheckpoint(checkpoint protocol.Checkpoint) error {
	r.checkpoint = checkpoint
	return nil
}

// HeadAt implements audit.Log.
func (r *logCopy) HeadAt(size uint64) (protocol.TreeHead, error) {
	if size == 0 || size > r.size {
		return protocol.TreeHead{}, errBeyondLog
	}
	if size < r.firstHashSize {
		return protocol.TreeHead{}, errBelowHashes
	}
	return r.branch.getHead(size), nil
}

// ReadNode implements audit.Log.
func (r *logCopy) ReadNode(id protocol.NodeID) (protocol.Hash, error) {
	if (id.Index+1)<<id.Level > r.size {
		return protocol.Hash{}, errBeyondLog
	}
	// The frontier at firstHashSize has the nodes whose parents are incomplete.
	if (id.Index|1+1)<<id.Level <= r.firstHashSize {
		return protocol.Hash{}, errBelowHashes
	}
	return r.branch.nodes.ReadNode(id)
}

// Prove implements audit.Log.
func (r *logCopy) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	isBeyondLog := func(position uint64) bool { return position > r.size && position < size }
	if size == 0 || (size > r.size && size != r.checkpoint.Size) || slices.ContainsFunc(positions, isBeyondLog) {
		return protocol.RangeProof{}, errBeyondLog
	}
	if size < r.firstHashSize || slices.ContainsFunc(positions, func(position uint64) bool { return position > 0 && position < r.firstHashSize }) {
		return protocol.RangeProof{}, errBelowHashes
	}
	return r.branch.prove(size, positions...), nil
}

// ObserveWrite implements audit.Log.
func (r *logCopy) ObserveWrite(key string, version uint64) (*protocol.Observation, error) {
	for index := r.firstHashSize; index < min(r.size, r.checkpoint.Size); index++ {
		if write := r.branch.entries[index].Write; write != nil && write.Key == key && write.HoldsVersion(version) {
			return r.observeEntry(index), nil
		}
	}
	return nil, errBeyondLog
}

// ObserveState implements audit.Log.
func (r *logCopy) ObserveState(key string) (*protocol.Observation, error) {
	size := min(r.size, r.checkpoint.Size)
	if size == 0 {
		return nil, errBeyondLog
	}
	observation := r.observeEntry(size - 1)
	observation.State = new(proveState(key, r.branch.records[r.branch.getOffset(size-1)]))
	observation.Key = key
	return observation, nil
}

func (r *logCopy) observeEntry(index uint64) *protocol.Observation {
	return &protocol.Observation{
		Checkpoint: r.checkpoint, Index: index, Entry: r.branch.entries[r.branch.getOffset(index)], Proof: r.branch.prove(r.checkpoint.Size, index, index+1), Key: recordKey,
	}
}

// buildEntryEvidence returns evidence against the tick at index, which is valid only if that tick is invalid.
func (r *logCopy) buildEntryEvidence(index uint64) *protocol.Evidence {
	invalid := protocol.NewInvalidEntry(r.getProposal(), index, wire.Encode(&r.branch.entries[index]))
	invalid.Previous, invalid.Proof = wire.Encode(&r.branch.entries[index-1]), r.branch.prove(invalid.Checkpoint.Size, index-1, index, index+1)
	return &protocol.Evidence{InvalidEntry: invalid}
}
