package replication

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	testElectionTimeout = 300 * time.Millisecond
	proposalInterval    = 6 * time.Millisecond
)

// testGroup runs cores in virtual time. Its leader gets a proposal every proposalInterval.
type testGroup struct {
	*testing.T
	random   *rand.Rand
	now      time.Duration
	events   []testEvent
	replicas []*testReplica
	// trace covers every message and its time.
	trace     hash.Hash
	sentBytes int
	// longestGap is the longest time without a commit of a proposal on any replica.
	commitTime, longestGap time.Duration
	commitIndex            uint64
}

type testEvent struct {
	time time.Duration
	run  func()
}

type testConnection struct {
	to      protocol.PublicKey
	isProbe bool
}

// testReplica is a core with its disk and its faults.
type testReplica struct {
	*Core
	group   *testGroup
	applier *Applier

	isStopped, refusesConnections, dropsInbound, dropsOutbound bool
	// getSendDelay and syncDelay add to the time of each message and append, which stay in order.
	getSendDelay  func() time.Duration
	syncDelay     time.Duration
	deliveryTimes map[testConnection]time.Duration
	// stallEnd delays the messages that are no probes.
	stallEnd time.Duration
	// lossPercent of the segments are reported as lost.
	lossPercent            int
	sentCounts, lostCounts [256]uint32
	syncTime               time.Duration
	// All messages share one queue, which is empty at uplinkIdleTime, unless uplinkBytesPerSecond is 0.
	uplinkBytesPerSecond int
	uplinkIdleTime       time.Duration
	// unappliedBytes counts the proposals of startLoad.
	unappliedBytes int
}

// startGroup returns a group of the named voters that has a leader.
func startGroup(t *testing.T, names string, seed uint64) *testGroup {
	return startGroupWithReadReplicas(t, names, "", seed)
}

func startGroupWithReadReplicas(t *testing.T, voterNames, readReplicaNames string, seed uint64) *testGroup {
	membership := Membership{Voters: makeKeys(voterNames), ReadReplicas: makeKeys(readReplicaNames)}
	g := &testGroup{T: t, random: rand.New(rand.NewPCG(seed, 0)), trace: sha256.New()}
	for _, key := range makeKeys(voterNames + readReplicaNames) {
		config := Config{Key: key, Configured: membership, ElectionTimeout: testElectionTimeout, Log: raft.NewMemoryStorage(), Seed: g.random.Uint64()}
		r := &testReplica{Core: New(config), group: g, getSendDelay: func() time.Duration { return 0 }, deliveryTimes: map[testConnection]time.Duration{}}
		r.applier, g.replicas = NewApplier(r, Applied{}), append(g.replicas, r)
		r.SetAuditState(AuditState{AllowsBootstrap: true})
		r.repeat(config.GetTickInterval(), func() { r.Tick(g.now, true) })
		r.repeat(proposalInterval, func() { r.Propose(g.now, []byte("proposal")) })
	}
	g.runFor(3 * time.Second)
	g.longestGap = 0
	return g
}

func (g *testGroup) schedule(at time.Duration, run func()) {
	g.events = slices.Insert(g.events, sort.Search(len(g.events), func(index int) bool { return g.events[index].time > at }), testEvent{at, run})
}

func (g *testGroup) runFor(duration time.Duration) {
	end := g.now + duration
	for g.events[0].time <= end {
		event := g.events[0]
		g.now, g.events = event.time, g.events[1:]
		event.run()
	}
	g.now, g.longestGap = end, max(g.longestGap, end-g.commitTime)
}

// findLeader returns the running leader of the highest term.
func (g *testGroup) findLeader() (leader *testReplica) {
	g.Helper()
	for _, r := range g.replicas {
		if r.isLeader() && !r.isStopped && (leader == nil || r.state.Term > leader.state.Term) {
			leader = r
		}
	}
	if leader == nil {
		g.Fatalf("no replica leads at %s", g.now)
	}
	return leader
}

func (g *testGroup) findReplica(key protocol.PublicKey) *testReplica {
	return g.replicas[slices.IndexFunc(g.replicas, func(r *testReplica) bool { return r.config.Key == key })]
}

func (r *testReplica) repeat(interval time.Duration, event func()) {
	g := r.group
	var run func()
	run = func() { r.update(event); g.schedule(g.now+interval, run) }
	g.schedule(g.now+time.Duration(g.random.Int64N(int64(interval))), run)
}

func (r *testReplica) transmit(to *testReplica, isProbe bool, event func()) {
	g, connection, name := r.group, testConnection{to.config.Key, isProbe}, to.config.Key[0]
	if r.dropsOutbound || to.dropsInbound {
		return
	}
	if r.sentCounts[name]++; r.lossPercent > 0 && g.random.IntN(100) < r.lossPercent {
		r.lostCounts[name]++
	}
	r.RecordSegments(to.config.Key, r.sentCounts[name], r.lostCounts[name])
	if r.deliveryTimes[connection] = max(r.deliveryTimes[connection], max(g.now, r.uplinkIdleTime)+time.Millisecond/2+r.getSendDelay()); !isProbe {
		r.deliveryTimes[connection] = max(r.deliveryTimes[connection], r.stallEnd)
	}
	g.schedule(r.deliveryTimes[connection], func() { to.update(event) })
}

func (r *testReplica) update(event func()) {
	if r.isStopped {
		return
	}
	g, previous := r.group, r.GetStatus()
	event()
	effects, err := r.TakeEffects()
	testutil.RequireNoError(g, err)
	if status := r.GetStatus(); status != previous || len(effects.Warnings) > 0 {
		g.Logf("%s: %c has term %d and leader %q %s", g.now, r.config.Key[0], status.Term, status.Leader[0], effects.Warnings)
	}
	for _, message := range effects.Messages {
		_, _ = fmt.Fprintf(g.trace, "%d%s", g.now, message.Data)
		g.sentBytes += len(message.Data)
		if r.uplinkBytesPerSecond > 0 {
			r.uplinkIdleTime = max(r.uplinkIdleTime, g.now) + time.Duration(len(message.Data))*time.Second/time.Duration(r.uplinkBytesPerSecond)
		}
		to := g.findReplica(message.To)
		if to.refusesConnections {
			r.ReportUnreachable(message.To)
		}
		r.transmit(to, message.Route == RouteProbe, func() { to.Receive(g.now, r.config.Key, message.Route, message.Data) })
	}
	for _, query := range effects.Queries {
		to := g.findReplica(query.To)
		r.transmit(to, false, func() {
			answer, err := to.AnswerRecovery(g.now, r.config.Key, query.Data)
			testutil.RequireNoError(g, err)
			to.transmit(r, false, func() { r.AddRecoveryAnswer(g.now, query, answer) })
		})
	}
	for _, next := range effects.Appends {
		r.syncTime = max(r.syncTime, g.now+time.Millisecond+r.syncDelay)
		g.schedule(r.syncTime, func() {
			r.update(func() { storeAppend(g.T, r.config.Log, next); r.FinishAppends(g.now, next) })
		})
	}
	for _, task := range effects.Tasks {
		g.schedule(g.now, func() {
			r.update(func() { testutil.RequireNoError(g, r.applier.Run(task)); r.FinishTask(g.now, task) })
		})
	}
}

func storeAppend(t *testing.T, log *raft.MemoryStorage, next Append) {
	if next.Reset.Index > 0 {
		testutil.RequireNoError(t, log.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &next.Reset.Term, Index: &next.Reset.Index}}))
	}
	testutil.RequireNoError(t, log.Append(next.Entries))
}

func (r *testReplica) Commit(index uint64, proposal, _ []byte) error {
	if len(proposal) == loadProposalBytes {
		r.unappliedBytes -= len(proposal)
	}
	if g := r.group; proposal != nil && index > g.commitIndex {
		g.commitIndex, g.commitTime, g.longestGap = index, g.now, max(g.longestGap, g.now-g.commitTime)
	}
	return nil
}

func (r *testReplica) Sync() error { return nil }

func (r *testReplica) Import(exporter protocol.PublicKey) ([]byte, error) {
	return r.group.findReplica(exporter).applier.applied.encode(), nil
}
