package dashboard

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
	"github.com/tallyrod/tallyrod/internal/server"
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
	for path, expected := range map[string]int{"/": 200, "/main.js": 200, "/snapshot.json": 503, "/records/%3Cb%3E": 400, "/entries/%3Cb%3E": 400} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		header := response.Header()
		if policy := header.Get("Content-Security-Policy"); response.Code != expected || !strings.Contains(policy, "require-trusted-types-for") ||
			strings.Contains(policy, "unsafe") || strings.Contains(header.Get("Content-Type"), "html") != (path == "/") {
			t.Errorf("%s: response is %d with headers %v, expected %d", path, response.Code, header, expected)
		}
	}
}

func TestLoadIgnoresRestartedAndNewServers(t *testing.T) {
	newReport := func(url string, status server.Status) diagnosis.Report[server.Status] {
		return diagnosis.Report[server.Status]{Endpoint: protocol.Endpoint{URL: url}, Status: &status}
	}
	status := server.Status{ReadCount: 30, WriteCount: 4, ConfirmedCount: 8, CosigningLagSeconds: 1.7e308}
	sample := computeSample(
		[]diagnosis.Report[server.Status]{newReport("running", server.Status{ReadCount: 10}), newReport("restarted", server.Status{ReadCount: 99, WriteCount: 99, ConfirmedCount: 99})},
		[]diagnosis.Report[server.Status]{newReport("running", status), newReport("restarted", status), newReport("added", status), {}}, 2)
	if expected := (loadSample{ReadsPerSecond: 10, WritesPerSecond: 2, ConfirmedPerSecond: 4, CosigningLagMillis: 1000 * maxLagSeconds, ServerCount: 4, ServingServerCount: 3}); sample != expected {
		t.Errorf("sample is %+v, expected %+v", sample, expected)
	}
}
