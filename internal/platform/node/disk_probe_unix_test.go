//go:build unix

package node

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// Opening a named pipe blocks until it has a reader, as a write to a frozen disk blocks.
func TestNodeWithABlockedDiskIsNotReady(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	config := newTestConfig(t, 1, false)
	path := filepath.Join(config.DataDirectory, probeFileName)
	testutil.RequireNoError(t, os.MkdirAll(config.DataDirectory, 0o700))
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	n := startNode(t, config)
	unblockDisk := func() {
		if reader, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_ = os.Remove(path)
			time.AfterFunc(time.Minute, func() { _ = reader.Close() })
		}
	}
	defer unblockDisk()
	n.SetReady()
	waitForReadiness(t, n, "a write to data_directory has not completed")
	unblockDisk()
	waitForReadiness(t, n, "ok")
}

func TestNodeWithAFailingDiskIsNotReady(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux has /dev/full")
	}
	config := newTestConfig(t, 1, false)
	path := filepath.Join(config.DataDirectory, probeFileName)
	testutil.RequireNoError(t, os.MkdirAll(config.DataDirectory, 0o700))
	testutil.RequireNoError(t, os.Symlink("/dev/full", path))
	n := startNode(t, config)
	n.SetReady()
	waitForReadiness(t, n, "a write to data_directory has failed")
	testutil.RequireNoError(t, os.Remove(path))
	waitForReadiness(t, n, "ok")
}

func waitForReadiness(t *testing.T, n *Node, expected string) {
	testutil.WaitUntil(t, 4*diskProbeTimeout, "/readyz returns "+expected, func() bool {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, n.AdminServer.Endpoint().URL+ReadinessPath, nil)
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		return strings.HasPrefix(string(body), expected)
	})
}
