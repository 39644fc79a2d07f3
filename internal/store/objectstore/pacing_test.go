package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const linkBytesPerSecond = 3_000_000

// memoryService is an http.RoundTripper that stores objects behind one shared link, without a socket.
type memoryService struct {
	refusesReads bool
	putCount     atomic.Int64
	objects      sync.Map
	link         chan struct{}
}

// linkReader reads at the speed of the link until its request ends.
type linkReader struct {
	io.Reader
	link    chan struct{}
	request *http.Request
}

func (r linkReader) Read(buffer []byte) (int, error) {
	if err := r.request.Context().Err(); err != nil {
		return 0, err
	}
	count, err := r.Reader.Read(buffer[:min(len(buffer), 256<<10)])
	r.link <- struct{}{}
	time.Sleep(time.Duration(count) * time.Second / linkBytesPerSecond)
	<-r.link
	return count, err
}

func (s *memoryService) RoundTrip(request *http.Request) (*http.Response, error) {
	response := &http.Response{
		StatusCode: http.StatusOK, Request: request, Body: http.NoBody,
		Header: http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}},
	}
	if request.Method == http.MethodPut {
		var content strings.Builder
		s.putCount.Add(1)
		if _, err := io.Copy(&content, linkReader{request.Body, s.link, request}); err != nil {
			return nil, err
		}
		s.objects.Store(request.URL.Path, content.String())
	} else if content, found := s.objects.Load(request.URL.Path); found && !s.refusesReads {
		var first, last int
		if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil {
			if first >= len(content.(string)) {
				response.StatusCode = http.StatusRequestedRangeNotSatisfiable
				return response, nil
			}
			content = content.(string)[first:min(last+1, len(content.(string)))]
		}
		response.Body = io.NopCloser(linkReader{strings.NewReader(content.(string)), s.link, request})
	} else {
		response.StatusCode = http.StatusForbidden
	}
	return response, nil
}

func newMemoryBucket(t *testing.T, service *memoryService) *Bucket {
	service.link = make(chan struct{}, 1)
	client, err := minio.New("storage.invalid", &minio.Options{
		Creds: credentials.NewStaticV4("key", "secret", ""), Secure: true, Region: "us-east-1", MaxRetries: maxAttempts, Transport: service,
	})
	testutil.RequireNoError(t, err)
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "test"})
	return &Bucket{client: client, name: "values", uploadedBytes: counter, failures: counter}
}

// uploadSuffixes uploads maxConcurrentUploads distinct suffixes of content at once.
func uploadSuffixes(t *testing.T, bucket *Bucket, content []byte) error {
	var uploads errgroup.Group
	for offset := range maxConcurrentUploads {
		uploads.Go(func() error {
			return bucket.ensureObject(t.Context(), makeValueObject(protocol.HashBytes(content[offset:])), func() ([]byte, error) { return content[offset:], nil })
		})
	}
	return uploads.Wait()
}

func TestLargestUploadsCompleteOnSharedSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := new(memoryService)
		if err := uploadSuffixes(t, newMemoryBucket(t, service), make([]byte, protocol.MaxValueBytes)); err != nil || service.putCount.Load() != maxConcurrentUploads {
			t.Fatalf("%d PUT requests ended with error %v; expected one for each value", service.putCount.Load(), err)
		}
	})
}

func TestUploadsBackOffWhileReadsAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, content := &memoryService{refusesReads: true}, make([]byte, 100)
		bucket := newMemoryBucket(t, service)
		for range 600 {
			if uploadSuffixes(t, bucket, content) == nil {
				t.Fatal("an upload that was not read back succeeded")
			}
			time.Sleep(uploadInterval)
		}
		if count := service.putCount.Load(); count == 0 || count > 16*maxConcurrentUploads {
			t.Fatalf("%d PUT requests in 10 minutes; expected 1 to %d", count, 16*maxConcurrentUploads)
		}
		service.refusesReads = false
		time.Sleep(maxBackoff)
		testutil.RequireNoError(t, errors.Join(uploadSuffixes(t, bucket, content), uploadSuffixes(t, bucket, content[50:])))
	})
}
