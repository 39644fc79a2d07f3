package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
)

// unusedPinTimeout exceeds the time for which a submission of the largest value is repeated.
const unusedPinTimeout = 30 * time.Second

// expirePins deletes the values of refused and lost writes. Only the log's growth can safely end a pin, so it adds ticks to a quiet log.
func (r *replica) expirePins(ctx context.Context) error {
	var sweepTime, unpinnedTime time.Time
	var hasUnusedPins bool
	sweepSize, previousSize := r.store.Size(), r.store.Size()
	return wait.Repeat(ctx, sequencing.TimerInterval, func() error {
		size := r.store.Size()
		if time.Since(sweepTime) >= time.Second {
			r.store.AdaptPinLifetime(size - min(size, sweepSize))
			if err := r.store.DeleteExpiredPins(); err != nil {
				return err
			}
			if sweepTime, sweepSize = time.Now(), size; !r.store.HasPins() || unpinnedTime.IsZero() {
				unpinnedTime = sweepTime
			}
			hasUnusedPins = sweepTime.Sub(unpinnedTime) > min(unusedPinTimeout, r.config.Retention)
		}
		if hasUnusedPins && size <= previousSize+1 && r.sequencer.checkServing() == nil && r.ledger.checkRetirement(true) == nil {
			r.submit(requestGroup{}, new(sequencing.Submission))
			r.node.FlushPeers()
		}
		previousSize = size
		return nil
	})
}
