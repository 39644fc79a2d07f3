package ledger

import (
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
)

// minStallDuration applies to ledgers with shorter epochs.
const minStallDuration = 10 * time.Second

// readiness reports a validator that has caught up as ready, unless it has finalized no block for an epoch.
type readiness struct {
	isReady      bool
	finalHeight  uint64
	progressTime time.Time
}

func (r *readiness) recordFinalHeight(shell *node.Node, height uint64) {
	if height != r.finalHeight || r.progressTime.IsZero() {
		r.finalHeight, r.progressTime = height, time.Now()
	}
	parameters := &shell.Genesis.Ledger
	stallDuration := max(minStallDuration, time.Duration(parameters.EpochBlocks)*parameters.BlockInterval())
	isReady := time.Since(r.progressTime) < stallDuration
	if isReady == r.isReady {
		return
	}
	if r.isReady = isReady; isReady {
		shell.Logger.Info("caught up", "final_height", height)
		shell.SetReady()
	} else {
		shell.Logger.Warn("finality has stalled on this validator", "final_height", height)
		shell.SetNotReady(fmt.Sprintf("no block after height %d has become final for over %s", height, stallDuration))
	}
}
