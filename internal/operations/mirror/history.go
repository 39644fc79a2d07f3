package mirror

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// HistoryItem is one write of a key.
type HistoryItem struct {
	protocol.IndexedEntry
	Generation uint64
	// IsFromState says that the mirror knows the write only as a record of a state. The entry then has no other field, and no index.
	IsFromState bool
	// IsUnaudited says that the mirror has seen no consistent verdict for the entry, so it may be invalid or dropped.
	IsUnaudited bool
	// MissingCount is the number of versions directly before the write that the mirror lacks.
	MissingCount uint64
}

// GetPreviousVersion returns the version that the write has replaced.
func (i *HistoryItem) GetPreviousVersion() uint64 {
	if i.Entry.Write.IsForced {
		return i.Entry.Write.ReplacedVersion
	}
	return i.Entry.Write.Version - 1
}

// ReadHistory returns the writes of key in every log that the mirror has followed, the latest first. Each entry is proven to be under the
// head of its range, and the versions lead up to the store's record, so a write that is omitted is in a MissingCount.
func (m *Mirror) ReadHistory(key string) ([]HistoryItem, error) {
	if m.Store.NeedsInitialState() {
		return nil, fmt.Errorf("the mirror has not loaded generation %d yet", m.Log.Generation)
	} else if err := m.CheckComplete(); err != nil {
		return nil, err
	}
	current, err := m.archiveState()
	if err == nil {
		err = m.archivePredecessors()
	}
	if err != nil {
		return nil, err
	}
	history := historyBuilder{key: key, writeHashes: map[protocol.Hash]bool{}}
	for _, log := range m.archive.logs {
		if err := history.addLog(m.archive, log); err != nil {
			return nil, fmt.Errorf("the history of generation %d is damaged: %w", log.Descriptor.Generation, err)
		}
	}
	if head := m.Store.GetStatus().Head; head.Size == current.getHead().Size { // After a crash the archive may be ahead.
		record, err := m.NewOverlay().ReadRecord(key)
		if err == nil && head != current.getHead() {
			err = fmt.Errorf("the history and the state have different logs of size %d", head.Size)
		} else if err == nil && record != nil {
			err = history.addRecord(m.Log, record)
		}
		if err != nil {
			return nil, err
		}
	}
	err = m.VisitPending(current.getHead().Size, wire.MaxUint, func(page *follow.Page) (err error) {
		for offset, write := range follow.DecodeWrites(page.Entries) {
			if write != nil && write.Key == key {
				err = errors.Join(err, history.addEntry(m.Log, page, page.Start.Size+uint64(offset), true))
			}
		}
		return err
	})
	slices.Reverse(history.items)
	return history.items, err
}

// historyBuilder takes the writes of key from the earliest on.
type historyBuilder struct {
	key         string
	items       []HistoryItem
	writeHashes map[protocol.Hash]bool
	// verifiedVersion is that of the last audited entry or record. An unaudited entry does not raise it, because an invalid one could hide a gap.
	verifiedVersion, lastVersion uint64
}

func (b *historyBuilder) addLog(a *archive, archived *archivedLog) (err error) {
	log, prefix := protocol.NewLog(archived.Descriptor, nil), makeKeyPrefix(b.key, archived.Descriptor.Generation)
	prover, page := pageProver{a, archived, map[protocol.NodeID]protocol.Hash{}}, new(follow.Page)
	scanErr := a.store.ScanFrom(prefix, prefix, func(rowKey string, value []byte) bool {
		if rowKey[len(rowKey)-1:] == kindState {
			record := new(protocol.Write)
			if err = wire.Decode(value, record); err == nil {
				err = b.addRecord(log, record)
			}
			return err == nil
		}
		index := binary.BigEndian.Uint64([]byte(rowKey[len(prefix):]))
		if index >= page.End.Size {
			page, err = prover.readProvenPage(log, index)
		}
		if err == nil {
			err = b.addEntry(log, page, index, index >= archived.AuditedSize)
		}
		return err == nil
	})
	return errors.Join(err, scanErr)
}

func (b *historyBuilder) addRecord(log *protocol.Log, record *protocol.Write) error {
	if record.Key != b.key || log.VerifyWriteSignature(record) != nil {
		return fmt.Errorf("the record of version %d is not a signed write of key %q", record.Version, b.key)
	}
	if !b.writeHashes[record.Hash()] {
		b.addItem(HistoryItem{IndexedEntry: protocol.IndexedEntry{Entry: protocol.Entry{Write: record}}, Generation: log.Generation, IsFromState: true})
	}
	b.verifiedVersion, b.lastVersion = record.Version, record.Version
	return nil
}

func (b *historyBuilder) addEntry(log *protocol.Log, page *follow.Page, index uint64, isUnaudited bool) error {
	item := HistoryItem{IndexedEntry: protocol.IndexedEntry{Index: index}, Generation: log.Generation, IsUnaudited: isUnaudited}
	if err := wire.Decode(page.Entries[index-page.Start.Size], &item.Entry); err != nil || item.Entry.Write == nil || item.Entry.Write.Key != b.key {
		return fmt.Errorf("entry %d does not write key %q", index, b.key)
	}
	if !isUnaudited || log.VerifyWriteSignature(item.Entry.Write) == nil { // A forged entry would name a signer who never signed it.
		b.addItem(item)
	}
	return nil
}

func (b *historyBuilder) addItem(item HistoryItem) {
	write, previousVersion := item.Entry.Write, b.lastVersion
	if b.lastVersion = write.Version; !item.IsUnaudited {
		previousVersion, b.verifiedVersion = b.verifiedVersion, write.Version
	}
	item.MissingCount = item.GetPreviousVersion() - min(item.GetPreviousVersion(), previousVersion)
	b.items, b.writeHashes[write.Hash()] = append(b.items, item), true
}

// pageProver proves the pages of one archived log.
type pageProver struct {
	archive *archive
	log     *archivedLog
	nodes   map[protocol.NodeID]protocol.Hash
}

// readProvenPage returns the page with the entry at index, if the provider has signed it and it is a prefix of the head of its range.
func (p pageProver) readProvenPage(log *protocol.Log, index uint64) (*follow.Page, error) {
	page, err := p.archive.readPage(log.Generation, index)
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	position := sort.Search(len(p.log.Heads), func(position int) bool { return p.log.Heads[position].Size >= page.End.Size })
	if index < page.Start.Size || index >= page.End.Size || position == len(p.log.Heads) {
		return nil, fmt.Errorf("entry %d is in no page", index)
	}
	head := p.log.Heads[position]
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(head.Size, page.End.Size), p.readNode)
	if err != nil {
		return nil, err
	}
	proven, err := proof.Verify(head)
	if err := errors.Join(err, log.VerifyCheckpoint(page.Checkpoint)); err != nil {
		return nil, fmt.Errorf("entry %d: %w", index, err)
	}
	if prefix, _ := proven.PrefixHead(page.End.Size); prefix != page.End {
		return nil, fmt.Errorf("entry %d is not under the head of size %d", index, head.Size)
	}
	return page, nil
}

// readNode needs no stored tree: a node follows from the page that has its last leaf or, for a leaf in a gap, is in the next page's proof.
func (p pageProver) readNode(node protocol.NodeID) (hash protocol.Hash, err error) {
	if hash, found := p.nodes[node]; found {
		return hash, nil
	}
	page, err := p.archive.readPage(p.log.Descriptor.Generation, (node.Index+1)<<node.Level-1)
	if err == nil {
		hash, err = page.ReadNode(node)
	}
	p.nodes[node] = hash
	return hash, err
}
