package follow

import (
	"context"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (p *provider) buildWholePage() *api.Page {
	page, err := p.store.BuildStreamPage(0, p.checkpoint.Load(), new(p.checkpoint.Load()).AsProposal())
	testutil.RequireNoError(p.t, err)
	return page
}

func TestLatePageOfADeadLeaderDoesNotDisplaceTheRestoredLog(t *testing.T) {
	t.Parallel()
	for _, arrival := range []string{"queued before the fence", "pushed after it", "requested before it"} {
		dead, restored := newProvider(t), newProvider(t)
		dead.appendWrites(3)
		restored.appendWrites(5)
		isRequested, isFenced := make(chan struct{}), make(chan struct{})
		var firstRequest sync.Once
		h := restored.openHolder(crashdisk.New(), func(ctx context.Context, request wire.Message) (wire.Message, error) {
			source := restored
			firstRequest.Do(func() {
				if close(isRequested); arrival == "requested before it" {
					source = dead
				}
			})
			<-isFenced
			return source.answerRequest(ctx, request)
		})
		if arrival == "queued before the fence" {
			h.Push(0, dead.buildWholePage())
			h.FencePages(0, true)
		}
		h.startRun()
		<-isRequested
		if h.FencePages(0, true); arrival == "pushed after it" {
			h.Push(0, dead.buildWholePage())
		}
		testutil.WaitUntil(t, testTimeout, "the pushed page is handled", func() bool { return h.GetQueuedSize() == h.store.Size() })
		close(isFenced)
		testutil.WaitUntil(t, testTimeout, "the log grows", func() bool { return h.store.Size() > 0 })
		if actual, expected := h.store.GetStatus().Head, restored.store.GetStatus().Head; actual != expected {
			t.Errorf("page %s: the head is %v; expected %v", arrival, actual, expected)
		}
	}
}

func TestFenceExpiresForANodeThatReachesNoServer(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(3)
	h := p.startHolder(refuseRequest)
	testutil.WaitUntil(t, testTimeout, "a repeated page is replayed", func() bool {
		h.FencePages(0, true)
		h.Push(0, p.buildWholePage())
		return h.store.Size() == p.store.Size()
	})
}

func TestAnonymousCallerFencesNoPageOfAServer(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(3)
	h := p.openHolder(crashdisk.New(), refuseRequest)
	h.FencePages(0, false)
	if h.Push(0, p.buildWholePage()); h.GetQueuedSize() != p.store.Size() {
		t.Errorf("the queued size is %d; expected %d", h.GetQueuedSize(), p.store.Size())
	}
}
