package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxClockStepMillis bounds the error of a replica's wall clock.
const maxClockStepMillis = 3_600_000

type clusterFault string

const (
	clusterPowerLoss    clusterFault = "replica power loss"
	clusterPlannedStop  clusterFault = "planned replica stop"
	clusterBlackout     clusterFault = "power loss of all replicas"
	clusterDiskLoss     clusterFault = "replica disk loss"
	clusterPartition    clusterFault = "replica partition"
	clusterPause        clusterFault = "replica pause"
	clusterSlowDisk     clusterFault = "slow replica disk"
	clusterSlowLink     clusterFault = "slow replica link"
	clusterLossyLink    clusterFault = "lossy replica link"
	clusterClockStep    clusterFault = "replica clock step"
	clusterBitFlip      clusterFault = "replica bit flip"
	clusterBadSignature clusterFault = "wrong signature check"
	clusterRoleChange   clusterFault = "voter replacement"
)

var clusterFaultKinds = []clusterFault{
	clusterPowerLoss, clusterPlannedStop, clusterBlackout, clusterDiskLoss, clusterPartition, clusterPause, clusterSlowDisk, clusterClockStep, clusterBitFlip,
	clusterBadSignature, clusterRoleChange, clusterSlowLink, clusterLossyLink,
}

// replicaFaults is the state of the faults of one replica.
type replicaFaults struct {
	clockOffsetMillis, diskDelayMillis uint64
	backups                            []serverDisk
	// sendDelayMillis and lossRate apply to the messages for other replicas, which sentCount and lostCount count.
	sendDelayMillis      uint64
	lossRate             float64
	sentCount, lostCount uint32
	// hasLostDisk counts the replica against assumption A5 until it has recovered and synced.
	hasLostDisk bool
	// flipsTick and flipsHead make the next result wrong: the stored tick, or only the head that is computed for it.
	flipsTick, flipsHead bool
	tracedStatus         string
}

// peerMessage is a message between two replicas.
type peerMessage struct {
	from, to  *serverReplica
	route     string
	data      []byte
	receive   func()
	clusterID replication.ClusterID
}

// linkFilter stops the messages that it matches. They are lost, or delivered when the filter ends.
type linkFilter struct {
	matches func(*peerMessage) bool
	delays  bool
	delayed []*peerMessage
}

// clusterFaults is the state of the faults of the whole cluster.
type clusterFaults struct {
	filters []*linkFilter
	// corruptReplica is the only replica of the run that computes a wrong result, or nil.
	corruptReplica *serverReplica
	// restoreCount counts the restores of most voters, and abandonedCount those that have abandoned a proposal.
	restoreCount, abandonedCount int
	// endSize is the size of the signed log when the faults ended.
	endSize uint64
	// resumeSchedule continues the directed schedule, and stopSchedule abandons it. Both are nil without one.
	resumeSchedule func() (struct{}, bool)
	stopSchedule   func()
}

func (c *cluster) transmit(from, to *serverReplica, route string, data []byte, receive func()) {
	if len(c.filters) > 0 {
		message := &peerMessage{from, to, route, data, receive, from.replication.GetStatus().ClusterID}
		if index := slices.IndexFunc(c.filters, func(filter *linkFilter) bool { return filter.matches(message) }); index >= 0 {
			if filter := c.filters[index]; filter.delays {
				incarnation := to.incarnation
				// A message that is in a socket buffer reaches no later process. A call may wait for its connection.
				message.receive = func() {
					if to.incarnation == incarnation || route == replication.RouteRecovery {
						receive()
					}
				}
				filter.delayed = append(filter.delayed, message)
			}
			return
		}
	}
	switch from.sentCount++; {
	case from.lossRate > 0 && c.world.drawChance(from.lossRate):
		from.lostCount++
	case from.sendDelayMillis > 0:
		c.world.scheduleOn(to.process, from.sendDelayMillis, func() { c.world.send(from.process, to.process, receive) })
	default:
		c.world.send(from.process, to.process, receive)
	}
	if from.lostCount > 0 && from.isRunning {
		from.replication.RecordSegments(to.key, from.sentCount, from.lostCount)
	}
}

// isConnected reports whether a call between two replicas can succeed.
func (c *cluster) isConnected(first, second *serverReplica) bool {
	n := &c.world.network
	return n.isConnected(first.process, second.process) && n.isConnected(second.process, first.process) &&
		!slices.ContainsFunc(c.filters, func(filter *linkFilter) bool {
			return filter.matches(&peerMessage{from: first, to: second}) || filter.matches(&peerMessage{from: second, to: first})
		})
}

func (c *cluster) addFilter(delays bool, matches func(*peerMessage) bool) *linkFilter {
	c.filters = append(c.filters, &linkFilter{matches: matches, delays: delays})
	return c.filters[len(c.filters)-1]
}

func (c *cluster) removeFilters(removed ...*linkFilter) {
	c.filters = slices.DeleteFunc(slices.Clone(c.filters), func(filter *linkFilter) bool { return slices.Contains(removed, filter) })
	for _, filter := range removed {
		for _, message := range filter.delayed {
			c.transmit(message.from, message.to, message.route, message.data, message.receive)
		}
		filter.delayed = nil
	}
}

func (c *cluster) tickFaults() {
	w := c.world
	for _, r := range c.replicas {
		r.hasLostDisk = r.hasLostDisk && (!r.isRecovered() || len(r.appends) > 0)
		if w.step%stepsPerSlot == 0 && !w.faults.hasEnded {
			r.backups = append(r.backups, r.disk)
		}
	}
	if !w.faults.hasEnded && w.drawChance(w.plan.clusterFaultRate) {
		c.injectFault(drawElement(w.random, w.plan.clusterFaultKinds...), w.drawBetween(1, drawElement[uint64](w.random, 100, 1000, 3000)))
	}
}

// drawReplica prefers the leader.
func (c *cluster) drawReplica() *serverReplica {
	if leader := c.findLeader(); leader != nil && c.world.drawChance(0.4) {
		return leader
	}
	return drawElement(c.world.random, c.replicas...)
}

func (c *cluster) injectFault(kind clusterFault, durationMillis uint64) {
	w, r := c.world, c.drawReplica()
	isRefused := (kind == clusterDiskLoss && !c.canLoseDisk(r)) || (kind == clusterBitFlip && (c.corruptReplica != nil || !c.canLoseDisk(r))) ||
		(kind == clusterRoleChange && (len(c.membership.ReadReplicas) == 0 || c.membership.Version == 2))
	if !r.isRunning || isRefused {
		return
	}
	w.tracef("%s at %s for %d ms", kind, r.name, durationMillis)
	w.countEvent("fault " + string(kind))
	switch kind {
	case clusterPowerLoss:
		w.crashProcessFor(r.process, durationMillis)
	case clusterPlannedStop:
		r.update(func() { r.replication.Resign(r.getNow()) })
		w.scheduleOn(r.process, w.drawBetween(1, 500), func() { w.crashProcessFor(r.process, durationMillis) })
	case clusterBlackout:
		for _, other := range c.replicas {
			w.scheduleOn(other.process, w.drawBetween(1, 10), func() { w.crashProcessFor(other.process, w.drawBetween(1, durationMillis)) })
		}
	case clusterDiskLoss:
		// A recent backup differs from the lost disk only in the entries that few other replicas have.
		backups := append([]serverDisk{{}}, r.backups[max(0, len(r.backups)-drawElement(w.random, 2, 6, 1000)):]...)
		c.replaceDisk(r, drawElement(w.random, backups...), durationMillis)
	case clusterPartition:
		c.injectPartition(r, durationMillis)
	case clusterPause:
		r.resumeMillis = w.nowMillis + durationMillis
	case clusterSlowDisk:
		r.diskDelayMillis = w.drawBetween(10, 300)
		w.scheduleMillis(durationMillis, func() { r.diskDelayMillis = 0 })
	case clusterSlowLink:
		r.sendDelayMillis = w.drawBetween(10, 300)
		w.scheduleMillis(durationMillis, func() { r.sendDelayMillis = 0 })
	case clusterLossyLink:
		r.lossRate = drawElement(w.random, 0.05, 0.3)
		w.scheduleMillis(durationMillis, func() { r.lossRate = 0 })
	case clusterClockStep:
		r.clockOffsetMillis = w.drawBetween(0, 2*maxClockStepMillis)
	case clusterBitFlip:
		c.corruptReplica, r.flipsTick = r, w.drawChance(0.5)
		r.flipsHead = !r.flipsTick
		r.sendLocalRead()
	case clusterBadSignature:
		writes := w.newWrite(r.store.getRecord().GetVersion() + 1)
		writes[0].Write.Signature[0]++
		r.sendLocalWrite(writes)
	case clusterRoleChange:
		c.swapRoles(w.random.IntN(w.plan.voterCount))
	}
}

// canLoseDisk reports whether a majority of the voters keeps its data without r. A corrupt replica will lose its disk.
func (c *cluster) canLoseDisk(r *serverReplica) bool {
	lostCount := 0
	for _, other := range c.replicas {
		if other == r || other.hasLostDisk || other == c.corruptReplica {
			lostCount++
		}
	}
	return lostCount <= c.world.plan.voterCount/2
}

func (c *cluster) replaceDisk(r *serverReplica, disk serverDisk, downtimeMillis uint64) {
	c.world.crashProcessFor(r.process, downtimeMillis)
	r.disk, r.hasLostDisk = disk, true
	c.world.tracef("%s gets a disk with %d Raft entries after %v", r.name, len(disk.raftEntries), disk.raftBase)
}

// injectPartition separates r and some others from the rest, in one direction or both.
func (c *cluster) injectPartition(r *serverReplica, durationMillis uint64) {
	w, side := c.world, []*serverReplica{r}
	for range w.random.IntN(len(c.replicas)/2 + 1) {
		side = append(side, drawElement(w.random, c.replicas...))
		w.tracef("%s is on the same side", side[len(side)-1].name)
	}
	direction := drawElement(w.random, "inbound", "outbound", "both", "both")
	filter := c.addFilter(w.drawChance(0.3), func(message *peerMessage) bool {
		isOutbound, isInbound := slices.Contains(side, message.from), slices.Contains(side, message.to)
		return isOutbound != isInbound && (direction == "both" || isOutbound == (direction == "outbound"))
	})
	w.tracef("direction %s, delays %t", direction, filter.delays)
	w.scheduleMillis(durationMillis, func() { c.removeFilters(filter) })
}

// swapRoles configures a read replica as a voter and that voter as a read replica.
func (c *cluster) swapRoles(voterIndex int) {
	w := c.world
	next := replication.Membership{Version: c.membership.Version + 1, Voters: slices.Clone(c.membership.Voters), ReadReplicas: slices.Clone(c.membership.ReadReplicas)}
	voter, readReplica := &next.Voters[voterIndex], &next.ReadReplicas[w.random.IntN(len(next.ReadReplicas))]
	w.tracef("%s replaces the voter %s", c.findReplica(*readReplica).name, c.findReplica(*voter).name)
	*voter, *readReplica = *readReplica, *voter
	c.configure(next)
}

// configure changes every replica's configuration, which each reloads within a second.
func (c *cluster) configure(next replication.Membership) {
	w := c.world
	c.membership = next
	for _, r := range c.replicas {
		w.scheduleOn(r.process, w.drawBetween(1, 1000), func() { r.update(func() { r.replication.Configure(c.membership) }) })
	}
}

func (r *serverReplica) corruptTick(tick protocol.Entry) protocol.Entry {
	if r.flipsTick {
		tick.TimestampMillis, r.flipsTick = tick.TimestampMillis^1, false
	}
	return tick
}

func (r *serverReplica) corruptHead(head protocol.TreeHead) protocol.TreeHead {
	if r.flipsHead {
		head.Root[0], r.flipsHead = head.Root[0]^1, false
	}
	return head
}

func (c *cluster) endFaults() {
	c.endSize = c.world.main.getSize()
	c.removeFilters(c.filters...)
}
