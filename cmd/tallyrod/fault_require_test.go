package main

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongCallsAreConfirmedUnderRequireDuringFaults(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags)
	for _, node := range nodes {
		if node.Role == deployment.RoleAggregator {
			checkConfirmedCallsWithoutNode(d, node)
		}
	}
	for _, test := range []faultCase{
		{"kill --role aggregator --duration 3s", "died of SIGKILL"},
		{"outage --duration 3s", "took no write"},
		{"outage --halt-blocks --duration 15s", "took no write"}, // longer than a call's timeout
		{"kill --role server --duration 3s", "died of SIGKILL"},
		{"fork --depth 6", "reorganized 6 blocks"},
	} {
		checkConfirmedCallsDuringFault(d, test)
	}
	d.waitForAudit("demo/key")

	cluster, err := deployment.Load(d.getPath(devnet.NodesDirectoryName))
	d.expectNoError(err)
	startFrozenServer(d, cluster, "frozen.yaml", "demo/key")
	d.runCommand("delete demo/key --confirmation require")
	value, message := d.runWithCode(exitFailure, "", "get demo/key --config frozen.yaml --confirmation require --state-directory victim")
	if d.expectContains(message, "server violated the protocol"); value != "" {
		t.Fatalf("the stale read printed %q; expected nothing", value)
	}
}

// checkConfirmedCallsWithoutNode stops node until the calls have returned, so they cannot succeed by waiting for it.
func checkConfirmedCallsWithoutNode(d *testDirectory, node nodeSummary) {
	d.expectNoError(syscall.Kill(node.PID, syscall.SIGSTOP))
	defer func() { d.expectNoError(syscall.Kill(node.PID, syscall.SIGCONT)) }()
	checkConfirmedCalls(d, node.Name)
}

// checkConfirmedCallsDuringFault repeats checkConfirmedCalls from before the start of the fault until its end.
func checkConfirmedCallsDuringFault(d *testDirectory, test faultCase) {
	fault, done := d.startProcess("fault --json --directory . "+test.arguments), make(chan error, 1)
	var observation struct{ Detail string }
	go func() { done <- fault.results.Decode(&observation) }()
	for index := 0; index == 0 || len(done) == 0; index++ {
		checkConfirmedCalls(d, fmt.Sprint(test.arguments, " ", index))
	}
	d.expectNoError(<-done)
	d.expectContains(observation.Detail, test.expectedDetail)
}

// checkConfirmedCalls writes value and reads it as another client, both under the policy require.
func checkConfirmedCalls(d *testDirectory, value string) {
	output, _ := d.runWithCode(0, value, "put demo/key --wait receipted --json --confirmation require")
	d.expectContains(output, `"confirmed":true`)
	d.expectValue("demo/key --confirmation require --state-directory reader", value)
}
