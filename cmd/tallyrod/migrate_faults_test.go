package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (c *ownerCluster) signalRole(role deployment.Role, signal syscall.Signal) {
	for _, n := range c.cluster.ListNodes(role) {
		c.expectNoError(syscall.Kill(c.cluster.GetPID(n), signal))
	}
}

func (c *ownerCluster) waitForLedgerView(isDone func(*mirror.LedgerView) bool) *mirror.LedgerView {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), 2*commandTimeout)
	defer cancel()
	remote, err := mirror.Connect(ctx, c.cluster.Genesis, nil)
	c.expectNoError(err)
	defer remote.Close()
	view, err := remote.WaitUntil(ctx, isDone)
	c.expectNoError(err)
	return view
}

// The servers accept connections and never answer, and the aggregators have only their records.
func TestLongMigrationWithSilentServers(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	reader, largeValue := c.openClient("client.yaml", client.Options{}), strings.Repeat("large", 20_000)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")}, client.Mutation{Key: "demo/large", Value: []byte(largeValue)})
	c.waitUntilPruned(c.readItem(reader, "demo/key").Head.Size - 2)
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	c.describeSuccessor()
	c.startSuccessor(" --delete-missing-values")
	c.killNodes(deployment.RoleServer)
	c.expectItem(reader, "demo/key", 1, "saved")
	c.expectItem(reader, "demo/large", 1, largeValue)
}

// Only the replaced aggregators know the confirmed deletion, and the contract omits one of the three configurations.
func TestLongMigrationDuringHandover(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("revoked")}, client.Mutation{Key: "demo/kept", Value: []byte("kept")})
	c.waitUntilPruned(c.readItem(writer, "demo/key").Head.Size - 2)
	c.signalRole(deployment.RoleValidator, syscall.SIGSTOP) // The servers commit to nothing more.
	_, err := writer.Delete(t.Context(), "demo/key")
	c.killNodes(deployment.RoleServer)
	c.signalRole(deployment.RoleValidator, syscall.SIGCONT)
	c.expectNoError(err)
	_ = writer.Close(t.Context()) // It must not submit the deletion again; its attestation is irrelevant.

	c.editNodeList(func(nodes *nodeList) {
		for index := range nodes.AggregatorGroups[0] {
			nodes.AggregatorGroups[0][index] = c.addAggregator(fmt.Sprint("new-aggregator-", index)).endpoint
		}
	})
	c.runCommand("configure nodes.yaml --config owner.yaml")
	c.editNodeList(func(nodes *nodeList) { nodes.Servers[0], nodes.Servers[1] = nodes.Servers[1], nodes.Servers[0] })
	c.runCommand("configure nodes.yaml --config owner.yaml")
	c.waitForLedgerView(func(view *mirror.LedgerView) bool { return view.Final.LatestLog().Configurations[0].Sequence == 2 })
	c.describeSuccessor()
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 2, "")
	c.expectItem(reader, "demo/kept", 1, "kept")
}

func TestLongMigrationReplacesDamagedValueOfMirror(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, largeValue := startOwnerCluster(t, 0), strings.Repeat("large", 20_000)
	mirrorProcess := c.startProcess("mirror --json")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/large", Value: []byte(largeValue)})
	waitForMirror(mirrorProcess, 0, 2)
	mirrorProcess.stopWith(syscall.SIGTERM)
	paths, err := filepath.Glob(c.getPath("tallyrod-mirror/generation-0-*/audited/blobs/*"))
	c.expectNoError(errors.Join(err, os.WriteFile(paths[0], make([]byte, len(largeValue)), 0o600)))
	c.describeSuccessor()
	c.startSuccessor("")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/large", 1, largeValue)
}

// An import must not take indexes or heads of the old log as proof about the successor.
func TestLongImportAcrossMigration(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	t.Run("busy workers", func(t *testing.T) { checkImportAcrossMigration(t, false) })
	t.Run("idle workers", func(t *testing.T) { checkImportAcrossMigration(t, true) })
}

// checkImportAcrossMigration migrates at once, or with areWorkersIdle when no call can fail in the outage, so that only the comparison of the logs stops the import.
func checkImportAcrossMigration(t *testing.T, areWorkersIdle bool) {
	t.Parallel()
	c, values := startOwnerCluster(t, 0), map[string]string{}
	for index := range 10_000 { // more than the workers have in flight
		if values[fmt.Sprint("keys/", index)] = "value"; index == 5000 {
			c.writeLines("part.jsonl", values)
		}
	}
	c.writeLines("all.jsonl", values)
	c.runCommand("import part.jsonl --config owner.yaml")
	c.describeSuccessor()
	source, err := transfer.OpenSource(t.Context(), transfer.SourceOptions{Path: c.getPath("all.jsonl")})
	c.expectNoError(err)
	defer source.Close()
	network, paused, migrated, result := c.openClient("owner.yaml", client.Options{}).Network(), make(chan struct{}), make(chan struct{}), make(chan error, 1)
	pauseOnce := sync.OnceFunc(func() { close(paused); <-migrated })
	options := client.Options{SigningKey: c.cluster.OwnerKey}
	if areWorkersIdle {
		options.Confirmation = client.ConfirmationWait
	}
	go func() {
		_, err := transfer.Import(t.Context(), network, source, transfer.ImportOptions{
			Client: options, SavedTimeout: commandTimeout,
			StoreAttestations: func(*client.Client) error { return nil }, OnProgress: func(transfer.Stage, int64) { pauseOnce() },
		})
		result <- err
	}()
	select {
	case <-paused:
	case err := <-result:
		t.Fatalf("the import ended before the migration: %v", err)
	}
	if areWorkersIdle {
		var size, growthHeight uint64
		c.waitForLedgerView(func(view *mirror.LedgerView) bool {
			if committedSize := view.Tip.LatestLog().LatestCommitment().Size; committedSize != size {
				size, growthHeight = committedSize, view.TipHeight
			}
			return view.FinalHeight > growthHeight && view.Final.LatestLog().Progress.Saved.Size == size
		})
	}
	c.startSuccessor("")
	if reader := c.openClient("client.yaml", client.Options{}); areWorkersIdle {
		c.waitUntilConsistent(reader, 1)
	} else {
		c.readItem(reader, "keys/0")
	}
	close(migrated)
	if err := <-result; !errors.Is(err, client.ErrUnknownOutcome) || errors.Is(err, client.ErrViolation) {
		t.Fatalf("the import returned %v; expected an unknown outcome", err)
	}
	c.runCommand("import all.jsonl --config owner.yaml")
	c.expectContains(c.runCommand("import all.jsonl --config owner.yaml --dry-run"), "0 keys would be written, 10000 unchanged")
}

func TestLongMigrationOfPrunedLogWithMissingValue(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	reader := c.openClient("client.yaml", client.Options{})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/lost", Value: make([]byte, 100_000)}, client.Mutation{Key: "demo/kept", Value: []byte("kept")})
	c.waitUntilPruned(c.readItem(reader, "demo/kept").Head.Size - 2)
	c.killNodes(deployment.RoleServer)
	c.deleteAggregatorBlobs()
	c.describeSuccessor()
	c.expectLaterWrite(c.startSuccessor(" --delete-missing-values"), "demo/lost", 1, migration.OutcomeValueMissing)
	c.expectItem(reader, "demo/lost", 2, "")
	c.expectItem(reader, "demo/kept", 1, "kept")
}

// deleteAggregatorBlobs repeats the deletion, because an aggregator may have fetched a value from a peer meanwhile.
func (c *ownerCluster) deleteAggregatorBlobs() {
	testutil.WaitUntil(c.T, commandTimeout, "no aggregator has the value", func() bool {
		paths := c.listAggregatorBlobs()
		for _, path := range paths {
			c.expectNoError(os.RemoveAll(path))
		}
		return len(paths) == 0
	})
}
