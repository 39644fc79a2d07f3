package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// stallingClient answers only for the key "available".
type stallingClient struct{}

func (stallingClient) GetIfChanged(ctx context.Context, key string, _ uint64) (client.Item, error) {
	if key == "available" {
		return newItem(key, 1, "value"), nil
	}
	<-ctx.Done()
	return client.Item{}, ctx.Err()
}

func TestUnavailableValuesDelayNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewHandler(stallingClient{}, protocol.Hash{}, "", slog.New(slog.DiscardHandler))
		var requests sync.WaitGroup
		defer requests.Wait()
		for index := range 500 {
			requests.Go(func() { sendRequest(handler, "GET", fmt.Sprint("/package-", index), "") })
			time.Sleep(10 * time.Millisecond)
		}
		start := time.Now()
		if status := sendRequest(handler, "GET", "/available", "").Code; status != http.StatusOK || time.Since(start) > 0 {
			t.Errorf("status is %d after %s; expected 200 at once", status, time.Since(start))
		}
	})
}
