package main

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// expectDeletionOverKeptPuts lets the servers append the puts of writeKey while the aggregators are down.
// Another client then forces a deletion while the servers stall, and its call ends before they return.
func (c *ownerCluster) expectDeletionOverKeptPuts(writeKey func(put func(value string))) {
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	deleter, reader := c.openClient("client.yaml", client.Options{}), c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.readItem(deleter, "demo/other")
	_, err := writer.Put(c.Context(), "demo/key", []byte("first"))
	c.expectNoError(err)
	restartAggregators := c.stopNodes(c.cluster.ListNodes(deployment.RoleAggregator)...)
	writeKey(func(value string) {
		ctx, cancel := context.WithTimeout(c.Context(), 4*time.Second)
		defer cancel()
		if _, err := writer.Put(ctx, "demo/key", []byte(value)); !errors.Is(err, client.ErrUnknownOutcome) {
			c.Errorf("the put of %q returned %v", value, err)
		}
	})
	writer.Abandon()
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	restartAggregators()
	ctx, cancel := context.WithTimeout(c.Context(), client.DefaultTimeout)
	defer cancel()
	if _, err := deleter.Delete(ctx, "demo/key"); !errors.Is(err, client.ErrDeletionForced) {
		c.Fatalf("the deletion returned %v", err)
	}
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	testutil.WaitUntil(c.T, commandTimeout, "the forced deletion", func() bool { return !c.readItem(reader, "demo/key").Found })
	c.expectContains(c.runCommand("history demo/key"), `"demo/key" version 3 `)
}

func TestLongForcedDeletionReplacesKeptPipelinedPuts(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	startOwnerCluster(t, 0).expectDeletionOverKeptPuts(func(put func(string)) {
		var puts sync.WaitGroup
		puts.Go(func() { put("second") })
		put("third")
		puts.Wait()
	})
}

// The unconfirmed receipt of the first put lets its client sign the second without a predecessor.
func TestLongForcedDeletionReplacesKeptSequentialPuts(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.restartServers(func(config *server.Config) { config.SignsUnconfirmed = true })
	c.expectDeletionOverKeptPuts(func(put func(string)) {
		put("second")
		put("third")
	})
}

func TestLongUnsignedForcedDeletionKeepsItsClientsLaterPut(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "stolen", "put demo/key")
	writer := c.openClient("client.yaml", client.Options{})
	c.readItem(writer, "demo/other")
	stop := c.censorDeletion("demo/key")
	defer stop()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	c.expectNoError(err)
	defer silent.Close()
	ctx, cancel := context.WithTimeout(client.WithServer(t.Context(), protocol.Endpoint{URL: "http://" + silent.Addr().String()}), 2500*time.Millisecond)
	defer cancel()
	if status, err := writer.Delete(ctx, "demo/key"); !errors.Is(err, client.ErrDeletionForced) || status.State != client.WritePending {
		t.Fatalf("the deletion returned state %q and %v", status.State, err)
	}
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if status, err := writer.Put(ctx, "demo/key", []byte("early")); !errors.Is(err, client.ErrDeletionPending) {
		t.Fatalf("a put that the forced deletion could replace returned version %d and %v", status.Version, err)
	}
	stop()
	status, err := writer.Put(t.Context(), "demo/key", []byte("last"))
	c.expectNoError(err)
	c.expectItem(writer, "demo/key", status.Version, "last")
}

func TestLongMigrationDropsThePutsOfAWithheldRevocation(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const registrationKey = protocol.RegistrationPrefix + "demo"
	c := startOwnerCluster(t, 0)
	c.restartServers(func(config *server.Config) { config.SignsUnconfirmed = true }) // They then append writes during the suspension.
	thief, stop := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire}), c.censorDeletion(registrationKey)
	defer stop()
	mirrorProcess := c.startProcess("mirror --json --mirror-directory stopped-mirror")
	var confirmedVersion uint64
	var load sync.WaitGroup
	loadCtx, stopLoad := context.WithTimeout(t.Context(), 20*time.Second)
	defer stopLoad()
	load.Go(func() { // It ends at the suspension.
		for status, err := (client.WriteStatus{}), error(nil); err == nil; status, err = thief.Put(loadCtx, "demo/key", []byte("stolen")) {
			confirmedVersion = status.Version
		}
	})
	_, message := c.runWithCode(1, "", "publisher revoke demo --config owner.yaml")
	c.expectContains(message, "the aggregators enforce it")
	c.waitForWithheldKey(registrationKey)
	load.Wait()
	late, err := thief.Put(t.Context(), "demo/key", []byte("late"))
	if !errors.Is(err, client.ErrUnknownOutcome) || late.State != client.WriteReceipted {
		t.Fatalf("a put during the withheld revocation is %s, with error %v", late.State, err)
	}
	testutil.WaitUntil(t, commandTimeout, "a verdict with write_withheld", func() bool { return strings.Contains(c.runCommand("verdicts"), "write_withheld") })
	mirrorProcess.stopWith(syscall.SIGTERM)
	const export = "export backup.jsonl --mirror-directory stopped-mirror"
	_, message = c.runWithCode(exitFailure, "", export)
	c.expectContains(message, "the provider withheld a deletion")
	c.runCommand(export + " --allow-incomplete")
	if content, err := os.ReadFile(c.getPath("backup.jsonl")); err != nil || strings.Contains(string(content), `"late"`) || !strings.Contains(string(content), `"stolen"`) {
		t.Errorf("the export is %q, with error %v; expected only a confirmed put", content, err)
	}
	c.describeSuccessor()
	if !slices.ContainsFunc(c.startSuccessor(""), func(write migration.LaterWrite) bool {
		return write.Key == "demo/key" && write.Version == late.Version && write.Outcome == migration.OutcomeDropped
	}) {
		t.Errorf("migrate does not list version %d as dropped", late.Version)
	}
	reader := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.waitUntilConsistent(reader, 1)
	if item := c.readItem(reader, "demo/key"); item.Version < confirmedVersion || item.Version >= late.Version {
		t.Errorf("the successor has version %d; expected %d to below %d", item.Version, confirmedVersion, late.Version)
	}
	if item := c.readItem(reader, registrationKey); item.Found {
		t.Errorf("the successor has the registration %+v", item)
	}
}
