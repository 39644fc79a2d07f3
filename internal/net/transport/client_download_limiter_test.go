package transport_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestDownloadLimiterBoundsOnlyLargeResponses(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(make([]byte, map[string]int{"/small": 1, "/large": 1 << 20}[request.URL.Path]))
	}))
	defer server.Close()
	client, err := transport.NewClient(protocol.Endpoint{URL: server.URL}, transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	limiter := transport.NewDownloadLimiter(1, 1, func() time.Duration { return time.Millisecond })
	sendCall := func(ctx context.Context, route string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err := client.Call(ctx, route, nil)
		return err
	}

	stalled, releaseStalled, err := limiter.Acquire(t.Context())
	testutil.RequireNoError(t, err)
	defer releaseStalled()
	later, releaseLater, err := limiter.Acquire(t.Context())
	testutil.RequireNoError(t, err)
	for range 2 {
		testutil.RequireNoError(t, sendCall(later, "/large", time.Minute))
	}
	testutil.RequireNoError(t, sendCall(stalled, "/small", time.Minute))
	if err := sendCall(stalled, "/large", 200*time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a second large response ended with %v; expected that it waits", err)
	}
	releaseLater()
	testutil.RequireNoError(t, sendCall(stalled, "/large", time.Minute))
}
