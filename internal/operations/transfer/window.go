package transfer

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	// The values in flight have between minWindowBytes and maxWindowBytes, which is what one server admits.
	minWindowBytes = 2 << 20
	maxWindowBytes = 64 << 20
	// targetBatchDuration is far below the timeout of a write.
	targetBatchDuration = 2 * time.Second
)

// sendWindow adapts the bytes in flight to the link, on which too many batches would all time out together.
type sendWindow struct{ state wait.Value[windowState] }

// windowState has a window of minWindowBytes and extraBytes.
type windowState struct{ usedBytes, extraBytes int64 }

// acquireBytes has one caller at a time. A batch that exceeds the window is sent alone.
func (w *sendWindow) acquireBytes(ctx context.Context, byteCount int64) error {
	_, err := w.state.Until(ctx, func(state windowState) bool {
		return state.usedBytes == 0 || state.usedBytes+byteCount <= minWindowBytes+state.extraBytes
	})
	w.state.Update(func(state *windowState) { state.usedBytes += byteCount })
	return err
}

func (w *sendWindow) releaseBytes(byteCount int64) {
	w.state.Update(func(state *windowState) { state.usedBytes -= byteCount })
}

// recordWrite widens the window by the byteCount of a batch that was written in time, and otherwise narrows it.
func (w *sendWindow) recordWrite(byteCount int64, duration time.Duration) {
	if duration > targetBatchDuration {
		byteCount = -byteCount
	}
	w.state.Update(func(state *windowState) {
		state.extraBytes = min(max(0, state.extraBytes+byteCount), maxWindowBytes-minWindowBytes)
	})
}
