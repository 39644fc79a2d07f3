package directory

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Batch is the input of Sequence.
type Batch struct {
	// Writes have signatures that the caller has verified. The results point into this slice.
	Writes          []protocol.WriteWithValue
	TimestampMillis uint64
	ReadsRoot       protocol.Hash
	// References are for Writes with an empty Value.
	References []valueref.Reference
	// IgnoresQuota selects the rule of the first release.
	IgnoresQuota bool
	// BeforeUpdate, if set, runs once the writes are checked and before reads can see any of them. Its error fails the batch.
	BeforeUpdate func() error
}

// WriteResult is the entry of an accepted write, or the refusal of another.
type WriteResult struct {
	protocol.IndexedEntry
	// Refusal is a *protocol.Error: CodeConflict, CodeForbidden, CodeInvalid, CodeTooLarge, or CodeUnavailable for an expired reference.
	Refusal error
}

// Sequenced is the result of Sequence.
type Sequenced struct {
	// Results has one element for each of Batch.Writes.
	Results []WriteResult
	// Tick is the last entry under Head.
	Tick protocol.IndexedEntry
	Head protocol.TreeHead
}

// Sequence appends each write that matches its value and passes the transition
// rule and the quota, in order, and then a tick. The result depends only on the log and on
// batch. An error is a local fault; the batch is then not visible.
func (s *Store) Sequence(batch Batch, commit Commit) (*Sequenced, error) {
	results, err := s.SequenceAll([]Batch{batch}, commit)
	if err != nil {
		return nil, err
	}
	return &results[0], nil
}

// SequenceAll has the results of Sequence for each of batches, but is one change, which uses the cores better.
// No read sees the state between two of them.
func (s *Store) SequenceAll(batches []Batch, commit Commit) ([]Sequenced, error) {
	results := make([]Sequenced, len(batches))
	var writes []*protocol.WriteWithValue
	for _, batch := range batches {
		writes = slices.Grow(writes, len(batch.Writes))
		for index := range batch.Writes {
			writes = append(writes, &batch.Writes[index])
		}
	}
	return results, s.runWriter(func(current *dataset) error {
		appender, err := s.newAppender(current, len(writes)+len(batches), commit)
		if err != nil {
			return err
		}
		prepared := appender.prepareWrites(len(writes), true, func(position int) (*protocol.Write, []byte) {
			return &writes[position].Write, writes[position].Value
		})
		for index := range batches {
			if err := appender.stageBatch(&batches[index], prepared, &results[index]); err != nil {
				return err
			}
			prepared = prepared[len(batches[index].Writes):]
		}

		s.stateMutex.Lock()
		defer s.stateMutex.Unlock()
		err = appender.commit(func() []protocol.Hash { return appender.encodeEntries(appender.updateTrie()) }, commit.Sync)
		for index := 0; index < len(results) && err == nil; index++ {
			if results[index].Head = appender.next.Head; index < len(results)-1 {
				results[index].Head, err = s.HeadAt(results[index].Tick.Index + 1)
			}
		}
		return err
	})
}

// stageBatch stages the writes of batch, with which prepared starts, and its tick.
func (a *appender) stageBatch(batch *Batch, prepared []preparedWrite, result *Sequenced) error {
	if batch.TimestampMillis > wire.MaxUint {
		return fmt.Errorf("timestamp %d exceeds the limit %d", batch.TimestampMillis, uint64(wire.MaxUint))
	}
	for index, reference := range batch.References {
		prepared[reference.WriteIndex].reference = &batch.References[index]
	}
	result.Results = make([]WriteResult, len(batch.Writes))
	for position := range batch.Writes {
		if err := a.sequenceWrite(&batch.Writes[position], &prepared[position], batch, &result.Results[position]); err != nil {
			return err
		}
	}
	result.Tick = protocol.IndexedEntry{Index: a.getNextIndex(), Entry: protocol.Entry{TimestampMillis: batch.TimestampMillis, ReadsRoot: batch.ReadsRoot}}
	if a.stageTick(&result.Tick.Entry, nil); batch.BeforeUpdate == nil {
		return nil
	}
	return batch.BeforeUpdate()
}

func (a *appender) sequenceWrite(record *protocol.WriteWithValue, prepared *preparedWrite, batch *Batch, result *WriteResult) error {
	value := storedValue{length: uint64(len(record.Value)), inline: record.Value}
	if prepared.reference != nil {
		value.length, prepared.valueErr = prepared.reference.ValueBytes, checkReference(prepared.reference, a.getNextIndex())
	}
	if record.Write.IsForced {
		a.updateLeaf(prepared)
		record.Write.SetReplacedVersion(prepared.leaf.Version)
		prepared.recordHash = record.Write.Hash()
	}
	refusal, err := a.checkWrite(&record.Write, prepared)
	if err != nil {
		return err
	}
	if refusal = cmp.Or(refusal, prepared.valueErr); refusal == nil && !batch.IgnoresQuota {
		refusal = a.next.checkQuota(&record.Write, value, &prepared.leaf)
	}
	if result.Refusal = refusal; refusal != nil {
		return nil //nolint:nilerr // A refusal is a result, not a fault.
	}
	result.Index, result.Entry = a.getNextIndex(), protocol.Entry{TimestampMillis: batch.TimestampMillis, Write: &record.Write}
	return a.stageWrite(&result.Entry, nil, prepared, record.Value)
}

// encodeEntries completes the staged entries with their state roots and returns their leaf hashes.
func (a *appender) encodeEntries(stateRoots []protocol.Hash) []protocol.Hash {
	const typicalEntryBytes = 256
	const entriesPerWorker = 256
	leafHashes := make([]protocol.Hash, len(a.entries))
	parallel.ForEachRange(len(a.entries), entriesPerWorker, func(first, end int) {
		buffer := make([]byte, 0, typicalEntryBytes*(end-first))
		for position := first; position < end; position++ {
			staged, begin := &a.entries[position], len(buffer)
			staged.entry.StateRoot = stateRoots[position]
			buffer = wire.Append(buffer, staged.entry)
			staged.stored.encoded = buffer[begin:]
			leafHashes[position] = protocol.HashLeaf(staged.stored.encoded)
		}
	})
	return leafHashes
}
