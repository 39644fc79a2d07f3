package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var diskFaultDepth = flag.Int("disk-fault-depth", 1, "number of calls of each kind that TestLongDiskFaultsInEveryRole fails, in one run each")

// Paths that differ only in the matches of fileNumberPattern are one kind of file.
var fileNumberPattern = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

var fileDamages = map[string]func(path string, content []byte) error{
	"deleted":   func(path string, _ []byte) error { return os.Remove(path) },
	"truncated": func(path string, content []byte) error { return os.Truncate(path, int64(findMiddleIndex(content))) },
	"with a changed bit": func(path string, content []byte) error {
		content[findMiddleIndex(content)] ^= 1
		return os.WriteFile(path, content, 0o600)
	},
}

// findMiddleIndex ignores the preallocated end of content.
func findMiddleIndex(content []byte) int { return len(bytes.TrimRight(content, "\x00")) / 2 }

// diskFaultTarget is a node or a mirror that the test starts and stops itself.
type diskFaultTarget struct {
	*ownerCluster
	// node is nil for the mirror.
	node                     *deployment.Node
	arguments, dataDirectory string
	endpoint                 protocol.Endpoint
	savedValues              map[string]string
	damagedName              string
}

func TestLongDiskFaultsInEveryRole(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	savedValues := map[string]string{"demo/key": "small", "demo/large": strings.Repeat("large", 20_000)}
	for key, value := range savedValues {
		c.saveWrites("client.yaml", client.Mutation{Key: key, Value: []byte(value)})
	}
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	stopWrites := testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
		return wait.Repeat(ctx, 500*time.Millisecond, func() error {
			_, _ = writer.Put(ctx, "demo/load", fmt.Append(make([]byte, 40_000), time.Now())) // It only makes the nodes write.
			return nil
		})
	})
	var subtests sync.WaitGroup
	for _, role := range []deployment.Role{deployment.RoleValidator, deployment.RoleServer, deployment.RoleAggregator, "mirror"} {
		subtests.Go(func() {
			t.Run(string(role), func(t *testing.T) {
				target := newDiskFaultTarget(&ownerCluster{&testDirectory{t, c.path}, c.cluster}, role, savedValues)
				target.failEachCall("from an empty disk")
				target.failEachCall("after a restart")
				target.damageEachFile()
			})
		})
	}
	subtests.Wait()
	stopWrites()
	c.waitUntilConsistent(writer, 0)
	c.expectNoError(c.cluster.CheckExits())
	for _, n := range c.cluster.ListNodes(deployment.RoleServer)[1:] {
		_, err := c.cluster.KillNode(t.Context(), n)
		c.expectNoError(err)
	}
	c.expectExportedValues("", savedValues)
}

func (c *ownerCluster) expectExportedValues(flags string, expected map[string]string) {
	path := c.TempDir()
	c.runCommand("export " + path + flags)
	for key, value := range expected {
		if actual, err := os.ReadFile(filepath.Join(path, key)); string(actual) != value {
			c.Errorf("the export has value %.40q for key %q, with error %v; expected %.40q", actual, key, err, value)
		}
	}
}

// newDiskFaultTarget returns a stopped target without a data directory.
func newDiskFaultTarget(c *ownerCluster, role deployment.Role, savedValues map[string]string) *diskFaultTarget {
	nodes := c.cluster.ListNodes(role)
	if len(nodes) == 0 {
		address, path := testutil.ReserveAddress(c), c.getPath("mirror")
		return &diskFaultTarget{c, nil, "mirror --mirror-directory " + path + " --monitoring-listen " + address, path, protocol.Endpoint{URL: "http://" + address}, savedValues, ""}
	}
	n := nodes[0]
	_, err := c.cluster.KillNode(c.Context(), n)
	c.expectNoError(err)
	c.expectNoError(os.RemoveAll(n.DataDirectory()))
	return &diskFaultTarget{c, n, fmt.Sprintf("%s --config %s", role, n.ConfigPath()), n.DataDirectory(), n.Endpoint, savedValues, ""}
}

// runTarget returns the output of a process that exits with code 1. It kills one that is ready while
// isDone returns true, checks its data, and returns "". isDone gets the time since it was first ready.
func (d *diskFaultTarget) runTarget(shouldFail func(call, path string, wasReady bool) bool, isDone func(time.Duration) bool) string {
	var output strings.Builder
	var readyTime atomic.Pointer[time.Time]
	command := d.newCommand(d.arguments)
	command.Stderr, command.Env = &output, append(os.Environ(), "GOMAXPROCS=2")
	d.expectNoError(startIntercepted(command, func(call, path string) bool { return shouldFail(call, path, readyTime.Load() != nil) }))
	running, cancel := context.WithCancel(context.Background())
	go func() { _ = command.Wait(); cancel() }() // ProcessState has the outcome.
	killProcess := func() { _ = command.Process.Kill(); <-running.Done() }
	defer killProcess()
	for wait.Sleep(running, 20*time.Millisecond) == nil {
		if _, err := transport.Get(running, d.endpoint, node.ReadinessPath); err != nil {
			continue
		}
		if readyTime.CompareAndSwap(nil, new(time.Now())); !isDone(time.Since(*readyTime.Load())) {
			continue
		}
		if d.node == nil {
			killProcess()
			d.expectExportedValues(" --mirror-directory "+d.dataDirectory, d.savedValues)
			return ""
		} else if d.servesSavedData() {
			return ""
		}
	}
	// A damaged identity file looks like that of another node or ledger, which is a usage error.
	isIdentityError := command.ProcessState.ExitCode() == 2 && (d.damagedName == "node.json" || d.damagedName == "ledger.json")
	if (command.ProcessState.ExitCode() != 1 && !isIdentityError) || output.Len() == 0 || strings.Contains(output.String(), "panic:") {
		d.Errorf("the process ended with %s; expected it to serve, or exit code 1 and a message\n%.3000s", command.ProcessState, &output)
	}
	return output.String()
}

// servesSavedData returns false if the node refuses, and fails the test if its answer lacks saved data.
func (d *diskFaultTarget) servesSavedData() bool {
	source := d.newSource(d.node)
	if d.node.Role == deployment.RoleValidator {
		var page api.RecordPage
		return source(api.RouteRecords, new(protocol.RecordRequest), &page) == nil && len(page.Records) > 0
	}
	missing := maps.Clone(d.savedValues)
	for request := (protocol.RecordsRequest{WithValues: true}); ; {
		var page protocol.RecordsResponse
		if source(protocol.RouteRecords, &request, &page) != nil {
			return false
		} else if len(page.Records) == 0 {
			break
		}
		for _, record := range page.Records {
			if request.After = protocol.HashKey(record.Write.Key); missing[record.Write.Key] == string(record.Value) {
				delete(missing, record.Write.Key)
			}
		}
	}
	if len(missing) > 0 {
		d.Errorf("the ready node lists no right value for the keys %q", slices.Sorted(maps.Keys(missing)))
	}
	return true
}

// failEachCall fails one call in each run, until a run has been ready for an epoch without a new kind of call.
func (d *diskFaultTarget) failEachCall(condition string) {
	epochDuration := d.cluster.Genesis.Ledger.EpochDuration()
	var testedCalls sync.Map
	for {
		var failureTime atomic.Pointer[time.Time]
		var failedCall string
		callCounts := map[string]int{}
		output := d.runTarget(func(call, path string, wasReady bool) bool {
			name, isData := strings.CutPrefix(path, d.dataDirectory)
			// These hold no data. An error of the first ends the readiness, and the second is written again before its use.
			if !isData || name == "/node.probe" || (name == "/raft/spare" && call != "pwrite") || failureTime.Load() != nil {
				return false
			}
			kind := fmt.Sprintf("%s of .%s (ready: %t)", call, fileNumberPattern.ReplaceAllString(name, "N"), wasReady)
			if callCounts[kind]++; callCounts[kind] > *diskFaultDepth {
				return false
			}
			description := fmt.Sprintf("%s, call %d", kind, callCounts[kind])
			if _, isTested := testedCalls.LoadOrStore(description, nil); isTested {
				return false
			}
			failedCall = description
			failureTime.Store(new(time.Now()))
			return true
		}, func(readyDuration time.Duration) bool {
			failedAt := failureTime.Load()
			return readyDuration > epochDuration && (failedAt == nil || time.Since(*failedAt) > 5*time.Second)
		})
		failedAt := failureTime.Load()
		if output == "" && (failedAt == nil || time.Since(*failedAt) < 5*time.Second) {
			return
		}
		if d.Logf("%s: %s", condition, failedCall); failedAt == nil || !strings.Contains(output, "input/output error") {
			d.Errorf("the process did not exit with the injected error\n%.3000s", output)
			if failedAt == nil {
				d.FailNow()
			}
		}
	}
}

// damageEachFile starts from a copy of the data directory for each damage of the largest file of each kind.
func (d *diskFaultTarget) damageEachFile() {
	backupDirectory := filepath.Join(d.TempDir(), "backup")
	d.expectNoError(os.Rename(d.dataDirectory, backupDirectory))
	backup, names, sizes := os.DirFS(backupDirectory), map[string]string{}, map[string]int64{}
	d.expectNoError(fs.WalkDir(backup, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if kind := fileNumberPattern.ReplaceAllString(name, "N"); err == nil && info.Size() >= sizes[kind] {
			names[kind], sizes[kind] = name, info.Size()
		}
		return err
	}))
	for _, name := range slices.Sorted(maps.Values(names)) {
		d.damagedName = name
		for damage, damageFile := range fileDamages {
			content, err := fs.ReadFile(backup, name)
			if d.expectNoError(err); len(content) == 0 && damage != "deleted" {
				continue
			}
			d.expectNoError(os.CopyFS(d.dataDirectory, backup))
			d.expectNoError(damageFile(filepath.Join(d.dataDirectory, name), content))
			d.Logf("%s %s", name, damage)
			d.runTarget(func(string, string, bool) bool { return false }, func(time.Duration) bool { return true })
			d.expectNoError(os.RemoveAll(d.dataDirectory))
		}
	}
}
