package devnet

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLowerPriority(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sleep", "60")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() }) // the end of the context kills it
	if err := lowerPriority(child.Process.Pid, 100, true); err != nil {
		t.Fatal(err)
	}
	if actual, err := unix.SchedGetAttr(child.Process.Pid, 0); err != nil || actual.Nice != 19 || actual.Policy != unix.SCHED_BATCH {
		t.Fatalf("scheduling attributes are %+v, error %v; expected nice 19 and SCHED_BATCH", actual, err)
	}
}
