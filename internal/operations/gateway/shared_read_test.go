package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// slowClient takes a second to transfer a value of at least minCachedBytes.
type slowClient struct {
	mutex sync.Mutex
	fake  fakeClient
}

func (c *slowClient) GetIfChanged(ctx context.Context, key string, knownVersion uint64) (client.Item, error) {
	c.mutex.Lock()
	item, err := c.fake.GetIfChanged(ctx, key, knownVersion)
	if c.mutex.Unlock(); len(item.Value) >= minCachedBytes {
		time.Sleep(time.Second)
	}
	return item, err
}

func newSlowHandler() (*Handler, *slowClient) {
	slow := &slowClient{fake: fakeClient{items: map[string]client.Item{
		"large": newItem("large", 1, strings.Repeat("v", minCachedBytes)), "small": newItem("small", 1, "v"),
	}}}
	return NewHandler(slow, protocol.Hash{}, "", slog.New(slog.DiscardHandler)), slow
}

func TestConcurrentRequestsShareOneTransferAndDelayNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, slow := newSlowHandler()
		var requests sync.WaitGroup
		for range 2 * maxConcurrentReads {
			requests.Go(func() {
				if response := sendRequest(handler, "GET", "/large", ""); response.Code != http.StatusOK || response.Body.Len() != minCachedBytes {
					t.Errorf("response has status %d and %d bytes", response.Code, response.Body.Len())
				}
			})
		}
		synctest.Wait()
		startTime := time.Now()
		if response := sendRequest(handler, "GET", "/small", ""); response.Code != http.StatusOK || time.Since(startTime) > 0 {
			t.Errorf("another key got status %d after %s", response.Code, time.Since(startTime))
		}
		if requests.Wait(); slow.fake.transferCount != 2 {
			t.Errorf("two values took %d transfers", slow.fake.transferCount)
		}
	})
}

func TestRequestNeverSharesAnEarlierRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, slow := newSlowHandler()
		var requests sync.WaitGroup
		defer requests.Wait()
		requests.Go(func() { sendRequest(handler, "GET", "/large", "") })
		synctest.Wait()
		slow.mutex.Lock()
		slow.fake.items["large"] = client.Item{Key: "large", Version: 2}
		slow.mutex.Unlock()
		if response := sendRequest(handler, "GET", "/large", ""); response.Code != http.StatusNotFound {
			t.Errorf("a request after the deletion got status %d", response.Code)
		}
	})
}

func TestLargeDownloadsLeaveRoomForSmallValues(t *testing.T) {
	const limit = 1 << 20
	cache := newValueCache(limit, limit)
	for _, item := range []client.Item{newItem("large", 1, strings.Repeat("v", limit)), newItem("small", 1, "v")} {
		if _, isAcquired := cache.acquire(item); !isAcquired {
			t.Errorf("key %q was refused", item.Key)
		}
	}
}
