package follow

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// checkListing requires listing, with values, to load the provider's latest state.
func (p *provider) checkListing(listing Listing) {
	p.t.Helper()
	listing.Log, listing.Store, listing.WithValues = p.log, newProvider(p.t).store, true
	listing.VerifyHead = func(ctx context.Context, head protocol.TreeHead) error {
		return listing.CheckPrefix(ctx, head, p.checkpoint.Load().TreeHead)
	}
	testutil.RequireNoError(p.t, listing.Load(p.t.Context()))
	if loaded, expected := listing.Store.GetStatus(), p.store.GetStatus(); loaded.Head != expected.Head || loaded.StateRoot != expected.StateRoot {
		p.t.Errorf("the loaded status is %+v; expected the head and state root of %+v", loaded, expected)
	}
}

// newPruningServer returns a server that appends entries after its first page of records. It
// holds the second page until those entries are fetched, or until its timeout, and then prunes them.
func (p *provider) newPruningServer() answerFunction {
	var hasServedEntries, hasCaughtUp wait.Value[bool]
	return func(ctx context.Context, request wire.Message) (wire.Message, error) {
		answer, err := p.answerRequest(ctx, request)
		switch request := request.(type) {
		case *protocol.EntriesRequest:
			hasServedEntries.Store(true)
		case *protocol.ProofRequest: // The next catch-up shows that the previous one has ended.
			hasCaughtUp.Store(hasServedEntries.Load())
		case *protocol.RecordsRequest:
			if !request.After.IsZero() {
				_, err = hasCaughtUp.Until(ctx, func(isDone bool) bool { return isDone })
				p.saveAndPrune()
				return new(protocol.RecordsResponse), err
			}
			p.appendBatch(p.makeWrite("key0", 64), p.makeWrite("late", 64))
		}
		return answer, err
	}
}

func TestListingOutlastsTheRetention(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(20)
	p.checkListing(Listing{Network: newNetwork(p.newPruningServer())})
}

func TestListingFailsIfAConcurrentlyLoadedEntryIsRefused(t *testing.T) {
	t.Parallel()
	p, errRefused := newProvider(t), errors.New("the write is refused")
	p.appendWrites(20)
	listing := Listing{
		Network: newNetwork(p.newPruningServer()), Log: p.log, Store: newProvider(t).store, WithValues: true,
		VerifyHead: func(context.Context, protocol.TreeHead) error { return nil },
		CheckWrites: func(writes []*protocol.Write) error {
			if slices.ContainsFunc(writes, func(write *protocol.Write) bool { return write.Key == "late" }) {
				return errRefused
			}
			return nil
		},
	}
	if err := listing.Load(t.Context()); !errors.Is(err, errRefused) {
		t.Errorf("Load returned %v; expected %v", err, errRefused)
	}
}

// The records of each round time out after a concurrent load of entries. The last round then loads them alone.
func TestListingSucceedsIfEntriesTakeMostOfItsLink(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(20)
	var attemptCount atomic.Int64
	var hasServedEntries, hasCaughtUp wait.Value[bool]
	p.checkListing(Listing{Network: newNetwork(func(ctx context.Context, request wire.Message) (wire.Message, error) {
		switch request.(type) {
		case *protocol.EntriesRequest:
			hasServedEntries.Store(true)
		case *protocol.ProofRequest:
			hasCaughtUp.Store(hasServedEntries.Load())
		case *protocol.RecordsRequest:
			if attemptCount.Add(1) <= maxListingRelaxations+1 {
				hasServedEntries.Store(false)
				hasCaughtUp.Store(false)
				p.appendWrites(1)
				_, err := hasCaughtUp.Until(ctx, func(isDone bool) bool { return isDone })
				return nil, errors.Join(err, context.DeadlineExceeded)
			}
		}
		return p.answerRequest(ctx, request)
	})})
}

func TestListingOfAnAggregatorNeedsNoPrunedEntries(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(10)
	initialSize := p.store.Size()
	p.appendWrites(10)
	p.saveAndPrune()
	p.appendWrites(10)
	p.checkListing(Listing{
		Network: newNetwork(refuseRequest, p.answerRequest), MinimumSize: initialSize,
	})
}
