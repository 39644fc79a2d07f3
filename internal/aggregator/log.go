package aggregator

import (
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// slowReplayDuration is the time after which replaying one page counts as this node's own lag.
	slowReplayDuration = 200 * time.Millisecond
	// A gap of minPauseDuration between two ticks shows that the process was paused or starved of CPU.
	minPauseDuration = 250 * time.Millisecond
)

// replayedLog is an audit.Log in a directory.Store.
type replayedLog struct {
	*directory.Store
	// hasBacklog says that the sources have more entries than this node has had time to take.
	hasBacklog atomic.Bool
	// isStarting says that no source has been asked yet for what this node missed while it was down.
	isStarting atomic.Bool
	// replayStart is the start of the running Replay, or nil.
	replayStart atomic.Pointer[time.Time]
	// tickTime is the time of the latest tick, and pauseEnd the end of the lag that a pause has caused. Either may be nil.
	tickTime, pauseEnd atomic.Pointer[time.Time]
	// recentKey is a key that the log has written, for probes.
	recentKey atomic.Pointer[string]
	size      wait.Value[uint64]
}

// GetStatus implements audit.Log.
func (l *replayedLog) GetStatus() audit.LogStatus {
	status := l.Store.GetStatus()
	return audit.LogStatus{Size: status.Head.Size, ValuesSize: status.Head.Size, Checkpoint: status.Checkpoint, IsLagging: l.isLagging(time.Now())}
}

func (l *replayedLog) isLagging(now time.Time) bool {
	isOlder := func(event *time.Time, age time.Duration) bool { return event != nil && now.Sub(*event) > age }
	pauseEnd := l.pauseEnd.Load()
	wasPaused := isOlder(l.tickTime.Load(), minPauseDuration) || (pauseEnd != nil && now.Before(*pauseEnd))
	return l.hasBacklog.Load() || l.isStarting.Load() || wasPaused || isOlder(l.replayStart.Load(), slowReplayDuration)
}

// recordTick counts the time after a pause as lag, for as long as the pause and at most stallDuration.
// A fetch that timed out during the pause says nothing about its source.
func (l *replayedLog) recordTick(now time.Time) {
	if previous := l.tickTime.Load(); previous != nil && now.Sub(*previous) > minPauseDuration {
		l.pauseEnd.Store(new(now.Add(min(now.Sub(*previous), stallDuration))))
	}
	l.tickTime.Store(&now)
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
func (l *replayedLog) replayPage(fetched *fetchResult) (*protocol.InvalidEntry, error) {
	l.replayStart.Store(new(time.Now()))
	defer l.replayStart.Store(nil)
	defer func() { l.size.Store(l.Size()) }()
	if fetched.decoded != nil {
		return l.ReplayDecoded(fetched.decoded, directory.Commit{Sync: true})
	}
	return l.Replay(&fetched.page, directory.Commit{Sync: true})
}
