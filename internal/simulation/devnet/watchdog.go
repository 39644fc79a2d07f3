package devnet

import (
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

// watchdogScript kills its own process group at the end of its input. It
// ignores SIGHUP, which the kernel sends to an orphaned group with a stopped member.
const watchdogScript = `trap '' HUP INT TERM; read line; kill -s KILL 0`

// watchdog leads the process group of all nodes. Only the supervisor holds the
// other end of its input, so the group dies with the supervisor, even after
// SIGKILL and even if a node is paused (journal/devnet.md).
type watchdog struct {
	command *exec.Cmd
	input   io.Closer
}

func startWatchdog() (*watchdog, error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript, "tallyrod-watchdog")
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	return &watchdog{command: command, input: input}, nil
}

// getGroupAttributes makes a child join the watchdog's process group.
func (w *watchdog) getGroupAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pgid: w.command.Process.Pid}
}

// killGroup kills the watchdog and any node that is still running.
func (w *watchdog) killGroup() {
	_ = w.input.Close()
	_ = w.command.Wait() // reports the SIGKILL
}
