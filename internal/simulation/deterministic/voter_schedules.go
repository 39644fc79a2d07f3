package deterministic

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/server/replication"
)

// replaceAllVoters makes three empty nodes the voters. They reach each other first, and then the old voters one by one.
func (d *director) replaceAllVoters() {
	w, added := d.world, d.replicas[3:]
	d.split(added...)
	d.configure(replication.Membership{Version: 1, Voters: d.membership.ReadReplicas, ReadReplicas: d.membership.Voters})
	for _, r := range added {
		d.replaceDisk(r, serverDisk{}, w.drawBetween(1, 1000))
	}
	unreachable := slices.Insert(slices.Clone(d.followers), w.random.IntN(3), d.leader)
	for len(unreachable) > 0 {
		d.sendRequests(w.drawBetween(50, 3000))
		unreachable = unreachable[1:]
		d.allowOnly(func(m *peerMessage) bool {
			return m.isAmong(d.replicas[:3]...) || (!slices.Contains(unreachable, m.from) && !slices.Contains(unreachable, m.to))
		})
	}
}

// failVoterDuringReplacement stops one voter at about the time at which the leader begins to replace another.
func (d *director) failVoterDuringReplacement() {
	w, replaced, failed := d.world, d.followers[0], d.followers[1]
	d.swapRoles(slices.Index(d.replicas, replaced))
	d.waitUntil(1100, func() bool { return d.leader.replication.GetStatus().Configured.Version > 0 })
	d.sleep(drawElement(w.random, 0, w.drawBetween(1, 100)))
	w.crashProcessFor(failed.process, 8000)
	d.sendRequests(3000)
	signedSize := w.main.getSize()
	if d.sendRequests(3000); w.main.getSize() == signedSize {
		w.failf(Progress, "nothing is signed while only %s is down", failed.name)
	}
}

// emptyMostDisks leaves only the disk of a voter that lacks entries which no aggregator has seen.
func (d *director) emptyMostDisks() {
	d.partitionAudit(4)
	d.split(d.followers[1])
	d.sendRequests(300)
	d.runOnDisks([]*serverReplica{d.leader, d.followers[0]}, make([]serverDisk, 2))
}

// restoreMostDisks leaves a voter running that lacks entries which only the aggregators still have.
func (d *director) restoreMostDisks() {
	backups := []serverDisk{d.leader.disk, d.followers[0].disk}
	d.split(d.followers[1])
	if d.sendRequests(500); d.waitForReplay() {
		d.runOnDisks([]*serverReplica{d.leader, d.followers[0]}, backups)
	}
}

// runOnDisks restarts replaced with disks and heals the network. Voters that sign unconfirmed heads get their previous disks back after 5 s.
func (d *director) runOnDisks(replaced []*serverReplica, disks []serverDisk) {
	current := d.listDisks()
	d.swapDisks(replaced, disks)
	d.restoreCount++
	d.split()
	if d.sendRequests(5000); d.world.plan.signsUnconfirmed {
		d.waitForReplay()
		d.swapDisks(d.replicas, current)
	}
}

// restoreVotersUnderLoad twice gives the voters empty disks, or backups of one time, while batches are in flight.
func (d *director) restoreVotersUnderLoad() {
	w := d.world
	for range 2 {
		disks := d.listDisks()
		if !w.plan.signsUnconfirmed && w.drawChance(0.3) {
			clear(disks)
		}
		d.sendWrites(w.drawBetween(100, 1500))
		if w.plan.signsUnconfirmed && !d.waitForReplay() {
			return
		}
		d.restoreVoters(func(r *serverReplica) serverDisk { return disks[slices.Index(d.replicas, r)] })
		d.sleep(400)
		d.waitUntil(8000, func() bool { return d.findLaggingReplica() == "" })
	}
}

// restoreBesideIsolatedMember leaves one member with the longest log on an abandoned branch, and then restores the voters again.
func (d *director) restoreBesideIsolatedMember() {
	w, disks := d.world, d.listDisks()
	if w.plan.signsUnconfirmed || w.byzantine != nil {
		return
	}
	selectDisk := func(r *serverReplica) serverDisk { return disks[slices.Index(d.replicas, r)] }
	for _, a := range w.aggregators[1:] {
		w.crashProcessFor(a.process, 1600)
	}
	d.sendWrites(1500)
	w.crashProcessFor(w.aggregators[0].process, 6000)
	d.restoreVoters(selectDisk)
	d.sleep(w.drawBetween(4000, 6000))
	d.restoreVoters(selectDisk)
}

// restartLaggingVoterBesideEmptyOne leaves the last saved entry only in the leader's Raft log, beyond its stored commit index. Both followers need its snapshot.
func (d *director) restartLaggingVoterBesideEmptyOne() {
	w, leader := d.world, d.leader
	d.split(d.followers[1])
	d.sendRequests(2500)
	d.sleep(1100)
	synced := leader.disk
	leader.sendLocalRead()
	d.waitUntil(12000, func() bool { return leader.savedHead.Size > uint64(len(synced.entries)) })
	if applied := must(replication.DecodeApplied(synced.metadata)); applied.Index >= leader.disk.raftBase.Index {
		w.crashProcessFor(leader.process, 1)
		leader.disk.entries, leader.disk.metadata = synced.entries, synced.metadata
		leader.disk.hardState = &raftpb.HardState{Term: leader.disk.hardState.Term, Vote: leader.disk.hardState.Vote, Commit: &applied.Index}
		w.crashProcessFor(d.followers[1].process, 1)
		d.replaceDisk(d.followers[0], serverDisk{}, 1)
	}
}

// sendWrites has a random replica take a write every few milliseconds.
func (d *director) sendWrites(durationMillis uint64) {
	w := d.world
	for range durationMillis / 25 {
		if r := drawElement(w.random, d.replicas...); r.isRunning {
			r.sendLocalWrite(w.newWrite(r.store.getRecord().GetVersion() + 1))
		}
		d.sleep(w.drawBetween(10, 40))
	}
}

func (d *director) listDisks() (disks []serverDisk) {
	for _, r := range d.replicas {
		disks = append(disks, r.disk)
	}
	return disks
}

// swapDisks restarts replicas with disks, which takes their previous ones.
func (d *director) swapDisks(replicas []*serverReplica, disks []serverDisk) {
	for index, r := range replicas {
		d.world.crashProcessFor(r.process, 1)
		r.disk, disks[index] = disks[index], r.disk
	}
}

// waitForReplay reports whether every correct aggregator has the signed log within 2 s.
func (d *director) waitForReplay() bool {
	w := d.world
	isReplayed := func() bool {
		return !slices.ContainsFunc(w.aggregators, func(a *aggregator) bool { return a.log.size < w.main.getSize() })
	}
	d.waitUntil(2000, isReplayed)
	return isReplayed()
}
