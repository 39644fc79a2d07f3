package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// runGroups calls test with groups of 3 and 5 voters, for several seeds.
func runGroups(t *testing.T, name string, test func(g *testGroup, leader *testReplica)) {
	for _, names := range []string{"abc", "abcde"} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", names, "/", seed), func(t *testing.T) {
				t.Parallel()
				g := startGroup(t, names, seed)
				test(g, g.findLeader())
			})
		}
	}
}

func TestServiceResumesAfterTheLeaderFails(t *testing.T) {
	for name, test := range map[string]struct {
		inject func(*testReplica)
		maxGap time.Duration
	}{
		"killed":       {func(r *testReplica) { r.isStopped, r.refusesConnections = true, true }, 100 * time.Millisecond},
		"paused":       {func(r *testReplica) { r.isStopped = true }, 150 * time.Millisecond},
		"outbound cut": {func(r *testReplica) { r.dropsOutbound = true }, 150 * time.Millisecond},
		"inbound cut":  {func(r *testReplica) { r.dropsInbound = true }, 400 * time.Millisecond},
		"inbound cut that fills the TCP window": {func(r *testReplica) {
			r.dropsInbound = true
			r.group.schedule(r.group.now+200*time.Millisecond, func() { r.dropsOutbound = true })
		}, 400 * time.Millisecond},
		"resigned": {func(r *testReplica) { r.update(func() { r.Resign(r.group.now) }) }, 20 * time.Millisecond},
	} {
		runGroups(t, name, func(g *testGroup, leader *testReplica) {
			test.inject(leader)
			if g.runFor(time.Second); g.findLeader() == leader || g.longestGap > test.maxGap {
				g.Errorf("the longest gap is %s, or the leader is the same; expected at most %s", g.longestGap, test.maxGap)
			}
		})
	}
}

var slowFaults = map[string]func(*testReplica){
	"delay": func(r *testReplica) { r.getSendDelay = func() time.Duration { return 200 * time.Millisecond } },
	"loss": func(r *testReplica) {
		r.lossPercent = 5
		// One message in 20 waits for a fast retransmission, and one in 200 for a timeout.
		r.getSendDelay = func() time.Duration {
			switch draw := r.group.random.IntN(200); {
			case draw == 0:
				return 200 * time.Millisecond
			case draw < 10:
				return 10 * time.Millisecond
			}
			return 0
		}
	},
	"disk": func(r *testReplica) { r.syncDelay = 150 * time.Millisecond },
}

func TestSlowLeaderHandsOverOnce(t *testing.T) {
	testutil.RequireLongTests(t)
	for name, inject := range slowFaults {
		runGroups(t, name, func(g *testGroup, leader *testReplica) {
			term := leader.state.Term
			inject(leader)
			if g.runFor(3 * time.Second); g.findLeader() == leader {
				g.Fatal("the slow replica still leads")
			}
			if g.runFor(5 * time.Second); g.findLeader().state.Term != term+1 {
				g.Errorf("the term is %d; expected %d", g.findLeader().state.Term, term+1)
			}
			for _, r := range g.replicas {
				if expected := r == leader; r.GetStatus().ShedsRequests != expected {
					g.Errorf("ShedsRequests of replica %c is not %t", r.config.Key[0], expected)
				}
			}
			leader.syncDelay, leader.lossPercent, leader.getSendDelay = 0, 0, func() time.Duration { return 0 }
			if g.runFor(5 * time.Second); leader.GetStatus().ShedsRequests {
				g.Error("the replica sheds requests after its fault has ended")
			}
		})
	}
}

func TestLeaderStaysWhenAllAreSlow(t *testing.T) {
	testutil.RequireLongTests(t)
	for name, inject := range slowFaults {
		runGroups(t, name, func(g *testGroup, leader *testReplica) {
			maxTerm := leader.state.Term
			if name == "loss" { // One voter may be lucky for a second.
				maxTerm += uint64(len(g.replicas)) - 1
			}
			for _, r := range g.replicas {
				inject(r)
			}
			if g.runFor(30 * time.Second); g.findLeader().state.Term > maxTerm || slices.ContainsFunc(g.replicas, (*testReplica).shouldShedRequests) {
				g.Errorf("the leader has status %+v; expected at most term %d and no shedding", g.findLeader().GetStatus(), maxTerm)
			}
		})
	}
}

func TestLeadDoesNotCirculateWhenLeadingMakesSlow(t *testing.T) {
	runGroups(t, "overload", func(g *testGroup, leader *testReplica) {
		maxTerm := leader.state.Term + uint64(len(g.replicas)) - 1
		for range 60 {
			for _, r := range g.replicas {
				if r.syncDelay = 0; r.isLeader() {
					r.syncDelay = 40 * time.Millisecond
				}
			}
			g.runFor(250 * time.Millisecond)
		}
		if actual := g.findLeader().state.Term; actual > maxTerm {
			g.Errorf("the term is %d; expected at most %d", actual, maxTerm)
		}
	})
}

// A delay that follows the lead without any traffic looks like a faulty link.
func TestLeadChangesRarelyWhenADelayFollowsIt(t *testing.T) {
	testutil.RequireLongTests(t)
	// A queue that is longer than the timeout costs an election for each step of the backoff.
	for queueDelay, maxChangeCount := range map[time.Duration]uint64{50 * time.Millisecond: 1, 450 * time.Millisecond: 5} {
		runGroups(t, queueDelay.String(), func(g *testGroup, leader *testReplica) {
			maxTerm := leader.state.Term + maxChangeCount
			leader.update(func() { leader.Propose(g.now, make([]byte, 2*busyBytesPerSecond)) })
			g.runFor(50 * time.Millisecond)
			for _, r := range g.replicas {
				r.getSendDelay = func() time.Duration { // The queue builds up after its first commit.
					return map[bool]time.Duration{true: queueDelay}[r.isLeader() && r.applied.Term == r.state.Term]
				}
			}
			if g.runFor(15 * time.Second); g.findLeader().state.Term > maxTerm {
				g.Errorf("the term is %d; expected at most %d", g.findLeader().state.Term, maxTerm)
			}
		})
	}
}

func TestSlightlySlowLeaderOfABusyLogStays(t *testing.T) {
	runGroups(t, "disk", func(g *testGroup, leader *testReplica) {
		leader.update(func() { leader.Propose(g.now, make([]byte, busyBytesPerSecond)) })
		leader.syncDelay = 15 * time.Millisecond
		if g.runFor(3 * time.Second); g.findLeader() != leader {
			g.Error("the leader handed over")
		}
	})
}

func TestLeaderSurvivesStalledAppendsForALimitedTime(t *testing.T) {
	for stall, staysLeader := range map[time.Duration]bool{3 * testElectionTimeout / 2: true, time.Minute: false} {
		runGroups(t, stall.String(), func(g *testGroup, leader *testReplica) {
			term := leader.state.Term
			leader.stallEnd = g.now + stall
			if g.runFor(2 * time.Second); (g.findLeader().state.Term == term) != staysLeader {
				g.Errorf("the term went from %d to %d", term, g.findLeader().state.Term)
			}
		})
	}
}

func TestBusyLeaderIsReplacedAsFastAsAnIdleOne(t *testing.T) {
	for _, isKilled := range []bool{true, false} {
		runGroups(t, fmt.Sprint("killed=", isKilled), func(g *testGroup, leader *testReplica) {
			leader.update(func() { leader.Propose(g.now, make([]byte, busyBytesPerSecond)) })
			for _, r := range g.replicas { // The followers' logs differ.
				r.getSendDelay = func() time.Duration { return time.Duration(g.random.IntN(4000)) * time.Microsecond }
			}
			g.runFor(100 * time.Millisecond)
			g.replicas[g.random.IntN(len(g.replicas))].dropsInbound = true
			g.runFor(proposalInterval)
			for _, r := range g.replicas {
				r.dropsInbound = false
			}
			leader.isStopped, leader.refusesConnections = true, isKilled
			if g.runFor(time.Second); g.longestGap > 150*time.Millisecond {
				g.Errorf("the longest gap is %s; expected at most 150ms", g.longestGap)
			}
		})
	}
}

func TestShortStallsCauseOneElection(t *testing.T) {
	testutil.RequireLongTests(t)
	runGroups(t, "stalls", func(g *testGroup, leader *testReplica) {
		maxTerm := leader.state.Term + 1
		for range 10 {
			stallEnd := g.now + 2*minShortTimeout
			g.findLeader().getSendDelay = func() time.Duration { return max(0, stallEnd-g.now) }
			g.runFor(3 * time.Second)
		}
		if leader = g.findLeader(); leader.state.Term > maxTerm {
			g.Errorf("the term is %d; expected at most %d", leader.state.Term, maxTerm)
		}
		leader.isStopped, g.longestGap = true, 0
		if g.runFor(time.Second); g.longestGap > 400*time.Millisecond {
			g.Errorf("the longest gap during the backoff is %s; expected at most 400ms", g.longestGap)
		}
	})
}

func TestSlowFollowerShedsRequests(t *testing.T) {
	for name, inject := range slowFaults {
		runGroups(t, name, func(g *testGroup, leader *testReplica) {
			follower := g.replicas[(slices.Index(g.replicas, leader)+1)%len(g.replicas)]
			inject(follower)
			if g.runFor(3 * time.Second); !follower.GetStatus().ShedsRequests || g.findLeader() != leader || leader.GetStatus().ShedsRequests {
				g.Errorf("the follower has status %+v and the leader %+v; expected only the first to shed", follower.GetStatus(), leader.GetStatus())
			}
		})
	}
}

func TestReturningLeaderGetsFewCopiesOfAnEntry(t *testing.T) {
	const proposalBytes = 400 << 10
	runGroups(t, "stall", func(g *testGroup, leader *testReplica) {
		leader.dropsInbound, leader.stallEnd = true, g.now+5*time.Second
		g.runFor(2 * time.Second)
		leader.dropsInbound = false
		successor := g.findLeader()
		successor.update(func() { successor.Propose(g.now, make([]byte, proposalBytes)) })
		g.runFor(time.Second)
		g.sentBytes = 0
		if g.runFor(3 * time.Second); g.sentBytes > 4*proposalBytes || leader.state.Last.Index+2 < successor.state.Last.Index {
			g.Errorf("%d bytes were sent, and the logs end at %v and %v; expected few copies of %d bytes", g.sentBytes, leader.state.Last, successor.state.Last, proposalBytes)
		}
	})
}

func TestRealFaultStartsNoBackoff(t *testing.T) {
	for name, inject := range map[string]func(*testReplica){
		"delay": slowFaults["delay"],
		"inbound cut with retransmissions": func(r *testReplica) {
			retransmissionTime := r.group.now + 2*minShortTimeout
			r.dropsInbound, r.getSendDelay = true, func() time.Duration { return max(0, retransmissionTime-r.group.now) }
		},
	} {
		runGroups(t, name, func(g *testGroup, leader *testReplica) {
			inject(leader)
			g.runFor(3 * time.Second)
			leader.dropsInbound, leader.getSendDelay = false, func() time.Duration { return 0 }
			g.runFor(2 * time.Second)
			g.findLeader().isStopped, g.longestGap = true, 0
			if g.runFor(time.Second); g.longestGap > 150*time.Millisecond {
				g.Errorf("the longest gap after the next fault is %s; expected at most 150ms", g.longestGap)
			}
		})
	}
}
