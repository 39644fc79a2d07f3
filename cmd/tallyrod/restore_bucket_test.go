package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLongRestoreRewritesValueThatTheBucketLost(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	storage := s3test.Start(t)
	c, kept, lost := startOwnerCluster(t, 0), strings.Repeat("1", 100_000), strings.Repeat("2", 100_000)
	c.restartServers(func(config *server.Config) { config.ObjectStorage = &storage.Config })
	reader := c.openClient("client.yaml", client.Options{})
	c.readItem(reader, "demo/kept")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/kept", Value: []byte(kept)}, client.Mutation{Key: "demo/lost", Value: []byte(lost)})
	c.runCommand("export backup")
	testutil.WaitUntil(t, commandTimeout, "every value is uploaded", func() bool { return c.countLocalValues() == 0 })
	name := storage.ListObjects(protocol.HashBytes([]byte(lost)).String())[0]
	loseObject := func() {
		c.expectNoError(storage.Client.RemoveObject(t.Context(), storage.Config.Bucket, name, minio.RemoveObjectOptions{}))
		injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultKill, Role: deployment.RoleServer, Count: 3, Duration: time.Second}) // It empties the caches.
	}
	loseObject()
	c.expectItem(reader, "demo/lost", 1, lost) // The servers have fetched it from the aggregators.
	testutil.WaitUntil(t, commandTimeout, "the value is uploaded again", func() bool { return c.countLocalValues() == 0 })

	for _, path := range c.listAggregatorBlobs() {
		if filepath.Base(path) == protocol.HashBytes([]byte(lost)).String() {
			c.expectNoError(os.Remove(path))
		}
	}
	loseObject()
	c.expectItem(reader, "demo/kept", 1, kept)
	testutil.WaitUntil(t, commandTimeout, "status reports the loss", func() bool { return strings.Contains(c.runCommand("status --json"), "values_lost") })
	const arguments = "import backup --config owner.yaml --allow-unverified"
	c.expectContains(c.runCommand(arguments), "1 keys written, 2 unchanged")
	c.expectItem(reader, "demo/lost", 2, lost)
	testutil.WaitUntil(t, commandTimeout, "status reports no loss", func() bool { return !strings.Contains(c.runCommand("status --json"), "values_lost") })
}

func TestLongRestoreStoresValueThatOnlyTheCachesHave(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	storage := s3test.Start(t)
	c, value := startOwnerCluster(t, 0), strings.Repeat("1", 100_000)
	c.restartServers(func(config *server.Config) { config.ObjectStorage = &storage.Config })
	reader := c.openClient("client.yaml", client.Options{})
	c.readItem(reader, "demo/key")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(value)})
	c.runCommand("export backup")
	testutil.WaitUntil(t, commandTimeout, "the value is uploaded", func() bool { return c.countLocalValues() == 0 })
	for _, n := range c.cluster.ListNodes(deployment.RoleServer) { // fills every cache
		c.expectNoError(c.newSource(n)(protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, new(protocol.RecordsResponse)))
	}
	// A periodic check would notice a missing object, but not a corrupt one.
	name := storage.ListObjects(protocol.HashBytes([]byte(value)).String())[0]
	_, err := storage.Client.PutObject(t.Context(), storage.Config.Bucket, name, strings.NewReader("corrupt"), 7, minio.PutObjectOptions{})
	c.expectNoError(err)
	c.runCommand("import backup --config owner.yaml --allow-unverified")
	testutil.WaitUntil(t, commandTimeout, "the value is uploaded again", func() bool { return c.countLocalValues() == 0 })
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestart})
	c.expectItem(reader, "demo/key", 1, value)
}
