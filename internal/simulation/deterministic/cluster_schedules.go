package deterministic

import (
	"cmp"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
)

// directedSchedule is a sequence of faults in which one rule alone prevents a second log. Random faults rarely produce it.
// The seed still selects the replicas, the delays and the other traffic. Every schedule stays within assumption A5, except those that replace most or all disks or say so.
type directedSchedule struct {
	name                         string
	voterCount, readReplicaCount int
	run                          func(*director)
}

const bootstrapScheduleName = "voter replacement during the first start"

var directedSchedules = []directedSchedule{
	{bootstrapScheduleName, 5, 1, (*director).replaceVoterDuringBootstrap},
	{"recovery beside a deposed leader", 3, 0, (*director).recoverBesideDeposedLeader},
	{"recovery beside a lagging voter", 3, 0, (*director).recoverBesideLaggingVoter},
	{"lost acknowledged entry", 5, 0, (*director).loseAcknowledgedEntry},
	{"commit between two recovery answers", 3, 1, (*director).commitBetweenAnswers},
	{"demotion beside a lagging voter", 3, 1, (*director).demoteBesideLaggingVoter},
	{"lost vote", 5, 0, (*director).loseVote},
	{"two candidates of one term", 3, 1, (*director).electTwiceInOneTerm},
	{"old disk with uncommitted entries", 3, 0, (*director).restoreUncommittedEntries},
	{"wrong head without a report", 3, 0, (*director).flipUnreportedHead},
	{"snapshot of a corrupt leader", 5, 0, (*director).exportCorruptStore},
	{"all disks from a backup", 3, 1, (*director).restoreAllDisks},
	{"voters restored under load", 3, 1, (*director).restoreVotersUnderLoad},
	{"voters restored beside an isolated member", 3, 0, (*director).restoreBesideIsolatedMember},
	{"lagging voter beside an empty one", 3, 0, (*director).restartLaggingVoterBesideEmptyOne},
	{"most disks from a backup", 3, 0, (*director).restoreMostDisks},
	{"voter failure during a replacement", 3, 1, (*director).failVoterDuringReplacement},
	{"most disks empty", 3, 0, (*director).emptyMostDisks},
	{"all voters replaced by empty nodes", 3, 3, (*director).replaceAllVoters},
	{"one wrong result on a voter and a read replica", 3, 1, (*director).flipTickOnReadReplica},
}

// director runs a directedSchedule as a coroutine that the world resumes every millisecond.
type director struct {
	*cluster
	yield func(struct{}) bool
	// leader and followers are the voters at the start of the schedule.
	leader    *serverReplica
	followers []*serverReplica
	filter    *linkFilter
}

func (c *cluster) startSchedule(schedule *directedSchedule) {
	c.resumeSchedule, c.stopSchedule = iter.Pull(func(yield func(struct{}) bool) {
		d, w := &director{cluster: c, yield: yield}, c.world
		if d.leader = c.replicas[0]; schedule.name != bootstrapScheduleName {
			d.sleep(w.drawBetween(4000, 8000))
			d.leader = cmp.Or(c.findLeader(), d.leader)
		}
		for _, index := range w.random.Perm(schedule.voterCount) {
			if c.replicas[index] != d.leader {
				d.followers = append(d.followers, c.replicas[index])
			}
		}
		w.tracef("schedule %q starts with the leader %s and the followers %s, %s, ...", schedule.name, d.leader.name, d.followers[0].name, d.followers[1].name)
		w.countEvent("schedule " + schedule.name)
		schedule.run(d)
		c.removeFilters(c.filters...)
	})
}

// waitUntil returns when isMet does, or after timeoutMillis. A rule that works makes some conditions time out.
func (d *director) waitUntil(timeoutMillis uint64, isMet func() bool) {
	for endMillis := d.world.nowMillis + timeoutMillis; d.world.nowMillis < endMillis && !isMet(); {
		if !d.yield(struct{}{}) {
			return
		}
	}
}

func (d *director) sleep(durationMillis uint64) {
	d.waitUntil(durationMillis, func() bool { return false })
}

// allowOnly loses every message between replicas that isAllowed rejects, until its next call.
func (d *director) allowOnly(isAllowed func(*peerMessage) bool) {
	if d.filter != nil {
		d.removeFilters(d.filter)
	}
	d.filter = d.addFilter(false, func(message *peerMessage) bool { return !isAllowed(message) })
}

// split lets side reach only itself, and the other replicas only each other.
func (d *director) split(side ...*serverReplica) {
	d.allowOnly(func(m *peerMessage) bool { return slices.Contains(side, m.from) == slices.Contains(side, m.to) })
}

func (m *peerMessage) isAmong(replicas ...*serverReplica) bool {
	return slices.Contains(replicas, m.from) && slices.Contains(replicas, m.to)
}

func (m *peerMessage) isRecovery() bool {
	return m.route == replication.RouteRecovery || m.route == routeRecoveryAnswer
}

func (m *peerMessage) hasRaftType(expected raftpb.MessageType) bool {
	message := new(raftpb.Message)
	data, _ := m.clusterID.CutTag(m.data)
	return m.route == replication.RouteRaft && proto.Unmarshal(data, message) == nil && message.GetType() == expected
}

// sendRequests has every running replica take a request every 50 ms.
func (d *director) sendRequests(durationMillis uint64) {
	for range durationMillis / 50 {
		for _, r := range d.replicas {
			if r.isRunning {
				r.sendLocalRead()
			}
		}
		d.sleep(50)
	}
}

// appendEntry has the leader propose an entry, and returns when holder has synced it.
func (d *director) appendEntry(holder *serverReplica) {
	index := d.leader.getLastPosition().Index
	d.leader.sendLocalRead()
	d.waitUntil(100, func() bool { return holder.getLastPosition().Index > index })
}

func (r *serverReplica) getLastPosition() replication.Position {
	_, last := replication.GetBounds(r.raftLog)
	return last
}

// pause stops r until the returned function is called.
func (d *director) pause(r *serverReplica) (resume func()) {
	isPaused := true
	var extend func()
	extend = func() {
		if isPaused {
			r.resumeMillis = d.world.nowMillis + 10
			d.world.scheduleMillis(5, extend)
		}
	}
	extend()
	return func() { isPaused = false }
}

func (d *director) replaceVoterDuringBootstrap() {
	early := d.replicas[:2]
	d.allowOnly(func(m *peerMessage) bool {
		return m.route == replication.RouteRecovery || (m.isRecovery() && slices.Contains(early, m.to))
	})
	d.waitUntil(3000, func() bool { return early[0].metadata != nil && early[1].metadata != nil })
	d.swapRoles(0)
	d.sleep(1000)
	d.allowOnly((*peerMessage).isRecovery)
	d.sleep(2100)
	d.split(early[0], early[1], d.replicas[2])
	d.sendRequests(4000)
}

func (d *director) recoverBesideDeposedLeader() {
	deposed, restored := d.leader, d.followers[0]
	backup, resume := restored.disk, d.pause(deposed)
	d.split(deposed)
	d.sendRequests(2000)
	d.replaceDisk(restored, backup, 1)
	reachesAll := d.world.drawChance(0.5)
	d.allowOnly(func(m *peerMessage) bool { return m.isAmong(deposed, restored) || (reachesAll && m.isRecovery()) })
	d.sleep(50)
	resume()
	d.sendRequests(4000)
}

func (d *director) recoverBesideLaggingVoter() {
	restored, lagging := d.followers[0], d.followers[1]
	d.split(lagging)
	d.sleep(20)
	backup := restored.disk
	d.sendRequests(100)
	d.replaceDisk(restored, backup, 1)
	reachesAll := d.world.drawChance(0.6)
	d.allowOnly(func(m *peerMessage) bool { return m.isAmong(restored, lagging) || (reachesAll && m.isRecovery()) })
	d.sendRequests(4000)
}

func (d *director) demoteBesideLaggingVoter() {
	leaving, lagging := d.followers[0], d.followers[1]
	isLeavingSilent := false
	d.allowOnly(func(m *peerMessage) bool {
		return (m.to != lagging || !m.hasRaftType(raftpb.MsgApp)) && (m.from != leaving || !isLeavingSilent)
	})
	d.sendRequests(100)
	// Only a voter that the leader does not hear leaves before its successor is promoted.
	isLeavingSilent = true
	d.sleep(400)
	d.swapRoles(slices.Index(d.replicas, leaving))
	d.sleep(1100)
	isLeavingSilent = false
	d.waitUntil(1500, func() bool { return len(d.leader.replication.GetStatus().Membership.Voters) == 2 })
	d.replaceDisk(d.leader, serverDisk{}, 1)
	d.split()
	d.sendRequests(4000)
}

func (d *director) loseAcknowledgedEntry() {
	restored, backup := d.followers[0], d.followers[0].disk
	d.split(d.leader, restored)
	d.appendEntry(restored)
	d.replaceDisk(restored, backup, 1)
	d.split(d.leader)
	d.waitUntil(100, restored.isRecovered)
	d.split(d.leader, d.followers[1])
	d.sendRequests(4000)
}

func (d *director) commitBetweenAnswers() {
	leader, restored, holder, reader := d.leader, d.followers[0], d.followers[1], d.replicas[3]
	restoredBackup, holderBackup := restored.disk, holder.disk
	leader.diskDelayMillis = 100_000
	d.split(leader, restored)
	d.appendEntry(restored)
	d.replaceDisk(restored, restoredBackup, 1)
	delayed := d.addFilter(true, func(m *peerMessage) bool { return m.isRecovery() && m.isAmong(restored, leader) })
	d.allowOnly((*peerMessage).isRecovery)
	d.sleep(50)
	d.allowOnly(func(m *peerMessage) bool { return m.isRecovery() || m.isAmong(leader, holder, reader) })
	signedSize := d.world.main.getSize()
	d.waitUntil(400, func() bool { return d.world.main.getSize() > signedSize })
	d.allowOnly((*peerMessage).isRecovery)
	d.partitionAudit(4)
	leader.diskDelayMillis = 0
	d.world.crashProcessFor(leader.process, 1)
	d.world.crashProcessFor(reader.process, 6000)
	d.sleep(5)
	d.removeFilters(delayed)
	if d.waitUntil(300, func() bool { return d.canLoseDisk(holder) }); d.canLoseDisk(holder) {
		d.replaceDisk(holder, holderBackup, 1)
	}
	d.split()
	d.sendRequests(5000)
}

// partitionAudit keeps every node and client from learning what the replicas sign, and the replicas from learning what others hold.
func (d *director) partitionAudit(durationSlots uint64) {
	d.world.network.isClusterCutOff = true
	d.world.schedule(durationSlots*stepsPerSlot, func() { d.world.network.isClusterCutOff = false })
}

func (d *director) loseVote() {
	leader, candidate, restored, lateVoter, holder := d.leader, d.followers[0], d.followers[1], d.followers[2], d.followers[3]
	term, resumeLeader := leader.replication.GetStatus().Term, d.pause(leader)
	d.sleep(20)
	backup := restored.disk
	delayed := d.addFilter(true, func(m *peerMessage) bool { return m.to == lateVoter && m.hasRaftType(raftpb.MsgVote) })
	d.allowOnly(func(m *peerMessage) bool {
		return m.isAmong(candidate, restored, lateVoter) && (m.from == candidate || !m.hasRaftType(raftpb.MsgPreVote))
	})
	d.waitUntil(2000, func() bool { return restored.disk.hardState.GetTerm() > term })
	d.sleep(10)
	resumeCandidate := d.pause(candidate)
	if d.world.drawChance(0.5) {
		restored.clockOffsetMillis = 0
	}
	d.replaceDisk(restored, backup, 1)
	d.allowOnly(func(m *peerMessage) bool { return m.isAmong(leader, holder) || (m.isRecovery() && m.to != candidate) })
	resumeLeader()
	d.sleep(50)
	d.split(leader, holder, restored)
	d.appendEntry(restored)
	d.split(leader, holder)
	d.removeFilters(delayed)
	resumeCandidate()
	d.sendRequests(4000)
}

// electTwiceInOneTerm restarts a leader that has synced no entry of its term, while the voter that has loses them. No floor then has that term.
// One entry is still in flight when another candidate of the term asks for a vote.
func (d *director) electTwiceInOneTerm() {
	w, voter, first, second, reader := d.world, d.leader, d.followers[0], d.followers[1], d.replicas[3]
	term := voter.replication.GetStatus().Term
	d.allowOnly((*peerMessage).isRecovery)
	w.crashProcessFor(voter.process, 1)
	d.sleep(5)
	d.waitUntil(500, voter.isRecovered)
	var voteRequests []*peerMessage
	startCampaign := func(candidate *serverReplica) (resume func()) {
		d.allowOnly(func(m *peerMessage) bool {
			if m.hasRaftType(raftpb.MsgVote) {
				voteRequests = append(voteRequests, m)
				return false
			}
			return m.isAmong(candidate, voter) && (m.from == candidate || m.hasRaftType(raftpb.MsgPreVoteResp))
		})
		d.waitUntil(2000, func() bool { return candidate.disk.hardState.GetTerm() > term })
		return d.pause(candidate)
	}
	requestVote := func(from, to *serverReplica) {
		for _, m := range voteRequests {
			if m.from == from && m.to == to {
				w.send(from.process, to.process, m.receive)
			}
		}
	}
	resumeSecond, resumeFirst := startCampaign(second), startCampaign(first)
	first.diskDelayMillis = 100_000
	backup := voter.disk
	d.split(second)
	requestVote(first, voter)
	resumeFirst()
	if w.drawChance(0.5) { // The restart of the leader alone is no cold start, so the term stays.
		d.allowOnly(func(m *peerMessage) bool { return m.isAmong(first, voter) && !m.hasRaftType(raftpb.MsgApp) })
		d.waitUntil(100, first.isLeader)
		first.diskDelayMillis = 0
		w.crashProcessFor(first.process, 1)
		d.allowOnly((*peerMessage).isRecovery)
		resumeSecond()
		d.sleep(5)
		d.waitUntil(200, first.isRecovered)
		d.split()
		requestVote(second, first)
		d.sendRequests(4000)
		return
	}
	hasEntryOfTerm := func() bool { return voter.getLastPosition().Term > term }
	d.waitUntil(100, hasEntryOfTerm)
	inFlight := d.addFilter(true, func(m *peerMessage) bool { return m.from == first && m.to == voter && m.hasRaftType(raftpb.MsgApp) })
	d.allowOnly(func(m *peerMessage) bool { return m.isAmong(first, reader) })
	d.replaceDisk(voter, backup, 1)
	d.sleep(2)
	first.sendLocalRead()
	d.sleep(50)
	first.diskDelayMillis = 0
	w.crashProcessFor(first.process, 1)
	d.allowOnly((*peerMessage).isRecovery)
	d.sleep(uint64(replication.QueryTimeout.Milliseconds()) - 80)
	resumeSecond()
	d.waitUntil(200, func() bool { return first.isRecovered() && voter.isRecovered() })
	d.allowOnly(func(m *peerMessage) bool { return m.route != sequencing.RouteRoot })
	requestVote(second, first)
	d.waitUntil(100, hasEntryOfTerm)
	d.removeFilters(inFlight)
	d.allowOnly(func(m *peerMessage) bool {
		return m.route != sequencing.RouteRoot || m.isAmong(first, second) || m.isAmong(voter, reader)
	})
	d.sendRequests(4000)
}

func (d *director) restoreUncommittedEntries() {
	deposed := d.leader
	d.split(deposed)
	d.sendRequests(2000)
	backup := deposed.disk
	d.split()
	d.sendRequests(500)
	d.sleep(100)
	d.replaceDisk(deposed, backup, 1)
	d.allowOnly(func(m *peerMessage) bool { return m.to != deposed || !m.hasRaftType(raftpb.MsgApp) })
	d.sleep(300)
	d.split()
	d.sendRequests(2000)
}

func (d *director) flipUnreportedHead() {
	corrupt := d.followers[0]
	d.allowOnly(func(m *peerMessage) bool { return m.to != corrupt || m.route != sequencing.RouteRoot })
	d.corruptReplica, corrupt.flipsHead = corrupt, true
	d.sendRequests(200)
}

// flipTickOnReadReplica exceeds assumption A5, which a read replica's root would otherwise need.
func (d *director) flipTickOnReadReplica() {
	corrupt, reader := d.followers[0], d.replicas[3]
	d.allowOnly(func(m *peerMessage) bool {
		return m.route != sequencing.RouteRoot || m.to != reader || m.from == corrupt
	})
	d.waitUntil(1000, func() bool { return corrupt.Size() == reader.Size() })
	d.corruptReplica, corrupt.flipsTick, reader.flipsTick = corrupt, true, true
	d.sendRequests(500)
}

func (d *director) exportCorruptStore() {
	corrupt, lagging, witness := d.leader, d.followers[0], d.followers[1]
	d.split(lagging)
	d.sendRequests(1500)
	// A second report would outvote the leader, which would then stop.
	d.addFilter(false, func(m *peerMessage) bool {
		return m.route == sequencing.RouteRoot && m.to == corrupt && m.from != witness && m.from != lagging
	})
	d.corruptReplica, corrupt.flipsTick = corrupt, true
	d.sendRequests(100)
	d.allowOnly(func(m *peerMessage) bool { return m.to != lagging || m.from == corrupt })
	d.sendRequests(6000)
}

// restoreAllDisks is safe only because the aggregators hold the largest signed checkpoint.
func (d *director) restoreAllDisks() {
	disks := d.listDisks()
	if d.sendRequests(500); d.waitForReplay() {
		d.swapDisks(d.replicas, disks)
		d.partitionAudit(d.world.drawBetween(1, 8))
		d.restoreCount++
		d.sendRequests(8000)
		d.waitForReplay()
		d.swapDisks(d.replicas, disks)
		d.restoreCount++
	}
}
