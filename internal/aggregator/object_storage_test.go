package aggregator

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/objectstore/s3test"
)

func TestValueThatTheBucketLostIsFetchedAgain(t *testing.T) {
	bucket := s3test.Start(t)
	c, value := newCluster(t), strings.Repeat("v", directory.MaxInlineValueBytes+1)
	c.configs[0].ObjectStorage = &bucket.Config
	c.startAggregators(0, 1, 2)
	c.waitUntilSaved(c.server.writeKey("key", value).Size)
	isUploaded := func() bool {
		files, _ := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "generation-0", "values", "blobs", "*"))
		return len(files) == 0 && len(bucket.ListObjects("values/")) == 1
	}
	c.waitUntil("the upload", isUploaded)
	c.stops[0]()
	c.requireNoError(bucket.Client.RemoveObject(c.ctx, bucket.Config.Bucket, bucket.ListObjects("values/")[0], minio.RemoveObjectOptions{}))
	c.startAggregators(0)
	c.requireValue(0, value)
	c.waitUntil("the second upload", isUploaded)
}
