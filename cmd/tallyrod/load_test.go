package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const loadScenario = `duration: 2s
keys: {count: 200}
publishers: {count: 5, writes_per_second: 50, delete_fraction: 0.1}
readers: {count: 40, online_fraction: 0.5, reads_per_second: 100, missing_key_fraction: 0.1, session_duration: 1s, abandon_fraction: 0.2, clock_skew: 1h, attest: %s}
bursts: [{at: 1s, duration: 1s, write_multiplier: 3, hot_keys: 1, hot_fraction: 0.9}]
`

// loadOperationCount is 200 reads, 50 writes before the burst and 150 in it.
const loadOperationCount = 400

func (d *testDirectory) saveFile(name, content string) {
	d.Helper()
	if err := os.WriteFile(d.getPath(name), []byte(content), 0o600); err != nil {
		d.Fatal(err)
	}
}

func (d *testDirectory) expectCompleteLoad(output string) {
	d.Helper()
	var result report.Report
	if err := json.Unmarshal([]byte(output), &result); err != nil {
		d.Fatal(err)
	}
	if counts := result.Operations; !result.Passed || counts.Offered != loadOperationCount || counts.Completed != counts.Offered ||
		counts.Conflicts != 0 || counts.Audited == 0 || counts.Audited+counts.Abandoned != counts.Completed {
		d.Fatalf("report is %s; expected %d operations, each audited or abandoned", output, loadOperationCount)
	}
}

func TestLoadAndCheck(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	directory := newTestDirectory(t)
	directory.startDevnet("--validators 4 --block-interval 50ms")
	directory.saveFile("boundary.yaml", fmt.Sprintf(loadScenario, "epoch_boundary"))
	directory.saveFile("close.yaml", fmt.Sprintf(loadScenario, "on_close"))

	// One publisher's key is enough for a load.
	publisherLoad := directory.startProcess("load boundary.yaml --config client.yaml --json")
	directory.expectCompleteLoad(directory.runCommand("load close.yaml --config owner.yaml --json --output-directory whole"))
	var output json.RawMessage
	publisherLoad.readResult(&output)
	directory.expectCompleteLoad(string(output))

	// The shards overwrite the keys and reuse the registrations of the first run.
	const shardCommand = "load boundary.yaml --config owner.yaml --json --start-time %s --shard %d/2 --output-directory shard-%[2]d"
	startTime := time.Now().Add(8 * time.Second).Format(time.RFC3339)
	firstShard := directory.startProcess(fmt.Sprintf(shardCommand, startTime, 0))
	directory.runCommand(fmt.Sprintf(shardCommand, startTime, 1))
	firstShard.readResult(&output)
	directory.expectCompleteLoad(directory.runCommand("check --json shard-0 shard-1"))
	_, errorOutput := directory.runWithCode(2, "", "check shard-0")
	directory.expectContains(errorOutput, "expected one per shard")

	recorded, err := os.ReadFile(directory.getPath("whole/history.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	directory.saveFile("whole/history.jsonl", strings.Replace(string(recorded), `"outcome":"consistent"`, `"outcome":"convicted"`, 1))
	summary, _ := directory.runWithCode(1, "", "check whole")
	directory.expectContains(summary, "FAIL G4")
}

func TestLoadServesStaleRead(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	directory := newTestDirectory(t)
	directory.startDevnet("--validators 4 --block-interval 50ms")
	traffic := fmt.Sprintf(loadScenario, "on_close")
	directory.saveFile("stale.yaml", traffic+"cheats: [{at: 500ms, kind: stale_read, target: revoked_key}]\n")
	directory.saveFile("withhold.yaml", traffic+"cheats: [{at: 500ms, kind: withhold_log}]\n")
	const signingKey = " --config owner.yaml --signing-key nodes/server-0/signing.key"
	for arguments, expected := range map[string]string{
		"load withhold.yaml" + signingKey: "needs the node processes",
		"load stale.yaml --shard 1/2 --start-time 2999-01-01T00:00:00Z --output-directory shard" + signingKey: "expected shard 0",
		"load stale.yaml --config owner.yaml --signing-key nodes/server-0/node.key":                           "the log's server key",
	} {
		_, errorOutput := directory.runWithCode(2, "", arguments)
		directory.expectContains(errorOutput, expected)
	}
	summary, progress := directory.runWithCode(0, "", "load stale.yaml"+signingKey)
	directory.expectContains(progress, "cheat stale_read: convicted")
	directory.expectContains(summary, "1 violations among attested operations")
}

func TestLoadRefusesInvalidArguments(t *testing.T) {
	directory := newTestDirectory(t)
	directory.saveFile("typo.yaml", "durration: 1s\n")
	for arguments, expected := range map[string]string{
		"load typo.yaml":                    `unknown field "durration"`,
		"load typo.yaml --shard 2/2":        "expected I/N",
		"load typo.yaml --shard 0/2":        "needs --start-time",
		"load typo.yaml --start-time 12:00": "expected a future time",
		"check .":                           "history.jsonl",
	} {
		_, errorOutput := directory.runWithCode(2, "", arguments)
		directory.expectContains(errorOutput, expected)
	}
}
