package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// fakeClient answers as client.Client does on a successor log, from items.
type fakeClient struct {
	items                    map[string]client.Item
	err                      error
	readCount, transferCount int
}

func newItem(key string, version uint64, value string) client.Item {
	return client.Item{Key: key, Found: true, Version: version, Value: []byte(value), ValueHash: protocol.HashBytes([]byte(value))}
}

func (c *fakeClient) GetIfChanged(_ context.Context, key string, knownVersion uint64) (client.Item, error) {
	item := c.items[key]
	if c.readCount++; knownVersion == protocol.AnyVersion {
		item.Value = nil
	} else {
		c.transferCount++
	}
	return item, c.err
}

func newTestHandler(items ...client.Item) (*Handler, *fakeClient) {
	fake := &fakeClient{items: map[string]client.Item{}}
	for _, item := range items {
		fake.items[item.Key] = item
	}
	return NewHandler(fake, protocol.Hash{}, "p/", slog.New(slog.DiscardHandler)), fake
}

func sendRequest(handler http.Handler, method, target, header string) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
	if name, value, found := strings.Cut(header, ": "); found {
		request.Header.Set(name, value)
	}
	handler.ServeHTTP(response, request)
	return response
}

func TestResponses(t *testing.T) {
	page := newItem("p/page.html", 3, "<html>")
	etag := `"` + page.ValueHash.String() + `"`
	handler, _ := newTestHandler(page, newItem("p/a//../é ?", 1, "odd"), newItem("p/empty", 1, ""), client.Item{Key: "p/deleted", Version: 2},
		newItem("p/./empty", 4, "exact"), client.Item{Key: "p/././empty", Version: 5})
	for _, test := range []struct {
		method, target, header string
		status                 int
		body, version          string
	}{
		{"GET", "/page.html?l=ignored", "", 200, "<html>", "3"},
		{"HEAD", "/page.html", "", 200, "", "3"},
		{"GET", "/page.html", "If-None-Match: \"other\", W/" + etag, 304, "", "3"},
		{"GET", "/page.html", "If-None-Match: \"other\"", 200, "<html>", "3"},
		{"GET", "/page.html", "If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT", 200, "<html>", "3"},
		{"GET", "/page.html", "Range: bytes=1-4", 206, "html", "3"},
		{"GET", "/a//../%C3%A9%20%3F", "", 200, "odd", "1"},
		{"GET", "/./page.html", "", 200, "<html>", "3"},
		{"GET", "/./empty", "", 200, "exact", "4"},
		{"GET", "/././empty", "", 404, "key \"p/././empty\" is proven absent\n", "5"},
		{"GET", "/../p/empty", "", 404, "key \"p/../p/empty\" is proven absent\n", "0"},
		{"GET", "/empty", "", 200, "", "1"},
		{"GET", "/deleted", "If-None-Match: *", 404, "key \"p/deleted\" is proven absent\n", "2"},
		{"GET", "/absent", "", 404, "key \"p/absent\" is proven absent\n", "0"},
		{"GET", "/%0A", "", 400, "key \"p/\\n\" is not UTF-8 text without control characters\n", ""},
		{"GET", "/" + strings.Repeat("k", protocol.MaxKeyBytes), "", 400, "key has 1026 bytes; expected 1 to 1024\n", ""},
		{"PUT", "/page.html", "", 405, "method is \"PUT\"; expected GET or HEAD\n", ""},
	} {
		response := sendRequest(handler, test.method, test.target, test.header)
		header := response.Header()
		if response.Code != test.status || response.Body.String() != test.body || header.Get(VersionHeader) != test.version {
			t.Errorf("%+v: response is %d %q with headers %v", test, response.Code, response.Body, header)
		}
		if !strings.HasPrefix(header.Get("Cache-Control"), "no-") || header.Get("X-Content-Type-Options") != "nosniff" || !strings.Contains(header.Get("Content-Security-Policy"), "sandbox") ||
			(response.Code < 300 || strings.Contains(header.Get("Content-Type"), "html")) && header.Get("Content-Disposition") != "attachment" {
			t.Errorf("%+v: headers %v allow a stale or sniffed response", test, header)
		}
	}
}

func TestBrowserMayRevalidateAndSeesTheConfirmation(t *testing.T) {
	confirmed := newItem("p/confirmed", 1, "value")
	confirmed.Confirmed = true
	handler, fake := newTestHandler(confirmed, newItem("p/unconfirmed", 1, "value"), client.Item{Key: "p/absent", Confirmed: true}, client.Item{Key: "p/absent/index.html", Confirmed: true})
	preflight := sendRequest(handler, "OPTIONS", "/confirmed", "Access-Control-Request-Headers: if-none-match")
	if header := preflight.Header(); preflight.Code != 204 || header.Get("Access-Control-Allow-Origin") != "*" || !strings.HasPrefix(header.Get("Access-Control-Allow-Headers"), "*") || fake.readCount > 0 {
		t.Errorf("the preflight's response is %d with headers %v after %d reads", preflight.Code, header, fake.readCount)
	}
	for path, expected := range map[string]string{"/confirmed": "true", "/unconfirmed": "false", "/absent": "true", "/./confirmed": "false"} {
		header := sendRequest(handler, "GET", path, "").Header()
		if header.Get(ConfirmedHeader) != expected {
			t.Errorf("%s: %s is %q; expected %q", path, ConfirmedHeader, header.Get(ConfirmedHeader), expected)
		}
		for _, name := range []string{"ETag", VersionHeader, ConfirmedHeader} {
			if !strings.Contains(header.Get("Access-Control-Expose-Headers"), name) {
				t.Errorf("%s: %s is not exposed", path, name)
			}
		}
	}
}

func TestFailureIsNeverAnAbsenceOrACachedValue(t *testing.T) {
	item := newItem("p/key", 1, strings.Repeat("v", minCachedBytes))
	handler, fake := newTestHandler(item)
	etag := sendRequest(handler, "GET", "/key", "").Header().Get("ETag")
	for cause, expected := range map[error]int{
		client.ErrRejected: 502, client.ErrViolation: 502, client.ErrUnavailable: 503, client.ErrOutboxFull: 503,
		protocol.Errorf(protocol.CodeNotFound, "unsigned"): 503, errors.New("disk is full"): 503,
	} {
		fake.err = fmt.Errorf("internal detail: %w", cause)
		response := sendRequest(handler, "GET", "/key", "If-None-Match: "+etag)
		if response.Code != expected || response.Header().Get("Cache-Control") != "no-store" || strings.Contains(response.Body.String(), "internal detail") {
			t.Errorf("%v: response is %d %q with headers %v, expected %d", cause, response.Code, response.Body, response.Header(), expected)
		}
	}
}

func TestCacheSavesTransfersButNoRead(t *testing.T) {
	handler, fake := newTestHandler()
	for _, step := range []struct {
		version                  uint64
		letter                   string
		readCount, transferCount int
	}{{1, "a", 1, 1}, {1, "a", 2, 1}, {2, "b", 4, 2}, {2, "c", 6, 3} /* a successor log reuses version 2 */, {2, "c", 7, 3}} {
		value := strings.Repeat(step.letter, minCachedBytes)
		fake.items["p/key"] = newItem("p/key", step.version, value)
		if body := sendRequest(handler, "GET", "/key", "").Body.String(); body != value || fake.readCount != step.readCount || fake.transferCount != step.transferCount {
			t.Errorf("%+v: body starts with %.1q after %d reads and %d transfers", step, body, fake.readCount, fake.transferCount)
		}
	}
}

func TestValueMemoryIsBounded(t *testing.T) {
	cache := newValueCache(2*(minCachedBytes+1), 2*minCachedBytes)
	var items []client.Item
	for _, key := range []string{"a", "b", "c"} {
		items = append(items, newItem(key, 1, strings.Repeat(key, minCachedBytes)))
	}
	expectAcquire := func(index int, expected bool) {
		t.Helper()
		if _, actual := cache.acquire(items[index]); actual != expected {
			t.Fatalf("acquire of item %d returned %t", index, actual)
		}
	}
	expectAcquire(0, true)
	expectAcquire(0, true)
	expectAcquire(1, true)
	cache.release(items[0].ValueHash)
	expectAcquire(2, false)
	cache.release(items[0].ValueHash)
	expectAcquire(2, true)
	if cache.get("a").value != nil || cache.get("b").value == nil || cache.get("c").value == nil {
		t.Errorf("the cache has the keys %q, expected b and c", cache.byKey.Keys())
	}
}

func TestOverloadIsRefused(t *testing.T) {
	handler, fake := newTestHandler()
	handler.waitingSlots.TryAcquire(maxWaitingRequests)
	if response := sendRequest(handler, "GET", "/key", ""); response.Code != 503 || response.Header().Get("Retry-After") == "" || fake.readCount > 0 {
		t.Errorf("response is %d with headers %v after %d reads", response.Code, response.Header(), fake.readCount)
	}
}
