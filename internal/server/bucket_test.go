package server

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

// startClusterWithBucket returns a cluster whose bucket already has values, and that bucket's objects by hash. It accepts no upload, and fails each request for a nil object.
func startClusterWithBucket(t *testing.T, values ...[]byte) (*testCluster, *sync.Map) {
	t.Parallel()
	s3test.SetCredentials(t)
	objects := new(sync.Map)
	for _, value := range values {
		objects.Store(protocol.HashBytes(value).String(), value)
	}
	bucket := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		hash, _, _ := strings.Cut(path.Base(request.URL.Path), "-")
		if value, found := objects.Load(hash); found && value == nil {
			writer.WriteHeader(http.StatusForbidden)
			return
		} else if found {
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			_, _ = writer.Write(value.([]byte))
			return
		}
		writer.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(writer, "<Error><Code>NoSuchKey</Code></Error>")
	}))
	t.Cleanup(bucket.Close)
	return startCluster(t, 3, 0, func(config *Config) {
		config.ObjectStorage = &objectstore.Config{Endpoint: bucket.URL, Bucket: "tallyrod"}
	}), objects
}

// moveToBucket saves the entry at index, and waits until none of targets has value on its disk.
func (c *testCluster) moveToBucket(index uint64, value []byte, targets ...*testReplica) {
	c.saveLog(targets[0], index+1)
	for _, target := range targets {
		waitUntil(c, "the value has left the local disk", func() bool {
			_, err := os.Stat(getBlobPath(target, value))
			return errors.Is(err, fs.ErrNotExist)
		})
	}
}

func TestUnsavedValueStaysOnTheLocalDisk(t *testing.T) {
	value := makeLargeValue("value")
	c, _ := startClusterWithBucket(t, value)
	index := (&session{cluster: c}).requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, value)).Index
	for _, target := range c.replicas {
		waitUntil(t, "the replica has applied the write", func() bool { return target.running.store.Size() > index })
		c.waitForBlob(value, target)
		testutil.RequireNoError(t, target.running.values.UploadPending(t.Context()))
		_, err := os.Stat(getBlobPath(target, value))
		testutil.RequireNoError(t, err)
	}
	c.moveToBucket(index, value, c.replicas...)
}

func TestOldDiskCatchesUpWithoutALostObject(t *testing.T) {
	value := makeLargeValue("value")
	c, objects := startClusterWithBucket(t, value)
	target, client := c.replicas[0], &session{cluster: c}
	restoreOld := c.backUpDuringRestart(target)
	c.moveToBucket(client.requireWrite(target, c.makeOwnerWrite("key", 1, value)).Index, value, c.replicas...)
	client.requireWrite(target, c.makeOwnerWrite("key", 2, []byte("replacement")))
	objects.Clear()
	c.stop(target)
	restoreOld()
	c.start(target)
	c.waitUntilServing(target)
	client.requireValue(target, "key", []byte("replacement"))
}

func TestReplicaWithoutItsBucketIsNotReadyUntilItHasTheValues(t *testing.T) {
	value := makeLargeValue("value")
	c, _ := startClusterWithBucket(t, value)
	target, client := c.replicas[0], &session{cluster: c}
	c.moveToBucket(client.requireWrite(target, c.makeOwnerWrite("key", 1, value)).Index, value, c.replicas...)
	c.blockInboundRoutes(c.replicas, routeFetchValue)
	c.stop(target)
	target.config.ObjectStorage = nil
	c.start(target)
	c.waitUntilServing(target)
	waitUntil(t, "the replica reports the missing value", func() bool {
		readiness := c.getReadiness(target)
		if readiness == "ok" {
			t.Fatal("the replica is ready without its value")
		}
		return readiness == reasonDamagedValues
	})
	c.blockInboundRoutes(c.replicas)
	c.waitUntilReady(target)
	client.requireValue(target, "key", value)
}

func TestReplicaIsNotReadyWhileOnlyAnUnreachableBucketMayHaveAValue(t *testing.T) {
	testutil.RequireLongTests(t)
	value := makeLargeValue("value")
	c, objects := startClusterWithBucket(t)
	target := c.replicas[0]
	objects.Store(protocol.HashBytes(value).String(), nil)
	(&session{cluster: c}).requireWrite(target, c.makeOwnerWrite("key", 1, value))
	c.blockInboundRoutes(c.replicas, routeFetchValue)
	c.stop(target)
	testutil.RequireNoError(t, os.Remove(getBlobPath(target, value)))
	c.start(target)
	c.waitUntilServing(target)
	for _, expected := range []string{reasonVerifyingValues, reasonDamagedValues} {
		waitUntil(t, expected, func() bool { return c.getReadiness(target) == expected })
		time.Sleep(2 * time.Second)
		if readiness := c.getReadiness(target); readiness == "ok" {
			t.Fatalf("the replica is ready without its value; expected %q", expected)
		}
		objects.Clear()
	}
	c.blockInboundRoutes(c.replicas)
	c.waitUntilReady(target)
	_, err := os.Stat(getBlobPath(target, value))
	testutil.RequireNoError(t, err)
}
