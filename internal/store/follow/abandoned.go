package follow

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const branchCheckInterval = 500 * time.Millisecond

var errAbandoned = errors.New("the server has abandoned the last entries of this log")

// IsAbandoned reports whether a log must be replaced. isSaved says that its first size entries are those of the final saved log, which
// 2f+1 members hold. Otherwise its branch was never confirmed. A difference within the log's checkpoint is evidence instead.
func IsAbandoned(checkpointSize, size uint64, isSaved bool) bool {
	return !isSaved && checkpointSize < size
}

// watchBranch returns errAbandoned once the log is on a branch that restored voters have left.
func (f *Follower) watchBranch(ctx context.Context) error {
	var previous protocol.TreeHead
	return wait.Repeat(ctx, branchCheckInterval, func() error {
		stored, saved := f.store.GetStatus(), f.auditor.GetProgress().Saved
		isStalled, size := stored.Head == previous, min(stored.Head.Size, saved.Size)
		if previous = stored.Head; !isStalled || size <= stored.Checkpoint.Size {
			return nil
		}
		own, err := f.store.HeadAt(size)
		if err != nil {
			return nil //nolint:nilerr // A listing has left out these hashes.
		}
		if isSaved, err := f.network.IsPrefix(ctx, own, saved); err == nil && IsAbandoned(stored.Checkpoint.Size, size, isSaved) {
			f.network.Logger.Warn("the saved log is on another branch; replacing the log", "log_size", stored.Head.Size, "saved_size", saved.Size)
			return errAbandoned
		}
		return nil
	})
}
