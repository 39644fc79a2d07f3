package directory

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

// tableFS buffers the writes to tables, and calls beforeTable before it creates one. It calls beforeCompactionWrite before each write of a compaction.
// Pebble writes a table once, in sequence, and reads it only after closing it.
type tableFS struct {
	vfs.FS
	beforeTable, beforeCompactionWrite func() error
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
	var output io.Writer = file
	if category == "pebble-compaction" {
		output = checkedWriter{file, f.beforeCompactionWrite}
	}
	return bufferedTable{file, bufio.NewWriterSize(output, tableBufferBytes)}, nil
}

// checkedWriter writes only if check succeeds.
type checkedWriter struct {
	output io.Writer
	check  func() error
}

func (w checkedWriter) Write(data []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

func (f *tableFS) Unwrap() vfs.FS { return f.FS }

// ingestFilePrefix starts the name of each table that Pebble has yet to take.
const ingestFilePrefix = "ingested"

// ingestTable durably adds the pairs that fill passes to add, in ascending order of their keys. They go
// straight into tables, not through the commit log or a memtable.
func (d *database) ingestTable(fill func(add func(key, value []byte) error) error) error {
	d.ingestMutex.Lock() // A step of a replaced dataset may still be running.
	defer d.ingestMutex.Unlock()
	return d.runWrite(func() error {
		var paths []string
		var table *sstable.Writer
		var tableEnd []byte
		closeTable := func() (err error) {
			if table != nil {
				err, table = table.Close(), nil
			}
			return err
		}
		err := fill(func(key, value []byte) (err error) {
			if table == nil || (tableEnd != nil && bytes.Compare(key, tableEnd) >= 0) {
				paths, tableEnd = append(paths, d.joinPath(fmt.Sprintf("%s-%d.sst", ingestFilePrefix, len(paths)))), d.getKeyspace().findTableEnd(key)
				if err := closeTable(); err != nil {
					return err
				} else if table, err = d.createTable(paths[len(paths)-1]); err != nil {
					return err
				}
			}
			return table.Set(key, value)
		})
		if err := errors.Join(err, closeTable()); err != nil || len(paths) == 0 {
			return err
		}
		return d.pebble.Ingest(context.Background(), paths)
	})
}

func (d *database) createTable(path string) (*sstable.Writer, error) {
	file, err := d.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: tableSyncBytes})
	return sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.pebble.TableFormat())), nil
}

// deleteIngestFiles removes what an interrupted ingestTable has left, which may be what has filled the disk.
func (d *database) deleteIngestFiles() error {
	names, err := d.options.FS.List(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, ingestFilePrefix) {
			err = errors.Join(err, d.options.FS.Remove(d.joinPath(name)))
		}
	}
	return err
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
