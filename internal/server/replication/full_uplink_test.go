package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const (
	uplinkBytesPerSecond = 12 << 20
	loadProposalBytes    = 64 << 10
)

// startLoad keeps windowBytes of any leader's proposals uncommitted, as the sequencing core does, but proposes at most bytesPerSecond.
func (g *testGroup) startLoad(windowBytes, bytesPerSecond int) {
	const retainedEntries = 512
	proposal := make([]byte, loadProposalBytes)
	for _, r := range g.replicas {
		r.repeat(time.Second*loadProposalBytes/time.Duration(bytesPerSecond), func() {
			_ = r.config.Log.Compact(max(r.applied.Index, retainedEntries) - retainedEntries) // It fails if nothing is to be removed.
			if !r.isLeader() {
				r.unappliedBytes = 0
			} else if r.unappliedBytes < windowBytes {
				r.unappliedBytes += len(proposal)
				r.Propose(g.now, proposal)
			}
		})
	}
}

// fillUplinks limits every uplink, and makes any leader keep a queue of queueDelay in its own.
func (g *testGroup) fillUplinks(queueDelay time.Duration) {
	for _, r := range g.replicas {
		r.uplinkBytesPerSecond = uplinkBytesPerSecond
	}
	g.startLoad(int(queueDelay.Seconds()*uplinkBytesPerSecond)/(len(g.replicas)-1), uplinkBytesPerSecond)
}

// A full uplink follows the lead, so a hand-over gains nothing.
func TestLeaderThatFillsItsUplinkStays(t *testing.T) {
	runGroups(t, "200ms", func(g *testGroup, leader *testReplica) {
		g.fillUplinks(200 * time.Millisecond)
		if g.runFor(3 * time.Second); g.findLeader() != leader || !leader.hasOwnQueue() {
			g.Errorf("the leader handed over, or has not found its queue: %+v", leader.leadership.drain)
		}
	})
}

func TestLeadDoesNotCirculateWithAFullUplink(t *testing.T) {
	testutil.RequireLongTests(t)
	for _, queueDelay := range []time.Duration{50 * time.Millisecond, 450 * time.Millisecond} {
		runGroups(t, queueDelay.String(), func(g *testGroup, leader *testReplica) {
			const duration = overloadDuration + 5*time.Second // It includes a second drain.
			term := leader.state.Term
			g.fillUplinks(queueDelay)
			if g.runFor(duration); g.findLeader().state.Term != term {
				g.Errorf("the term is %d; expected %d", g.findLeader().state.Term, term)
			}
			if minBytes := int(0.9 * duration.Seconds() * uplinkBytesPerSecond); g.sentBytes < minBytes {
				g.Errorf("%d bytes were sent; expected at least %d", g.sentBytes, minBytes)
			}
		})
	}
}

func TestBusyLeaderWithASlowLinkHandsOver(t *testing.T) {
	for _, maxLinkDelay := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		runGroups(t, fmt.Sprint(maxLinkDelay), func(g *testGroup, leader *testReplica) {
			g.startLoad(2<<20, 2*busyBytesPerSecond)
			g.runFor(time.Second)
			start := g.now
			leader.getSendDelay = func() time.Duration { return min(g.now-start, maxLinkDelay) } // A step would cause an election.
			if g.runFor(2 * time.Second); g.findLeader() == leader || !leader.hasNetworkPenalty() {
				g.Error("the slow replica has not handed over")
			}
		})
	}
}
