package audit_test

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// memoryLog is an audit.Log that copies a server's log.
type memoryLog struct {
	// archivedSize is the size below which the hashes are in a bucket that does not answer.
	archivedSize uint64
	entries      *protocoltest.Log
	status       audit.LogStatus
	// baseSize is the size below which hashes count as pruned.
	baseSize uint64
	// valuesSize, unless it is 0, is the size beyond which values are missing.
	valuesSize uint64
	// missingValues and isUnscanned are the results of ListMissingValues.
	missingValues []audit.MissingValue
	isUnscanned   bool
	// isLookupPending makes ObserveWrite return audit.ErrLookupPending.
	isLookupPending bool
}

func (l *memoryLog) replayFrom(server *protocoltest.Log) {
	if server.Size() > l.status.Size {
		l.entries = server.Fork()
		l.status.Size, l.status.Checkpoint = server.Size(), server.Checkpoint()
	}
}

func (l *memoryLog) GetStatus() audit.LogStatus {
	status := l.status
	status.Proposal = cmp.Or(status.Proposal, status.Checkpoint.AsProposal())
	status.FirstHashSize, status.ValuesSize = l.baseSize, cmp.Or(l.valuesSize, status.Size)
	return status
}

func (l *memoryLog) ListMissingValues(size uint64) (missing []audit.MissingValue, isComplete bool) {
	return slices.DeleteFunc(slices.Clone(l.missingValues), func(value audit.MissingValue) bool { return value.Index < size }), !l.isUnscanned
}

func (l *memoryLog) ReadRecord(key string) (record *protocol.Write, log *protocol.Log, err error) {
	if l.status.Size == 0 {
		return nil, nil, protocol.Errorf(protocol.CodeNotFound, "the log is empty")
	} else if l.status.Size == l.entries.Size() {
		return l.entries.Records[key], l.entries.Log, nil
	}
	for index := range l.status.Size {
		var entry protocol.Entry
		if err = wire.Decode(l.entries.Entries[index], &entry); entry.Write != nil && entry.Write.Key == key {
			record = entry.Write
		}
	}
	return record, l.entries.Log, err
}

func (l *memoryLog) LocateRecords(keys []string) ([]api.RecordLocation, protocol.TreeHead, error) {
	records := make([]api.RecordLocation, len(keys))
	for index := range l.status.Size {
		var entry protocol.Entry
		if err := wire.Decode(l.entries.Entries[index], &entry); err != nil {
			return nil, protocol.TreeHead{}, err
		}
		if write := entry.Write; write != nil && slices.Contains(keys, write.Key) {
			records[slices.Index(keys, write.Key)] = api.RecordLocation{Hash: write.Hash(), LogSize: index + 1}
		}
	}
	head, err := l.HeadAt(l.status.Size)
	return records, head, err
}

func (l *memoryLog) GetCheckpointSize() uint64 { return l.status.Checkpoint.Size }

func (l *memoryLog) AddCheckpoint(checkpoint protocol.Checkpoint) error {
	l.status.Checkpoint = checkpoint
	return nil
}

func (l *memoryLog) HeadAt(size uint64) (protocol.TreeHead, error) {
	switch {
	case size > l.status.Size:
		return protocol.TreeHead{}, protocol.Errorf(protocol.CodeNotFound, "size %d is beyond the log", size)
	case size < l.baseSize:
		return protocol.TreeHead{}, protocol.Errorf(protocol.CodePruned, "size %d is pruned", size)
	case size < l.archivedSize:
		return protocol.TreeHead{}, errArchived
	case size == l.status.Checkpoint.Size:
		return l.status.Checkpoint.TreeHead, nil
	}
	frontier := protocol.Frontier{Size: size, Hashes: l.entries.Prove(size).Hashes}
	return frontier.Head(), nil
}

func (l *memoryLog) ReadNode(node protocol.NodeID) (protocol.Hash, error) {
	if (node.Index+1)<<node.Level < l.archivedSize {
		return protocol.Hash{}, errArchived
	}
	return l.entries.ReadNode(node)
}

func (l *memoryLog) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	return l.entries.Prove(size, positions...), nil
}

func (l *memoryLog) observeEntry(key string, index uint64) (*protocol.Observation, error) {
	observation := &protocol.Observation{Checkpoint: l.status.Checkpoint, Index: index, Key: key}
	return observation, wire.Decode(l.entries.Entries[index], &observation.Entry)
}

func (l *memoryLog) ObserveWrite(key string, version uint64) (*protocol.Observation, error) {
	if l.isLookupPending {
		return nil, audit.ErrLookupPending
	}
	for index := range l.status.Size {
		if observation, err := l.observeEntry(key, index); err != nil {
			return nil, err
		} else if write := observation.Entry.Write; write != nil && write.Key == key && write.Version == version {
			observation.Proof = l.entries.Prove(l.status.Size, index, index+1)
			return observation, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "key %q has no version %d", key, version)
}

func (l *memoryLog) ObserveState(key string) (*protocol.Observation, error) {
	observation, err := l.observeEntry(key, l.status.Size-1)
	observation.State, observation.Proof = l.entries.ProveState(key), l.entries.Prove(l.status.Size, l.status.Size-1)
	return observation, err
}
