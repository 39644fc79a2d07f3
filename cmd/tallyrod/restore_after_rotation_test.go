package main

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
)

// A backup from before a rotation is of the retired log, so the successor's voters refuse it and start from empty disks.
func TestRestoreAfterRotation(t *testing.T) {
	if !*runsAllProcedures {
		t.Skip("it needs -all-procedures")
	}
	t.Parallel()
	c, makeValue := startOwnerCluster(t, 0), func(text string) string { return strings.Repeat(text, 10_000) }
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(makeValue("first"))}, client.Mutation{Key: "demo/kept", Value: []byte(makeValue("kept"))})
	retired := c.cluster.ListNodes(deployment.RoleServer)[0]
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: []string{retired.Name}, OnStart: func() {
		c.expectNoError(os.CopyFS(c.getPath("backup"), os.DirFS(retired.DataDirectory())))
	}})
	c.describeSuccessor()
	c.runCommand(migrateArguments)
	successor, err := deployment.Load(c.getPath("tallyrod-successor"))
	c.expectNoError(err)
	voters := successor.ListNodes(deployment.RoleServer)
	var processes []*backgroundProcess
	for _, n := range voters {
		processes = append(processes, c.startProcess("server --config "+n.ConfigPath()))
	}
	c.startSuccessorNodes(successor.ListNodes(deployment.RoleAggregator))
	for _, text := range []string{"second", "third"} {
		c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(makeValue(text))})
	}

	for index, n := range voters {
		processes[index].stopWith(syscall.SIGKILL)
		c.expectNoError(os.RemoveAll(n.DataDirectory()))
	}
	c.expectNoError(os.Rename(c.getPath("backup"), voters[0].DataDirectory()))
	_, message := c.runWithCode(2, "", "server --config "+voters[0].ConfigPath())
	c.expectContains(message, "belongs to key")
	c.expectNoError(os.RemoveAll(voters[0].DataDirectory()))
	c.startSuccessorNodes(voters)
	reader := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.expectItem(reader, "demo/key", 3, makeValue("third"))
	c.expectItem(reader, "demo/kept", 1, makeValue("kept"))
	c.waitUntilConsistent(reader, 1)
}
