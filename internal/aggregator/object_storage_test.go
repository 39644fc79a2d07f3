package aggregator

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestValueThatTheBucketLostIsFetchedAgain(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	bucket := s3test.Start(t)
	c, value := newCluster(t), strings.Repeat("v", directory.MaxInlineValueBytes+1)
	c.configs[0].ObjectStorage = &bucket.Config
	c.startAggregators(0, 1, 2)
	c.waitUntilSaved(c.server.writeKey("key", value).Size)
	isUploaded := func() bool {
		files, _ := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "generation-0", "log", "blobs", "*"))
		return len(files) == 0 && len(bucket.ListObjects("values/")) == 1
	}
	c.waitUntil("the upload", isUploaded)
	c.stops[0]()
	c.requireNoError(bucket.Client.RemoveObject(c.ctx, bucket.Config.Bucket, bucket.ListObjects("values/")[0], minio.RemoveObjectOptions{}))
	c.startAggregators(0)
	c.requireValue(0, value)
	c.waitUntil("the second upload", isUploaded)
}

func TestAggregatorThatRestartsInABucketOutageCountsForSaved(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	bucket := s3test.Start(t)
	c, value := newCluster(t), strings.Repeat("v", directory.MaxInlineValueBytes+1)
	c.configs[0].ObjectStorage = &bucket.Config
	c.startAggregators(0, 1, 2)
	listLocalValues := func() []string {
		files, _ := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "generation-0", "log", "blobs", "*"))
		return files
	}
	waitForUploads := func(count int) {
		c.waitUntil("the upload", func() bool { return len(listLocalValues()) == 0 && len(bucket.ListObjects("values/")) == count })
	}
	c.waitUntilSaved(c.server.writeKey("saved", value).Size)
	waitForUploads(1)
	c.stops[1]()
	c.server.writeKey("unsaved", value+"2")
	waitForUploads(2)

	c.stops[0]()
	refusing := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusForbidden) }))
	defer refusing.Close()
	unavailable := bucket.Config
	unavailable.Endpoint, c.configs[0].ObjectStorage = refusing.URL, &unavailable
	c.runAggregators(0)
	c.startAggregators(1)
	c.waitForReadiness(0, "verifying the stored values")
	c.waitUntilSaved(c.server.writeKey("later", "small").Size)
	if files := listLocalValues(); len(files) != 1 || filepath.Base(files[0]) != protocol.HashBytes([]byte(value+"2")).String() {
		t.Errorf("the local values are %v; expected only the one that was unsaved at the restart", files)
	}
	c.waitForReadiness(0, "verifying the stored values")
}

func TestReplacedValueLeavesTheBucket(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	bucket := s3test.Start(t)
	c, value := newCluster(t), strings.Repeat("v", directory.MaxInlineValueBytes+1)
	c.configs[0].ObjectStorage = &bucket.Config
	c.startAggregators(0, 1, 2)
	for _, next := range []string{value, value + "2"} {
		c.waitUntilSaved(c.server.writeKey("key", next).Size)
		c.waitUntil("a bucket with only the current value", func() bool {
			names := bucket.ListObjects("values/")
			return len(names) == 1 && strings.HasSuffix(names[0], protocol.HashBytes([]byte(next)).String())
		})
	}
	c.requireValue(0, value+"2")
}
