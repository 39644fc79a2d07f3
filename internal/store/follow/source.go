// Package follow copies a log from its servers and from other holders: its entries, a listing
// of its records when the entries are gone, the hashes that a listing skips, and the values.
//
// No source is trusted. Every request has a timeout, every answer is verified before it
// counts, and a [Selector] chooses among the sources by their measured throughput.
package follow

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// pageTimeout allows for a value of the largest size at 1 MB/s.
	pageTimeout  = 20 * time.Second
	proofTimeout = 3 * time.Second
)

// Network reaches the holders of a log.
type Network struct {
	// Call sends one request.
	Call func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error
	// ListSources returns the servers and the other holders.
	ListSources func() (servers, peers []protocol.Endpoint)
	Logger      *slog.Logger
}

// SourceError is a failure of another node, after which a transfer tries again.
type SourceError struct{ Err error }

func (e SourceError) Error() string { return e.Err.Error() }
func (e SourceError) Unwrap() error { return e.Err }

// SourceErrorf returns a SourceError.
func SourceErrorf(format string, arguments ...any) error {
	return SourceError{fmt.Errorf(format, arguments...)}
}

// IsLocalFault reports whether err is a failure of this node's disk or data, which ends a transfer.
// Otherwise it is nil, the fault of a source, or a lookup of something that the source has named and the store cannot read now.
func IsLocalFault(err error) bool {
	return err != nil && !IsSourceError(err) && !directory.IsLookupMiss(err)
}

// IsSourceError reports whether err is the fault of another node.
func IsSourceError(err error) bool {
	_, isSource := errors.AsType[SourceError](err)
	return isSource || errors.Is(err, directory.ErrWrongData) || errors.Is(err, directory.ErrOtherBranch) || errors.Is(err, directory.ErrMissingValue)
}

// Source sends one request to a node that holds the log. Its answers are not verified.
type Source func(route string, request, response wire.Message) error

// NewSource returns the calls to endpoint. Each has a timeout, and fails with a SourceError.
func (n *Network) NewSource(ctx context.Context, endpoint protocol.Endpoint) Source {
	return func(route string, request, response wire.Message) error {
		return n.callWithTimeout(ctx, getTimeout(route), endpoint, route, request, response)
	}
}

func getTimeout(route string) time.Duration {
	if route == protocol.RouteProof {
		return proofTimeout
	}
	return pageTimeout
}

func (n *Network) callWithTimeout(ctx context.Context, timeout time.Duration, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := n.Call(ctx, endpoint, route, request, response); err != nil {
		return SourceError{err}
	}
	return nil
}

// VisitRecords passes each page of the node's records to visit. It fails after maxRecordCount records.
func (source Source) VisitRecords(withValues bool, maxRecordCount uint64, visit func(*protocol.RecordsResponse) error) error {
	var recordCount uint64
	return directory.VisitPages(func(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
		page := new(protocol.RecordsResponse)
		err := source(protocol.RouteRecords, request, page)
		if recordCount += uint64(len(page.Records)); recordCount > maxRecordCount {
			return nil, SourceErrorf("%w: it has more than %d", errTooManyRecords, maxRecordCount)
		}
		return page, err
	}, withValues, visit)
}

var (
	errTooManyRecords = errors.New("listing has too many records")
	errNoEntry        = errors.New("source has no entry")
)

// VisitEntries passes the pages from start to visit, with the number of their entries that are below end.
func (source Source) VisitEntries(start, end uint64, withValues bool, visit func(page *protocol.EntriesResponse, entryCount int) error) error {
	for start < end {
		var page protocol.EntriesResponse
		if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: start, WithValues: withValues}, &page); err != nil {
			return err
		} else if len(page.Entries) == 0 {
			return SourceErrorf("%w at index %d", errNoEntry, start)
		}
		entryCount := min(uint64(len(page.Entries)), end-start)
		if err := visit(&page, int(entryCount)); err != nil {
			return err
		}
		start += entryCount
	}
	return nil
}

// CallEach runs call for all endpoints at once, until successCount calls have succeeded. If fewer do, it returns a SourceError.
func (n *Network) CallEach(ctx context.Context, endpoints []protocol.Endpoint, successCount int, call func(Source) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var calls sync.WaitGroup
	var succeeded atomic.Int64
	problems := make([]error, len(endpoints))
	for index, endpoint := range endpoints {
		calls.Go(func() {
			if err := call(n.NewSource(ctx, endpoint)); err != nil {
				problems[index] = fmt.Errorf("%s: %s", endpoint.URL, err.Error())
			} else if succeeded.Add(1) == int64(successCount) {
				cancel()
			}
		})
	}
	if calls.Wait(); succeeded.Load() < int64(successCount) {
		return SourceError{errors.Join(fmt.Errorf("%d of %d nodes succeeded; expected %d", succeeded.Load(), len(endpoints), successCount), errors.Join(problems...))}
	}
	return nil
}

// IsPrefix reports whether head is a prefix of trusted, which is no smaller. Any source may give the proof.
func (n *Network) IsPrefix(ctx context.Context, head, trusted protocol.TreeHead) (bool, error) {
	if head.Size == trusted.Size {
		return head == trusted, nil
	}
	var isPrefix atomic.Bool
	err := n.CallEach(ctx, slices.Concat(n.ListSources()), 1, func(source Source) error {
		prefix, err := source.FetchPrefix(head.Size, trusted)
		if err == nil {
			isPrefix.Store(prefix == head)
		}
		return err
	})
	if err != nil {
		return false, fmt.Errorf("no node proves size %d under size %d: %w", head.Size, trusted.Size, err)
	}
	return isPrefix.Load(), nil
}

// CheckPrefix is IsPrefix with a SourceError in place of false.
func (n *Network) CheckPrefix(ctx context.Context, head, trusted protocol.TreeHead) error {
	isPrefix, err := n.IsPrefix(ctx, head, trusted)
	if err == nil && !isPrefix {
		return SourceErrorf("the heads of sizes %d and %d are on different branches", head.Size, trusted.Size)
	}
	return err
}

// FetchPrefix returns the proven head of the first size entries of trusted.
func (source Source) FetchPrefix(size uint64, trusted protocol.TreeHead) (prefix protocol.TreeHead, err error) {
	var response protocol.ProofResponse
	if err := source(protocol.RouteProof, &protocol.ProofRequest{Size: trusted.Size, Positions: []uint64{size}}, &response); err != nil {
		return prefix, err
	}
	proven, err := response.Proof.Verify(trusted)
	if err != nil {
		return prefix, err
	}
	prefix, found := proven.PrefixHead(size)
	if !found {
		return prefix, fmt.Errorf("proof has no cut at size %d", size)
	}
	return prefix, nil
}
