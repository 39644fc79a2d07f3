package objectstore

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// memoryBlobs is a local disk.
type memoryBlobs struct {
	values.BlobStore
	values map[protocol.Hash][]byte
}

func (m memoryBlobs) Put(hash protocol.Hash, value []byte) error {
	m.values[hash] = value
	return nil
}

func (m memoryBlobs) Get(hash protocol.Hash) ([]byte, error) {
	if m.values[hash] == nil {
		return nil, fs.ErrNotExist
	}
	return m.values[hash], nil
}

// serveObject returns values in a bucket whose every object has content.
func serveObject(t *testing.T, content *atomic.Value) *Values {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		http.ServeContent(response, request, "", time.Unix(1, 0), strings.NewReader(content.Load().(string)))
	}))
	t.Cleanup(server.Close)
	bucket, err := NewBucket(Config{Endpoint: server.URL, Bucket: "test"}, protocol.Hash{}, prometheus.NewRegistry())
	testutil.RequireNoError(t, err)
	return bucket.NewValues(t.Context(), memoryBlobs{values: map[protocol.Hash][]byte{}})
}

func TestObjectThatAReadFoundCorruptIsNotShared(t *testing.T) {
	var content atomic.Value
	values, hash := serveObject(t, &content), protocol.HashBytes([]byte("intact"))
	content.Store("broken")
	if _, err := values.Get(hash); err == nil {
		t.Fatal("the read of a corrupt object succeeded")
	}
	for _, stored := range []string{"broken", "intact"} {
		content.Store(stored)
		if isShared, err := values.IsShared(hash); err != nil || isShared != (stored == "intact") {
			t.Errorf("content %q: IsShared returns %t and error %v", stored, isShared, err)
		}
	}
}

func TestCachedValueWithACorruptObjectSurvivesARestart(t *testing.T) {
	var content atomic.Value
	values, hash := serveObject(t, &content), protocol.HashBytes([]byte("intact"))
	for _, stored := range []string{"intact", "broken"} {
		content.Store(stored)
		_, err := values.GetStored(hash)
		testutil.RequireNoError(t, err)
	}
	_, err := values.bucket.NewValues(t.Context(), values.BlobStore).Get(hash)
	testutil.RequireNoError(t, err)
}
