package directory

import (
	"bufio"
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// tableBufferBytes replaces Pebble's writes of 4 KiB, which cost the kernel four times as much per byte.
	tableBufferBytes = 256 << 10
	// tableSyncBytes of a table are sent to the disk together. A sync of a commit may have to wait for them.
	tableSyncBytes = 1 << 20
)

// tableFS buffers the writes to tables, and calls beforeTable before it creates one.
// Pebble writes a table once, in sequence, and reads it only after closing it.
type tableFS struct {
	vfs.FS
	beforeTable func() error
}

func (f *tableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return f.FS.Create(name, category)
	}
	if err := f.beforeTable(); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return bufferedTable{file, bufio.NewWriterSize(file, tableBufferBytes)}, nil
}

func (f *tableFS) Unwrap() vfs.FS { return f.FS }

// ingestTable durably adds the pairs that fill passes to add, in ascending order of their keys. They go
// straight into a table, not through the commit log or a memtable.
func (d *database) ingestTable(fill func(add func(key, value []byte) error) error) error {
	d.ingestMutex.Lock() // A step of a replaced dataset may still be running.
	defer d.ingestMutex.Unlock()
	return d.runWrite(func() error {
		path := d.joinPath("ingested.sst")
		file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
		table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.pebble.TableFormat()))
		if err := errors.Join(fill(table.Set), table.Close()); err != nil {
			return err
		}
		return d.pebble.Ingest(context.Background(), []string{path})
	})
}

type bufferedTable struct {
	vfs.File
	output *bufio.Writer
}

func (t bufferedTable) Write(data []byte) (int, error) { return t.output.Write(data) }
func (t bufferedTable) Sync() error                    { return errors.Join(t.output.Flush(), t.File.Sync()) }
func (t bufferedTable) SyncData() error                { return errors.Join(t.output.Flush(), t.File.SyncData()) }
func (t bufferedTable) Close() error                   { return errors.Join(t.output.Flush(), t.File.Close()) }

func (t bufferedTable) SyncTo(length int64) (fullSync bool, err error) {
	if err := t.output.Flush(); err != nil {
		return false, err
	}
	return t.File.SyncTo(length)
}
