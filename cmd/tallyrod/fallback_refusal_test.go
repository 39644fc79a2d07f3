package main

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestReadOutlastsARefusingProviderAndAChangingKey(t *testing.T) {
	t.Parallel()
	const key = "demo/hot"
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	config, err := client.LoadConfig(d.getPath("client.yaml"))
	d.expectNoError(err)
	writer, err := client.Open(t.Context(), config, "", client.Options{})
	d.expectNoError(err)
	defer writer.Abandon()
	_, err = writer.Put(t.Context(), key, []byte("value"))
	d.expectNoError(err)

	var providerStatus atomic.Int64
	var isChanging atomic.Bool
	var memberReadCount atomic.Int64
	config.EndpointOverrides = map[string]string{}
	memberCount := 0
	for _, node := range nodes {
		if node.Role == deployment.RoleAggregator {
			memberCount++
		} else if node.Role != deployment.RoleServer {
			continue
		}
		target, err := url.Parse(node.URL)
		d.expectNoError(err)
		forward, memberNumber := httputil.NewSingleHostReverseProxy(target), memberCount
		proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == protocol.RouteMemberRead {
				memberReadCount.Add(1)
			}
			// While the key changes, the last member is down, and the third answers after a write that the first two have missed.
			switch isDelayed := isChanging.Load() && request.URL.Path == protocol.RouteMemberRead; {
			case node.Role == deployment.RoleServer:
				response.WriteHeader(int(providerStatus.Load()))
				return
			case isDelayed && memberNumber == 4:
				response.WriteHeader(http.StatusServiceUnavailable)
				return
			case isDelayed && memberNumber == 3:
				time.Sleep(100 * time.Millisecond)
				_, _ = writer.Put(request.Context(), key, []byte("value")) // The reader may have stopped waiting.
			}
			forward.ServeHTTP(response, request)
		}))
		d.Cleanup(proxy.Close)
		config.EndpointOverrides[node.URL] = proxy.URL
	}
	for _, status := range []int64{400, 403, 404, 410, 413, 503} {
		providerStatus.Store(status)
		isChanging.Store(status == 503)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		reader, err := client.Open(ctx, config, "", client.Options{Fallback: client.FallbackAggregators})
		d.expectNoError(err)
		item, err := reader.Get(ctx, key)
		cancel()
		reader.Abandon()
		if err != nil || !item.FromAggregators || string(item.Value) != "value" {
			t.Errorf("with status %d, the read returned %q, from the aggregators: %t, error %v; expected the value from them", status, item.Value, item.FromAggregators, err)
		}
	}

	// Only one of these values fits the first response.
	isChanging.Store(false)
	value := bytes.Repeat([]byte("v"), 140<<10)
	_, err = writer.Put(t.Context(), "demo/large", value)
	d.expectNoError(err)
	reader, err := client.Open(t.Context(), config, "", client.Options{Fallback: client.FallbackAggregators})
	d.expectNoError(err)
	defer reader.Abandon()
	memberReadCount.Store(0)
	items, err := reader.GetMany(t.Context(), slices.Repeat([]client.Query{{Key: "demo/large"}}, 64))
	d.expectNoError(err)
	if count := memberReadCount.Load(); count > 40 || slices.ContainsFunc(items, func(item client.Item) bool { return !bytes.Equal(item.Value, value) }) {
		t.Errorf("a read of %d keys has made %d requests; expected every value and at most 40", len(items), count)
	}
}
