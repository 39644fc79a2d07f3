package aggregator

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// prefetcher overlaps three steps of a backlog: while the follower applies one page, it checks
// the signatures of the next and fetches the one after that. It holds at most three pages.
type prefetcher struct {
	// pages is closed after a failed or slow fetch, and after the page that ends the backlog.
	pages  chan *fetchResult
	cancel context.CancelFunc
}

// leavesBacklog reports whether the page limit, not the source, has cut short the page that starts at index start.
func leavesBacklog(start uint64, page *protocol.EntriesResponse) bool {
	return len(page.Entries) >= backlogEntryCount && start+uint64(len(page.Entries)) < page.Checkpoint.Size
}

// startPrefetcher fetches the pages of source from index start on.
func (a *aggregator) startPrefetcher(source protocol.Endpoint, start uint64) *prefetcher {
	ctx, cancel := context.WithCancel(a.ctx)
	p, fetched := &prefetcher{pages: make(chan *fetchResult), cancel: cancel}, make(chan *fetchResult)
	send := func(results chan<- *fetchResult, result *fetchResult) bool {
		select {
		case results <- result:
			return true
		case <-ctx.Done():
			return false
		}
	}
	a.goroutines.Go(func() {
		defer close(fetched)
		for {
			result := &fetchResult{source: source}
			fetchCtx, cancelFetch := context.WithTimeout(ctx, backlogFetchTimeout)
			err := a.callNode(fetchCtx, source, protocol.RouteEntries, &protocol.EntriesRequest{Start: start}, &result.page)
			if cancelFetch(); err != nil || !send(fetched, result) || !leavesBacklog(start, &result.page) {
				return
			}
			start += uint64(len(result.page.Entries))
		}
	})
	a.goroutines.Go(func() {
		defer close(p.pages)
		for result := range fetched {
			if result.decoded = directory.DecodePage(a.identity, &result.page); !send(p.pages, result) {
				return
			}
		}
	})
	return p
}
