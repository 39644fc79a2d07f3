package main

import (
	"encoding/json"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const migratedLoadScenario = `duration: 25s
keys: {count: 50}
publishers: {count: 2, writes_per_second: 10}
readers: {count: 5, reads_per_second: 10}
`

func TestLongLoadPassesItsChecksAcrossAMigration(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveFile("load.yaml", migratedLoadScenario)
	c.describeSuccessor()
	load := c.startProcess("load load.yaml --config owner.yaml --json")
	c.waitForStatus(c.openClient("client.yaml", client.Options{}), "saved writes of the load", func(status *client.AuditStatus) bool { return status.Progress.Saved.Size > 100 })
	c.startSuccessor("")
	var output json.RawMessage
	load.readResult(&output)
	var result report.Report
	if c.expectNoError(json.Unmarshal(output, &result)); !result.Passed {
		t.Fatalf("report is %s", output)
	}
}
