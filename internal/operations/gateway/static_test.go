package gateway

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
)

func TestIndexPagesAndMediaTypes(t *testing.T) {
	handler, _ := newTestHandler(newItem("p/index.html", 1, "root"), newItem("p/a b/index.html", 1, "page"), newItem("p/exact/", 1, "exact"), newItem("p/exact/index.html", 1, "page"),
		client.Item{Key: "p/deleted/", Version: 2}, newItem("p/deleted/index.html", 1, "page"), client.Item{Key: "p/gone/index.html", Version: 2}, newItem("p/a.json", 1, "{}"),
		client.Item{Key: "p/replaced", Version: 2}, newItem("p/replaced/index.html", 1, "page"), newItem("p/zope.interface/index.html", 1, "page"))
	for _, test := range []struct {
		target                    string
		status                    int
		body, mediaType, location string
	}{
		{"/", 200, "root", "text/html", ""},
		{"/a%20b/", 200, "page", "text/html", ""},
		{"/a%20b?q=1", 301, "", "", "./a%20b/?q=1"},
		{"/exact/", 200, "exact", "application/octet-stream", ""},
		{"/a.json", 200, "{}", "application/json", ""},
		{"/deleted/", 200, "page", "text/html", ""},
		{"/replaced", 301, "", "", "./replaced/"},
		{"/zope.interface", 301, "", "", "./zope.interface/"},
		{"/zope.interface/.", 200, "page", "text/html", ""},
		{"/gone/", 404, "key", "text/plain", ""},
		{"/gone", 404, "key", "text/plain", ""},
	} {
		response := sendRequest(handler, "GET", test.target, "")
		header := response.Header()
		if response.Code != test.status || !strings.HasPrefix(response.Body.String(), test.body) || !strings.HasPrefix(header.Get("Content-Type"), test.mediaType) || header.Get("Location") != test.location {
			t.Errorf("%+v: response is %d %q with headers %v", test, response.Code, response.Body, header)
		}
	}
}

// A cache compares Last-Modified with the time at which a client downloaded the previous value.
func TestOnlyPackagesForAptHaveADate(t *testing.T) {
	handler, fake := newTestHandler()
	for _, key := range []string{"p/key", "p/InRelease", "p/a.deb"} {
		item := newItem(key, 1, "value")
		item.Confirmed = true
		fake.items[key] = item
	}
	for _, test := range []struct {
		target, userAgent, vary string
		isDated                 bool
	}{{"/key", "curl/8", "", false}, {"/InRelease", "Debian APT-HTTP/1.3", "", false}, {"/a.deb", "curl/8", "User-Agent", false}, {"/a.deb", "Debian APT-HTTP/1.3", "User-Agent", true}} {
		header := sendRequest(handler, "GET", test.target, "User-Agent: "+test.userAgent).Header()
		if (header.Get("Last-Modified") != "") != test.isDated || header.Get("Vary") != test.vary {
			t.Errorf("%+v: headers are %v", test, header)
		}
	}
}

func TestDateMatchesOnlyItsOwnValue(t *testing.T) {
	gateway, fake := newTestHandler()
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Set("User-Agent", "Debian APT-HTTP/1.3 (2.6.1)")
		gateway.ServeHTTP(writer, request)
	})
	setItem := func(generation, version uint64, isConfirmed bool) {
		item := newItem("p/a.deb", version, "value")
		item.Generation, item.Confirmed = generation, isConfirmed
		fake.items[item.Key] = item
	}
	setItem(1, 5, true)
	date := sendRequest(handler, "GET", "/a.deb", "").Header().Get("Last-Modified")
	for _, test := range []struct {
		generation, version          uint64
		isConfirmed, isSame, isDated bool
	}{
		{1, 5, true, true, true}, {1, 6, true, false, true}, {2, 5, true, false, true}, {2, 4, true, false, true},
		{1, 4, true, false, false}, {0, 5, true, false, false}, {1, 5, false, false, false}, {0, 5 + 2*datedVersionCount, true, false, false},
	} {
		setItem(test.generation, test.version, test.isConfirmed)
		revalidated := sendRequest(handler, "GET", "/a.deb", "If-Modified-Since: "+date)
		request, resumed := httptest.NewRequest(http.MethodGet, "/a.deb", nil), httptest.NewRecorder()
		request.Header = http.Header{"Range": {"bytes=2-"}, "If-Range": {date}}
		handler.ServeHTTP(resumed, request)
		statuses, expected := [3]int{revalidated.Code, resumed.Code, sendRequest(handler, "GET", "/a.deb", "If-Unmodified-Since: "+date).Code}, [3]int{200, 200, 412}
		if test.isSame {
			expected = [3]int{304, 206, 200}
		}
		if statuses != expected || !test.isSame && (revalidated.Header().Get("Last-Modified") != "") != test.isDated {
			t.Errorf("%+v: statuses are %v, expected %v; headers are %v", test, statuses, expected, revalidated.Header())
		}
	}
}

func TestPlainRequestGetsTheResponseOfServeContent(t *testing.T) {
	handler, fake := newTestHandler()
	for _, key := range []string{"/a.json", "/b.html"} {
		for version := range uint64(3) {
			item := newItem("p"+key, version+1, "value")
			item.Confirmed = version > 0
			fake.items[item.Key] = item
			for _, method := range []string{"GET", "HEAD"} {
				fresh, _ := newTestHandler(item)
				actual, expected := sendRequest(handler, method, key, ""), sendRequest(fresh, method, key, `If-None-Match: "other"`)
				if actual.Code != expected.Code || actual.Body.String() != expected.Body.String() || !reflect.DeepEqual(actual.Header(), expected.Header()) {
					t.Errorf("%s %s version %d: response is %+v; expected %+v", method, key, item.Version, actual, expected)
				}
			}
		}
	}
}
