package follow

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestAnonymousPushQueuesEachSignedPageOnce(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	h := p.openHolder(crashdisk.New(), refuseRequest)
	p.appendWrites(3)
	for _, test := range []struct {
		name          string
		edit          func(*protocol.EntriesResponse)
		expectedCount int
	}{
		{"forged entry", func(page *protocol.EntriesResponse) { page.Entries[0] = []byte("forged") }, 0},
		{"forged signature", func(page *protocol.EntriesResponse) { page.Checkpoint.Signature[0]++ }, 0},
		{"genuine page", func(*protocol.EntriesResponse) {}, 1},
		{"duplicate", func(*protocol.EntriesResponse) {}, 1},
	} {
		page, err := p.store.AnswerEntries(&protocol.EntriesRequest{WithValues: true}, p.checkpoint.Load())
		testutil.RequireNoError(t, err)
		test.edit(page)
		if h.PushAnonymous(0, &api.Page{EntriesResponse: *page}); len(h.pushedEntries.pages) != test.expectedCount {
			t.Fatalf("%d pages are queued after the %s; expected %d", len(h.pushedEntries.pages), test.name, test.expectedCount)
		}
	}
	h.startRun().waitForCopy()
}

func TestStreamOfSmallLargeRepeatedAndForgedPages(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	h := p.startHolder(refuseRequest)
	pushFrom := func(start uint64, isForged bool) {
		page, err := p.store.BuildStreamPage(start, p.checkpoint.Load(), new(p.checkpoint.Load()).AsProposal())
		if testutil.RequireNoError(t, err); isForged {
			page.Entries[0] = []byte("forged")
		}
		h.Push(start, page)
	}
	for round := range 24 {
		start, writes := p.store.Size(), make([]protocol.WriteWithValue, []int{0, 3, directory.MinPipelinedWrites + 1}[p.random.IntN(3)])
		for index := range writes {
			writes[index] = p.makeWrite(strconv.Itoa(p.random.IntN(200)), 64)
		}
		if p.appendBatch(writes...); round == 12 {
			h.waitForSize(start)
			pushFrom(start, true)
			testutil.WaitUntil(t, testTimeout, "the refusal", func() bool {
				return h.pushedEntries.findPage(func(*receivedPage) bool { return true }) == nil && h.takenEnd.Load() == 0
			})
		}
		if pushFrom(start, false); round%5 == 4 {
			pushFrom(start-2, false)
		}
	}
	h.waitForCopy()
}

func (h *holder) waitForSize(size uint64) {
	testutil.WaitUntil(h.provider.t, testTimeout, "the earlier pages", func() bool { return h.store.Size() == size })
}

func TestNoEntriesAreFetchedWhileTheReplayLimitsTheStream(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	h := p.openHolder(crashdisk.New(), refuseRequest)
	p.saved.Update(func(head *protocol.TreeHead) { head.Size = 1 })
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			entryCount int
			age        time.Duration
			takenEnd   uint64
			expected   Demand
		}{{maxJoinedEntries, 0, 1, DemandNone}, {maxJoinedEntries - 1, 0, 1, DemandMissing}, {maxJoinedEntries, loadDuration, 1, DemandMissing}, {maxJoinedEntries, 0, 0, DemandMissing}} {
			h.lastPush.Store(&pushedReplay{time.Now().Add(-test.age), test.entryCount})
			if h.takenEnd.Store(test.takenEnd); h.getEntryDemand() != test.expected {
				t.Errorf("the demand is %v for %+v", h.getEntryDemand(), test)
			}
		}
	})
}

func TestNoEntriesArePolledWhileAPushIsInTransit(t *testing.T) {
	t.Parallel()
	h := newProvider(t).openHolder(crashdisk.New(), refuseRequest)
	synctest.Test(t, func(t *testing.T) {
		if h.ExpectPush(); h.getEntryDemand() != DemandNone {
			t.Errorf("the demand after a progress query is %v; expected none", h.getEntryDemand())
		}
		if time.Sleep(2 * streamTimeout); h.getEntryDemand() != DemandPoll {
			t.Errorf("the demand without further queries is %v; expected polls", h.getEntryDemand())
		}
	})
}
