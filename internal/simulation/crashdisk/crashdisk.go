// Package crashdisk is an in-memory file system for tests that simulate a power loss while a store is writing.
package crashdisk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk serializes Link and CrashClone. MemFS.Link takes a read lock twice, and deadlocks if CrashClone starts in between.
type Disk struct {
	*vfs.MemFS
	mutex sync.Mutex
}

// New returns an empty disk.
func New() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

// Link implements vfs.FS.
func (d *Disk) Link(oldName, newName string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.MemFS.Link(oldName, newName)
}

// CrashClone returns the content of the disk after a power loss.
func (d *Disk) CrashClone(config vfs.CrashCloneCfg) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Disk{MemFS: d.MemFS.CrashClone(config)}
}
