package aggregator

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// violationTimeout is how long a view waits for the replay. It is less than the time after which a client reports the view itself.
const violationTimeout = 500 * time.Millisecond

var errNoEvidence = protocol.Errorf(protocol.CodeUnavailable, "this aggregator knows of no evidence against the log")

// handleViolation does not adopt view. One that it refuses comes again in its client's report, with the receipts.
func (i *intake) handleViolation(ctx context.Context, view *protocol.Checkpoint) (wire.Message, error) {
	state := i.cosigning.Load()
	if state.err != nil {
		return nil, state.err
	}
	if state.suspension != audit.SuspensionEvidence {
		return nil, errNoEvidence
	}
	if view.Size > i.log.Size() && !i.isBeyondReplay(view.Size) && i.identity.VerifyCheckpoint(*view) == nil {
		ctx, cancel := context.WithTimeout(ctx, violationTimeout)
		defer cancel()
		i.awaitedUntil.Store(int64(time.Since(i.startTime) + unknownViewTimeout))
		_, _ = i.log.size.Until(ctx, func(logSize uint64) bool { return logSize >= view.Size }) // After a timeout, the view is unknown.
	}
	if !audit.MaySignViolation(state.suspension, i.log, view.TreeHead) {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator's log does not contain the view of size %d", view.Size)
	}
	return new(state.membership.SignViolationNotice(view.TreeHead, state.membership.Member, i.node.Key)), nil
}
