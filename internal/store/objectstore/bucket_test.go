package objectstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func newTestBucket(t *testing.T, endpoint string) *Bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-access-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key")
	bucket, err := NewBucket(Config{Endpoint: endpoint, Bucket: "values"}, protocol.Hash{}, prometheus.NewRegistry())
	testutil.RequireNoError(t, err)
	return bucket
}

// Presigning builds a request's URL without any connection.
func TestRequestsGoToTheConfiguredHost(t *testing.T) {
	for _, host := range []string{"s3.eu-west-1.amazonaws.com", "s3.dualstack.eu-west-1.amazonaws.com"} {
		target, err := newTestBucket(t, "https://"+host).client.PresignedGetObject(t.Context(), "values", "name", time.Minute, nil)
		if testutil.RequireNoError(t, err); target.Host != "values."+host {
			t.Errorf("host is %s; expected values.%s", target.Host, host)
		}
	}
}

func TestOnlyAnS3ErrorDocumentMeansMissing(t *testing.T) {
	for body, isMissing := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true, "<Error><Code>NoSuchBucket</Code></Error>": false, "<html>Not Found</html>": false, "": false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, body)
		}))
		if isShared, err := newTestBucket(t, server.URL).NewValues(t.Context(), nil).IsShared(protocol.Hash{}); isShared || (err == nil) != isMissing {
			t.Errorf("body %q gives IsShared %t, error %v; expected a missing object: %t", body, isShared, err, isMissing)
		}
		_, err := newTestBucket(t, server.URL).download(t.Context(), makeValueObject(protocol.Hash{}))
		if server.Close(); err == nil || errors.Is(err, errMissing) != isMissing {
			t.Errorf("body %q gives error %v; expected a missing object: %t", body, err, isMissing)
		}
	}
}

func TestThrottledUploadIsRepeatedWhole(t *testing.T) {
	var attemptCount, bodyBytes atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		count, _ := io.Copy(io.Discard, request.Body)
		if bodyBytes.Store(count); attemptCount.Add(1) < maxAttempts {
			http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	content := make([]byte, 100_000)
	testutil.RequireNoError(t, newTestBucket(t, server.URL).upload(t.Context(), makeValueObject(protocol.HashBytes(content)), content))
	if attemptCount.Load() != maxAttempts || bodyBytes.Load() < int64(len(content)) {
		t.Fatalf("attempt %d had %d bytes; expected attempt %d with the whole content", attemptCount.Load(), bodyBytes.Load(), maxAttempts)
	}
}

func TestRegionThatTheLibraryLacksIsRefused(t *testing.T) {
	newTestBucket(t, "https://s3.us-east-1.amazonaws.com")
	if _, err := NewBucket(Config{Endpoint: "https://s3.eu-west-99.amazonaws.com", Bucket: "values"}, protocol.Hash{}, prometheus.NewRegistry()); err == nil {
		t.Fatal("a bucket whose requests go to us-east-1 was accepted")
	}
}
