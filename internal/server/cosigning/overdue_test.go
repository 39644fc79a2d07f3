package cosigning

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// prefixLog is a Log that has applied only size entries.
type prefixLog struct {
	Log
	size uint64
}

func (l prefixLog) Size() uint64 { return l.size }

// The next entry may be the forced deletion that has ended the suspension, and the follower must then refuse its held reads.
func TestFollowerStaysOverdueUntilItAppliesTheCosignedEntries(t *testing.T) {
	s := newTestSystem(t)
	if s.runFor(time.Second); s.follower.IsOverdue() {
		t.Fatal("the follower is overdue without a fault")
	}
	s.suspendMembers(func(*api.CosignResponse) {})
	s.runFor(time.Second)
	s.follower.config.Log, s.isLagging[replicaCount-1] = prefixLog{s.log, s.log.Size()}, true
	s.runFor(protocol.MaxConfirmationHold)
	clear(s.faults)
	if s.runFor(time.Second); !s.follower.GetStatus().HasQuorum || !s.follower.IsOverdue() {
		t.Fatalf("status is %+v and IsOverdue is %t; expected a quorum that the log lacks", s.follower.GetStatus(), s.follower.IsOverdue())
	}
	if s.follower.config.Log = s.log; s.follower.IsOverdue() {
		t.Fatal("the follower is overdue after it has applied the entries")
	}
}
