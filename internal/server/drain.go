package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
)

// drainTimeout bounds the hand-over and the unanswered requests of a planned stop.
const drainTimeout = time.Second

// drain hands over the lead, refuses new requests, and returns once the admitted ones are answered or ctx ends.
func (r *replica) drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.drainTimeout)
	defer cancel()
	// The interval before the second idle check lets the last responses leave their sockets.
	for idleCount := 0; idleCount < 2 && ctx.Err() == nil; _ = wait.Sleep(ctx, sequencing.TimerInterval) {
		if idleCount++; r.cluster.Resign() || r.pendingKeys.GetTotal()+r.pendingWriteBytes.GetTotal()+r.heldTickCount.Load() > 0 {
			idleCount = 0
		}
	}
}
