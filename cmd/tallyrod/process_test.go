package main

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/protocol"
)

// commandTimeout only ends a test that hangs.
const commandTimeout = 2 * time.Minute

// testDirectory runs commands with a temporary working directory.
type testDirectory struct {
	*testing.T
	path string
}

func newTestDirectory(t *testing.T) *testDirectory {
	return &testDirectory{t, t.TempDir()}
}

func (d *testDirectory) newCommand(arguments string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	d.Cleanup(cancel)
	command := exec.CommandContext(ctx, "tallyrod", strings.Fields(arguments)...)
	command.Dir = d.path
	return command
}

// runWithCode returns the standard output and standard error of a command that must exit with expectedCode.
func (d *testDirectory) runWithCode(expectedCode int, input, arguments string) (output, errorOutput string) {
	d.Helper()
	var stdout, stderr strings.Builder
	command := d.newCommand(arguments)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &stdout, &stderr
	if code := getExitCode(command.Run()); code != expectedCode {
		d.Fatalf("tallyrod %s: exit code is %d, expected %d\n%s%s", arguments, code, expectedCode, &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

func (d *testDirectory) runCommand(arguments string) string {
	d.Helper()
	output, _ := d.runWithCode(0, "", arguments)
	return output
}

func (d *testDirectory) expectContains(actual, expected string) {
	d.Helper()
	if !strings.Contains(actual, expected) {
		d.Fatalf("output %q does not contain %q", actual, expected)
	}
}

func (d *testDirectory) expectValue(key, expected string) {
	d.Helper()
	if actual := d.runCommand("get " + key); actual != expected {
		d.Fatalf("key %q has value %q, expected %q", key, actual, expected)
	}
}

// backgroundProcess is a command that runs until it is signalled.
type backgroundProcess struct {
	*exec.Cmd
	t       *testing.T
	results *json.Decoder
}

// startProcess copies the process's standard error to the test's log, and kills it when the test ends.
func (d *testDirectory) startProcess(arguments string) *backgroundProcess {
	d.Helper()
	return d.startCommand(d.newCommand(arguments))
}

func (d *testDirectory) startCommand(command *exec.Cmd) *backgroundProcess {
	d.Helper()
	command.Stderr = d.Output()
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		d.Fatal(err)
	}
	process := &backgroundProcess{command, d.T, json.NewDecoder(bufio.NewReader(stdout))}
	d.Cleanup(func() { process.stopWith(syscall.SIGTERM) })
	return process
}

func (p *backgroundProcess) readResult(result any) {
	p.t.Helper()
	if err := p.results.Decode(result); err != nil {
		p.t.Fatalf("%s printed no further result: %v", p.Args, err)
	}
}

// stopWith sends signal and returns the exit code.
func (p *backgroundProcess) stopWith(signal syscall.Signal) int {
	_ = p.Process.Signal(signal)
	defer time.AfterFunc(commandTimeout, func() { _ = p.Process.Kill() }).Stop()
	return getExitCode(p.Wait())
}

// startDevnet returns once a devnet in the working directory is ready.
func (d *testDirectory) startDevnet(flags string) (*backgroundProcess, []nodeSummary) {
	d.Helper()
	command := d.newCommand("devnet --json --directory " + d.path + " " + flags)
	var isReady atomic.Bool
	command.Cancel = func() error { // commandTimeout bounds the start and each later command, but not their sum.
		if isReady.Load() {
			return os.ErrProcessDone
		}
		return command.Process.Kill()
	}
	process := d.startCommand(command)
	var ready struct{ Nodes []nodeSummary }
	process.readResult(&ready)
	isReady.Store(true)
	return process, ready.Nodes
}

// waitForAudit returns the first consistent verdict that covers key's current version. It fails on a conviction.
func (d *testDirectory) waitForAudit(key string) *verdicts.Entry {
	d.Helper()
	var item struct{ Head protocol.TreeHead }
	if err := json.Unmarshal([]byte(d.runCommand("get --json "+key)), &item); err != nil || item.Head.Size == 0 {
		d.Fatalf("get --json has head %+v, error %v", item.Head, err)
	}
	follower := d.startProcess("verdicts --follow --json")
	defer follower.stopWith(syscall.SIGTERM)
	for {
		var entry verdicts.Entry
		if follower.readResult(&entry); entry.Verdict == nil || entry.Verdict.Outcome == protocol.Convicted {
			d.Fatalf("an honest server was convicted: %s", entry.Explanation)
		}
		if entry.Verdict.Audited.Size >= item.Head.Size {
			return &entry
		}
	}
}

func (d *testDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

// getProcessState returns the first letter of the state in ps, or "" if there is no such process.
func getProcessState(pid int) string {
	output, _ := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	state := strings.TrimSpace(string(output))
	return state[:min(1, len(state))]
}
