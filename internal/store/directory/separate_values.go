package directory

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Earlier releases kept an aggregator's values in a database of their own. It has a journal of the entries
// from FirstIndex up to Size with their values, one record for each key written before those, and blobs.

// separateKeyspace is the only keyspace of that database.
const separateKeyspace keyspace = 1

type separateState struct {
	logID       protocol.Hash
	ValueStatus struct {
		FirstIndex, Size uint64
		// These describe a listing, which the repair of absent values replaces.
		IsListing         bool
		ListedThrough     protocol.Hash
		FirstCompleteSize uint64
	}
}

func (s *separateState) Code(c *wire.Codec) {
	status := &s.ValueStatus
	c.Version(storageVersion)
	s.logID.Code(c)
	c.Uint(&status.FirstIndex)
	c.Uint(&status.Size)
	c.Bool(&status.IsListing)
	status.ListedThrough.Code(c)
	c.Uint(&status.FirstCompleteSize)
}

// ImportSeparateValues makes late values of those in the database at path, if that exists, and then deletes it.
// It must precede every other change of the store. After a crash, a second call completes it.
func (s *Store) ImportSeparateValues(path string) error {
	fileSystem, importedPath := s.options.FileSystem, path+".imported"
	if err := fileSystem.RemoveAll(importedPath); err != nil {
		return err
	} else if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Each step is durable before the next starts, and the directory is never partly deleted under its own name.
	for _, step := range []func() error{
		func() error { return s.copySeparateValues(path) },
		func() error { return s.files.LinkFrom(fileSystem.PathJoin(path, BlobDirectoryName)) },
		func() error { return fileSystem.Rename(path, importedPath) },
		func() error { return durable.SyncDirectory(fileSystem.OpenDir, fileSystem.PathDir(path)) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("import the values in %q; if they are damaged, delete that directory, and they are fetched again: %w", path, err)
		}
	}
	return fileSystem.RemoveAll(importedPath)
}

func (s *Store) copySeparateValues(path string) (err error) {
	source, err := openDatabase(path, &s.options, valueCacheBytes)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.close()) }()
	stored := separateState{logID: s.options.Log.ID}
	if _, err := source.loadState(&stored); err != nil {
		return err
	} else if stored.logID != s.options.Log.ID {
		return fmt.Errorf("stored data belongs to log %s; expected log %s", stored.logID, s.options.Log.ID)
	}
	target := s.current.Load()
	output := &pendingDataset{store: s, changes: s.database.newBulkBatch()}
	copyValue := func(record *storedRecord) error {
		keyHash, late := protocol.HashKey(record.write.Key), lateValue{valueHash: record.write.ValueHash, value: record.value}
		leaf := target.trie.Find(&keyHash)
		if leaf == nil || leaf.Version < record.write.Version { // The log is from an older disk.
			return nil
		} else if leaf.Version > record.write.Version {
			late.write = &record.write
		}
		target.keyspace.putLateValue(output.changes, &keyHash, record.write.Version, record.links.entry, &late)
		return output.flush(stagingBatchBytes)
	}
	begin, end := separateKeyspace.getKindBounds(kindRecord)
	if err := source.scan(begin, end, func(key, value []byte) error {
		var record storedRecord
		if err := decodeStored(key, value, &record); err != nil {
			return err
		}
		return copyValue(&record)
	}); err != nil {
		return err
	}
	if err := source.scanEntries(source.scan, separateKeyspace, stored.ValueStatus.FirstIndex, stored.ValueStatus.Size, false, func(index uint64, stored *storedEntry) error {
		entry, err := decodeEntry(index, stored)
		if err != nil || entry.Write == nil {
			return err
		}
		return copyValue(&storedRecord{*entry.Write, links{entry: index + 1}, stored.value})
	}); err != nil {
		return err
	} else if err := output.flush(0); err != nil {
		return err
	}
	return s.database.waitForFlush(output.flushed)
}
