package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	probeFileName     = "node.probe"
	diskProbeInterval = time.Second
	diskProbeTimeout  = 10 * time.Second
)

// diskProbe notices a disk that completes no write. A role cannot report that itself, because its loop blocks on that disk.
type diskProbe struct {
	// startTime is that of the running write, or nil.
	startTime atomic.Pointer[time.Time]
	// lastResult is that of the latest completed write, or nil.
	lastResult atomic.Pointer[error]
}

// runWrites syncs one byte in directory at each interval. An error only ends the readiness, because the role's own writes decide whether it can continue.
func (p *diskProbe) runWrites(ctx context.Context, directory string) {
	for wait.Sleep(ctx, diskProbeInterval) == nil {
		p.startTime.Store(new(time.Now()))
		p.lastResult.Store(new(syncByte(filepath.Join(directory, probeFileName))))
		p.startTime.Store(nil)
	}
}

func syncByte(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.Sync(), file.Close())
}

func (p *diskProbe) checkProgress() error {
	if startTime := p.startTime.Load(); startTime != nil && time.Since(*startTime) > diskProbeTimeout {
		return fmt.Errorf("a write to data_directory has not completed for %s", time.Since(*startTime).Round(time.Second))
	}
	if result := p.lastResult.Load(); result != nil && isDiskError(*result) {
		return fmt.Errorf("a write to data_directory has failed: %w", *result)
	}
	return nil
}

// isDiskError reports whether err says that a disk is full, has failed, or has become read-only.
func isDiskError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.EIO, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS}, errno)
}
