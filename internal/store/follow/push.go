package follow

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A pageQueue drops its oldest pages beyond maxQueuedPages or maxQueuedBytes. They are then fetched.
	maxQueuedPages = 1024
	maxQueuedBytes = 64 << 20
	// streamTimeout is how long after a pushed page the sources are not polled.
	streamTimeout = time.Second
	// Queued pages share a replay until it has maxJoinedEntries. More would delay the first of them for little gain.
	maxJoinedEntries = 1024
	// A replay shows the load of the stream for loadDuration.
	loadDuration = 100 * time.Millisecond
)

// pageQueue holds pushed pages in the order of their arrival. It is safe for concurrent use.
type pageQueue struct {
	mutex     sync.Mutex
	pages     []*receivedPage
	byteCount int
}

func (q *pageQueue) addPage(page *receivedPage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pages, q.byteCount = append(q.pages, page), q.byteCount+page.pushedBytes
	for len(q.pages) > maxQueuedPages || q.byteCount > maxQueuedBytes {
		q.byteCount -= q.pages[0].pushedBytes
		q.pages[0], q.pages = nil, q.pages[1:]
	}
}

// takePages removes and returns the pages that isReady accepts, which sees them in order.
func (q *pageQueue) takePages(isReady func(*receivedPage) bool) (taken []*receivedPage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.pages = slices.DeleteFunc(q.pages, func(page *receivedPage) bool {
		isTaken := isReady(page)
		if isTaken {
			taken, q.byteCount = append(taken, page), q.byteCount-page.pushedBytes
		}
		return isTaken
	})
	return taken
}

// findPage returns the first page that matches, or nil.
func (q *pageQueue) findPage(matches func(*receivedPage) bool) *receivedPage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.IndexFunc(q.pages, matches); index >= 0 {
		return q.pages[index]
	}
	return nil
}

// Push takes an unverified page that a server has streamed, and never blocks. Its first entry has index start.
// Pages may overlap. After a gap, or a value that a page omits, the Follower fetches what is missing.
func (f *Follower) Push(start uint64, response *api.Page) {
	f.authenticatedPushTime.Store(new(time.Now()))
	f.queuePage(start, response, false)
}

// ExpectPush follows a server's progress query, which shows that its pages are still crossing the link. A poll would fetch them again.
func (f *Follower) ExpectPush() { f.progressQueryTime.Store(new(time.Now())) }

// isStreamActive reports whether pushed pages have recently continued the log, or are in transit.
func (f *Follower) isStreamActive() bool {
	last, queryTime := f.lastPush.Load(), f.progressQueryTime.Load()
	return (last != nil && time.Since(last.time) < streamTimeout) || (queryTime != nil && time.Since(*queryTime) < streamTimeout*3/2)
}

// PushAnonymous is Push for a caller that may be anyone. So that such pages cannot displace a server's, they count only
// while Push is not called, and only if they are proven to hold signed entries that neither the log nor a queued page has.
func (f *Follower) PushAnonymous(start uint64, response *api.Page) {
	if pushTime := f.authenticatedPushTime.Load(); pushTime != nil && time.Since(*pushTime) < streamTimeout {
		return
	}
	if len(response.Entries) == 0 {
		if response.Checkpoint.Size > f.store.GetStatus().Checkpoint.Size && f.log.VerifyCheckpoint(response.Checkpoint) == nil {
			f.queuePage(start, response, true)
		}
		return
	}
	end := start + uint64(len(response.Entries))
	if end != response.GetProposal().Head.Size || end <= f.store.Size() || f.pushedEntries.findPage(func(page *receivedPage) bool { return page.getEnd() >= end }) != nil {
		return
	}
	if response.VerifySignature(f.log) != nil {
		return
	}
	if _, err := NewProposedPage(start, *response); err == nil {
		f.queuePage(start, response, true)
	}
}

func (f *Follower) queuePage(start uint64, response *api.Page, isAnonymous bool) {
	if len(response.Entries) == 0 {
		f.pushedCheckpoint.Store(new(response.Checkpoint))
		wait.Notify(f.pushed)
		return
	}
	page := &receivedPage{start: start, response: *response, isAnonymous: isAnonymous}
	if f.isFenced(page) {
		return
	}
	page.pushedBytes, _ = page.measure()
	f.pushedEntries.addPage(page)
	wait.Notify(f.pushed)
}

// replayPushed replays the pushed pages as soon as they continue the log. Those that arrive during a replay
// share the next sync. While it appends many entries, it checks the signatures of the next ones.
func (f *Follower) replayPushed(ctx context.Context) error {
	appends, ctx := errgroup.WithContext(ctx)
	appends.SetLimit(1)
	for ctx.Err() == nil {
		_, grown := f.size.Watch()
		wasIdle := f.takenEnd.Load() == 0
		pages, end, entryCount := f.takeConsecutivePages()
		if len(pages) == 0 {
			if err := f.addPushedCheckpoint(); err != nil {
				return errors.Join(err, appends.Wait())
			}
			select {
			case <-f.pushed:
			case <-grown:
			case <-ctx.Done():
			}
			continue
		}
		if joined := joinPages(pages); joined != nil {
			pages = []*receivedPage{joined}
		}
		if pages[0].start >= f.store.Size() {
			pages[0].decodeEntries(f.log)
		}
		if !wasIdle || entryCount > directory.MinPipelinedWrites {
			appends.Go(func() error { return f.appendPushed(pages, end) })
		} else if err := f.appendPushed(pages, end); err != nil {
			return errors.Join(err, appends.Wait())
		}
	}
	return appends.Wait()
}

// addPushedCheckpoint returns only a local fault.
func (f *Follower) addPushedCheckpoint() error {
	if checkpoint := f.pushedCheckpoint.Swap(nil); checkpoint != nil {
		if err := f.addCheckpoint(*checkpoint); IsLocalFault(err) {
			return err
		}
	}
	return nil
}

// appendPushed replays the result of takeConsecutivePages. It returns only a local fault.
func (f *Follower) appendPushed(pages []*receivedPage, end uint64) error {
	defer f.takenEnd.CompareAndSwap(end, 0)
	for _, page := range pages {
		previousSize := f.store.Size()
		if err := f.replayPage(page); err == nil {
			f.lastPush.Store(&pushedReplay{time.Now(), int(page.getEnd() - min(previousSize, page.getEnd()))})
		} else if errors.Is(err, directory.ErrMissingValue) || errors.Is(err, errFenced) {
			f.lastPush.Store(nil) // The stream cannot continue the log, so the polls start at once.
		} else if IsLocalFault(err) {
			return err
		}
	}
	return nil
}

type pushedReplay struct {
	time       time.Time
	entryCount int
}

// GetStreamLoad returns the number of entries that the latest replay of pushed pages added, or 0 if that is not recent.
// Pages join while they wait, so it grows with the backlog. Only valid, new entries can raise it.
func (f *Follower) GetStreamLoad() int {
	if last := f.lastPush.Load(); last != nil && time.Since(last.time) < loadDuration {
		return last.entryCount
	}
	return 0
}

// getPushedEnd returns the size that the log will have if the running replays of pushed pages succeed.
func (f *Follower) getPushedEnd() uint64 { return max(f.takenEnd.Load(), f.store.Size()) }

// GetQueuedSize returns the size that the log will have if the running replays and those of the queued pages succeed.
func (f *Follower) GetQueuedSize() (size uint64) {
	f.pushedEntries.findPage(func(page *receivedPage) bool {
		if size = max(size, f.getPushedEnd()); page.start <= size {
			size = max(size, page.getEnd())
		}
		return false
	})
	return max(size, f.getPushedEnd())
}

// hasPushGap reports whether the pushed pages wait for entries that no running replay provides.
func (f *Follower) hasPushGap() (hasPage bool) {
	next := f.pushedEntries.findPage(func(page *receivedPage) bool {
		hasPage = true
		return page.start <= f.getPushedEnd()
	})
	return hasPage && next == nil
}

// takeConsecutivePages also returns the value that it has given to takenEnd, and the number of entries in pages.
func (f *Follower) takeConsecutivePages() (pages []*receivedPage, end uint64, entryCount int) {
	end = f.getPushedEnd()
	pages = f.pushedEntries.takePages(func(page *receivedPage) bool {
		if page.start > end || entryCount >= maxJoinedEntries {
			return false
		}
		end, entryCount = max(end, page.getEnd()), entryCount+len(page.response.Entries)
		f.takenEnd.Store(end)
		return true
	})
	return pages, end, entryCount
}

// joinPages returns the entries of pages under the signed head of the last one, or nil unless there are several that are adjacent on one log.
func joinPages(pages []*receivedPage) *receivedPage {
	if len(pages) < 2 {
		return nil
	}
	first, last := pages[0], pages[len(pages)-1]
	joined, nodes := &receivedPage{start: first.start, isAnonymous: slices.ContainsFunc(pages, func(page *receivedPage) bool { return page.isAnonymous })}, protocol.PartialTree{}
	joined.response.Checkpoint, joined.response.Proposal = last.response.Checkpoint, last.response.Proposal
	for _, page := range pages {
		if page.start != joined.getEnd() || len(page.response.Values) != len(page.response.Entries) {
			return nil
		}
		for _, entry := range page.response.Entries {
			nodes.AddLeaves(joined.getEnd(), protocol.HashLeaf(entry))
			joined.response.Entries = append(joined.response.Entries, entry)
		}
		joined.response.Values = append(joined.response.Values, page.response.Values...)
	}
	proven, err := first.response.Proof.Verify(first.response.GetProposal().Head)
	if err != nil || joined.getEnd() != last.response.GetProposal().Head.Size {
		return nil
	}
	nodes.AddProof(proven)
	if joined.response.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(joined.getEnd(), joined.start), nodes.ReadNode); err == nil {
		_, err = joined.response.Proof.Verify(joined.response.GetProposal().Head)
	}
	if err != nil {
		return nil
	}
	return joined
}
