package main

import (
	"bufio"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongInspectionNamesAConvictionAndSendsNoWrite(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: d.path, Executable: "tallyrod", ValidatorCount: 4,
		Settings: deployment.Settings{Plaintext: true, Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond}},
	})
	d.expectNoError(err)
	t.Cleanup(cluster.Stop)
	d.expectNoError(cluster.WriteClientFiles(t.Context()))
	var servers []nodeSummary
	for _, server := range cluster.Genesis.Log.Servers {
		servers = append(servers, nodeSummary{Role: deployment.RoleServer, URL: server.URL})
	}
	c, blocksWrites := &ownerCluster{d, cluster}, startServerProxies(d, servers)
	storePendingWrite := func(stateDirectory, key string) {
		blocksWrites.Store(true)
		defer blocksWrites.Store(false)
		output, _ := d.runWithCode(exitFailure, "value", "put "+key+" --state-directory "+stateDirectory)
		d.expectContains(output, ": pending")
	}
	reader := c.openClient("client.yaml", client.Options{})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	storePendingWrite("before", "demo/sent")
	_, message := c.runWithCode(0, "", "status demo/key --state-directory before")
	c.expectContains(message, "sending an earlier run's write of demo/sent")

	storePendingWrite("after", "demo/held")
	c.expectItem(reader, "demo/key", 1, "first")
	c.serveStaleRead(reader)
	c.waitForStatus(reader, "a conviction", func(status *client.AuditStatus) bool { return status.Progress.Convicted })
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("third")}) // Every aggregator learns of the conviction meanwhile.
	output, message := c.runWithCode(0, "", "status demo/key --state-directory empty")
	c.expectContains(output, "version 3: saved")
	c.expectContains(message, "warning: "+client.ErrViolation.Error())
	// The first run learns of the conviction, and the second has stored it.
	for range 2 {
		output, message := c.runWithCode(0, "", "status demo/key --version 1 --state-directory after")
		c.expectContains(output, "version 1: saved")
		c.expectContains(c.runCommand("pending list --state-directory after"), "demo/held version 1")
		c.expectContains(message, "warning: "+client.ErrViolation.Error())
	}
}

func TestLongProofSucceedsOnceItsAttestationIsDelivered(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --signs-unconfirmed")
	d.runWithCode(0, "value", "put demo/key --wait saved")
	signalNodes := func(signal syscall.Signal) {
		signalAggregators(nodes, 2, signal)
		for _, node := range nodes {
			if strings.HasPrefix(node.Name, "validator") {
				d.expectNoError(syscall.Kill(node.PID, signal))
			}
		}
	}
	// The validators stop after the read, whose check of the status could otherwise outlast it (journal/bug-read-outlasted-by-its-status-check.md).
	signalAggregators(nodes, 2, syscall.SIGSTOP)
	defer signalNodes(syscall.SIGCONT)
	d.runWithCode(exitNotCovered, "", "get demo/key --confirmation wait")
	signalNodes(syscall.SIGSTOP)

	prove := d.newCommand("attestation prove demo/key --output proof.json")
	messages, err := prove.StderrPipe()
	d.expectNoError(err)
	d.expectNoError(prove.Start())
	isReported := false
	for lines := bufio.NewScanner(messages); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), client.ErrNotCovered.Error()) {
			isReported = true
			signalNodes(syscall.SIGCONT)
		}
	}
	if d.expectNoError(prove.Wait()); !isReported {
		t.Errorf("the command has succeeded without reporting %q", client.ErrNotCovered)
	}
}

func TestLongWriteStatusNeedsAConfirmationByDefault(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --signs-unconfirmed")
	d.runWithCode(0, "value", "put demo/key --wait saved")
	signalAggregators(nodes, 2, syscall.SIGSTOP)
	defer signalAggregators(nodes, 2, syscall.SIGCONT)
	output, message := d.runWithCode(exitFailure, "", "status demo/key")
	if d.expectContains(message, client.ErrUnconfirmed.Error()); output != "" {
		t.Errorf("status printed %q for an unconfirmed current version", output)
	}
	output, _ = d.runWithCode(exitNotCovered, "", "status demo/key --confirmation wait")
	d.expectContains(output, "demo/key version 1: saved")
}
