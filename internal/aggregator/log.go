package aggregator

import (
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// slowReplayDuration is the time after which replaying one page counts as this node's own lag.
const slowReplayDuration = 200 * time.Millisecond

// replayedLog is an audit.Log in a directory.Store.
type replayedLog struct {
	*directory.Store
	// hasBacklog says that the sources have more entries than this node has had time to take.
	hasBacklog atomic.Bool
	// replayStart is the start of the running Replay, or nil.
	replayStart atomic.Pointer[time.Time]
	// recentKey is a key that the log has written, for probes.
	recentKey atomic.Pointer[string]
	size      wait.Value[uint64]
}

// GetStatus implements audit.Log.
func (l *replayedLog) GetStatus() audit.LogStatus {
	status, start := l.Store.GetStatus(), l.replayStart.Load()
	isLagging := l.hasBacklog.Load() || (start != nil && time.Since(*start) > slowReplayDuration)
	return audit.LogStatus{Size: status.Head.Size, Checkpoint: status.Checkpoint, IsLagging: isLagging}
}

// Prove implements audit.Log.
func (l *replayedLog) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	response, err := l.AnswerProof(&protocol.ProofRequest{Size: size, Positions: positions}, protocol.Checkpoint{})
	if err != nil {
		return protocol.RangeProof{}, err
	}
	return response.Proof, nil
}

// ObserveWrite implements audit.Log.
func (l *replayedLog) ObserveWrite(key string, version uint64) (*protocol.Observation, error) {
	return l.Store.ObserveWrite(key, version, protocol.Checkpoint{})
}

// replayPage syncs before the entries become visible, because a confirmed view is stored nowhere else.
func (l *replayedLog) replayPage(page *protocol.EntriesResponse) (*protocol.InvalidEntry, error) {
	l.replayStart.Store(new(time.Now()))
	defer l.replayStart.Store(nil)
	defer func() { l.size.Store(l.Size()) }()
	return l.Replay(page, directory.Commit{Sync: true})
}
