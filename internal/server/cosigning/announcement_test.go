package cosigning

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// requireStreamer asserts that from now on only the replica with index sends entries, and that everything is confirmed and reported to the leader.
func (s *testSystem) requireStreamer(index int) {
	s.Helper()
	result := s.runFor(time.Second)
	if result.confirmedCount == 0 || result.unconfirmedCount > 0 || result.longestHold > roundTrip+tickInterval {
		s.Errorf("outcome is %+v; expected confirmations after %s", result, roundTrip)
	}
	for sender, count := range result.pushedEntryCounts {
		if (count > 0) != (sender == index) {
			s.Errorf("replica %d pushed %d entries; expected replica %d to stream", sender, count, index)
		}
	}
	if status := s.leader.GetStatus(); !status.HasQuorum || status.ReplayedSize != status.ConfirmedSize {
		s.Errorf("the leader's status is %+v; expected the aggregators' progress", status)
	}
}

func TestOneFollowerStreamsWhileTheLeaderIsPartitioned(t *testing.T) {
	for _, failureDelay := range []time.Duration{tickInterval, PushTimeout} {
		t.Run(failureDelay.String(), func(t *testing.T) {
			t.Parallel()
			s := newTestSystem(t)
			s.requireStreamer(0)
			for index := range replicaCount - 1 {
				s.partitions[index] = failureDelay
				s.runFor(answerTimeout + time.Duration(index)*announcementLifetime + 2*announcementInterval)
				s.requireStreamer(index + 1)
			}
			s.partitions[0] = 0
			s.runFor(failureDelay + 3*retryInterval)
			s.requireStreamer(0)
		})
	}
}

func TestOneFollowerStreamsWhileTheLeaderAgreesOnNoHead(t *testing.T) {
	s := newTestSystem(t)
	s.requireStreamer(0)
	s.isLagging[0] = true
	s.runFor(3 * announcementLifetime)
	s.requireStreamer(1)
	s.isLagging[0] = false
	s.runFor(3 * announcementInterval)
	s.requireStreamer(0)
}

func TestLaggingFollowerDoesNotStopAnothersStream(t *testing.T) {
	s := newTestSystem(t)
	s.partitions[0] = tickInterval
	s.runFor(3 * announcementInterval)
	s.isLagging[1] = true
	s.runFor(time.Second)
	s.requireStreamer(2)
}

func TestFollowersSendNoEntriesWhileTheAggregatorsAreDown(t *testing.T) {
	s := newTestSystem(t)
	s.faults[0], s.faults[1] = refuseCall, refuseCall
	if counts := s.runFor(time.Second).pushedEntryCounts; counts[0] == 0 || slices.Max(counts[1:]) > 0 {
		t.Errorf("the replicas pushed %v entries; expected only the leader's", counts)
	}
}

func TestLargePushOnASlowLinkIsNoPartition(t *testing.T) {
	const byteCount = 1 << 20
	const transferTime = byteCount * 8 * time.Second / 5_000_000
	s := newTestSystem(t)
	s.leader.AddHead(0, s.log.AppendTick(protocol.Hash{}).TreeHead)
	for _, push := range s.leader.TakeEffects().Pushes {
		if timeout := s.leader.AddPushSize(&push, byteCount); timeout < PushTimeout+transferTime {
			t.Errorf("the timeout is %s; expected at least %s more than PushTimeout", timeout, transferTime)
		}
	}
	if s.leader.Tick(transferTime); s.leader.isPartitioned() || !s.leader.TakeEffects().Pushes[0].IsProgressQuery {
		t.Error("expected progress queries and no partition while the push is in transit")
	}
	if s.leader.Tick(2 * transferTime); !s.leader.isPartitioned() {
		t.Error("expected a partition after twice the time of the transfer")
	}
}
