package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// progressWait is how long a query waits for its record, as on an aggregator.
	progressWait       = 3 * time.Second
	maxProgressWaiters = 12 << 10
	// pollBlocks is how many block intervals a poll waits for a new record.
	pollBlocks     = 2
	pollRetryDelay = 100 * time.Millisecond
)

// progressFeed shares one long poll of each aggregator among all clients.
type progressFeed struct {
	latest      wait.Value[*progressRecord]
	waiterCount atomic.Int64
}

// progressRecord is a final Progress record with its encoded proof.
type progressRecord struct {
	index   uint64
	saved   protocol.TreeHead
	encoded []byte
}

func (r *Relay) answerProgress(ctx context.Context, request *protocol.ProgressRequest) (wire.Message, error) {
	defer r.progress.waiterCount.Add(-1)
	if r.progress.waiterCount.Add(1) > maxProgressWaiters {
		return nil, errOverloaded
	}
	waitCtx, cancel := context.WithTimeout(ctx, progressWait)
	defer cancel()
	// After the timeout the answer is an older record.
	record, _ := r.progress.latest.Until(waitCtx, func(record *progressRecord) bool { return record != nil && record.index >= request.MinimumIndex })
	if record == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this relay has no final progress record yet")
	}
	var proof protocol.RangeProof
	if record.saved.Size > 0 {
		// Without positions the record stands alone.
		if proven, err := r.options.Prove(ctx, record.saved, request.Positions); err == nil {
			proof = proven
		} else if len(request.Positions) > 0 {
			return nil, err
		}
	}
	return protocol.Layout(func(c *wire.Codec) {
		c.Fixed(record.encoded)
		proof.Code(c)
	}), nil
}

// followProgress polls every member of group 0, because a faulty one can return each record late.
func (r *Relay) followProgress(ctx context.Context) {
	var polls sync.WaitGroup
	for member := range protocol.MaxGroupSize {
		polls.Go(func() {
			for ctx.Err() == nil {
				if group := r.configuration.Load().AggregatorGroups[0]; member >= len(group) || !r.pollProgress(ctx, group[member]) {
					_ = wait.Sleep(ctx, pollRetryDelay)
				}
			}
		})
	}
	polls.Wait()
}

// pollProgress reports whether aggregator has returned a record that was new at the start of the poll.
func (r *Relay) pollProgress(ctx context.Context, aggregator protocol.Endpoint) bool {
	var nextIndex uint64
	if latest := r.progress.latest.Load(); latest != nil {
		nextIndex = latest.index + 1
	}
	record := r.fetchProgress(ctx, aggregator, nextIndex)
	if record != nil {
		r.progress.latest.Update(func(latest **progressRecord) {
			if *latest == nil || (*latest).index < record.index {
				*latest = record
			}
		})
	}
	return record != nil
}

// fetchProgress returns a verified record with at least minimumIndex, or nil.
func (r *Relay) fetchProgress(ctx context.Context, aggregator protocol.Endpoint, minimumIndex uint64) *progressRecord {
	ctx, cancel := context.WithTimeout(ctx, max(pollBlocks*r.options.Genesis.Ledger.BlockInterval(), batchTimeout))
	defer cancel()
	var response protocol.ProgressResponse
	var record protocol.Record
	proof := &response.Record
	if r.callNode(ctx, aggregator, protocol.RouteProgress, wire.Encode(&protocol.ProgressRequest{MinimumIndex: minimumIndex}), &response) != nil ||
		proof.Index < minimumIndex || wire.Decode(proof.Record, &record) != nil || record.Log != r.log.ID || record.Progress == nil ||
		proof.Verify(r.options.Genesis, nil) != nil {
		return nil
	}
	return &progressRecord{proof.Index, record.Progress.Saved, wire.Encode(proof)}
}
