package devnet

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestCPUTimeIsReadWithoutFreeDescriptors(t *testing.T) {
	self, err := os.FindProcess(os.Getpid())
	testutil.RequireNoError(t, err)
	p, before := &process{command: &exec.Cmd{Process: self}}, 0.0
	for before == 0 {
		before, err = readCPUSeconds(self.Pid)
		testutil.RequireNoError(t, err)
	}
	var limit syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	after := p.getCPUSeconds()
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	if after < before {
		t.Fatalf("CPU time fell from %g s to %g s", before, after)
	}
}
