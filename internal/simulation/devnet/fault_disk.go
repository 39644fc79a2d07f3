package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const defaultDiskAge = 5 * time.Second

func getOldDiskPath(n *deployment.Node) string { return n.DataDirectory() + ".old" }

// SaveDisks copies the data directory of each node of role for a later
// FaultRestoreOldDisk, which uses a copy once. Each node in turn is paused while
// it is copied. A node that another fault holds is skipped.
func (c *Cluster) SaveDisks(ctx context.Context, role deployment.Role) error {
	for _, n := range c.ListNodes(role) {
		_, release, err := c.claimTargets(ctx, &Fault{Kind: FaultPause, NodeNames: []string{n.Name}}, &Observation{})
		if err != nil {
			continue
		}
		err = saveDisk(ctx, c.supervisor.getProcess(n))
		release()
		if err != nil {
			return err
		}
	}
	return nil
}

// saveDisk copies the data directory while p is stopped, which gives the state that SIGKILL would leave.
func saveDisk(ctx context.Context, p *process) error {
	path := getOldDiskPath(p.node)
	partialPath := path + ".partial"
	if err := errors.Join(os.RemoveAll(path), os.RemoveAll(partialPath)); err != nil {
		return err
	}
	defer p.resume()
	if err := p.pause(ctx); err != nil {
		return err
	}
	if err := copyDirectory(p.node.DataDirectory(), partialPath); err != nil {
		return fmt.Errorf("copy the disk of %s: %w", p.node.Name, err)
	}
	return os.Rename(partialPath, path)
}

// copyDirectory links Pebble's table files instead of copying them, which keeps
// the pause short: a table that the copied manifest names never changes again.
func copyDirectory(source, destination string) error {
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, destinationPath := filepath.Join(source, name), filepath.Join(destination, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.Mkdir(destinationPath, 0o700)
		case filepath.Ext(name) == ".sst":
			return os.Link(sourcePath, destinationPath)
		}
		return copyFile(sourcePath, destinationPath)
	})
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// deleteDisks kills the targets, deletes their data directories and returns the size of those.
func deleteDisks(fault *Fault, targets []*process) (byteCount int64, err error) {
	if err := killAll(fault, targets); err != nil {
		return 0, err
	}
	for _, p := range targets {
		byteCount += measureDirectory(p.node.DataDirectory())
		if err := os.RemoveAll(p.node.DataDirectory()); err != nil {
			return 0, err
		}
	}
	return byteCount, nil
}

func (c *Cluster) wipeDisks(ctx context.Context, fault *Fault, targets []*process) (string, error) {
	byteCount, err := deleteDisks(fault, targets)
	if err != nil {
		return "", err
	}
	fault.notifyStart()
	return fmt.Sprintf("the processes died of SIGKILL and lost all %d bytes of their data", byteCount), wait.Sleep(ctx, fault.Duration)
}

func (c *Cluster) restoreOldDisks(ctx context.Context, fault *Fault, targets []*process) (string, error) {
	var delay time.Duration
	for _, p := range targets {
		if _, err := os.Stat(getOldDiskPath(p.node)); err != nil {
			if err := saveDisk(ctx, p); err != nil {
				return "", err
			}
			delay = cmp.Or(fault.DiskAge, defaultDiskAge)
		}
	}
	if err := wait.Sleep(ctx, delay); err != nil {
		return "", err
	}
	if _, err := deleteDisks(fault, targets); err != nil {
		return "", err
	}
	var maxAge time.Duration
	for _, p := range targets {
		info, err := os.Stat(getOldDiskPath(p.node))
		if err != nil {
			return "", err
		}
		maxAge = max(maxAge, time.Since(info.ModTime()))
		if err := os.Rename(getOldDiskPath(p.node), p.node.DataDirectory()); err != nil {
			return "", err
		}
	}
	fault.notifyStart()
	return fmt.Sprintf("the processes died of SIGKILL and got back their data of %s earlier", maxAge.Round(time.Millisecond)), wait.Sleep(ctx, fault.Duration)
}

// measureDirectory sums the file sizes. It skips files that are deleted meanwhile.
func measureDirectory(directory string) (byteCount int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}
