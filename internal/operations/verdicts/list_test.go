package verdicts

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// recordsPerEpoch is one verdict and the Progress records of a default epoch under load.
const recordsPerEpoch = 21

// history answers for every validator, with one record in each block. Every third epoch is unverified.
type history struct {
	*Reader
	records   []api.Record
	tree      protocol.PartialTree
	finality  protocol.FinalityProof
	pageCount atomic.Int64
}

func startHistory(t testing.TB, epochCount uint64) *history {
	genesis, h := protocoltest.NewGenesis(1), &history{tree: protocol.PartialTree{}}
	logID := genesis.Log.Descriptor.ComputeID()
	var frontier protocol.Frontier
	for index := range epochCount * recordsPerEpoch {
		record := protocol.Record{Log: logID, Progress: new(protocol.Progress)}
		if epoch := index / recordsPerEpoch; index%recordsPerEpoch == 7 {
			record.Progress, record.Verdict = nil, &protocol.Verdict{Epoch: epoch, Outcome: protocol.Consistent}
			if epoch%3 == 0 {
				record.Verdict.Outcome, record.Verdict.Reason = protocol.Unverified, protocol.ReasonLogWithheld
			}
		}
		block, data := protocol.Header{Height: index + 1, Slot: index + 1, Records: protocol.TreeHead{Size: index + 1}}, wire.Encode(&record)
		h.tree.AddLeaves(index, block.HashRecord(data))
		frontier.Append(block.HashRecord(data))
		block.Records = frontier.Head()
		h.records = append(h.records, api.Record{Index: index, Block: block, Data: data})
	}
	for level := uint8(1); frontier.Size>>level > 0; level++ { // PartialTree would hash the whole list again for each proof
		for index := range frontier.Size >> level {
			node := protocol.NodeID{Level: level, Index: index}
			h.tree[node], _ = h.tree.ReadNode(node) // both children are present
		}
	}
	h.finality = protocoltest.ProveFinality(genesis, h.records[len(h.records)-1].Block)

	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	server.Handle(api.RouteRecords, 256, inbound.BlockingWire(h.answerRecords))
	server.Handle(api.RouteFindRecord, 256, inbound.BlockingWire(h.answerWithEpoch1))
	testutil.RunInBackground(t.Context(), t, server.Serve)
	for index := range genesis.Validators {
		genesis.Validators[index].URL = server.Endpoint().URL
	}
	ledger, err := rpc.NewClient(genesis, rpc.Options{})
	testutil.RequireNoError(t, err)
	t.Cleanup(ledger.Close)
	h.Reader = NewReader(genesis, ledger)
	return h
}

func (h *history) proveRange(begin, end uint64) (protocol.RangeProof, error) {
	return protocol.ProveRanges(protocol.NormalizeCuts(uint64(len(h.records)), begin, end), h.tree.ReadNode)
}

func (h *history) answerRecords(_ context.Context, request *protocol.RecordRequest) (page *api.RecordPage, err error) {
	page = &api.RecordPage{Finality: h.finality}
	if end := min(request.Index+searchStepRecords, uint64(len(h.records))); request.Index < end {
		h.pageCount.Add(1)
		page.Records = h.records[request.Index:end]
		page.Range, err = h.proveRange(request.Index, end)
	}
	return page, err
}

// answerWithEpoch1 answers every label with the valid proof of epoch-1.
func (h *history) answerWithEpoch1(context.Context, *api.LabelRequest) (*protocol.RecordProof, error) {
	record := h.records[recordsPerEpoch+7]
	ranges, err := h.proveRange(record.Index, record.Index+1)
	return &protocol.RecordProof{Record: record.Data, Index: record.Index, Block: record.Block, Range: ranges, Finality: h.finality}, err
}

func (h *history) listRecent(t testing.TB, entryCount int) (listed []string) {
	firstIndex, err := h.FindRecent(t.Context(), entryCount)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, h.Visit(t.Context(), firstIndex, func(entry *Entry) error {
		if listed = append(listed, entry.ID); entry.CoveredBy != nil {
			listed[len(listed)-1] += fmt.Sprint(" covered_by ", *entry.CoveredBy)
		}
		return nil
	}))
	return listed
}

func TestListingTheLastEntriesReadsNoOlderPages(t *testing.T) {
	for _, epochCount := range []uint64{4, 100, 1000} {
		h := startHistory(t, epochCount)
		var expected []string
		for epoch := epochCount - min(epochCount, 60); epoch < epochCount; epoch++ {
			if expected = append(expected, fmt.Sprint("epoch-", epoch)); epoch%3 == 0 && epoch+1 < epochCount {
				expected[len(expected)-1] += fmt.Sprint(" covered_by ", epoch+1)
			}
		}
		if actual := h.listRecent(t, 60); !slices.Equal(actual, expected) {
			t.Errorf("%d epochs: listed %q, expected %q", epochCount, actual, expected)
		}
		// The limit of twice the 4 necessary pages leaves room for hedged calls; 1,000 epochs have 21.
		if pageCount := h.pageCount.Load(); pageCount > 8 {
			t.Errorf("%d epochs: %d pages were read", epochCount, pageCount)
		}
	}
}

func TestFindRefusesTheProofOfAnotherRecord(t *testing.T) {
	h := startHistory(t, 4)
	if entry, err := h.Find(t.Context(), "epoch-1"); err != nil || entry.Verdict.Epoch != 1 || h.pageCount.Load() > 0 {
		t.Errorf("Find returned %+v, %v after %d pages", entry, err, h.pageCount.Load())
	}
	if entry, err := h.Find(t.Context(), fmt.Sprintf("epoch-1-%.8s", h.genesis.Log.Descriptor.ComputeID())); err != nil || entry.ID != "epoch-1" {
		t.Errorf("with the first log's suffix, Find returned %+v, %v", entry, err)
	}
	if entry, err := h.Find(t.Context(), "epoch-2"); err == nil {
		t.Errorf("Find returned %s for epoch-2", entry.ID)
	}
}

func BenchmarkList(b *testing.B) {
	for _, epochCount := range []uint64{200, 20_000} {
		h := startHistory(b, epochCount)
		b.Run(fmt.Sprint("all/epochs=", epochCount), func(b *testing.B) {
			for b.Loop() {
				_, err := h.List(b.Context())
				testutil.RequireNoError(b, err)
			}
		})
		b.Run(fmt.Sprint("last100/epochs=", epochCount), func(b *testing.B) {
			for b.Loop() {
				h.listRecent(b, 100)
			}
		})
	}
}
