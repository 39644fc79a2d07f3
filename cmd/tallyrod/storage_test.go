package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

// restartServers applies edit to the configuration of every server.
func (c *ownerCluster) restartServers(edit func(*server.Config)) {
	for _, n := range c.cluster.ListNodes(deployment.RoleServer) {
		editYAML(c, n.ConfigPath(), n.ConfigPath(), edit)
	}
	injectFault(c.T, c.cluster, devnet.Fault{Kind: devnet.FaultRestart})
}

// fillLog saves more writes than a snapshot or a short Raft log holds.
func (c *ownerCluster) fillLog(prefix string) {
	mutations := make([]client.Mutation, 5*directory.ArchiveEntries)
	for index := range mutations {
		mutations[index] = client.Mutation{Key: fmt.Sprint(prefix, index), Value: bytes.Repeat([]byte{'v'}, 200)}
	}
	c.saveWrites("client.yaml", mutations...)
}

func (c *ownerCluster) newSource(n *deployment.Node) follow.Source {
	remote, err := mirror.Connect(c.Context(), c.cluster.Genesis, nil)
	c.expectNoError(err)
	c.Cleanup(remote.Close)
	return remote.NewSource(c.Context(), n.Endpoint)
}

// waitUntilWritePruned returns when no node of role has the entry of key and version on its disk.
func (c *ownerCluster) waitUntilWritePruned(role deployment.Role, key string, version uint64) {
	for _, n := range c.cluster.ListNodes(role) {
		source := c.newSource(n)
		testutil.WaitUntil(c.T, commandTimeout, n.Name+" has pruned "+key, func() bool {
			return protocol.HasCode(source(protocol.RouteHolder, &protocol.HolderRequest{Key: key, Version: version}, new(protocol.IndexedEntry)), protocol.CodePruned)
		})
	}
}

// wipeNode restarts n with an empty disk, and waits until it logs message.
func (c *ownerCluster) wipeNode(n *deployment.Node, message string) {
	injectFault(c.T, c.cluster, devnet.Fault{Kind: devnet.FaultWipeDisk, NodeNames: []string{n.Name}})
	c.waitUntilLogged(n, message)
}

func (c *ownerCluster) waitUntilLogged(n *deployment.Node, message string) {
	testutil.WaitUntil(c.T, commandTimeout, n.Name+" logs "+message, func() bool {
		content, err := os.ReadFile(c.getPath("logs/" + n.Name + ".log"))
		return err == nil && strings.Contains(string(content), message)
	})
}

func TestEmptyNodesStartAfterPruning(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	c.restartServers(func(config *server.Config) { config.RaftLogBytes = 64 << 10 })
	var superseded client.WriteStatus
	output, _ := c.runWithCode(0, "first", "put demo/key --json")
	c.expectNoError(json.Unmarshal([]byte(output), &superseded))
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("second")})
	c.fillLog("demo/")
	c.waitUntilWritePruned(deployment.RoleServer, "demo/key", 2)
	c.waitUntilWritePruned(deployment.RoleAggregator, "demo/key", 2)

	servers, aggregators := c.cluster.ListNodes(deployment.RoleServer), c.cluster.ListNodes(deployment.RoleAggregator)
	c.wipeNode(servers[0], "copied the history of the log")
	c.wipeNode(aggregators[0], "loaded the directory from a listing")
	c.wipeNode(servers[2], "copied the history of the log")
	// Both quorums now need the wiped nodes.
	c.killNode(servers[1])
	c.killNode(aggregators[1])
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 2, "second")
	c.waitUntilConsistent(reader, 0)

	// A receipt stays provable. The current version needs none.
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	if status, err := reader.Network().WaitUntilSaved(ctx, superseded); superseded.State != client.WriteReceipted || status.State != client.WriteSaved {
		t.Errorf("a pruned write went from %q to %q with error %v; expected receipted and saved", superseded.State, status.State, err)
	}
	var response protocol.ProofResponse
	receipt := superseded.Receipt
	c.expectNoError(c.newSource(servers[0])(protocol.RouteProof, &protocol.ProofRequest{Positions: []uint64{receipt.Index, receipt.Index + 1}}, &response))
	c.expectNoError(response.Proof.VerifyInclusion(response.Checkpoint.TreeHead, receipt.Index, receipt.LeafHash))
	c.expectContains(c.runCommand("status demo/key --version 2 --state-directory empty"), "saved")
	c.saveFile("epoch-0.json", c.runCommand("verdicts export epoch-0"))
	c.expectContains(c.runCommand("verify epoch-0.json --genesis genesis.json"), "consistent")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("third")})
}

func (c *ownerCluster) countLocalValues() int {
	paths, err := filepath.Glob(c.getPath("nodes/server-*/data/directory/blobs/*"))
	c.expectNoError(err)
	return len(paths)
}

func TestObjectStorage(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	storage := s3test.Start(t)
	c := startOwnerCluster(t, time.Second)
	c.restartServers(func(config *server.Config) { config.ObjectStorage, config.RaftLogBytes = &storage.Config, 64<<10 })
	first, second, lost := strings.Repeat("1", 100_000), strings.Repeat("2", 100_000), strings.Repeat("3", 100_000)
	reader := c.openClient("client.yaml", client.Options{})

	// While the bucket does not answer, writes are saved and audited, and nothing is deleted.
	resume := storage.Pause()
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(first)})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(second)}, client.Mutation{Key: "demo/lost", Value: []byte(lost)})
	c.fillLog("demo/")
	c.waitUntilConsistent(reader, 0)
	c.expectItem(reader, "demo/key", 2, second)
	servers := c.cluster.ListNodes(deployment.RoleServer)
	source, written := c.newSource(servers[0]), new(protocol.IndexedEntry)
	c.expectNoError(source(protocol.RouteHolder, &protocol.HolderRequest{Key: "demo/key", Version: 1}, written))
	resume()

	c.waitUntilWritePruned(deployment.RoleServer, "demo/key", 2)
	testutil.WaitUntil(t, commandTimeout, "every value is uploaded", func() bool { return c.countLocalValues() == 0 })
	testutil.WaitUntil(t, commandTimeout, "only the archives have the replaced value", func() bool {
		names := storage.ListObjects(protocol.HashBytes([]byte(first)).String())
		return len(names) == 1 && strings.Contains(names[0], "/entries/")
	})
	c.wipeNode(servers[0], "loaded a snapshot")
	c.expectValue("demo/key", second)
	var page protocol.EntriesResponse
	testutil.WaitUntil(t, commandTimeout, "the wiped server reads the archive", func() bool {
		return source(protocol.RouteEntries, &protocol.EntriesRequest{Start: written.Index, WithValues: true}, &page) == nil
	})
	if protocol.HashLeaf(page.Entries[0]) != written.Entry.LeafHash() || string(page.Values[0]) != first {
		t.Errorf("archived entry %d or its value differs from what was written", written.Index)
	}

	// A stale object is never served and stops no replica. The aggregators provide the value again.
	name := storage.ListObjects(protocol.HashBytes([]byte(lost)).String())[0]
	_, err := storage.Client.PutObject(t.Context(), storage.Config.Bucket, name, strings.NewReader(first), int64(len(first)), minio.PutObjectOptions{})
	c.expectNoError(err)
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestart}) // It empties the caches.
	c.expectItem(reader, "demo/lost", 1, lost)
	c.waitUntilConsistent(reader, 0)
	c.expectNoError(c.cluster.CheckExits())
}

func TestMigrationReadsValuesFromTheAggregatorsBucket(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	storage := s3test.Start(t)
	c, value := startOwnerCluster(t, 0), strings.Repeat("1", 100_000)
	for _, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
		editYAML(c, n.ConfigPath(), n.ConfigPath(), func(config *aggregator.Config) {
			config.ObjectStorage = new(storage.Config)
			config.ObjectStorage.Prefix = n.Name
		})
	}
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestart})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(value)})
	testutil.WaitUntil(t, commandTimeout, "each aggregator has moved the value to the bucket", func() bool {
		return len(c.listAggregatorBlobs()) == 0 && len(storage.ListObjects(protocol.HashBytes([]byte(value)).String())) == 4
	})
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestart}) // It empties the caches.
	c.killNodes(deployment.RoleServer)
	c.describeSuccessor()
	c.startSuccessor("")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, value)
}
