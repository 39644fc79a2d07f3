package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// retiredClient waits for a successor log until the deadline, as a client does during a key rotation.
type retiredClient struct{}

func (retiredClient) GetIfChanged(ctx context.Context, _ string, _ uint64) (client.Item, error) {
	<-ctx.Done()
	return client.Item{}, client.ErrRetired
}

func TestQueuedRequestHasOneTimeoutDuringARotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(retiredClient{}, protocol.Hash{}, "", slog.New(slog.DiscardHandler))
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { sendRequest(handler, "GET", "/key", "") })
		time.Sleep(time.Second)
		startTime := time.Now()
		if response := sendRequest(handler, "GET", "/key", ""); response.Code != http.StatusServiceUnavailable || time.Since(startTime) != client.DefaultTimeout {
			t.Errorf("the later request got status %d after %s; expected 503 after %s", response.Code, time.Since(startTime), client.DefaultTimeout)
		}
	})
}
