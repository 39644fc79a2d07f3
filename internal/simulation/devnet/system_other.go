//go:build !linux

package devnet

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
)

// chooseLoopbackHost returns the only loopback address that macOS configures.
func chooseLoopbackHost() string { return "127.0.0.1" }

func runPS(pid int, column string) (string, error) {
	output, err := exec.Command("ps", "-p", strconv.Itoa(pid), "-o", column+"=").Output()
	return strings.TrimSpace(string(output)), err
}

func readCPUSeconds(pid int) (float64, error) {
	output, err := runPS(pid, "time")
	if err != nil {
		return 0, err
	}
	var minutes int64
	var seconds float64
	_, err = fmt.Sscanf(output, "%d:%f", &minutes, &seconds)
	return float64(60*minutes) + seconds, err
}

func isProcessStopped(pid int) bool {
	state, err := runPS(pid, "state")
	return err == nil && strings.HasPrefix(state, "T")
}

func blockFileWrites(int) (unblock func(), err error) {
	return nil, fmt.Errorf("a full disk needs prlimit, which only Linux has: %w", errors.ErrUnsupported)
}

func lowerPriority(int, int32, bool) error { return nil }
