package devnet

import (
	"io/fs"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/deployment"
)

// Usage is what the nodes of one role consume together.
type Usage struct {
	// CPUSeconds is user and system time since Start, exited processes included.
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes int64   `json:"resident_bytes"`
	// DiskBytes is the size of the files in the data directories.
	DiskBytes int64 `json:"disk_bytes"`
}

// GetUsage returns the usage of each role.
func (c *Cluster) GetUsage() map[deployment.Role]Usage {
	usages := map[deployment.Role]Usage{}
	for _, n := range c.Nodes {
		c.supervisor.mutex.Lock()
		p, exitedCPUSeconds := c.supervisor.processes[n], c.supervisor.exitedCPUSeconds[n]
		c.supervisor.mutex.Unlock()
		current, total := p.getUsage(), usages[n.Role]
		total.CPUSeconds += exitedCPUSeconds + current.CPUSeconds
		total.ResidentBytes += current.ResidentBytes
		total.DiskBytes += measureDirectory(n.DataDirectory())
		usages[n.Role] = total
	}
	return usages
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
