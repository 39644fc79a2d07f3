package aggregator

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	progressTimeout    = 3 * time.Second
	maxProgressWaiters = 12 << 10
)

// progress is the latest final Progress record with its proof, encoded once for all waiters.
type progress struct {
	index         uint64
	saved         protocol.TreeHead
	encodedRecord []byte
}

// publishProgress fetches the proof of each latest record once.
func (a *aggregator) publishProgress(latestIndex *wait.Value[*uint64]) {
	const retryDelay = 50 * time.Millisecond
	for nextIndex := uint64(0); ; {
		index, err := latestIndex.Until(a.ctx, func(index *uint64) bool { return index != nil && *index >= nextIndex })
		if err != nil {
			return
		}
		var record protocol.Record
		proof, err := a.ledger.GetRecordProof(a.ctx, *index)
		if err == nil && wire.Decode(proof.Record, &record) == nil && record.Progress != nil {
			a.progress.Store(&progress{index: *index, saved: record.Progress.Saved, encodedRecord: wire.Encode(proof)})
			nextIndex = *index + 1
		} else if !a.sleep(retryDelay) {
			return
		}
	}
}

// handleProgress answers with a protocol.ProgressResponse. Without positions,
// the proof is left empty if this node cannot give it: the record stands alone.
func (a *aggregator) handleProgress(ctx context.Context, request *protocol.ProgressRequest) (wire.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	latest, _ := a.progress.Until(ctx, func(latest *progress) bool { return latest != nil && latest.index >= request.MinimumIndex }) // after the timeout, an older record
	if latest == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "the log has no final progress record yet")
	}
	var proof protocol.RangeProof
	if head, err := a.log.HeadAt(latest.saved.Size); err == nil && head == latest.saved {
		if err = a.log.RetryWithHashes(context.WithoutCancel(ctx), func() (err error) {
			proof, err = protocol.ProveRanges(protocol.NormalizeCuts(head.Size, request.Positions...), a.log.ReadNode)
			return err
		}); err != nil {
			return nil, err
		}
	} else if len(request.Positions) > 0 && latest.saved.Size > 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator has not replayed the saved log of size %d", latest.saved.Size)
	}
	return protocol.Layout(func(c *wire.Codec) {
		c.Fixed(latest.encodedRecord)
		proof.Code(c)
	}), nil
}
