// Package diskspace defines the part of a disk that a node keeps free, so that it can always free more and serve a migration.
package diskspace

import (
	"errors"
	"io/fs"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// MaxReserveBytes is the reserve of a large disk. A small one keeps 1/reserveDivisor of its size.
	MaxReserveBytes = 1 << 30
	reserveDivisor  = 4

	ballastFileName = "ballast"
	// MaxBallastBytes suffices for a start, and for a copy of the current values in one file of the commit log.
	MaxBallastBytes = 96 << 20
)

// Usage is one measurement of a disk.
type Usage struct{ FreeBytes, ReserveBytes uint64 }

// Measure returns the usage of the disk with path. A file system that cannot report it has no limit.
func Measure(fileSystem vfs.FS, path string) (Usage, error) {
	usage, err := fileSystem.GetDiskUsage(path)
	if errors.Is(err, vfs.ErrUnsupported) {
		return Usage{math.MaxInt64, MaxReserveBytes}, nil
	}
	return Usage{usage.AvailBytes, min(MaxReserveBytes, usage.TotalBytes/reserveDivisor)}, err
}

// IsLow reports whether less than 1.5 reserves are free.
func (u Usage) IsLow() bool { return u.FreeBytes < u.ReserveBytes*3/2 }

// IsFull reports whether less than the reserve is free.
func (u Usage) IsFull() bool { return u.FreeBytes < u.ReserveBytes }

// IsSpent reports whether less than a quarter of the reserve is free.
func (u Usage) IsSpent() bool { return u.FreeBytes < u.ReserveBytes/4 }

// HasRecovered reports whether half of the reserve is free, so that IsSpent does not recur at once.
func (u Usage) HasRecovered() bool { return u.FreeBytes >= u.ReserveBytes/2 }

// UpdateBallast keeps an empty file with allocated blocks in directory while the disk has room, and deletes it once the disk has none.
// A node needs those blocks to start on a disk that another program has filled. Only Linux allocates them.
func UpdateBallast(fileSystem vfs.FS, directory string) error {
	usage, err := Measure(fileSystem, directory)
	path, byteCount := fileSystem.PathJoin(directory, ballastFileName), min(MaxBallastBytes, usage.ReserveBytes/4)
	switch {
	case err != nil:
		return err
	case usage.FreeBytes < byteCount:
		if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	case usage.HasRecovered():
		// A node also works without ballast, as on a file system that cannot allocate.
		if file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err == nil {
			_ = file.Preallocate(0, int64(byteCount))
			return file.Close()
		}
	}
	return nil
}
