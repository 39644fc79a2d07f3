package crashdisk

import (
	"errors"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WritebackDisk fails a sync as Linux does: the unsynced bytes stay readable, and no later sync stores them unless they are written again.
type WritebackDisk struct {
	vfs.FS
	mutex sync.Mutex
	// failsSync selects the file whose next sync fails.
	failsSync func(name string) bool
	files     map[string]*writebackState
}

// writebackState holds the offsets of a file's bytes that are in the page cache alone.
type writebackState struct {
	name        string
	dirty, lost map[int64]bool
}

// NewWritebackDisk returns an empty disk.
func NewWritebackDisk() *WritebackDisk {
	return &WritebackDisk{FS: vfs.NewMem(), files: map[string]*writebackState{}}
}

// FailNextSync makes the next sync of a selected file fail.
func (d *WritebackDisk) FailNextSync(selectsFile func(name string) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failsSync = selectsFile
}

// Remount replaces the bytes of the failed syncs with zeros.
func (d *WritebackDisk) Remount() (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, state := range d.files {
		if _, statErr := d.Stat(name); statErr != nil || len(state.lost) == 0 {
			continue
		}
		file, openErr := d.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		if openErr != nil {
			return openErr
		}
		for offset := range state.lost {
			_, writeErr := file.WriteAt([]byte{0}, offset)
			err = errors.Join(err, writeErr)
		}
		err = errors.Join(err, file.Close())
	}
	return err
}

// Create implements vfs.FS.
func (d *WritebackDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return d.wrapFile(name, file, true), err
}

// OpenReadWrite implements vfs.FS.
func (d *WritebackDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	return d.wrapFile(name, file, false), err
}

// Rename implements vfs.FS.
func (d *WritebackDisk) Rename(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.files[oldName]; state != nil {
		delete(d.files, oldName)
		d.files[newName], state.name = state, newName
	}
	return d.FS.Rename(oldName, newName)
}

func (d *WritebackDisk) wrapFile(name string, file vfs.File, isNew bool) vfs.File {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isNew || d.files[name] == nil {
		d.files[name] = &writebackState{name, map[int64]bool{}, map[int64]bool{}}
	}
	return &writebackFile{File: file, disk: d, state: d.files[name]}
}

type writebackFile struct {
	vfs.File
	disk   *WritebackDisk
	state  *writebackState
	offset int64
}

func (f *writebackFile) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for index := range int64(len(data)) {
		f.state.dirty[offset+index] = true
	}
	return f.File.WriteAt(data, offset)
}

func (f *writebackFile) SyncData() error { return f.Sync() }

func (f *writebackFile) Sync() (err error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.disk.failsSync != nil && f.disk.failsSync(f.state.name) {
		f.disk.failsSync, err = nil, syscall.EIO
	}
	for offset := range f.state.dirty {
		if f.state.lost[offset] = true; err == nil {
			delete(f.state.lost, offset)
		}
	}
	clear(f.state.dirty)
	return err
}
