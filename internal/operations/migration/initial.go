package migration

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// Bounds of a page of later records, which keep it within one message.
const (
	maxPageRecords = 512
	maxPageBytes   = 1 << 20
)

var emptyValueHash = protocol.HashBytes(nil)

func needsValue(record *protocol.Write) bool {
	return !record.Tombstone && record.ValueHash != emptyValueHash
}

// groupByValue returns the changed records that need a value, under its hash.
func (s *replayedState) groupByValue() map[protocol.Hash][]*protocol.Write {
	records := map[protocol.Hash][]*protocol.Write{}
	for _, record := range s.changed {
		if needsValue(record) {
			records[record.ValueHash] = append(records[record.ValueHash], record)
		}
	}
	return records
}

// deleteMissingValues replaces each record whose value the mirror lacks with the
// owner's tombstone of the next version. It returns those keys, sorted.
func (s *replayedState) deleteMissingValues(ownerKey *protocol.PrivateKey) (keys []string, err error) {
	missing := s.groupByValue()
	if err := s.base.VisitValues(func(hash protocol.Hash, _ []byte) error { delete(missing, hash); return nil }); err != nil {
		return nil, err
	}
	for index := range s.laterWrites {
		later := &s.laterWrites[index]
		record := s.changed[later.Key]
		if later.Outcome != OutcomeReplayed || record.Version != later.Version || !needsValue(record) || missing[record.ValueHash] == nil {
			continue
		}
		tombstone := &protocol.Write{Key: record.Key, Version: record.Version + 1, Tombstone: true}
		_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
		s.base.Log.SignWrite(tombstone, ownerKey)
		later.Outcome, s.changed[record.Key], keys = OutcomeValueMissing, tombstone, append(keys, record.Key)
	}
	slices.Sort(keys)
	return keys, nil
}

// pageWriter writes the same records to several initial state files.
type pageWriter struct {
	outputs   []*directory.InitialStateWriter
	page      protocol.RecordsResponse
	pageBytes int
}

func (w *pageWriter) writePage(page protocol.RecordsResponse) (err error) {
	for _, output := range w.outputs {
		err = errors.Join(err, output.WritePage(page))
	}
	return err
}

func (w *pageWriter) addRecord(record *protocol.Write, value []byte) error {
	w.page.Records, w.pageBytes = append(w.page.Records, protocol.WriteWithValue{Write: *record, Value: value}), w.pageBytes+len(value)
	if len(w.page.Records) < maxPageRecords && w.pageBytes < maxPageBytes {
		return nil
	}
	return w.flush()
}

func (w *pageWriter) flush() error {
	page := w.page
	w.page, w.pageBytes = protocol.RecordsResponse{}, 0
	return w.writePage(page)
}

// writeInitialState writes every record, after deleteMissingValues.
func (s *replayedState) writeInitialState(outputs ...*directory.InitialStateWriter) error {
	w := &pageWriter{outputs: outputs}
	err := s.base.Store.VisitRecords(true, func(page *protocol.RecordsResponse) error {
		page.Records = slices.DeleteFunc(page.Records, func(record protocol.WriteWithValue) bool {
			isChanged := s.changed[record.Write.Key] != nil
			if isChanged && strings.HasPrefix(record.Write.Key, protocol.RegistrationPrefix) {
				s.registrations = append(s.registrations, record.Write) // a later record may be signed under it
			}
			return isChanged
		})
		return w.writePage(*page)
	})
	if err == nil {
		err = s.writeLaterRecords(w)
	}
	for _, output := range outputs {
		err = errors.Join(err, output.Finish())
	}
	return err
}

func (s *replayedState) writeLaterRecords(w *pageWriter) error {
	for _, record := range s.changed {
		if !needsValue(record) {
			if err := w.addRecord(record, nil); err != nil {
				return err
			}
		}
	}
	for chunk := range slices.Chunk(s.registrations, maxPageRecords) {
		if err := w.writePage(protocol.RecordsResponse{Registrations: chunk}); err != nil {
			return err
		}
	}
	unwritten := s.groupByValue()
	err := s.base.VisitValues(func(hash protocol.Hash, value []byte) (err error) {
		for _, record := range unwritten[hash] {
			err = errors.Join(err, w.addRecord(record, value))
		}
		delete(unwritten, hash)
		return err
	})
	return errors.Join(err, w.flush())
}
