// Package memory reports how much memory the process may use.
package memory

import (
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// GetLimit returns the limit of the process's cgroup or else the machine's memory, in bytes, or 0 if both are unknown.
var GetLimit = sync.OnceValue(func() uint64 {
	byteCount, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return byteCount
})
