package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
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
}

// runWrites syncs one byte in directory at each interval. It leaves errors to the role, whose own writes decide whether it can continue.
func (p *diskProbe) runWrites(ctx context.Context, directory string) {
	for wait.Sleep(ctx, diskProbeInterval) == nil {
		p.startTime.Store(new(time.Now()))
		_ = syncByte(filepath.Join(directory, probeFileName))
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
	return nil
}
