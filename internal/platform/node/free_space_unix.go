//go:build linux || darwin

package node

import "syscall"

func getFreeBytes(directory string) (uint64, error) {
	var stats syscall.Statfs_t
	err := syscall.Statfs(directory, &stats)
	return stats.Bavail * uint64(stats.Bsize), err
}
