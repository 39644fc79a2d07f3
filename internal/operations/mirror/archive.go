package mirror

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The archive keeps the entries of every log without their values, and is never pruned. Its rows are:
//
//	logRowPrefix, generation                           an archivedLog
//	pageRowPrefix, generation, end size                a storedPage
//	keyRowPrefix, key hash, generation, size, kindState  the key's record in the state of that size, with which a range starts
//	keyRowPrefix, key hash, generation, index, kindEntry a placeholder; that entry writes the key
const (
	archiveDirectoryName                      = "history"
	logRowPrefix, pageRowPrefix, keyRowPrefix = "l", "p", "k"
	kindState, kindEntry                      = "\x00", "\x01"
)

type archivedLog struct {
	FormatVersion uint64                 `json:"format_version"`
	Descriptor    protocol.LogDescriptor `json:"descriptor"`
	// Heads has the end of each range of consecutive entries. A listing starts a new range.
	Heads []protocol.TreeHead `json:"heads"`
	// AuditedSize is below the last head only in a log that has a successor.
	AuditedSize uint64 `json:"audited_size"`
}

func (l *archivedLog) getHead() protocol.TreeHead { return l.Heads[len(l.Heads)-1] }

func (l *archivedLog) makeRow() effect.Write {
	content, _ := json.Marshal(l) // No field can fail.
	return effect.Write{Key: logRowPrefix + encodeNumber(l.Descriptor.Generation), Value: content}
}

func encodeNumber(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

func makeKeyPrefix(key string, generation uint64) string {
	hash := protocol.HashKey(key)
	return keyRowPrefix + string(hash[:]) + encodeNumber(generation)
}

type archive struct {
	store *kvstore.Store
	// logs is in the order of the generations.
	logs []*archivedLog
}

func (m *Mirror) openArchive() error {
	if m.archive != nil {
		return nil
	}
	path := filepath.Join(m.options.Path, archiveDirectoryName)
	store, err := kvstore.Open(path, m.options.Logger)
	opened := &archive{store: store}
	if err == nil {
		scanErr := store.Scan(logRowPrefix, func(_ string, value []byte) {
			log := new(archivedLog)
			err, opened.logs = errors.Join(err, protocol.DecodeVersionedJSON(value, log)), append(opened.logs, log)
		})
		if err = errors.Join(err, scanErr); err != nil {
			err = errors.Join(err, store.Close())
		}
	}
	if err != nil {
		return fmt.Errorf("%s is unusable; the mirror works without its history if you move it away: %w", path, err)
	}
	m.archive = opened
	return nil
}

// archiveState returns the archive's part of the mirror's log. If that ends before the store, as
// after a listing or a migration, it starts a range with every record, so that each gap shows in the versions.
func (m *Mirror) archiveState() (*archivedLog, error) {
	if err := m.openArchive(); err != nil {
		return nil, err
	}
	a, head := m.archive, m.Store.GetStatus().Head
	log := &archivedLog{FormatVersion: protocol.FormatVersion, Descriptor: m.Log.LogDescriptor}
	if count := len(a.logs); count > 0 && a.logs[count-1].Descriptor.Generation >= m.Log.Generation {
		if log = a.logs[count-1]; log.Descriptor != m.Log.LogDescriptor {
			return nil, fmt.Errorf("%s ends with another log, of generation %d; expected generation %d", filepath.Join(m.options.Path, archiveDirectoryName), log.Descriptor.Generation, m.Log.Generation)
		} else if log.getHead().Size >= head.Size {
			return log, nil
		}
	}
	if err := m.Store.VisitRecords(false, func(page *protocol.RecordsResponse) error {
		rows := make([]effect.Write, len(page.Records))
		for offset := range page.Records {
			record := &page.Records[offset].Write
			rows[offset] = effect.Write{Key: makeKeyPrefix(record.Key, m.Log.Generation) + encodeNumber(head.Size) + kindState, Value: wire.Encode(record)}
		}
		return a.store.Apply(rows...)
	}); err != nil {
		return nil, err
	}
	if log.Heads, log.AuditedSize = append(log.Heads, head), head.Size; len(log.Heads) == 1 {
		a.logs = append(a.logs, log)
	}
	return log, a.store.Apply(log.makeRow())
}

// archiveAudited durably archives the audited entries below size. It precedes their replay, so a crash leaves no gap.
func (m *Mirror) archiveAudited(size uint64) error {
	if m.options.OmitsHistory || m.logCopy != m.primary || m.Store.NeedsInitialState() {
		return nil
	}
	log, err := m.archiveState()
	if err != nil || size <= m.Store.Size() {
		return err
	}
	if err := m.pending.visitRange(log.getHead().Size, size, func(page *follow.Page) error {
		log.AuditedSize = page.End.Size
		return m.archive.appendPage(log, page)
	}); err != nil {
		return err
	}
	return errors.Join(m.archivePredecessors(), m.archive.store.Sync())
}

// archivePredecessors archives the pending entries of earlier logs, which no verdict covers but a successor may start with.
func (m *Mirror) archivePredecessors() error {
	for _, log := range m.archive.logs[:len(m.archive.logs)-1] {
		path := filepath.Join(getLogPath(m.options.Path, protocol.NewLog(log.Descriptor, nil)), pendingDirectoryName)
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		pending, err := openPendingLog(path, log.getHead())
		if err == nil {
			err = pending.visitRange(log.getHead().Size, wire.MaxUint, func(page *follow.Page) error { return m.archive.appendPage(log, page) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *archive) appendPage(log *archivedLog, page *follow.Page) error {
	if page.Start != log.getHead() {
		return fmt.Errorf("the page at index %d does not continue the history of generation %d, which has size %d", page.Start.Size, log.Descriptor.Generation, log.getHead().Size)
	}
	generation, stored := log.Descriptor.Generation, storedPage{page.Start.Size, page.EntriesResponse}
	stored.response.Values, log.Heads[len(log.Heads)-1] = nil, page.End
	rows := []effect.Write{log.makeRow(), {Key: pageRowPrefix + encodeNumber(generation) + encodeNumber(page.End.Size), Value: wire.Encode(&stored)}}
	for offset, write := range follow.DecodeWrites(page.Entries) {
		if write != nil {
			rows = append(rows, effect.Write{Key: makeKeyPrefix(write.Key, generation) + encodeNumber(page.Start.Size+uint64(offset)) + kindEntry, Value: []byte{0}})
		}
	}
	return a.store.Apply(rows...)
}

// readPage returns the first page of generation that ends after index.
func (a *archive) readPage(generation, index uint64) (*follow.Page, error) {
	var content []byte
	prefix := pageRowPrefix + encodeNumber(generation)
	if err := a.store.ScanFrom(prefix, prefix+encodeNumber(index+1), func(_ string, value []byte) bool { content = value; return false }); err != nil {
		return nil, err
	}
	var stored storedPage
	if err := wire.Decode(content, &stored); err != nil {
		return nil, err
	}
	return follow.NewPage(stored.start, stored.response)
}
