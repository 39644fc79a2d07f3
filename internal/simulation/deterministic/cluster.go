package deterministic

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const routeRecoveryAnswer = replication.RouteRecovery + "/answer"

var (
	replicaKeys      = deriveKeys("replica", 8)
	silentRaftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
)

// cluster is the honest provider.
type cluster struct {
	world    *world
	replicas []*serverReplica
	// membership is the one in every replica's configuration.
	membership replication.Membership
	// cosignatures are those of the correct aggregators.
	cosignatures []protocol.Cosignature
	// deleter is nil outside WorkloadForcing and WorkloadDeletions.
	deleter *deleter
	// leaders has the process that has led each term.
	leaders map[uint64]leaderProcess
	clusterFaults
}

func addCluster(w *world) *cluster {
	c := &cluster{world: w, leaders: map[uint64]leaderProcess{}}
	for index := range w.plan.voterCount + w.plan.readReplicaCount {
		r := &serverReplica{world: w, cluster: c, key: replicaKeys[index].Public()}
		r.process, r.clockOffsetMillis = w.addProcess(fmt.Sprint("replica", index), r), maxClockStepMillis
		if c.replicas, w.endpoints = append(c.replicas, r), append(w.endpoints, r); index < w.plan.voterCount {
			c.membership.Voters = append(c.membership.Voters, r.key)
		} else {
			c.membership.ReadReplicas = append(c.membership.ReadReplicas, r.key)
			w.countEvent("read replica")
		}
	}
	w.countEvent(fmt.Sprint("cluster of ", w.plan.voterCount, " voters"))
	if w.plan.forcing != "" {
		c.deleter = addDeleter(w)
	}
	if w.plan.schedule != nil {
		c.startSchedule(w.plan.schedule)
	}
	return c
}

// findReplica returns the replica with key, or nil.
func (c *cluster) findReplica(key protocol.PublicKey) *serverReplica {
	for _, r := range c.replicas {
		if r.key == key {
			return r
		}
	}
	return nil
}

func (r *serverReplica) isLeader() bool {
	return r.isRunning && r.replication.GetStatus().Leader == r.key
}

func (r *serverReplica) isRecovered() bool {
	return r.isRunning && !r.replication.GetStatus().IsRecovering
}

func (r *serverReplica) isServing() bool {
	return r.isRunning && r.sequencing.GetStatus().Refusal == ""
}

// findLeader returns the running leader of the highest term, or nil.
func (c *cluster) findLeader() (leader *serverReplica) {
	for _, r := range c.replicas {
		if r.isLeader() && (leader == nil || r.replication.GetStatus().Term > leader.replication.GetStatus().Term) {
			leader = r
		}
	}
	return leader
}

// tick sends the requests of clients that never attest, so that every replica signs whenever its core allows it.
func (c *cluster) tick() {
	w := c.world
	for _, r := range c.replicas {
		switch {
		case !r.isRunning || w.getSlot() >= cmp.Or(w.plan.listingSlot, w.plan.faultSlots) || !w.drawChance(w.plan.replicaRequestRate):
		case w.drawChance(0.1):
			r.sendLocalWrite(w.newWrite(r.store.getRecord().GetVersion() + 1))
		default:
			r.sendLocalRead()
		}
	}
	if w.plan.delaysMember && w.step == epochBlocks/2*stepsPerSlot {
		w.delayMember()
	}
	c.tickFaults()
}

func (r *serverReplica) sendLocalRead() {
	r.serve(&serverRequest{read: r.world.newRead(recordKey), respond: ignoreResponse})
}

func (r *serverReplica) sendLocalWrite(writes []protocol.WriteWithValue) {
	r.serve(&serverRequest{write: &protocol.WriteRequest{Writes: writes}, respond: ignoreResponse})
}

func ignoreResponse(wire.Message, error) {}

// checkAgreedHead requires that all proposed heads are on one valid log, which it copies to the main branch.
// A signature on any other is evidence, whether or not somebody posts it in this run.
func (c *cluster) checkAgreedHead(r *serverReplica, head protocol.TreeHead) (isOnLog bool) {
	c.abandonProposals(r, head)
	w, main := c.world, c.world.main
	if r.replication.GetStatus().IsRecovering {
		w.failf(Rule, "%s proposes a head of size %d during its recovery", r.name, head.Size)
	}
	if previousSize := main.getSize(); head.Size > previousSize && r.store.contains(head, r.Size()) &&
		(previousSize == 0 || r.store.contains(main.getHead(previousSize), r.Size())) {
		main.copyEntries(r.store.entries[previousSize:head.Size])
		for _, entry := range main.entries[previousSize:] {
			if entry.Write != nil && w.identity.VerifyWriteSignature(entry.Write) != nil {
				w.failf(NoFalseConviction, "%s proposes a log with a write whose signature is invalid", r.name)
			}
		}
	}
	if isOnLog = main.contains(head, main.getSize()); !isOnLog {
		w.failf(NoFalseConviction, "%s proposes a head of size %d that conflicts with the proposed log of size %d", r.name, head.Size, main.getSize())
	}
	return isOnLog
}

type leaderProcess struct {
	name        string
	incarnation uint64
}

// checkLeader requires one leader for each term, also across restores, because Raft takes entries of equal positions to be equal.
func (c *cluster) checkLeader(r *serverReplica) {
	if status := r.replication.GetStatus(); status.Leader == r.key {
		own := leaderProcess{r.name, r.incarnation}
		if earlier, found := c.leaders[status.Term]; found && earlier != own {
			c.world.failf(Rule, "%s leads term %d, which an earlier process of %s has led", r.name, status.Term, earlier.name)
		}
		c.leaders[status.Term] = own
	}
}

// stopReplica handles an error of a core. The operator replaces the disk of a replica that has diverged.
func (c *cluster) stopReplica(r *serverReplica, err error) {
	w := c.world
	w.tracef("%s stops: %v", r.name, err)
	w.crashProcess(r.process, w.drawBetween(0, 4))
	if !errors.Is(err, sequencing.ErrDiverged) || c.corruptReplica == nil {
		w.failf(Progress, "%s halted: %v", r.name, err)
		return
	}
	w.countEvent("diverged replica stopped")
	r.disk, r.backups, r.hasLostDisk = serverDisk{}, nil, true
}

// restartReplica handles an error of the applier, after which the process exits and its supervisor starts it again.
func (c *cluster) restartReplica(r *serverReplica, err error) {
	c.world.tracef("%s exits: %v", r.name, err)
	c.world.countEvent("replica exited")
	c.world.crashProcess(r.process, 1)
}

// findLaggingReplica describes a replica that does not serve the signed log in its configured role, or returns "".
func (c *cluster) findLaggingReplica() string {
	for _, r := range c.replicas {
		switch status := r.sequencing.GetStatus(); {
		case !r.isServing():
			return r.name + " does not serve: " + status.Refusal
		case status.Head.Size < c.endSize,
			r.cosigning.GetStatus().Checkpoint.Size < c.endSize && c.world.plan.retirementSlot == 0: // Nobody cosigns a retired log.
			return r.name + " has not caught up"
		case slices.Contains(r.replication.GetStatus().Membership.Voters, r.key) != slices.Contains(c.membership.Voters, r.key):
			return r.name + " does not have its configured role"
		}
	}
	return c.findAbandonedMember()
}

func (r *serverReplica) traceStatus(warnings []string) {
	status, leaderName := r.replication.GetStatus(), "none"
	if leader := r.cluster.findReplica(status.Leader); leader != nil {
		leaderName = leader.name
	}
	description := fmt.Sprintf("term %d, leader %s, recovering %t, %d voters, serving %t", status.Term, leaderName, status.IsRecovering, len(status.Membership.Voters), r.isServing())
	if _, last := replication.GetBounds(r.raftLog); description != r.tracedStatus || len(warnings) > 0 {
		r.tracedStatus = description
		r.world.tracef("%s: %s, Raft log to %v, size %d %q", r.name, description, last, r.Size(), warnings)
	}
}
