package dashboard

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestChainMergesBranchesAndFindsReposts(t *testing.T) {
	transactions, err := lru.New[protocol.Hash, []transaction](8)
	testutil.RequireNoError(t, err)
	evidence, report := transaction{protocol.Hash{1}, "evidence"}, transaction{protocol.Hash{2}, "report"}
	transactions.Add(protocol.Hash{'x'}, []transaction{evidence, report})
	transactions.Add(protocol.Hash{'c'}, []transaction{evidence})
	newBlock := func(height uint64, hash, parent byte) api.BlockStatus {
		return api.BlockStatus{Height: height, Hash: protocol.Hash{hash}, Parent: protocol.Hash{parent}}
	}
	result := (&dashboard{transactions: transactions}).buildChain(protocol.Hash{'b'}, []*api.Status{
		{Blocks: []api.BlockStatus{newBlock(1, 'a', 0), newBlock(2, 'x', 'a')}},
		{Blocks: []api.BlockStatus{newBlock(1, 'a', 0), newBlock(2, 'b', 'a'), newBlock(3, 'c', 'b')}},
		{Blocks: []api.BlockStatus{newBlock(9, 'y', 'y')}, Recovering: true},
		nil,
	})
	var actual []string
	for _, merged := range result.Blocks {
		actual = append(actual, fmt.Sprintf("%c %t", merged.Hash[0], merged.Canonical))
	}
	if !slices.Equal(actual, []string{"a true", "b true", "x false", "c true"}) || result.ReadyValidatorCount != 2 ||
		!slices.Equal(result.Orphans, []orphan{{evidence, 2, 3}, {report, 2, 0}}) {
		t.Errorf("blocks are %q, with %d ready validators and orphans %+v", actual, result.ReadyValidatorCount, result.Orphans)
	}
}

func TestPageHasAStrictPolicy(t *testing.T) {
	handler := new(dashboard).newHandler()
	for path, expected := range map[string]int{"/": 200, "/main.js": 200, "/snapshot.json": 503, "/records/%3Cb%3E": 400} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		header := response.Header()
		if policy := header.Get("Content-Security-Policy"); response.Code != expected || !strings.Contains(policy, "require-trusted-types-for") ||
			strings.Contains(policy, "unsafe") || strings.Contains(header.Get("Content-Type"), "html") != (path == "/") {
			t.Errorf("%s: response is %d with headers %v, expected %d", path, response.Code, header, expected)
		}
	}
}

func formatStatus(readCount string) []byte {
	return fmt.Appendf(nil, `{"read_count": %s, "write_count": 4}`, readCount)
}

func TestLoadIgnoresRestartedAndNewServers(t *testing.T) {
	counters, isValid := parseCounters(formatStatus("30"))
	running, restarted, added := protocol.Endpoint{URL: "running"}, protocol.Endpoint{URL: "restarted"}, protocol.Endpoint{URL: "added"}
	sample := computeSample(map[protocol.Endpoint]serverCounters{running: {readCount: 10}, restarted: {readCount: 99, writeCount: 99}},
		map[protocol.Endpoint]serverCounters{running: counters, restarted: counters, added: counters}, 2)
	if expected := (loadSample{ReadsPerSecond: 10, WritesPerSecond: 2, ServingServerCount: 3}); !isValid || sample != expected {
		t.Errorf("sample is %+v, expected %+v", sample, expected)
	}
}

func FuzzServerStatus(f *testing.F) {
	for _, readCount := range []string{"1", "NaN", "+Inf", "1.7e308"} {
		f.Add(formatStatus(readCount))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if counters, isValid := parseCounters(text); isValid {
			_, err := json.Marshal(computeSample(map[protocol.Endpoint]serverCounters{{}: {}}, map[protocol.Endpoint]serverCounters{{}: counters}, 0.5))
			testutil.RequireNoError(t, err)
		}
	})
}
