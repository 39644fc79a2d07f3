package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// throughputLimit abandons a source that has fallen timeout behind minBytesPerSecond.
type throughputLimit struct {
	timeout           time.Duration
	minBytesPerSecond int
}

// failoverRounds lower the limit only after every source has missed it, so a slow source cannot displace a fast one.
var failoverRounds = []throughputLimit{
	{3 * time.Second, 4 << 20}, {3 * time.Second, 1 << 20}, {5 * time.Second, 256 << 10}, {10 * time.Second, 64 << 10}, {20 * time.Second, 16 << 10},
}

// failoverBackoff, times the index of a round, precedes that round.
const failoverBackoff = 250 * time.Millisecond

// Failover runs a download against one source at a time, so that no two responses share a slow link.
type Failover struct {
	*follow.Network
	// HasAlternative gives up after a round in which most of the aggregators that did not fail have lacked the data.
	HasAlternative bool
}

// IncompleteError means that no source completed a download.
type IncompleteError struct {
	// Answered lists the sources that are known to lack the rest. The others were unreachable, overloaded or too slow.
	Answered []protocol.Endpoint
	problems error
}

func (e *IncompleteError) Error() string { return fmt.Sprint(e.problems) }

// Run passes the aggregators and then the servers to download, which continues where its last call stopped,
// until it returns nil or a local fault. If every call returns the fault of its source, the error is an *IncompleteError.
func (f Failover) Run(ctx context.Context, download func(*PacedSource) error) error {
	servers, aggregators := f.ListSources()
	endpoints := slices.Concat(aggregators, servers)
	problems := make([]error, len(endpoints))
	for round, limit := range failoverRounds {
		if err := wait.Sleep(ctx, time.Duration(round)*failoverBackoff); err != nil {
			return err
		}
		for index, endpoint := range endpoints {
			if IsAnswer(problems[index]) {
				continue
			}
			problems[index] = download(f.newPacedSource(ctx, endpoint, limit))
			if !follow.IsSourceError(problems[index]) || ctx.Err() != nil {
				return cmp.Or(context.Cause(ctx), problems[index])
			}
		}
		aggregatorProblems := problems[:len(aggregators)]
		if countErrors(problems, IsAnswer) == len(problems) || (f.HasAlternative && countErrors(aggregatorProblems, IsAnswer) > countErrors(aggregatorProblems, isTimeout)) {
			break
		}
	}
	incomplete := new(IncompleteError)
	for index, endpoint := range endpoints {
		if incomplete.problems = errors.Join(incomplete.problems, fmt.Errorf("%s: %w", endpoint.URL, problems[index])); IsAnswer(problems[index]) {
			incomplete.Answered = append(incomplete.Answered, endpoint)
		}
	}
	return follow.SourceError{Err: incomplete}
}

func isTimeout(err error) bool { return errors.Is(err, context.DeadlineExceeded) }

// IsAnswer reports whether err, the fault of a source, shows that the source lacks the requested data.
// Only the node's own answer does: a page without the data, or a refusal that concerns the data.
func IsAnswer(err error) bool {
	if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal {
		return !transport.MayBeFromProxy(err) && slices.Contains([]protocol.ErrorCode{protocol.CodeNotFound, protocol.CodePruned, protocol.CodeInternal}, refusal.Code)
	}
	return err != nil && !isTimeout(err)
}

func countErrors(problems []error, matches func(error) bool) int {
	return len(problems) - len(slices.DeleteFunc(slices.Clone(problems), matches))
}

// PacedSource is a source whose calls share one time budget, which only verified data refills.
type PacedSource struct {
	follow.Source
	limit  throughputLimit
	budget time.Duration
}

func (f Failover) newPacedSource(ctx context.Context, endpoint protocol.Endpoint, limit throughputLimit) *PacedSource {
	s := &PacedSource{limit: limit, budget: limit.timeout}
	s.Source = func(route string, request, response wire.Message) error {
		if s.budget <= 0 {
			return follow.SourceErrorf("throughput is below %d bytes per second: %w", limit.minBytesPerSecond, context.DeadlineExceeded)
		}
		callCtx, cancel := transport.WithProgressTimeout(ctx, s.budget, limit.minBytesPerSecond)
		defer cancel()
		defer func(start time.Time) { s.budget -= time.Since(start) }(time.Now())
		if err := f.Call(callCtx, endpoint, route, request, response); err != nil {
			return follow.SourceError{Err: cmp.Or(context.Cause(callCtx), err)}
		}
		return nil
	}
	return s
}

// ConcernsFirstValue reports whether err, the refusal of a page, may concern only its first value, so that the node may have later ones.
// A server answers CodeUnavailable for a lost value too, so a request for the empty end of the listing shows whether it still serves.
func (s *PacedSource) ConcernsFirstValue(err error) bool {
	return !isTimeout(err) && !protocol.HasCode(err, protocol.CodeOverloaded) &&
		s.Source(protocol.RouteRecords, &protocol.RecordsRequest{After: follow.DecrementHash(protocol.Hash{})}, new(protocol.RecordsResponse)) == nil
}

// RequestCreditBytes is the progress that counts for an answer without data. It pays for the round trip.
const RequestCreditBytes = 16 << 10

// AddProgress extends the time budget for byteCount verified bytes.
func (s *PacedSource) AddProgress(byteCount int) {
	s.budget = min(s.limit.timeout, s.budget+time.Duration(byteCount)*time.Second/time.Duration(s.limit.minBytesPerSecond))
}

// AddPage is AddProgress for the entries and values of page.
func (s *PacedSource) AddPage(page *follow.Page) {
	byteCount, _ := follow.MeasurePage(page.Start.Size, &page.EntriesResponse, len(page.Entries))
	s.AddProgress(byteCount)
}
