package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongImportOutlastsLagOfAggregators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.writeLines("keys.jsonl", map[string]string{"demo/key": "value"})
	signalTwoAggregators := func(signal syscall.Signal) {
		for _, n := range c.cluster.ListNodes(deployment.RoleAggregator)[:2] {
			c.expectNoError(syscall.Kill(c.cluster.GetPID(n), signal))
		}
	}
	signalTwoAggregators(syscall.SIGSTOP)
	process := c.startProcess("import keys.jsonl --json")
	time.Sleep(15 * time.Second) // longer than the timeout of a read
	signalTwoAggregators(syscall.SIGCONT)
	var result transfer.ImportResult
	if process.readResult(&result); result.WrittenCount != 1 {
		t.Errorf("the result is %+v; expected one written key", result)
	}
}
