package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// MaxUnsavedRecords is how many more records than trusted entries a listing may have.
	MaxUnsavedRecords = 1 << 22
	// A source may keep a listing waiting for listingGrace, and one more second for each listingBytesPerSecond that it sends.
	listingGrace          = 3 * time.Second
	listingBytesPerSecond = 4 << 20
	// maxListingRelaxations is how often the bounds may be relaxed, each time by listingRelaxationFactor.
	maxListingRelaxations   = 3
	listingRelaxationFactor = 4
	// catchUpInterval is the delay between loads of the new entries during a listing, which may outlast their retention.
	catchUpInterval = 500 * time.Millisecond
)

// errSharedLink marks a timeout of the records that the concurrent load of entries may have caused.
var errSharedLink = errors.New("new entries shared the link")

// Listing replaces the content of a store with the records of another node. Writes may continue meanwhile.
type Listing struct {
	*Network
	Log        *protocol.Log
	Store      *directory.Store
	WithValues bool
	// MinimumSize is a trusted log size that the loaded state must reach.
	MinimumSize uint64
	// IsInitialState loads the state of a successor log before its first entry.
	IsInitialState bool
	// IsAtMinimumSize loads the state at exactly MinimumSize, which nodes provide only for the saved head. The peers come first, because they keep it for longer.
	IsAtMinimumSize bool
	// VerifyHead returns nil once the entries under head are known to be valid, or fails after a timeout.
	VerifyHead func(ctx context.Context, head protocol.TreeHead) error
	// CheckWrites, if set, may refuse each page of records or entries. It runs while the page is stored.
	CheckWrites func(writes []*protocol.Write) error
	// OnRecords, if set, receives the number of records that the current source has listed.
	OnRecords func(recordCount int64)
	// BeforeReplace, if set, runs just before the content of Store is replaced.
	BeforeReplace func() error
}

// Load tries the servers and then the peers. It abandons a source that is slow or lists too many records,
// and relaxes those bounds only if no source meets them. If all sources fail, the error is a SourceError.
func (l *Listing) Load(ctx context.Context) error {
	servers, peers := l.ListSources()
	endpoints := slices.Concat(servers, peers)
	rand.Shuffle(len(servers), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	if l.IsAtMinimumSize {
		endpoints = slices.Concat(peers, endpoints[:len(servers)])
	}
	var problems error
	for round, slack := 0, 1; round <= maxListingRelaxations; round, slack = round+1, slack*listingRelaxationFactor {
		var abandoned []protocol.Endpoint
		for _, endpoint := range endpoints {
			err := l.loadFrom(ctx, endpoint, slack, !l.IsAtMinimumSize)
			if round == maxListingRelaxations && errors.Is(err, errSharedLink) {
				err = l.loadFrom(ctx, endpoint, slack, false)
			}
			if err == nil {
				l.Logger.Info("loaded the directory from a listing", "url", endpoint.URL, "log_size", l.Store.Size())
			}
			if !IsSourceError(err) || ctx.Err() != nil {
				return err
			}
			if errors.Is(err, context.DeadlineExceeded) || (errors.Is(err, errTooManyRecords) && l.Log.Generation > 0) {
				abandoned = append(abandoned, endpoint)
			}
			problems = errors.Join(problems, fmt.Errorf("%s: %w", endpoint.URL, err))
		}
		endpoints = abandoned
	}
	return SourceErrorf("no node gave a complete, verified listing:\n%w", problems)
}

// newPacedSource returns a source whose calls share one time budget, which grows with the bytes that they return.
func (l *Listing) newPacedSource(ctx context.Context, endpoint protocol.Endpoint, slack int) Source {
	budget := min(time.Duration(slack)*listingGrace, pageTimeout)
	return func(route string, request, response wire.Message) error {
		start := time.Now()
		if records, isRecords := request.(*protocol.RecordsRequest); isRecords && l.IsAtMinimumSize {
			route, request = protocol.RouteRecordsAt, &protocol.RecordsAtRequest{Size: l.MinimumSize, RecordsRequest: *records}
		}
		callCtx, cancel := transport.WithProgressTimeout(ctx, min(budget, getTimeout(route)), listingBytesPerSecond/slack)
		defer cancel()
		if err := l.Call(callCtx, endpoint, route, request, response); err != nil {
			return SourceError{cmp.Or(context.Cause(callCtx), err)}
		}
		budget += time.Duration(slack*l.countListedBytes(response))*time.Second/listingBytesPerSecond - time.Since(start)
		if budget <= 0 {
			return SourceErrorf("throughput is below %d bytes per second: %w", listingBytesPerSecond/slack, context.DeadlineExceeded)
		}
		return nil
	}
}

// countListedBytes returns the size of the records or entries in response. The values count only if the listing needs them.
func (l *Listing) countListedBytes(response wire.Message) (byteCount int) {
	const recordBytes = 200
	var valueBytes int
	switch page := response.(type) {
	case *protocol.RecordsResponse:
		for index := range page.Records {
			byteCount, valueBytes = byteCount+recordBytes, valueBytes+len(page.Records[index].Value)
		}
	case *protocol.EntriesResponse:
		byteCount = recordBytes * len(page.Entries)
		for _, value := range page.Values {
			valueBytes += len(value)
		}
	}
	if l.WithValues {
		byteCount += valueBytes
	}
	return byteCount
}

// loadFrom takes the records and the entries that are appended meanwhile, and
// verifies the result against the state root of the last of those. slack multiplies the bounds.
// Unless isConcurrent is set, the entries follow the records.
func (l *Listing) loadFrom(ctx context.Context, endpoint protocol.Endpoint, slack int, isConcurrent bool) error {
	loader, err := l.Store.NewLoader()
	if err != nil {
		return err
	}
	defer loader.Close()
	shared := &sharedLoader{Loader: loader}
	source := l.newPacedSource(ctx, endpoint, slack)
	if l.IsInitialState {
		if err := l.loadRecords(shared, source, slack); err != nil {
			return err
		}
		return loader.FinishInitialState(nil)
	}
	before, err := l.fetchCheckpoint(source)
	if err != nil {
		return err
	}
	start := before.Size
	if l.IsAtMinimumSize {
		start = l.MinimumSize
	}
	followCtx, stopFollowing := context.WithCancel(ctx)
	followedSize := make(chan uint64, 1)
	if isConcurrent {
		go func() { followedSize <- l.followEntries(followCtx, shared, endpoint, start) }()
	} else {
		followedSize <- start
	}
	err = l.loadRecords(shared, source, slack)
	stopFollowing()
	size := <-followedSize
	if size > start && errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w; %w", err, errSharedLink)
	}
	if err = cmp.Or(shared.err, err); err == nil && !l.IsAtMinimumSize {
		size, err = l.loadEntries(shared, source, start, size)
	}
	if err != nil {
		return err
	}
	last, err := fetchLastEntry(source, size)
	if err != nil {
		return err
	}
	if err := l.VerifyHead(ctx, last.End); err != nil {
		return SourceErrorf("its head of size %d is not on the saved log: %s", last.End.Size, err.Error())
	}
	if l.BeforeReplace != nil {
		if err := l.BeforeReplace(); err != nil {
			return err
		}
	}
	return loader.Finish(directory.Anchor{Checkpoint: last.Checkpoint, Size: last.End.Size, LastEntry: last.Entries[0], Proof: last.Proof}, nil)
}

func (l *Listing) fetchCheckpoint(source Source) (protocol.Checkpoint, error) {
	var response protocol.ProofResponse
	if err := source(protocol.RouteProof, &protocol.ProofRequest{}, &response); err != nil {
		return response.Checkpoint, err
	}
	if err := l.Log.VerifyCheckpoint(response.Checkpoint); err != nil {
		return response.Checkpoint, SourceError{err}
	}
	if size, expected := response.Checkpoint.Size, max(1, l.MinimumSize); size < expected {
		return response.Checkpoint, SourceErrorf("its log has size %d; expected at least the saved size %d", size, expected)
	}
	return response.Checkpoint, nil
}

func (l *Listing) loadRecords(loader *sharedLoader, source Source, slack int) error {
	maxRecordCount, recordCount := l.MinimumSize+MaxUnsavedRecords, int64(0)
	if l.Log.Generation > 0 {
		maxRecordCount *= uint64(slack * slack) // The initial records have no entries.
	}
	return source.VisitRecords(l.WithValues, maxRecordCount, func(page *protocol.RecordsResponse) error {
		if recordCount += int64(len(page.Records)); l.OnRecords != nil {
			l.OnRecords(recordCount)
		}
		writes := make([]*protocol.Write, len(page.Records))
		for index := range writes {
			writes[index] = &page.Records[index].Write
		}
		return l.storeChecked(loader, writes, func() error { return loader.AddRecords(page) })
	})
}

// followEntries loads new entries from start until ctx ends, and returns the size that it has reached.
func (l *Listing) followEntries(ctx context.Context, loader *sharedLoader, endpoint protocol.Endpoint, start uint64) uint64 {
	size := start
	for wait.Sleep(ctx, catchUpInterval) == nil {
		size, _ = l.loadEntries(loader, l.NewSource(ctx, endpoint), start, size) // A failed request is repeated, and loader keeps any other error.
	}
	return size
}

// loadEntries loads the entries from size up to the source's latest checkpoint, or up to the end of its log,
// and returns the new size, also with an error. start is the index of the listing's first entry.
func (l *Listing) loadEntries(loader *sharedLoader, source Source, start, size uint64) (uint64, error) {
	checkpoint, err := l.fetchCheckpoint(source)
	if err != nil {
		return size, err
	}
	if checkpoint.Size > start+maxReplayedBacklog {
		return size, SourceErrorf("its log grew by %d entries during the listing; the limit is %d", checkpoint.Size-start, maxReplayedBacklog)
	}
	err = source.VisitEntries(size, checkpoint.Size, l.WithValues, func(page *protocol.EntriesResponse, entryCount int) error {
		size += uint64(entryCount)
		writes := slices.DeleteFunc(DecodeWrites(page.Entries[:entryCount]), func(write *protocol.Write) bool { return write == nil })
		return l.storeChecked(loader, writes, func() error { return loader.AddEntries(page, entryCount) })
	})
	if err != nil && (size == 0 || !errors.Is(err, errNoEntry)) {
		return size, err
	}
	return size, nil
}

// fetchLastEntry returns the entry at index size-1, with its proof.
func fetchLastEntry(source Source, size uint64) (*Page, error) {
	var response protocol.EntriesResponse
	if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: size - 1}, &response); err != nil {
		return nil, err
	} else if len(response.Entries) == 0 {
		return nil, SourceErrorf("%w at index %d", errNoEntry, size-1)
	}
	last, err := NewPage(size-1, response)
	if err == nil {
		last, err = last.Slice(size-1, size)
	}
	if err != nil {
		return nil, SourceError{err}
	}
	return last, nil
}

// sharedLoader serializes the concurrent loads of records and entries.
type sharedLoader struct {
	*directory.Loader
	mutex sync.Mutex
	// err is the first error of storeChecked, after which the content is unusable.
	err error
}

// storeChecked runs store and CheckWrites in parallel.
func (l *Listing) storeChecked(loader *sharedLoader, writes []*protocol.Write, store func() error) (err error) {
	loader.mutex.Lock()
	defer loader.mutex.Unlock()
	if loader.err != nil {
		return loader.err
	}
	defer func() { loader.err = err }()
	if l.CheckWrites == nil {
		return store()
	}
	checked := make(chan error, 1)
	go func() { checked <- l.CheckWrites(writes) }()
	err = store()
	if refusal := <-checked; refusal != nil {
		return SourceError{refusal}
	}
	return err
}
