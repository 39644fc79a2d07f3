package aggregator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// pageInterval makes pages large enough to share a signature batch and an fsync.
	pageInterval = 50 * time.Millisecond
	// hedgeDelay is how long a source may have no entries before the next is asked too.
	hedgeDelay = 100 * time.Millisecond
	// comparisonInterval is how often all sources are compared while a view stays unknown.
	comparisonInterval = 250 * time.Millisecond
	fetchTimeout       = 10 * time.Second
	// stallDuration is how long a fetch may take before the backlog is the sources' fault.
	stallDuration = 2 * time.Second
	// backlogFetchTimeout is how long a source may take for a full page before the others are asked.
	backlogFetchTimeout = time.Second
	// penaltyDuration is how long a source of wrong data is skipped.
	penaltyDuration = time.Second
	// backlogEntryCount is the least size of a page that the page limit, not the source, has cut short.
	backlogEntryCount = 1000
)

// fetchResult is the answer of one source.
type fetchResult struct {
	source protocol.Endpoint
	page   protocol.EntriesResponse
	err    error
	// decoded is set for a prefetched page.
	decoded *directory.DecodedPage
}

// follower replays the log from whichever server or peer provides it.
type follower struct {
	*aggregator
	preferred      protocol.Endpoint
	skippedUntil   map[protocol.Endpoint]time.Time
	comparisonTime time.Time
	preferredTime  time.Time
}

func (a *aggregator) followLog() error {
	f := &follower{aggregator: a, skippedUntil: map[protocol.Endpoint]time.Time{}}
	a.log.isStarting.Store(true)
	if a.waitForLedger() == nil {
		return nil
	}
	for pause := time.Duration(0); a.sleep(pause); {
		start := time.Now()
		if err := f.runRound(); err != nil {
			return fmt.Errorf("replay: %w", err)
		}
		a.log.isStarting.Store(false)
		if pause = pageInterval - time.Since(start); a.log.hasBacklog.Load() {
			pause = 0
		}
	}
	return nil
}

// listSources returns the preferred source, the other servers, then the peers.
func (f *follower) listSources() []protocol.Endpoint {
	view := f.ledgerView.Load()
	servers := view.listServers()
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	sources := slices.DeleteFunc(slices.Concat(servers, view.peers), func(source protocol.Endpoint) bool { return time.Now().Before(f.skippedUntil[source]) })
	// A peer is one hop further from the log, so the servers get another attempt.
	if time.Since(f.preferredTime) > stallDuration && !slices.Contains(servers, f.preferred) {
		f.preferred = protocol.Endpoint{}
	}
	if index := slices.Index(sources, f.preferred); index > 0 {
		sources[0], sources[index] = sources[index], sources[0]
	}
	return sources
}

// runRound fetches and replays one page. It returns only local faults.
func (f *follower) runRound() error {
	if f.isFarBehind() {
		if isLoaded, err := f.bootstrap(f.listSources()); isLoaded || err != nil || f.log.NeedsInitialState() {
			return err
		}
	}
	isComparison := f.status.Load().IsLogBehind && !f.log.hasBacklog.Load() && time.Since(f.comparisonTime) > comparisonInterval
	if isComparison {
		f.comparisonTime = time.Now()
	}
	previousSize, results := f.log.Size(), f.fetchPages(isComparison)
	slices.SortStableFunc(results, func(left, right *fetchResult) int {
		return cmp.Compare(len(right.page.Entries), len(left.page.Entries))
	})
	var pruned []protocol.Endpoint
	for _, result := range results {
		if protocol.HasCode(result.err, protocol.CodePruned) {
			pruned = append(pruned, result.source)
		} else if result.err == nil {
			if err := f.replayResult(result); err != nil {
				return err
			}
		}
		if size := f.log.Size(); size > previousSize {
			if result.source != f.preferred {
				f.preferred, f.preferredTime = result.source, time.Now()
			}
			return f.replayBacklog(previousSize, result)
		}
	}
	f.preferred = protocol.Endpoint{}
	f.log.hasBacklog.Store(false)
	if !isComparison {
		return nil // A source that was not asked may still have the entries.
	}
	_, err := f.bootstrap(pruned)
	return err
}

// replayBacklog continues with the source of replayed, whose page began at index start, for as long as it sends full pages in time.
func (f *follower) replayBacklog(start uint64, replayed *fetchResult) error {
	isComplete := func() bool { return f.log.Size() == start+uint64(len(replayed.page.Entries)) }
	noteBacklog := func() bool {
		hasBacklog := isComplete() && leavesBacklog(start, &replayed.page)
		f.log.hasBacklog.Store(hasBacklog)
		return hasBacklog
	}
	if !noteBacklog() {
		return nil
	}
	prefetched := f.startPrefetcher(replayed.source, f.log.Size())
	defer prefetched.cancel()
	for replayed = range prefetched.pages {
		start = f.log.Size()
		if err := f.replayResult(replayed); err != nil || !noteBacklog() {
			return err
		}
	}
	f.preferred = protocol.Endpoint{}
	return nil
}

// fetchPages asks the sources in turn, without abandoning earlier calls, until one
// answers. A comparison asks all at once, and ends hedgeDelay after the first entries.
func (f *follower) fetchPages(isComparison bool) (results []*fetchResult) {
	ctx, cancel := context.WithTimeout(f.ctx, fetchTimeout)
	defer cancel()
	defer time.AfterFunc(stallDuration, func() { f.log.hasBacklog.Store(false) }).Stop()
	sources, request := f.listSources(), &protocol.EntriesRequest{Start: f.log.Size()}
	answers, startedCount, start := make(chan *fetchResult, len(sources)), 0, time.Now()
	for len(results) < len(sources) {
		for isFirst := true; startedCount < len(sources) && (isFirst || isComparison); isFirst, startedCount = false, startedCount+1 {
			result := &fetchResult{source: sources[startedCount]}
			f.goroutines.Go(func() {
				if result.err = f.callNode(ctx, result.source, protocol.RouteEntries, request, &result.page); result.err != nil {
					result.page = protocol.EntriesResponse{}
				}
				answers <- result
			})
		}
		select {
		case result := <-answers:
			if results = append(results, result); result.err == nil && !isComparison {
				return results
			}
		case <-time.After(f.getHedgeDelay()):
			// A paused source must not keep the others from being asked again.
			isLate := startedCount == len(sources) && len(results) > 0 && time.Since(start) > stallDuration
			if isLate || slices.ContainsFunc(results, hasEntries) {
				return results
			}
		}
	}
	return results
}

func hasEntries(result *fetchResult) bool { return len(result.page.Entries) > 0 }

// getHedgeDelay allows for the transfer of a full page.
func (f *follower) getHedgeDelay() time.Duration {
	if f.log.hasBacklog.Load() {
		return 5 * hedgeDelay
	}
	return hedgeDelay
}

func (f *follower) replayResult(result *fetchResult) error {
	page := &result.page
	invalid, err := f.log.replayPage(result)
	switch {
	case invalid != nil:
		f.step(func(core *audit.Core) { core.AddEvidence(&protocol.Evidence{InvalidEntry: invalid}) })
		err = fmt.Errorf("entry %d is invalid", invalid.Index)
	case errors.Is(err, directory.ErrOtherBranch):
		f.step(func(core *audit.Core) {
			core.AddProof(page.Checkpoint, &page.Proof)
			core.AdoptView(page.Checkpoint)
		})
	case errors.Is(err, directory.ErrWrongData):
	case err != nil:
		return err
	case len(page.Entries) > 0:
		f.rememberKey(page.Entries[0])
	case page.Checkpoint.Size > f.log.Size():
		f.step(func(core *audit.Core) { core.AdoptView(page.Checkpoint) })
	}
	if err != nil {
		f.node.Logger.Warn("log source is skipped", "url", result.source.URL, "error", err)
		f.skippedUntil[result.source] = time.Now().Add(penaltyDuration)
	}
	return nil
}

func (f *follower) rememberKey(encoded []byte) {
	var entry protocol.Entry
	if wire.Decode(encoded, &entry) == nil && entry.Write != nil {
		f.log.recentKey.Store(&entry.Write.Key)
	}
}
