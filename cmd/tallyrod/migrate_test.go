package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const migrateArguments = "migrate successor.yaml --config owner.yaml --json"

// ownerCluster is a devnet, with client.yaml and owner.yaml in the working directory.
type ownerCluster struct {
	*testDirectory
	cluster *devnet.Cluster
}

func startOwnerCluster(t *testing.T, retention time.Duration) *ownerCluster {
	return startClusterWithSettings(t, deployment.Settings{Retention: retention})
}

func startClusterWithSettings(t *testing.T, settings deployment.Settings) *ownerCluster {
	d := newTestDirectory(t)
	settings.Ledger = deployment.Ledger{BlockInterval: 100 * time.Millisecond, EpochBlocks: 46}
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: d.path, Executable: "tallyrod", ValidatorCount: 4, Settings: settings,
	})
	d.expectNoError(err)
	t.Cleanup(cluster.Stop)
	d.expectNoError(cluster.WriteClientFiles(t.Context()))
	return &ownerCluster{d, cluster}
}

func (d *testDirectory) expectNoError(err error) {
	d.Helper()
	if err != nil {
		d.Fatal(err)
	}
}

// openClient returns a client without a store, so its writes are lost with it.
func (c *ownerCluster) openClient(configName string, options client.Options) *client.Client {
	config, err := client.LoadConfig(c.getPath(configName))
	c.expectNoError(err)
	options.Confirmation = cmp.Or(options.Confirmation, client.ConfirmationWait)
	opened, err := client.Open(c.Context(), config, "", options)
	c.expectNoError(err)
	c.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = opened.Close(ctx)
	})
	return opened
}

// saveWrites returns when mutations are saved. Their client is closed, so nothing can submit them again.
func (c *ownerCluster) saveWrites(configName string, mutations ...client.Mutation) {
	c.Helper()
	writer := c.openClient(configName, client.Options{ContinueAfterViolation: true})
	ctx, cancel := context.WithTimeout(c.Context(), commandTimeout)
	defer cancel()
	for _, result := range writer.WriteBatch(ctx, mutations) {
		c.expectNoError(result.Err)
		_, err := writer.WaitForWrite(ctx, result.WriteStatus, client.WriteSaved)
		c.expectNoError(err)
	}
	c.expectNoError(writer.Close(ctx))
}

func (c *ownerCluster) waitForStatus(reader *client.Client, description string, isDone func(*client.AuditStatus) bool) {
	c.Helper()
	testutil.WaitUntil(c.T, commandTimeout, description, func() bool {
		status, err := reader.Network().GetAuditStatus(c.Context())
		return err == nil && isDone(status)
	})
}

// waitUntilConsistent returns when a final consistent verdict of generation covers a read by reader.
func (c *ownerCluster) waitUntilConsistent(reader *client.Client, generation uint64) {
	c.Helper()
	head := c.readItem(reader, "demo/key").Head
	_, err := reader.Attest(c.Context())
	c.expectNoError(err)
	c.waitForStatus(reader, "a consistent verdict", func(status *client.AuditStatus) bool {
		return status.Generation == generation && status.Progress.ConsistentSize >= head.Size && !status.Progress.Convicted
	})
}

// readItem returns the first answer that reader accepts.
func (c *ownerCluster) readItem(reader *client.Client, key string) (item client.Item) {
	c.Helper()
	testutil.WaitUntil(c.T, commandTimeout, "a read of "+key, func() bool {
		var err error
		item, err = reader.Get(c.Context(), key)
		return err == nil
	})
	return item
}

func (c *ownerCluster) expectItem(reader *client.Client, key string, version uint64, value string) {
	c.Helper()
	if item := c.readItem(reader, key); item.Version != version || string(item.Value) != value || item.Found != (value != "") {
		c.Fatalf("key %q has version %d and value %.40q; expected version %d and value %.40q", key, item.Version, item.Value, version, value)
	}
}

func (c *ownerCluster) killNodes(role deployment.Role) {
	for _, n := range c.cluster.ListNodes(role) {
		c.expectNoError(syscall.Kill(c.cluster.GetPID(n), syscall.SIGKILL))
	}
}

// waitForMirror returns when the mirror has audited keyCount keys of generation.
func waitForMirror(process *backgroundProcess, generation, keyCount uint64) {
	for status := new(mirror.Status); status.Generation != generation || status.KeyCount < keyCount; {
		process.readResult(status)
	}
}

// describeSuccessor writes successor.yaml, with unused ports of the cluster's block.
func (c *ownerCluster) describeSuccessor() {
	first, members := c.cluster.Nodes[0], make([]deployment.Member, 9)
	for index := range members {
		members[index] = deployment.Member{Host: first.Host, Port: first.Port + 100 + 2*uint16(index)}
	}
	c.expectNoError(deployment.CreateFile(c.getPath("successor.yaml"), map[string]any{"servers": members[:3], "aggregator_groups": [][]deployment.Member{members[3:7]}, "edges": members[7:]}))
}

// startSuccessor runs migrate, starts the nodes that it lists, and returns the later writes.
func (c *ownerCluster) startSuccessor(flags string) (writes []migration.LaterWrite) {
	c.Helper()
	var result struct{ Nodes []nodeSummary }
	c.expectNoError(json.Unmarshal([]byte(c.runCommand(migrateArguments+flags)), &result))
	for _, n := range result.Nodes {
		c.startProcess(fmt.Sprintf("%s --config %s", n.Role, n.ConfigFile))
	}
	content, err := os.ReadFile(c.getPath("tallyrod-successor/" + migration.LaterWritesFileName))
	c.expectNoError(err)
	for line := range strings.Lines(string(content)) {
		writes = append(writes, migration.LaterWrite{})
		c.expectNoError(json.Unmarshal([]byte(line), &writes[len(writes)-1]))
	}
	return writes
}

func (c *ownerCluster) expectLaterWrite(writes []migration.LaterWrite, key string, version uint64, outcome migration.Outcome) {
	c.Helper()
	if !slices.ContainsFunc(writes, func(write migration.LaterWrite) bool {
		return write.Key == key && write.Version == version && write.Outcome == outcome && write.Saved
	}) {
		c.Fatalf("later writes %+v lack saved key %q version %d with outcome %s", writes, key, version, outcome)
	}
}

// serveStaleRead answers one read of victim from a fork that hides a newer value of demo/key.
func (c *ownerCluster) serveStaleRead(victim *client.Client) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocol.GenerateKey()})
	c.expectNoError(err)
	c.expectNoError(cheat.HandleBranch(c.Context(), server, c.cluster.Genesis, c.cluster.SigningKey, "demo/key"))
	go func() { _ = server.Serve(c.Context()) }()
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("second")})
	item, err := victim.Get(client.WithServer(client.WithConfirmation(c.Context(), client.ConfirmationBackground), server.Endpoint()), "demo/key")
	if err != nil || item.Version != 1 {
		c.Fatalf("the fork served version %d with error %v; expected version 1", item.Version, err)
	}
	_, err = victim.Attest(c.Context())
	c.expectNoError(err)
}

func TestMigrationAfterConviction(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	mirrorProcess, largeValue := c.startProcess("mirror --json"), strings.Repeat("large", 20_000)
	reader := c.openClient("client.yaml", client.Options{})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")}, client.Mutation{Key: "demo/large", Value: []byte(largeValue)})
	waitForMirror(mirrorProcess, 0, 3)
	c.expectItem(reader, "demo/key", 1, "first")

	c.serveStaleRead(reader)
	c.waitForStatus(reader, "a conviction", func(status *client.AuditStatus) bool { return status.Progress.Convicted })
	if _, err := reader.Get(c.Context(), "demo/key"); !errors.Is(err, client.ErrViolation) {
		t.Fatalf("a read after the conviction returned %v; expected ErrViolation", err)
	}
	// No consistent verdict can cover these. The mirror takes them after a crash, and then the provider disappears.
	mirrorProcess.stopWith(syscall.SIGKILL)
	mirrorProcess = c.startProcess("mirror --json")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("replacement")}, client.Mutation{Key: "demo/large", Delete: true})
	c.saveWrites("owner.yaml", client.Mutation{Key: "_publishers/demo", Delete: true})
	for status, saved := new(mirror.Status), c.getSavedSize(reader); status.Size < saved; {
		mirrorProcess.readResult(status)
	}
	c.killNodes(deployment.RoleServer)
	c.describeSuccessor()
	_, message := c.runWithCode(1, "", migrateArguments)
	c.expectContains(message, "in use by a running 'tallyrod mirror'")
	mirrorProcess.stopWith(syscall.SIGTERM)

	c.expectContains(c.runCommand("export held --mirror-directory tallyrod-mirror"), "every write that was saved before")
	_, deletedErr := os.Stat(c.getPath("held/demo/large"))
	if content, err := os.ReadFile(c.getPath("held/demo/key")); string(content) != "replacement" || !errors.Is(deletedErr, os.ErrNotExist) {
		t.Fatalf("the export has %q in demo/key (error %v), and error %v for demo/large; expected the saved write and the saved deletion", content, err, deletedErr)
	}
	writes := c.startSuccessor("")
	c.killNodes(deployment.RoleAggregator)
	c.expectLaterWrite(writes, "demo/key", 3, migration.OutcomeReplayed)
	c.expectLaterWrite(writes, "_publishers/demo", 2, migration.OutcomeReplayed)
	c.expectItem(reader, "demo/key", 3, "replacement")
	c.expectItem(reader, "demo/large", 2, "")
	if _, err := reader.Put(c.Context(), "demo/key", []byte("revoked")); !errors.Is(err, client.ErrUnauthorized) {
		t.Fatalf("a write by the revoked publisher returned %v; expected ErrUnauthorized", err)
	}
	mirrorProcess = c.startProcess("mirror --json")
	c.saveWrites("owner.yaml", client.Mutation{Key: "demo/new", Value: []byte("new")})
	c.waitUntilConsistent(reader, 1)
	waitForMirror(mirrorProcess, 1, 4)
	c.expectValue("demo/key", "replacement")
}

func (c *ownerCluster) getSavedSize(reader *client.Client) uint64 {
	progress, err := reader.Network().GetProgress(c.Context())
	c.expectNoError(err)
	return progress.Saved.Size
}

// TestKeyRotation checks that a writer and a reader that run throughout lose no receipted write and never go back.
func TestKeyRotation(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer, reader := c.openClient("client.yaml", client.Options{}), c.openClient("client.yaml", client.Options{})
	var last client.WriteStatus
	var traffic errgroup.Group
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	traffic.Go(func() error {
		// The first receipt of the successor may be for a write that the retired log applied but could not confirm.
		for count, successorReceiptCount := 1, 0; successorReceiptCount < 2; count++ {
			write, err := writer.CompareAndSet(ctx, "demo/key", last.Version, fmt.Append(nil, count))
			if errors.Is(err, client.ErrUnknownOutcome) {
				write, err = writer.WaitForWrite(ctx, write, client.WriteReceipted)
			}
			if err != nil {
				return fmt.Errorf("write %d: %w", count, err)
			}
			if last = write; last.Receipt.Log != (protocol.Hash{}) && last.Receipt.Log != c.cluster.Genesis.Log.Descriptor.ComputeID() {
				successorReceiptCount++
			}
			if item, err := reader.Get(ctx, "demo/key"); err != nil || item.Version != write.Version {
				return errors.Join(err, fmt.Errorf("read version %d after the receipt of version %d", item.Version, write.Version))
			}
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	// No mirror has run: the command builds one from the servers.
	c.describeSuccessor()
	c.expectContains(c.runCommand(migrateArguments+" --prepare-only"), `"registered":false`)
	c.runWithCode(exitFailure, "", "get demo/key")
	var holder protocol.IndexedEntry
	c.expectNoError(c.newSource(c.cluster.ListNodes(deployment.RoleServer)[0])(protocol.RouteHolder, &protocol.HolderRequest{Key: "demo/key"}, &holder))
	preparedVersion := holder.Entry.Write.Version
	writes := c.startSuccessor("")
	c.expectNoError(traffic.Wait())
	if replayed := writes[len(writes)-1]; replayed.Version != preparedVersion || last.Version <= preparedVersion {
		t.Fatalf("the last later write is %+v and the last write has version %d; the retired log had version %d", replayed, last.Version, preparedVersion)
	}
	c.expectItem(reader, "demo/key", last.Version, fmt.Sprint(last.Version))
	c.waitUntilConsistent(reader, 1)
	c.expectContains(c.runCommand(migrateArguments), `"registered":true`)
	c.runWithCode(2, "", "migrate successor.yaml --config client.yaml")
}

// TestMigrationFromAggregators loses the provider while no mirror runs. Aggregators
// supply the saved entries or, if they have pruned them, their records, with the values.
func TestMigrationFromAggregators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for name, retention := range map[string]time.Duration{"entries after a lagging mirror": 0, "records without a mirror": time.Second} {
		t.Run(name, func(t *testing.T) {
			c, largeValue := startOwnerCluster(t, retention), strings.Repeat("large", 20_000)
			reader := c.openClient("client.yaml", client.Options{})
			c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("compromised")},
				client.Mutation{Key: "demo/kept", Value: []byte(largeValue)}, client.Mutation{Key: "demo/deleted", Value: []byte("old")})
			if retention == 0 {
				mirrorProcess := c.startProcess("mirror --json")
				waitForMirror(mirrorProcess, 0, 4)
				mirrorProcess.stopWith(syscall.SIGTERM)
			}
			c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("replacement")}, client.Mutation{Key: "demo/deleted", Delete: true})
			var replacement protocol.IndexedEntry
			if retention > 0 {
				c.waitUntilPruned(c.readItem(reader, "demo/key").Head.Size - 2)
			} else {
				source := c.newSource(c.cluster.ListNodes(deployment.RoleServer)[0])
				c.expectNoError(source(protocol.RouteHolder, &protocol.HolderRequest{Key: "demo/key", Version: 2}, &replacement))
			}
			c.runWithCode(0, "own", "put demo/own --wait saved")
			c.expectNoError(syscall.Kill(c.cluster.GetPID(c.cluster.ListNodes(deployment.RoleAggregator)[0]), syscall.SIGKILL))
			c.killNodes(deployment.RoleServer)
			c.describeSuccessor()
			// A write is not listed if a consistent verdict covers it before the log is retired.
			if writes := c.startSuccessor(""); retention == 0 && replacement.Index >= c.fetchFirstLogConsistentSize() {
				c.expectLaterWrite(writes, "demo/key", 2, migration.OutcomeReplayed)
			}
			c.expectItem(reader, "demo/key", 2, "replacement")
			c.readItem(c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire}), "demo/key") // The command needs the new aggregators too.
			// It is receipted if the command's background resend comes first.
			if status := c.runCommand("status demo/own --json"); !strings.Contains(status, `"state":"receipted"`) {
				c.expectContains(status, `"state":"saved"`)
			}
			c.expectItem(reader, "demo/deleted", 2, "")
			c.expectItem(reader, "demo/kept", 1, largeValue)
			c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("on the successor")})
		})
	}
}

// fetchFirstLogConsistentSize returns the largest size of the genesis file's log that a final consistent verdict covers.
func (c *ownerCluster) fetchFirstLogConsistentSize() (size uint64) {
	logID := protocol.NewLog(c.cluster.Genesis.Log.Descriptor, nil).ID
	c.expectNoError(c.cluster.Ledger.VisitRecords(c.Context(), 0, func(final api.Record) error {
		var record protocol.Record
		err := wire.Decode(final.Data, &record)
		if err == nil && record.Log == logID && record.Verdict != nil && record.Verdict.Outcome == protocol.Consistent {
			size = max(size, record.Verdict.Audited.Size)
		}
		return err
	}))
	return size
}

func (c *ownerCluster) waitUntilPruned(index uint64) {
	remote, err := mirror.Connect(c.Context(), c.cluster.Genesis, nil)
	c.expectNoError(err)
	defer remote.Close()
	for _, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
		testutil.WaitUntil(c.T, commandTimeout, n.Name+" has pruned", func() bool {
			err := remote.NewSource(c.Context(), n.Endpoint)(protocol.RouteEntries, &protocol.EntriesRequest{Start: index}, new(protocol.EntriesResponse))
			return protocol.HasCode(err, protocol.CodePruned)
		})
	}
}
