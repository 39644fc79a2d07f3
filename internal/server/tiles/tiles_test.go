package tiles

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// exampleSize is that of the example in the specification.
const exampleSize = 70_000

// prunedStore has 3-byte entries from index 300 on, without an end.
type prunedStore struct{}

func (prunedStore) ReadTile(_ uint8, _ uint64, width int) ([]protocol.Hash, error) {
	return make([]protocol.Hash, width), nil
}

func (prunedStore) ReadEncodedEntries(begin, end uint64) (entries [][]byte, err error) {
	if begin < 300 {
		return nil, protocol.Errorf(protocol.CodePruned, "the first retained entry is 300")
	}
	for range end - begin {
		entries = append(entries, []byte("abc"))
	}
	return entries, nil
}

var testLog = protocol.NewLog(protocoltest.NewGenesis(1).Log.Descriptor, nil)

func fetchPath(path string) *httptest.ResponseRecorder {
	handler := NewHandler(testLog, prunedStore{}, func() protocol.Checkpoint {
		return protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: exampleSize}}
	})
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, &http.Request{URL: &url.URL{Path: Prefix + testLog.ID.String() + "/" + path}})
	return response
}

func TestTilesOfTheCheckpointAreImmutable(t *testing.T) {
	for path, expectedBytes := range map[string]int{
		"tile/0/000": 8192, "tile/0/272": 8192, "tile/0/273.p/112": 112 * 32, "tile/0/005.p/1": 32, "tile/1/000": 8192,
		"tile/1/001.p/17": 17 * 32, "tile/2/000.p/1": 32, "tile/entries/002": 256 * 5, "tile/entries/273.p/112": 112 * 5,
	} {
		response := fetchPath(path)
		if header := response.Header(); response.Code != http.StatusOK || response.Body.Len() != expectedBytes ||
			header.Get("Content-Type") != "application/octet-stream" || !strings.Contains(header.Get("Cache-Control"), "immutable") {
			t.Errorf("%s: response is %d with %d bytes and headers %v, expected %d bytes", path, response.Code, response.Body.Len(), header, expectedBytes)
		}
	}
}

func TestOtherResponsesAreNotStored(t *testing.T) {
	for expected, paths := range map[int][]string{
		http.StatusOK:   {"checkpoint"},
		http.StatusGone: {"tile/entries/000", "tile/entries/001"},
		http.StatusNotFound: {
			"tile/0/273", "tile/0/273.p/113", "tile/entries/273", "tile/1/001.p/18", "tile/2/000.p/2", "tile/3/000.p/1", "tile/63/000", "tile/64/000",
			"tile/0/x001/x234/067", "tile/0/x072/x057/x594/x037/x927/936", "tile/0/0", "tile/00/000", "tile/0/x000/001", "tile/0/000.p/0",
			"tile/0/000.p/256", "tile/0/000.p/01", "tile/-1/002", "tile/data/002", "tile/8/0/000", "",
		},
	} {
		for _, path := range paths {
			response := fetchPath(path)
			if header := response.Header(); response.Code != expected || header.Get("Cache-Control") != "no-store" || header.Get("Content-Type") != "text/plain; charset=utf-8" {
				t.Errorf("%s: response is %d with headers %v, expected %d", path, response.Code, header, expected)
			}
		}
	}
}

func FuzzPath(f *testing.F) {
	f.Add("tile/1/001.p/17")
	f.Add("tile/entries/x001/002")
	f.Fuzz(func(t *testing.T, path string) {
		if response := fetchPath(path); response.Code == http.StatusOK && (response.Body.Len() == 0 || response.Body.Len() > 8192) {
			t.Errorf("%q has %d bytes", path, response.Body.Len())
		}
	})
}
