package rpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func makeRecordPage(t *testing.T, genesis *protocol.Genesis, recordCount uint64) *api.RecordPage {
	header, data := protocol.Header{Height: 1, Slot: 1, Records: protocol.TreeHead{Size: recordCount}}, make([]byte, 200)
	tree, frontier := protocol.PartialTree{}, protocol.Frontier{}
	for index := range recordCount {
		tree.AddLeaves(index, header.HashRecord(data))
		frontier.Append(header.HashRecord(data))
	}
	header.Records = frontier.Head()
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(recordCount, 0, recordCount), tree.ReadNode)
	testutil.RequireNoError(t, err)
	page := &api.RecordPage{Range: proof, Finality: protocoltest.ProveFinality(genesis, header)}
	for index := range recordCount {
		page.Records = append(page.Records, api.Record{Index: index, Block: header, Data: data})
	}
	return page
}

func TestSlowPageIsNeitherTimedOutNorFetchedFromEveryValidator(t *testing.T) {
	const recordCount, chunkCount = 1024, 40
	genesis := protocoltest.NewGenesis(1)
	encoded := wire.Encode(makeRecordPage(t, genesis, recordCount))
	var requestCount atomic.Int32
	for index := range genesis.Validators {
		validator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
			for chunk := range slices.Chunk(encoded, len(encoded)/chunkCount) {
				_, _ = writer.Write(chunk)
				if wait.Sleep(request.Context(), (callTimeout+time.Second)/chunkCount) != nil {
					return
				}
			}
		}))
		t.Cleanup(validator.Close)
		genesis.Validators[index].URL = validator.URL
	}
	client, err := NewClient(genesis, Options{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	if records, err := client.fetchRecordPage(t.Context(), 0); err != nil || len(records) != recordCount {
		t.Errorf("the page has %d records, error %v; expected %d", len(records), err, recordCount)
	}
	if count := int(requestCount.Load()); count == len(genesis.Validators) {
		t.Errorf("all %d validators sent the page, although the first one kept sending", count)
	}
	requestCount.Store(0)
	if _, err := client.fetchRecordPage(t.Context(), 0); err != nil || requestCount.Load() != 1 {
		t.Errorf("%d validators sent the next page, error %v; expected 1", requestCount.Load(), err)
	}
}

// The first validator that is asked sends padding at 80 KiB/s until the call ends.
func TestValidatorWithAnEndlessPageDoesNotHoldARead(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	encoded := wire.Encode(makeRecordPage(t, genesis, 8))
	var requestCount atomic.Int32
	for index := range genesis.Validators {
		validator := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) > 1 {
				_, _ = writer.Write(encoded)
				return
			}
			writer.Header().Set("Content-Length", strconv.Itoa(protocol.MaxValueBytes))
			for err := error(nil); err == nil; err = wait.Sleep(request.Context(), 100*time.Millisecond) {
				_, _ = writer.Write(make([]byte, 8<<10))
			}
		}))
		t.Cleanup(validator.Close)
		genesis.Validators[index].URL = validator.URL
	}
	client, err := NewClient(genesis, Options{})
	testutil.RequireNoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if records, err := client.fetchRecordPage(ctx, 0); err != nil || len(records) != 8 {
		t.Errorf("the page has %d records, error %v; expected 8", len(records), err)
	}
}
