package server

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestQueuedWritesAreNotResent(t *testing.T) {
	s, now := newSequencer(&replica{}), time.Now()
	addWrites := func(sequence uint64, age time.Duration) {
		s.pending[sequence] = &pendingSubmission{writes: []*writeCall{{}}, submitTime: now.Add(-age), resendTime: now.Add(resendTimeout - age)}
	}
	addWrites(1, 600*time.Millisecond)
	addWrites(2, 500*time.Millisecond)
	s.claim(submissionHeader{Sequence: 1})
	if due, _ := s.collectOverdue(now, false); len(due) != 0 {
		t.Fatal("a submission was resent although its predecessor took longer")
	}
	if due, _ := s.collectOverdue(now, true); len(due) != 1 {
		t.Fatal("a submission was not resent to a new leader")
	}
	if due, _ := s.collectOverdue(now.Add(1100*time.Millisecond), false); len(due) != 1 {
		t.Fatal("a submission was not resent before requestTimeout")
	}
}

func TestAdmittedWritesFollowCoresAndNotReplicas(t *testing.T) {
	const smallWriteBytes = 300
	for coreCount, maxWrites := range map[int]int64{1: 2_800, 8: 22_000, 64: 22_000} {
		for _, replicaCount := range []int{3, 12, 32} {
			if total := int64(replicaCount) * (maxPendingWriteBytes / computeWriteCost(smallWriteBytes, 1, replicaCount, coreCount)); total > maxWrites {
				t.Errorf("%d replicas of %d cores admit %d writes; expected at most %d", replicaCount, coreCount, total, maxWrites)
			}
			if cost := computeWriteCost(protocol.MaxMessageBytes, protocol.MaxRequestWrites, replicaCount, coreCount); cost > maxPendingWriteBytes {
				t.Errorf("%d replicas of %d cores never admit the largest request, whose cost is %d", replicaCount, coreCount, cost)
			}
		}
	}
}
