package main

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

// timerSlack is how late the kernel may fire a node's timers. After every wake-up, the Go runtime's
// monitor thread sleeps up to 50 times for 20 µs plus the slack, which with the default of 50 µs takes
// a quarter of an aggregator's CPU and an eighth of a server's. See journal/aggregator-cpu.md.
const timerSlack = int(time.Millisecond)

var nodeRoles = []deployment.Role{deployment.RoleAggregator, deployment.RoleEdge, deployment.RoleServer, deployment.RoleValidator}

// init executes the program again with timerSlack if it runs a node or an edge. A thread can only set
// its own slack, and the monitor thread has already inherited that of the main thread,
// on which init runs. After an error the program continues with its current slack.
func init() {
	if len(os.Args) < 2 || !slices.Contains(nodeRoles, deployment.Role(os.Args[1])) {
		return
	}
	isTooSmall := func() bool {
		current, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return err == nil && current < timerSlack
	}
	// A real-time thread ignores the new value without an error.
	if !isTooSmall() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil || isTooSmall() {
		return
	}
	if executable, err := os.Executable(); err == nil {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}
