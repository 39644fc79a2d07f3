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
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// pausedClient answers nothing before resumeTime.
type pausedClient struct{ resumeTime time.Time }

func (c pausedClient) GetIfChanged(ctx context.Context, key string, _ uint64) (client.Item, error) {
	return newItem(key, 1, "value"), wait.Sleep(ctx, time.Until(c.resumeTime))
}

func TestQueuedRequestHasItsOwnTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		outage, expectedDuration time.Duration
		expectedStatus           int
	}{
		"short outage": {client.DefaultTimeout + time.Second, 2 * time.Second, http.StatusOK},
		"long outage":  {time.Hour, client.DefaultTimeout, http.StatusServiceUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				handler := NewHandler(pausedClient{time.Now().Add(test.outage)}, protocol.Hash{}, "", slog.New(slog.DiscardHandler))
				var requests sync.WaitGroup
				defer requests.Wait()
				requests.Go(func() { sendRequest(handler, "GET", "/key", "") })
				time.Sleep(client.DefaultTimeout - time.Second)
				startTime := time.Now()
				if response := sendRequest(handler, "GET", "/key", ""); response.Code != test.expectedStatus || time.Since(startTime) != test.expectedDuration {
					t.Errorf("the later request got status %d after %s; expected %d after %s", response.Code, time.Since(startTime), test.expectedStatus, test.expectedDuration)
				}
			})
		})
	}
}
