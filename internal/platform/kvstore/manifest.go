package kvstore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
)

// ManifestSyncingFS syncs the directory entry of each new manifest. Pebble 2.1.7 syncs it only together with the
// marker file that names it, so a power loss can keep the marker alone, and the database then fails to open.
// It is unnecessary with a release that includes github.com/cockroachdb/pebble/pull/5915.
type ManifestSyncingFS struct{ vfs.FS }

// Create implements vfs.FS.
func (f ManifestSyncingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasPrefix(f.PathBase(name), "MANIFEST-") {
		return file, err
	}
	if err := durable.SyncDirectory(f.OpenDir, f.PathDir(name)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// Unwrap implements vfs.FS.
func (f ManifestSyncingFS) Unwrap() vfs.FS { return f.FS }
