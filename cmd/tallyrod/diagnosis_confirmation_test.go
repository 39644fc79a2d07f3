package main

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestStatusReportsWithheldConfirmations(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	waitForStatus := func(expected string) {
		testutil.WaitUntil(t, time.Minute, "status prints "+expected, func() bool { return strings.Contains(d.runCommand("status"), expected) })
	}
	fault := d.startProcess("fault withhold-confirmations --duration 1h --directory .")
	waitForStatus("no server provides a confirmation")
	fault.stopWith(syscall.SIGTERM)
	waitForStatus("Problems:       none")
}
