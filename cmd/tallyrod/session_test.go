package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --signs-unconfirmed")
	checkWritesAndStatus(d)
	checkPublisherList(d)
	checkSharedStateDirectory(d)

	signalAggregators(nodes, 2, syscall.SIGSTOP)
	defer signalAggregators(nodes, 2, syscall.SIGCONT)
	if value, _ := d.runWithCode(1, "", "get demo/key --state-directory default-policy"); value != "" {
		t.Errorf("get printed the unconfirmed value %q under the default policy", value)
	}
	value, message := d.runWithCode(exitNotCovered, "", "get demo/key --confirmation wait")
	d.expectContains(value, "second")
	d.expectContains(message, "attestation is not covered; it is stored for the next session")
	testutil.WaitUntil(t, commandTimeout, "status names the paused aggregators", func() bool { return strings.Contains(d.runCommand("status"), "from the aggregators https://") })

	d.saveFile("keys.jsonl", `{"key": "demo/imported", "value": "imported"}`)
	output, _ := d.runWithCode(exitNotCovered, "", "import keys.jsonl --wait receipted --confirmation wait --state-directory importer")
	d.expectContains(output, "1 keys written")
	d.expectStoredAttestations("importer", 1)
	signalAggregators(nodes, 2, syscall.SIGCONT)
	d.runWithCode(0, "third", "put demo/key --wait saved")
	d.expectValue("demo/imported --state-directory importer", "imported")
	d.expectStoredAttestations("importer", 0)
}

func (d *testDirectory) expectStoredAttestations(stateDirectory string, expectedCount int) {
	d.Helper()
	store, err := client.OpenDirectoryStore(d.Context(), d.getPath(stateDirectory))
	d.expectNoError(err)
	defer store.Close()
	count := 0
	d.expectNoError(store.Scan(session.AttestationPrefix, func(string, []byte) error { count++; return nil }))
	if count != expectedCount {
		d.Fatalf("state directory %s has %d uncovered attestations; expected %d", stateDirectory, count, expectedCount)
	}
}

func signalAggregators(nodes []nodeSummary, count int, signal syscall.Signal) {
	for _, n := range nodes {
		if strings.HasPrefix(n.Name, "aggregator") && count > 0 {
			_ = syscall.Kill(n.PID, signal)
			count--
		}
	}
}

func checkWritesAndStatus(d *testDirectory) {
	d.runWithCode(0, "first", "put demo/key --if-version 0")
	_, message := d.runWithCode(exitFailure, "other", "put demo/key --if-version 0")
	d.expectContains(message, "version conflict")
	d.runWithCode(0, "second", "put demo/key --wait saved")
	d.expectContains(d.runCommand("status demo/key --version 1"), "demo/key version 1: saved")
	d.expectContains(d.runCommand("status demo/key --json --state-directory other-client"), `"version":2,"state":"saved"`)
	_, message = d.runWithCode(exitFailure, "", "status demo/key --version 3")
	d.expectContains(message, "version 3 was not written")

	for range 2 {
		_, message = d.runWithCode(exitFailure, "", "delete demo/misspelled")
		d.expectContains(message, "never existed")
	}
	d.expectContains(d.runCommand("delete demo/misspelled --allow-missing --wait receipted"), "version 1")
	_, message = d.runWithCode(exitFailure, "", "delete demo/misspelled")
	d.expectContains(message, "never existed")
	d.expectContains(d.runCommand("delete demo/misspelled --allow-missing --wait receipted"), "version 2")

	largest := strings.Repeat("x", protocol.MaxValueBytes)
	d.runWithCode(0, largest, "put demo/large")
	if value := d.runCommand("get demo/large"); value != largest {
		d.Fatalf("value has %d bytes, expected %d", len(value), len(largest))
	}
	d.runWithCode(exitUsage, largest+"x", "put demo/large")
	for _, arguments := range []string{"put demo/key --wait audited", "put demo/key absent.txt", "get demo/\x01", "get key --config absent.yaml", "status --version 1"} {
		d.runWithCode(exitUsage, "", arguments)
	}
}

func checkPublisherList(d *testDirectory) {
	const addList = "publisher add --file - --config owner.yaml"
	key := strings.TrimSpace(d.runCommand("keygen bob.key"))
	list := fmt.Sprintf("\ufeffbob %s\r\n\r\ncarol %s\r\n", key, key)
	_, message := d.runWithCode(exitUsage, list+"dave 00\n", addList)
	d.expectContains(message, "line 4")
	d.runWithCode(exitFailure, "", "get _publishers/bob")
	for range 2 {
		output, _ := d.runWithCode(0, list, addList)
		d.expectContains(output, "_publishers/carol version 1")
	}
	d.runWithCode(0, "value", "put bob/key --key-file bob.key")
	d.runCommand("publisher rotate bob --config owner.yaml " + d.runCommand("keygen next.key"))
	_, message = d.runWithCode(exitFailure, "value", "put bob/key --key-file bob.key")
	d.expectContains(message, `not registered as publisher "bob"`)
	d.runCommand("publisher revoke bob --config owner.yaml")
	d.runWithCode(exitFailure, "value", "put bob/key --key-file next.key")
	d.expectValue("bob/key", "value")
}

func checkSharedStateDirectory(d *testDirectory) {
	const runCount = 6
	var runs []*backgroundProcess
	for range runCount {
		runs = append(runs, d.startProcess("put --json --state-directory shared demo/counter "+os.DevNull))
	}
	versions := map[uint64]bool{}
	for _, run := range runs {
		var status client.WriteStatus
		run.readResult(&status)
		versions[status.Version] = true
	}
	if len(versions) != runCount {
		d.Fatalf("%d concurrent runs wrote the versions %v", runCount, versions)
	}
}
