package server

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRefusedLargeValueIsNotStored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	origin, client, publisher, value := c.replicas[0], &session{cluster: c}, protocoltest.NewKey("acme"), makeLargeValue("refused")
	publicKey := publisher.Public()
	registrationKey, _ := protocol.GetRegistrationKey("acme/key")
	client.requireWrite(origin, c.makeOwnerWrite(registrationKey, 1, publicKey[:]))
	client.requireWrite(origin, c.makeOwnerWrite(directory.QuotaKey, 1, []byte("16 KiB")))
	for version, expected := range map[uint64]protocol.ErrorCode{1: protocol.CodeTooLarge, 5: protocol.CodeConflict} {
		results := retryTimeouts(c, func() ([]protocol.WriteResult, error) {
			return client.write(origin, c.makeWrite(publisher, 1, "acme/key", version, value))
		})
		if results[0].Refusal == nil || results[0].Refusal.Error.Code != expected {
			t.Errorf("version %d has result %+v; expected code %d", version, results[0], expected)
		}
	}
	for _, target := range c.replicas {
		if _, err := os.Stat(getBlobPath(target, value)); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%s has the refused value; error %v", target.config.DataDirectory, err)
		}
	}
}

func TestLongLogTakesLargeWritesBesideAnEmptyReplica(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.stopAll()
	origin, copied, empty := c.replicas[0], c.replicas[1], c.replicas[2]
	store, err := directory.Open(directory.Options{Path: filepath.Join(origin.config.DataDirectory, "directory"), Log: c.log})
	testutil.RequireNoError(t, err)
	for range 17 {
		_, err = store.SequenceAll(make([]directory.Batch, 1<<16), directory.Commit{})
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, store.Close())
	for _, name := range []string{"directory", "raft"} {
		path := filepath.Join(copied.config.DataDirectory, name)
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(path), os.CopyFS(path, os.DirFS(filepath.Join(origin.config.DataDirectory, name)))))
	}
	c.wipeDisk(empty)
	for _, target := range c.replicas {
		c.start(target)
		c.waitUntilListening(target)
		c.setFaults(target, netfault.Faults{BlockedInboundRoutes: []string{cluster.RouteSnapshot}})
	}
	c.waitUntilServing(origin, copied)
	(&session{cluster: c}).requireWrite(origin, c.makeOwnerWrite("key", 1, makeLargeValue("value")))
}

func TestBucketOutageDelaysNoLocalValue(t *testing.T) {
	t.Parallel()
	s3test.SetCredentials(t)
	uploaded, local := makeLargeValue("uploaded"), makeLargeValue("local")
	var isRequested atomic.Bool
	// Uploads are refused, and the download of one value never ends.
	bucket := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, protocol.HashBytes(uploaded).String()) {
			isRequested.Store(true)
			<-t.Context().Done()
		}
		writer.WriteHeader(http.StatusForbidden)
	}))
	t.Cleanup(bucket.Close)
	c := newCluster(t, 3, 0)
	target, client := c.replicas[0], &session{cluster: c}
	target.config.ObjectStorage = &objectstore.Config{Endpoint: bucket.URL, Bucket: "values"}
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	client.requireWrite(target, c.makeOwnerWrite("local", 1, local))
	client.requireWrite(target, c.makeOwnerWrite("uploaded", 1, uploaded))
	testutil.RequireNoError(t, os.Remove(getBlobPath(target, uploaded)))
	// The remaining budget suffices for one of the two values.
	testutil.RequireNoError(t, target.running.blobBytes.Acquire(t.Context(), int64(maxBlobBytes-len(local))))
	var reader sync.WaitGroup
	t.Cleanup(reader.Wait)
	reader.Go(func() { _, _ = (&session{cluster: c}).read(target, protocol.KeyQuery{Key: "uploaded"}) })
	waitUntil(t, "a read waits for the bucket", isRequested.Load)
	client.requireValue(target, "local", local)

	testutil.RequireNoError(t, target.running.bucketBytes.Acquire(t.Context(), int64(maxBlobBytes-len(uploaded))))
	if _, err := client.read(target, protocol.KeyQuery{Key: "uploaded"}); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Errorf("without a budget for the bucket, the error is %v; expected 503, after which clients limit no other read", err)
	}
}
