package main

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestReportOfManyWritesHasOneLine(t *testing.T) {
	for writeCount, expectedLineCount := range map[int]int{0: 0, maxDescribedWrites: maxDescribedWrites, 4096: 1} {
		command, output := new(cobra.Command), new(strings.Builder)
		command.SetErr(output)
		if printWrites(command, make([]client.WriteStatus, writeCount), "write of %s", "%d writes"); strings.Count(output.String(), "\n") != expectedLineCount {
			t.Errorf("the report of %d writes is %q; expected %d lines", writeCount, output, expectedLineCount)
		}
	}
}

func TestLongRunReportsAWriteThatHasLeftTheOutbox(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	blocksWrites := startServerProxies(d, nodes)
	blocksWrites.Store(true)
	d.runWithCode(exitFailure, "value", "put demo/key")
	blocksWrites.Store(false)

	command, output := new(cobra.Command), new(strings.Builder)
	command.SetErr(output)
	command.SetContext(t.Context())
	flags := &sessionFlags{clientFlags: &clientFlags{configPath: d.getPath("client.yaml")}}
	d.expectNoError(flags.runSession(command, func(ctx context.Context, c *client.Client) error {
		testutil.WaitUntil(t, commandTimeout, "the outbox is empty", func() bool {
			_, err := c.Attest(ctx)
			return err == nil && len(c.ListWrites()) == 0
		})
		return nil
	}))
	d.expectContains(output.String(), "earlier write of demo/key version 1")
}

func TestStatusDoesNotCallASkippedVersionSaved(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "value", "put demo/key")
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	c.runWithCode(exitFailure, "", "delete demo/key")
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	reader := c.openClient("client.yaml", client.Options{})
	testutil.WaitUntil(t, commandTimeout, "the forced deletion applies", func() bool { return !c.readItem(reader, "demo/key").Found })
	_, message := c.runWithCode(exitFailure, "", "status demo/key --version 3 --state-directory other")
	c.expectContains(message, "has skipped it")
}

func TestReportPromisesNoCancellationOfADeletion(t *testing.T) {
	if advice := describeCancellation(client.WriteStatus{Key: "key"}); strings.Contains(advice, "stops it") {
		t.Errorf("the advice is %q; expected a condition", advice)
	}
}
