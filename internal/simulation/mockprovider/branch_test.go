package mockprovider

import (
	"maps"
	"slices"
	"sort"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var (
	serverKey = protocoltest.NewKey("server")
	ownerKey  = protocoltest.NewKey("owner")
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// entryRun repeats one entry up to the index end, so that a valid log can have 2^40 entries.
type entryRun struct {
	end   uint64
	entry protocol.Entry
	// encoded is the leaf. A test may replace it before the first proof.
	encoded []byte
}

// branch is one of the provider's logs. It is not safe for concurrent use.
type branch struct {
	// state supplies the records, values and state proofs. Its own entries are not used.
	state     *protocoltest.Log
	stateRoot protocol.Hash
	runs      []entryRun
	size      uint64
	nodes     map[protocol.NodeID]protocol.Hash
	// path is the batch path of every read.
	path protocol.BatchPath
}

func newBranch() *branch {
	return &branch{state: protocoltest.NewLog(), nodes: map[protocol.NodeID]protocol.Hash{}}
}

func (b *branch) clone() *branch {
	return &branch{b.state.Fork(), b.stateRoot, slices.Clone(b.runs), b.size, maps.Clone(b.nodes), b.path}
}

func (b *branch) appendRun(entry protocol.Entry, count uint64) protocol.Entry {
	entry.StateRoot, entry.TimestampMillis = b.stateRoot, b.size
	b.size += count
	b.runs = append(b.runs, entryRun{b.size, entry, wire.Encode(&entry)})
	return entry
}

func (b *branch) appendTicks(count uint64) { b.appendRun(protocol.Entry{}, count) }

func (b *branch) appendWrite(write *protocol.Write) protocol.Entry {
	b.stateRoot = b.state.AppendWrite(write).StateRoot
	return b.appendRun(protocol.Entry{Write: write}, 1)
}

func (b *branch) findRun(index uint64) *entryRun {
	return &b.runs[sort.Search(len(b.runs), func(position int) bool { return b.runs[position].end > index })]
}

func (b *branch) readNode(id protocol.NodeID) (protocol.Hash, error) {
	start, end := id.Index<<id.Level, (id.Index+1)<<id.Level
	if end > b.size {
		return protocol.Hash{}, protocol.Errorf(protocol.CodeNotFound, "node %v is beyond size %d", id, b.size)
	}
	hash, found := b.nodes[id]
	if found {
		return hash, nil
	}
	if run := b.findRun(start); end <= run.end {
		hash = protocol.HashLeaf(run.encoded)
		for range id.Level {
			hash = protocol.HashChildren(hash, hash)
		}
	} else {
		left, right := protocol.NodeID{Level: id.Level - 1, Index: 2 * id.Index}, protocol.NodeID{Level: id.Level - 1, Index: 2*id.Index + 1}
		hash = protocol.HashChildren(must(b.readNode(left)), must(b.readNode(right)))
	}
	b.nodes[id] = hash
	return hash, nil
}

func (b *branch) proveRanges(size uint64, positions ...uint64) protocol.RangeProof {
	return must(protocol.ProveRanges(protocol.NormalizeCuts(size, positions...), b.readNode))
}

func (b *branch) signCheckpoint(size uint64) protocol.Checkpoint {
	frontier := protocol.Frontier{Size: size, Hashes: b.proveRanges(size).Hashes}
	return b.state.SignCheckpoint(frontier.Head(), serverKey)
}

// buildPage returns the entries from start to end, under the checkpoint of the whole branch.
func (b *branch) buildPage(start, end uint64, withValues bool) *protocol.EntriesResponse {
	end = min(end, b.size, start+protocol.MaxPageItems)
	page := &protocol.EntriesResponse{Checkpoint: b.signCheckpoint(b.size), Proof: b.proveRanges(b.size, start, end)}
	for index := start; index < end; index++ {
		run := b.findRun(index)
		entry := &run.entry
		page.Entries = append(page.Entries, run.encoded)
		if withValues && entry.Write != nil {
			page.Values = append(page.Values, b.state.Values[entry.Write.ValueHash])
		} else if withValues {
			page.Values = append(page.Values, nil)
		}
	}
	return page
}

func (b *branch) answerRead(request *protocol.ReadRequest) *protocol.ReadResponse {
	readsRoot := b.path.ComputeRoot(protocol.HashReadRequest(request.Nonce, request.HashKeys()...))
	response := &protocol.ReadResponse{Tick: b.appendRun(protocol.Entry{ReadsRoot: readsRoot}, 1), Path: b.path}
	response.Checkpoint, response.Proof = b.signCheckpoint(b.size), must(request.Views.Prove(b.size, []uint64{b.size - 1}, b.readNode))
	for _, query := range request.Queries {
		result := protocol.ReadResult{State: *b.state.ProveState(query.Key)}
		if record := result.State.Record; !query.OmitsValue(record) {
			result.Value = b.state.Values[record.ValueHash]
		}
		response.Results = append(response.Results, result)
	}
	return response
}

func (b *branch) answerWrite(request *protocol.WriteRequest) *protocol.WriteResponse {
	response := new(protocol.WriteResponse)
	var indexes []uint64
	for _, submitted := range request.Writes {
		isHolder := func(run entryRun) bool {
			return run.entry.Write != nil && run.entry.Write.Key == submitted.Write.Key && run.entry.Write.Version == submitted.Write.Version
		}
		if !slices.ContainsFunc(b.runs, isHolder) {
			b.state.Values[submitted.Write.ValueHash] = slices.Clone(submitted.Value)
			b.appendWrite(&submitted.Write)
		}
		holder := b.runs[slices.IndexFunc(b.runs, isHolder)]
		indexes = append(indexes, holder.end-1)
		response.Results = append(response.Results, protocol.WriteResult{Holder: &protocol.IndexedEntry{Index: holder.end - 1, Entry: holder.entry}})
	}
	response.Checkpoint, response.Proof = b.signCheckpoint(b.size), must(request.Views.Prove(b.size, indexes, b.readNode))
	return response
}

// observeKey returns the receipt of a new read of key.
func (b *branch) observeKey(key string) protocol.Observation {
	request := &protocol.ReadRequest{Nonce: protocol.GenerateHash(), Queries: []protocol.KeyQuery{{Key: key}}}
	return b.answerRead(request).Observe(request, 0)
}
