package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// receivedPage is an unverified page of entries.
type receivedPage struct {
	start    uint64
	response api.Page
	// decoded is set by decodeEntries, and waitForCheck if that has started to check the signatures.
	decoded      *directory.DecodedPage
	waitForCheck func()
	// err is the failure of the request.
	err error
	// pushedBytes is the size of a page in a pageQueue.
	pushedBytes int
	// requestTime is zero for a pushed page, and isAnonymous says that PushAnonymous has taken it.
	requestTime time.Time
	isAnonymous bool
}

// fetchPage asks for the inline values if this node needs values, and for the larger ones too with withAllValues.
func (f *Follower) fetchPage(source Source, start uint64, withAllValues bool) *receivedPage {
	page, request := &receivedPage{start: start, requestTime: time.Now()}, protocol.EntriesRequest{Start: start, WithValues: withAllValues, WithInlineValues: f.auditor.GetProgress().NeedsValues}
	page.err = source(protocol.RouteEntries, &api.PageRequest{EntriesRequest: request, AcceptsProposal: true}, &page.response)
	page.response.Values = page.response.Values[:min(len(page.response.Values), len(page.response.Entries))]
	for offset, value := range page.response.Values {
		if len(value) <= api.MaxCertificateBytes {
			continue
		}
		if write := DecodeWrites(page.response.Entries[offset : offset+1])[0]; write == nil || write.ValueHash != protocol.HashBytes(value) {
			page.response.Values[offset] = nil // Padding must not count as throughput.
		}
	}
	return page
}

func (p *receivedPage) decodeEntries(log *protocol.Log) {
	p.decoded = directory.DecodePage(log, &p.response)
	p.waitForCheck = p.decoded.StartSignatureCheck(log, p.start)
}

func (p *receivedPage) getEnd() uint64 { return p.start + uint64(len(p.response.Entries)) }

func (p *receivedPage) measure() (byteCount int, isFull bool) {
	return measureEntries(p.start, &p.response.EntriesResponse, len(p.response.Entries), p.response.GetProposal().Head.Size)
}

func (f *Follower) getEntryDemand() Demand {
	if f.GetStreamLoad() >= maxJoinedEntries && f.takenEnd.Load() > f.store.Size() {
		return DemandNone // The replay limits the stream, and would check the fetched entries twice.
	}
	progress, last := f.auditor.GetProgress(), f.lastPush.Load()
	if progress.IsAwaited && (last == nil || time.Since(last.time) > 2*selectionInterval) {
		return DemandAwaited
	}
	if progress.IsBehind || f.store.Size() < progress.CommittedSize {
		return DemandMissing
	}
	if f.isStreamActive() && !f.hasPushGap() {
		return DemandNone
	}
	return DemandPoll
}

func (f *Follower) fetchEntries(_ context.Context, attempt *Attempt) error {
	page := f.fetchPage(attempt.Source, f.store.Size(), false)
	err := f.replayPage(page)
	if errors.Is(err, directory.ErrMissingValue) { // A large value has no certificate that this node accepts.
		page = f.fetchPage(attempt.Source, f.store.Size(), true)
		err = f.replayPage(page)
	}
	if errors.Is(err, errFenced) {
		return nil // It is no fault of the source, and the next attempt asks again.
	}
	if err != nil || !attempt.Report(page.measure()) {
		return err
	}
	return f.replayBacklog(attempt)
}

// replayBacklog overlaps three steps: while it applies one page, it checks the signatures of the next and fetches the one after that.
func (f *Follower) replayBacklog(attempt *Attempt) error {
	var stages sync.WaitGroup
	fetched, decoded, done := make(chan *receivedPage), make(chan *receivedPage), make(chan struct{})
	defer stages.Wait()
	defer attempt.cancel()
	defer close(done)
	send := func(pages chan<- *receivedPage, page *receivedPage) bool {
		select {
		case pages <- page:
			return true
		case <-done:
			return false
		}
	}
	stages.Go(func() {
		defer close(fetched)
		for start := f.store.Size(); ; {
			page := f.fetchPage(attempt.Source, start, false)
			if _, isFull := page.measure(); !send(fetched, page) || page.err != nil || !isFull {
				return
			}
			start = max(page.getEnd(), f.store.Size())
		}
	})
	stages.Go(func() {
		defer close(decoded)
		for page := range fetched {
			if page.decodeEntries(f.log); !send(decoded, page) {
				return
			}
		}
	})
	for page := range decoded {
		if err := f.replayPage(page); errors.Is(err, directory.ErrMissingValue) {
			return nil // The next attempt asks for that value.
		} else if err != nil || !attempt.Report(page.measure()) {
			return err
		}
	}
	return nil
}

// replayPage appends the part of page that is beyond the log, and gives the auditor whatever does not match the log.
func (f *Follower) replayPage(page *receivedPage) error {
	if page.err != nil {
		return page.err
	}
	if page.waitForCheck != nil {
		defer page.waitForCheck() // Otherwise the checks of refused pages would accumulate.
	}
	response, invalid, err := f.appendPage(page)
	f.publishSize()
	switch {
	case invalid != nil:
		f.auditor.OnInvalidEntry(invalid)
		return SourceErrorf("entry %d is invalid", invalid.Index)
	case errors.Is(err, directory.ErrOtherBranch) && response.Proposal == nil:
		f.auditor.OnUnmatchedCheckpoint(response.Checkpoint, &response.Proof)
	case errors.Is(err, directory.ErrOtherBranch) && response.Checkpoint.Size > 0, // A conflict with a proposal proves nothing.
		err == nil && len(page.response.Entries) == 0 && response.Checkpoint.Size > f.store.Size():
		f.auditor.OnUnmatchedCheckpoint(response.Checkpoint, nil)
	case err == nil:
		return f.addCheckpoint(response.Checkpoint)
	}
	return err
}

// addCheckpoint stores an unverified checkpoint that the log contains, and gives the auditor one that conflicts.
func (f *Follower) addCheckpoint(checkpoint protocol.Checkpoint) error {
	previous := f.store.GetStatus().Checkpoint
	err := f.store.AddCheckpoint(checkpoint)
	if errors.Is(err, directory.ErrOtherBranch) {
		f.auditor.OnUnmatchedCheckpoint(checkpoint, nil)
	} else if f.store.GetStatus().Checkpoint != previous {
		f.auditor.OnGrowth()
	}
	return err
}

// appendPage syncs before the entries become visible, because a matched view is stored nowhere else.
// It returns the response that it compared with the log.
func (f *Follower) appendPage(page *receivedPage) (response *api.Page, invalid *protocol.InvalidEntry, err error) {
	if err := page.response.VerifySignature(f.log); err != nil {
		return nil, nil, SourceError{err}
	}
	f.replayMutex.Lock()
	defer f.replayMutex.Unlock()
	if f.isFenced(page) {
		return nil, nil, errFenced
	}
	response, decoded := &page.response, page.decoded
	if size := f.store.Size(); page.start < size {
		if response, err = f.trimPage(page, size); err != nil || (len(response.Entries) == 0 && response.GetProposal().Head.Size > size) {
			return response, nil, err
		}
		if decoded != nil {
			decoded = decoded.Trim(f.log, response)
		}
	}
	if decoded == nil {
		invalid, err = f.store.ReplayPage(response, directory.Commit{Sync: true})
	} else {
		invalid, err = f.store.ReplayDecoded(decoded, directory.Commit{Sync: true})
	}
	return response, invalid, err
}

// trimPage verifies page and returns it without the entries below size, which the log already has.
func (f *Follower) trimPage(page *receivedPage, size uint64) (*api.Page, error) {
	empty := new(page.response)
	empty.Entries, empty.Values = nil, nil
	if len(page.response.Entries) == 0 {
		return empty, nil
	}
	proven, err := NewProposedPage(page.start, page.response)
	if err != nil {
		return nil, SourceError{err}
	}
	if proven.End.Size > size {
		if proven, err = proven.Slice(size, proven.End.Size); err != nil {
			return nil, SourceError{err}
		}
		return &proven.Page, nil
	}
	local, err := f.store.HeadAt(proven.End.Size)
	if protocol.HasCode(err, protocol.CodePruned) {
		return nil, SourceErrorf("page ends at size %d, below the log hashes of this node", proven.End.Size)
	} else if err == nil && local != proven.End {
		err = fmt.Errorf("%w: its root at size %d is %s; the local root is %s", directory.ErrOtherBranch, local.Size, proven.End.Root, local.Root)
	}
	return empty, err
}
