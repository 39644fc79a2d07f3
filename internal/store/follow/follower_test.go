package follow

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestBootstrapBackfillsEveryHashAndValue(t *testing.T) {
	t.Parallel()
	for _, size := range []uint64{255, 256, 257, 769, 1<<16 + 1} {
		p := newProvider(t)
		p.appendWrites(200)
		p.appendTicks(size)
		p.saveAndPrune()
		// The first run ends in the middle of the backfill, after the log has grown past a tile.
		var proofBudget atomic.Int64
		h := p.startHolder(func(ctx context.Context, request wire.Message) (wire.Message, error) {
			if proof, isProof := request.(*protocol.ProofRequest); isProof && len(proof.Positions) > 1 && proofBudget.Add(-1) < 0 {
				proofBudget.Add(1)
				return nil, errDown
			}
			return p.answerRequest(ctx, request)
		})
		h.waitForEntries()
		p.appendTicks(size + size%2*300 + 1)
		h.waitForEntries()
		proofBudget.Add(2 * proofsPerPage)
		testutil.WaitUntil(t, testTimeout, "a page of hashes", func() bool { return h.store.GetStatus().FirstHashIndex < size-1 })
		testutil.RequireNoError(t, h.store.Sync())
		for range 2 {
			h = p.openHolder(h.simulatePowerLoss(), p.answerRequest).startRun()
			p.appendWrites(5)
			h.waitForCopy()
			for prefix := uint64(1); prefix < p.store.Size(); prefix += 1 + size/1000 {
				expected, _ := p.store.HeadAt(prefix)
				if head, err := h.store.HeadAt(prefix); err != nil || head != expected {
					t.Fatalf("after a listing at size %d, HeadAt(%d) is %+v, %v; expected %+v", size, prefix, head, err, expected)
				}
			}
		}
	}
}

// A node that held no values has the log of the first release.
func TestLogWithoutValuesFetchesThemWhileWritesContinue(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(1500)
	h := p.openHolder(crashdisk.New(), p.answerRequest)
	h.omitsValues.Store(true)
	h.startRun().waitForEntries()
	p.saveAndPrune()
	if h.hasValues() {
		t.Fatal("the holder claims values that it never fetched")
	}
	savedSize := p.store.Size()
	p.appendWrites(30)
	h.waitForEntries()
	h.omitsValues.Store(false)
	testutil.WaitUntil(t, testTimeout, "the values of a recent state", func() bool {
		p.appendWrites(3)
		return h.store.GetInventory().FindCompleteSize(h.store.Size()) > savedSize
	})
	if h.store.GetInventory().FindCompleteSize(savedSize) == savedSize {
		t.Fatal("the holder claims a state whose replaced values it never fetched")
	}
	h.waitForCopy()
}

func TestWithheldValueStopsTheReplay(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(20)
	withheldIndex := p.store.Size()
	p.appendBatch(p.makeWrite("withheld", 100))
	var isWithholding atomic.Bool
	var forgeryCount atomic.Int64
	isWithholding.Store(true)
	h := p.startHolder(func(ctx context.Context, request wire.Message) (wire.Message, error) {
		answer, err := p.answerRequest(ctx, request)
		if entries, isEntries := request.(*api.PageRequest); isEntries && isWithholding.Load() && err == nil {
			answer.(*api.Page).Values[withheldIndex-entries.Start] = []byte("forged")
			forgeryCount.Add(1)
		}
		return answer, err
	})
	testutil.WaitUntil(t, testTimeout, "repeated requests", func() bool { return forgeryCount.Load() > 4 })
	if size := h.store.Size(); size != withheldIndex {
		t.Fatalf("the log has size %d; expected the %d entries before the withheld value", size, withheldIndex)
	}
	isWithholding.Store(false)
	h.waitForCopy()
}

func TestValuesOutliveTheProviderAndReplacedOnesAreDeleted(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(300)
	first, lagging := p.startHolder(p.answerRequest), p.startHolder(p.answerRequest)
	lagging.waitForCopy()
	oldDisk := lagging.simulatePowerLoss()
	p.appendWrites(600)
	first.waitForCopy()
	p.openHolder(first.fileSystem.CrashClone(vfs.CrashCloneCfg{}), refuseRequest).checkValues()

	p.saveLog()
	testutil.RequireNoError(t, first.store.DeleteReplacedValues(p.store.Size()))
	blobs := map[protocol.Hash]bool{}
	for _, record := range p.records {
		if len(record.Value) > directory.MaxInlineValueBytes {
			blobs[record.Write.ValueHash] = true
		}
	}
	if names, err := first.fileSystem.List("log/blobs"); err != nil || len(names) != len(blobs) {
		t.Fatalf("the holder has %d blobs, error %v; expected the %d current ones", len(names), err, len(blobs))
	}
	p.openHolder(oldDisk, refuseRequest, first.answerRequest).startRun().waitForCopy()
	testutil.RequireNoError(t, first.store.Prune(p.store.Size()))
	p.startHolder(refuseRequest, first.answerRequest).waitForCopy()
}

func TestPushedPagesAreReplayedThroughOverlapsAndGaps(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	var isServing atomic.Bool
	h := p.startHolder(func(ctx context.Context, request wire.Message) (wire.Message, error) {
		if !isServing.Load() {
			return nil, errDown
		}
		return p.answerRequest(ctx, request)
	})
	pushFrom := func(source *provider, start uint64, edit func(*protocol.EntriesResponse)) {
		page, err := source.store.AnswerEntries(&protocol.EntriesRequest{Start: start, WithValues: true}, source.checkpoint.Load())
		testutil.RequireNoError(t, err)
		if edit != nil {
			edit(page)
		}
		h.Push(start, &api.Page{EntriesResponse: *page})
	}
	for round := range uint64(60) {
		start := p.store.Size()
		if p.appendWrites(3); round%20 == 5 {
			pushFrom(p, start, func(page *protocol.EntriesResponse) { page.Entries[0] = []byte("forged") })
			start -= 2
		}
		pushFrom(p, start, nil)
	}
	h.waitForCopy()

	isServing.Store(true)
	p.appendWrites(3)
	start := p.store.Size()
	p.appendBatch(p.makeWrite("omitted", 100))
	pushFrom(p, start, func(page *protocol.EntriesResponse) { page.Values[0] = nil })
	h.waitForCopy()

	fork := newProvider(t)
	fork.appendTicks(p.store.Size() + 5)
	pushFrom(fork, 3, nil)
	testutil.WaitUntil(t, testTimeout, "the report of the other branch", func() bool {
		return h.unmatched.Load() != nil && *h.unmatched.Load() == fork.checkpoint.Load()
	})
	h.waitForEntries()
}

func TestListingAbandonsSlowSource(t *testing.T) {
	for _, test := range []struct {
		recordCount int
		isAbandoned bool
	}{{1, true}, {protocol.MaxPageItems, false}} {
		synctest.Test(t, func(t *testing.T) {
			page := &protocol.RecordsResponse{Records: make([]protocol.WriteWithValue, test.recordCount)}
			listing := Listing{Network: newNetwork(func(ctx context.Context, _ wire.Message) (wire.Message, error) {
				return page, wait.Sleep(ctx, 300*time.Millisecond)
			})}
			servers, _ := listing.ListSources()
			var err error
			for source, start := listing.newPacedSource(t.Context(), servers[0], 1), time.Now(); err == nil && time.Since(start) < 2*listingGrace; {
				err = source(protocol.RouteRecords, nil, new(protocol.RecordsResponse))
			}
			if errors.Is(err, context.DeadlineExceeded) != test.isAbandoned {
				t.Errorf("error for pages of %d records is %v; expected a timeout: %t", test.recordCount, err, test.isAbandoned)
			}
		})
	}
}

// BenchmarkPush is the time from a pushed batch of 24 writes to its replay, without a disk.
func BenchmarkPush(b *testing.B) {
	p := newProvider(b)
	h, pages := p.startHolder(refuseRequest), make([]*protocol.EntriesResponse, b.N)
	for index := range pages {
		start, writes := p.store.Size(), make([]protocol.WriteWithValue, 24)
		for offset := range writes {
			writes[offset] = p.makeWrite(fmt.Sprint("key", p.random.IntN(1_000_000)), 200)
		}
		p.appendBatch(writes...)
		var err error
		pages[index], err = p.store.AnswerEntries(&protocol.EntriesRequest{Start: start, WithValues: true}, p.checkpoint.Load())
		testutil.RequireNoError(b, err)
	}
	b.ResetTimer()
	for _, page := range pages {
		h.Push(h.store.Size(), &api.Page{EntriesResponse: *page})
		_, err := h.size.Until(b.Context(), func(size uint64) bool { return size == page.Checkpoint.Size })
		testutil.RequireNoError(b, err)
	}
}
