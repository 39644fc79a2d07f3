package follow

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startSlowSource answers each call with pageBytes bytes, in chunks that wait for link.
func startSlowSource(t *testing.T, pageBytes int, link <-chan time.Time, sentBytes *atomic.Int64) protocol.Endpoint {
	const chunkBytes = 16 << 10
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", fmt.Sprint(pageBytes))
		for range pageBytes / chunkBytes {
			<-link
			if _, err := writer.Write(make([]byte, chunkBytes)); err != nil || request.Context().Err() != nil {
				return
			}
			sentBytes.Add(chunkBytes)
		}
	}))
	t.Cleanup(server.Close)
	return protocol.Endpoint{URL: server.URL}
}

func newHTTPTransfer(sources ...protocol.Endpoint) *Transfer {
	return &Transfer{Timing: repairTiming, GetDemand: func() Demand { return DemandMissing }, Network: &Network{
		Logger:      slog.New(slog.DiscardHandler),
		ListSources: func() (servers, peers []protocol.Endpoint) { return sources, nil },
		Call: func(ctx context.Context, endpoint protocol.Endpoint, route string, _, _ wire.Message) error {
			client, err := transport.NewClient(endpoint, transport.ClientOptions{})
			if err == nil {
				defer client.Close()
				_, err = client.Call(ctx, route, nil)
			}
			return err
		},
	}}
}

func TestProgressExtendsTheTimeoutOfAPage(t *testing.T) {
	t.Parallel()
	source := startSlowSource(t, 1<<20, time.Tick(80*time.Millisecond), new(atomic.Int64))
	testutil.RequireNoError(t, newHTTPTransfer().callSource(t.Context(), 4*time.Second, source, protocol.RouteEntries, nil, nil))
}

func TestSlowLinkDoesNotCarryAPageFromEverySource(t *testing.T) { requireFewPageCopies(t, 0) }

func TestSlowLinkDoesNotCarryAPageFromEverySourceAfterAllHaveFailed(t *testing.T) {
	requireFewPageCopies(t, 6)
}

func TestFailingSourceCancelsNoWorkingOne(t *testing.T) {
	selector := NewSelector[int](0, EntryTiming)
	selector.Select(0, DemandMissing, []int{1}, []int{2})
	if selector.Record(0, 2, Result{Outcome: OutcomeFailed}); !selector.hasFailedMore(2, 1) || selector.hasFailedMore(1, 2) {
		t.Error("expected that only the source without a failure may cancel the other")
	}
}

// requireFewPageCopies fetches one page from 6 sources, after failureCount failed attempts.
func requireFewPageCopies(t *testing.T, failureCount int64) {
	t.Parallel()
	const pageBytes = 4 << 20
	var sentBytes, attemptCount atomic.Int64
	sources, link := make([]protocol.Endpoint, 6), time.Tick(20*time.Millisecond)
	for index := range sources {
		sources[index] = startSlowSource(t, pageBytes, link, &sentBytes)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	transfer := newHTTPTransfer(sources...)
	transfer.Fetch = func(_ context.Context, attempt *Attempt) error {
		if attemptCount.Add(1) <= failureCount {
			return SourceError{context.DeadlineExceeded}
		}
		err := attempt.Source(protocol.RouteEntries, nil, nil)
		if err == nil {
			stop()
		}
		return err
	}
	testutil.RequireNoError(t, transfer.Run(ctx))
	if sentBytes.Load() > 3*pageBytes {
		t.Fatalf("the link carried %d bytes for a page of %d", sentBytes.Load(), pageBytes)
	}
}
