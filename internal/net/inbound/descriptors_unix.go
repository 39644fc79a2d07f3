//go:build unix

package inbound

import (
	"math"
	"syscall"
)

// reservedDescriptors are for a node's files, other ports and outgoing connections.
const reservedDescriptors = 2048

// GetConnectionLimit returns how many connections fit in the descriptor limit of the process.
func GetConnectionLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for invalid arguments.
	count := int(min(limit.Cur, math.MaxInt32))
	return max(count/2, count-reservedDescriptors)
}
