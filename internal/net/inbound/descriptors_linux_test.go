package inbound

import (
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestConnectionLimitFollowsTheDescriptorLimit(t *testing.T) {
	var original syscall.Rlimit
	testutil.RequireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: original.Max}))
	server, err := Listen("127.0.0.1:0", ServerOptions{})
	testutil.RequireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
	testutil.RequireNoError(t, err)
	if server.Close(); server.options.MaxConnections != 512 {
		t.Fatalf("MaxConnections is %d with 1024 descriptors; expected 512", server.options.MaxConnections)
	}
}
