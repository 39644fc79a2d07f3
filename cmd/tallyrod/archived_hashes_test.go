package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLongOldViewsWorkAfterTheirHashesAreArchived(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	storage := s3test.Start(t)
	c := startOwnerCluster(t, time.Second)
	aggregators := c.cluster.ListNodes(deployment.RoleAggregator)
	for _, n := range aggregators {
		editYAML(c, n.ConfigPath(), n.ConfigPath(), func(config *aggregator.Config) {
			config.ObjectStorage = new(storage.Config)
			config.ObjectStorage.Prefix = n.Name
		})
	}
	c.restartServers(func(config *server.Config) { config.ObjectStorage, config.RaftLogBytes = &storage.Config, 64<<10 })
	stores := []client.Store{client.NewMemoryStore(), client.NewMemoryStore()}
	var receipt client.WriteReceipt
	for _, store := range stores {
		phone := c.openClient("client.yaml", client.Options{Store: store})
		status, err := phone.Put(t.Context(), "demo/key", []byte("value"))
		c.expectNoError(err)
		receipt = status.Receipt
		c.expectNoError(phone.Close(t.Context()))
	}
	values := map[string]string{}
	for index := range directory.HashGroupEntries + 3*directory.ArchiveEntries {
		values[fmt.Sprint(index)] = ""
	}
	c.writeLines("keys.jsonl", values)
	c.runCommand("import keys.jsonl --prefix demo/")
	servers := c.cluster.ListNodes(deployment.RoleServer)
	for _, n := range slices.Concat(servers, aggregators) {
		c.waitUntilLogged(n, "moved old log hashes")
	}
	reader := c.openClient("client.yaml", client.Options{})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/later", Value: []byte("later")}) // It makes the deletions durable.
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestart})                      // It empties the caches.

	// An outage delays only the old view.
	c.waitUntilConsistent(reader, 0) // The restarted aggregators ask the servers for proofs of the views in recent blocks, which loads their hashes.
	resume := storage.Pause()
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultKill, Role: deployment.RoleServer, Count: len(servers)})
	c.expectItem(reader, "demo/key", 2, "value")
	phone := c.openClient("client.yaml", client.Options{Store: stores[0]})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := phone.Get(ctx, "demo/key"); err == nil {
		t.Error("an old view was proven without the bucket, so its hashes are still on the local disk")
	}
	c.waitUntilConsistent(reader, 0)
	resume()
	c.expectItem(phone, "demo/key", 2, "value")

	c.checkStatusOfLostHashes(storage, receipt.Index, "/hashes/")
	c.checkStatusOfLostHashes(storage, receipt.Index, firstArchiveName)

	// A wiped server copies the archived hashes from its peers, and a wiped aggregator from its sources.
	// The servers' bucket has lost them and an archive of their entries, so those peers first fetch them from an aggregator.
	lostNames := slices.DeleteFunc(storage.ListObjects("/hashes/"), func(name string) bool { return strings.Contains(name, string(deployment.RoleAggregator)) })
	for _, name := range append(storage.ListObjects(firstArchiveName), lostNames[0]) {
		c.expectNoError(storage.Client.RemoveObject(t.Context(), storage.Config.Bucket, name, minio.RemoveObjectOptions{}))
	}
	c.wipeNode(servers[0], "copied the history of the log")
	if names := storage.ListObjects(lostNames[0]); !slices.Contains(names, lostNames[0]) {
		t.Errorf("the object %s was not uploaded again", lostNames[0])
	}
	c.wipeNode(aggregators[0], "listening")
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestart})
	c.expectItem(c.openClient("client.yaml", client.Options{Store: stores[1]}), "demo/key", 2, "value")
	for _, n := range slices.Concat(servers, aggregators) {
		var response protocol.ProofResponse
		source := c.newSource(n)
		testutil.WaitUntil(t, commandTimeout, n.Name+" proves an old receipt", func() bool {
			return source(protocol.RouteProof, &protocol.ProofRequest{Positions: []uint64{receipt.Index, receipt.Index + 1}}, &response) == nil
		})
		c.expectNoError(response.Proof.VerifyInclusion(response.Checkpoint.TreeHead, receipt.Index, receipt.LeafHash))
	}
	c.waitUntilConsistent(reader, 0)
	c.expectNoError(c.cluster.CheckExits())
}

const firstArchiveName = "/entries/00000000000000000000"

// checkStatusOfLostHashes deletes the hashes from every bucket, and one archive of their entries. A proof of the entry at index needs them.
// The problem must end once the objects whose names contain sufficientName are restored. The others follow.
func (c *ownerCluster) checkStatusOfLostHashes(storage *s3test.Server, index uint64, sufficientName string) {
	contents := map[string][]byte{}
	for _, name := range slices.Concat(storage.ListObjects(firstArchiveName), storage.ListObjects("/hashes/")) {
		object, err := storage.Client.GetObject(c.Context(), storage.Config.Bucket, name, minio.GetObjectOptions{})
		c.expectNoError(err)
		contents[name], err = io.ReadAll(object)
		c.expectNoError(err)
		c.expectNoError(storage.Client.RemoveObject(c.Context(), storage.Config.Bucket, name, minio.RemoveObjectOptions{}))
	}
	injectFault(c.T, c.cluster, devnet.Fault{Kind: devnet.FaultRestart}) // It empties the caches.
	var sources []follow.Source
	for _, n := range c.cluster.ListNodes(deployment.RoleServer) {
		sources = append(sources, c.newSource(n))
	}
	waitForStatus := func(isLost bool) {
		testutil.WaitUntil(c.T, commandTimeout, fmt.Sprint("status names lost hashes: ", isLost), func() bool {
			for _, source := range sources {
				_ = source(protocol.RouteProof, &protocol.ProofRequest{Positions: []uint64{index, index + 1}}, new(protocol.ProofResponse)) // The status has the result.
			}
			output, _ := c.newCommand("status --json").Output()
			return len(output) > 0 && strings.Contains(string(output), "hashes_lost") == isLost
		})
	}
	restoreObjects := func(isSufficient bool) {
		for name, content := range contents {
			if strings.Contains(name, sufficientName) == isSufficient {
				_, err := storage.Client.PutObject(c.Context(), storage.Config.Bucket, name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
				c.expectNoError(err)
			}
		}
	}
	waitForStatus(true)
	restoreObjects(true)
	waitForStatus(false)
	restoreObjects(false)
}
