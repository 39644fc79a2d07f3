package server

import (
	"bytes"
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestImporterIsNotReadyWithoutAValueThatSnapshotAndBucketLack(t *testing.T) {
	value := makeLargeValue("value")
	c, _ := startClusterWithBucket(t)
	leader, followers := c.findLeader()
	importer, peer := followers[0], followers[1]
	index := (&session{cluster: c}).requireWrite(leader, c.makeOwnerWrite("key", 1, value)).Index
	for _, target := range c.replicas {
		waitUntil(t, "the replica has applied the write", func() bool { return target.running.store.Size() > index })
	}
	c.waitForBlob(value, c.replicas...)
	c.blockInboundRoutes(c.replicas, routeFetchValue)
	c.stop(importer)
	c.wipeDisk(importer)
	for _, exporter := range []*testReplica{leader, peer} {
		testutil.RequireNoError(t, os.Remove(getBlobPath(exporter, value)))
	}
	c.start(importer)
	c.waitUntilServing(importer)
	waitUntil(t, "the importer reports the missing value", func() bool {
		readiness := c.getReadiness(importer)
		if readiness == "ok" {
			_, err := os.Stat(getBlobPath(importer, value))
			t.Fatalf("the importer is ready before any peer has the value; its file has error %v", err)
		}
		return readiness == reasonDamagedValues
	})

	testutil.RequireNoError(t, os.WriteFile(getBlobPath(peer, value), value, 0o600))
	c.blockInboundRoutes(c.replicas)
	c.waitUntilReady(importer)
	if content, err := os.ReadFile(getBlobPath(importer, value)); err != nil || !bytes.Equal(content, value) {
		t.Fatalf("the ready importer has %d of %d bytes of the value, error %v", len(content), len(value), err)
	}
}
