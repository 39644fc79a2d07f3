package kvstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func isTableName(name string) bool { return strings.HasSuffix(name, ".sst") }

// OpenEngine is pebble.Open for options that have FS and Logger. It refuses a
// directory with tables and no current manifest, which Pebble would take as new and delete.
func OpenEngine(directory string, options *pebble.Options) (*pebble.DB, error) {
	names, err := options.FS.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	fileSystem := &openingFS{FS: options.FS, logger: options.Logger}
	defer fileSystem.hasReturned.Store(true)
	options = options.Clone()
	options.FS, options.ErrorIfNotExists = fileSystem, slices.ContainsFunc(names, isTableName)
	fileSystem.hasTables.Store(options.ErrorIfNotExists)
	database, err := pebble.Open(directory, options)
	if errors.Is(err, pebble.ErrDBDoesNotExist) {
		return nil, fmt.Errorf("the directory is damaged, because it has tables but no file marker.manifest.*: %w", err)
	}
	return database, err
}

// DelayRetry reports whether a background error is a lack of descriptors, which leaves the disk intact
// and ends when connections close. It then logs err and sleeps, because Pebble retries without a delay.
func DelayRetry(logger pebble.Logger, err error) (isRetryable bool) {
	const retryDelay = 50 * time.Millisecond
	if isRetryable = errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); isRetryable {
		logger.Errorf("retrying: %v", err)
		time.Sleep(retryDelay)
	}
	return isRetryable
}

// openingFS ends the process if a write fails while pebble.Open has tables.
// Pebble 2.1.7 would free its caches while its background jobs read those, and panic.
type openingFS struct {
	vfs.FS
	logger                 pebble.Logger
	hasTables, hasReturned atomic.Bool
}

func (f *openingFS) checkError(err error) error {
	if err != nil && f.hasTables.Load() && !f.hasReturned.Load() {
		f.logger.Fatalf("%v", err)
	}
	return err
}

func (f *openingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if f.checkError(err) != nil || f.hasReturned.Load() {
		return file, err
	}
	return openingFile{file, f}, nil
}

func (f *openingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isTableName(name) {
		f.hasTables.Store(true)
	}
	return f.wrapFile(f.FS.Create(name, category))
}

func (f *openingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f *openingFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if f.checkError(err) != nil {
		return nil, err
	}
	return engineDirectory{file, f.logger}, nil
}

func (f *openingFS) Rename(oldName, newName string) error {
	return f.checkError(f.FS.Rename(oldName, newName))
}

func (f *openingFS) Unwrap() vfs.FS { return f.FS }

type openingFile struct {
	vfs.File
	fileSystem *openingFS
}

func (f openingFile) Write(content []byte) (int, error) {
	byteCount, err := f.File.Write(content)
	return byteCount, f.fileSystem.checkError(err)
}

func (f openingFile) Sync() error { return f.fileSystem.checkError(f.File.Sync()) }

// engineDirectory ends the process at any failed sync, because Pebble panics at that of a marker file.
type engineDirectory struct {
	vfs.File
	logger pebble.Logger
}

func (d engineDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.logger.Fatalf("%v", err)
	}
	return nil
}
