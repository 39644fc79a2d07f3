package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const smallDevnetFlags = "--validators 4 --block-interval 50ms"

func TestWritesReachAVerifiableVerdictAndSurviveARestart(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	supervisor, nodes := d.startDevnet(smallDevnetFlags + " --read-replicas 1")
	_, message := d.runWithCode(exitUsage, "", "devnet --directory .")
	d.expectContains(message, "in use by a running cluster")

	output, _ := d.runWithCode(0, "hello", "put demo/greeting --wait saved")
	d.expectContains(output, "saved")
	d.expectValue("demo/greeting", "hello")
	d.runWithCode(exitFailure, "", "get demo/absent")
	d.runWithCode(exitFailure, "forged", "put alice/key")
	d.runCommand("publisher add alice --config owner.yaml " + d.runCommand("keygen alice.key"))
	d.runWithCode(0, "first", "put alice/key --key-file alice.key")
	d.runCommand("delete alice/key --key-file alice.key")
	d.runWithCode(exitFailure, "", "get alice/key")

	verdict := d.waitForAudit("demo/greeting")
	d.expectContains(d.runCommand("verdicts"), verdict.ID)
	d.expectContains(d.runCommand("status"), "Final verdicts: through epoch")
	file := d.runCommand("verdicts export " + verdict.ID)
	proof := d.runCommand("attestation prove")
	d.runWithCode(exitFailure, "", "verdicts export conviction-0")

	if code := supervisor.stopWith(syscall.SIGINT); code != 0 {
		t.Errorf("exit code after SIGINT is %d, expected 0", code)
	}
	for _, n := range nodes {
		if state := getProcessState(n.PID); state != "" {
			t.Errorf("%s is in state %s after the devnet has exited", n.Name, state)
		}
	}
	output, _ = d.runWithCode(0, file, "verify - --genesis genesis.json")
	d.expectContains(output, fmt.Sprintf("Epoch %d is consistent", verdict.Verdict.Epoch))
	d.runWithCode(0, proof, "verify - --genesis genesis.json")
	d.runWithCode(exitFailure, strings.Replace(file, `"consistent"`, `"unverified"`, 1), "verify - --genesis genesis.json")

	_, message = d.runWithCode(exitUsage, "", "devnet --directory . --validators 7")
	d.expectContains(message, "validator count 4, not 7")
	d.startDevnet("")
	d.expectValue("demo/greeting", "hello")
	d.expectContains(d.runCommand("verdicts export --output-directory verdicts "+verdict.ID), verdict.ID+".json")
	checkWebhookResumes(d)
}

// checkWebhookResumes kills the follower while the receiver holds the second entry, and expects that entry again.
func checkWebhookResumes(d *testDirectory) {
	deliveries, acceptances := make(chan string), make(chan struct{})
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var entry verdicts.Entry
		_ = json.NewDecoder(request.Body).Decode(&entry)
		select {
		case deliveries <- entry.ID:
		case <-request.Context().Done():
		}
		select {
		case <-acceptances:
		case <-request.Context().Done():
		}
	}))
	d.Cleanup(receiver.Close)
	follower := d.startProcess("verdicts --follow --webhook " + receiver.URL)
	d.expectContains(<-deliveries, "epoch-0")
	acceptances <- struct{}{}
	d.expectContains(<-deliveries, "epoch-1")
	follower.stopWith(syscall.SIGKILL)
	d.startProcess("verdicts --follow --webhook " + receiver.URL)
	d.expectContains(<-deliveries, "epoch-1")
}

func TestNoNodeOutlivesAKilledSupervisor(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	d.path = d.getPath(strings.Repeat("d", 120)) // too long for a socket address
	if err := os.Mkdir(d.path, 0o755); err != nil {
		t.Fatal(err)
	}
	supervisor, nodes := d.startDevnet(smallDevnetFlags)
	d.startProcess("fault pause --directory . --duration 1h --nodes " + nodes[0].Name)
	testutil.WaitUntil(t, commandTimeout, "the node is paused", func() bool { return getProcessState(nodes[0].PID) == "T" })
	supervisor.stopWith(syscall.SIGKILL)
	for _, n := range nodes {
		testutil.WaitUntil(t, commandTimeout, n.Name+" has exited", func() bool { return strings.Trim(getProcessState(n.PID), "Z") == "" })
	}
	d.startDevnet("")
	d.runCommand("fault fork --depth 1 --directory .")
}

func TestStartQuotesTheLogOfAFailingNode(t *testing.T) {
	d := newTestDirectory(t)
	supervisor, nodes := d.startDevnet(smallDevnetFlags)
	supervisor.stopWith(syscall.SIGTERM)
	if err := os.WriteFile(nodes[1].ConfigFile, []byte("misspelled: true\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	_, message := d.runWithCode(exitFailure, "", "devnet --directory .")
	d.expectContains(message, nodes[1].Name+" exited (exit status 2)")
	d.expectContains(message, `unknown field "misspelled"`)
}
