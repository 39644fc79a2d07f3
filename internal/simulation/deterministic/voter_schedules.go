package deterministic

import (
	"slices"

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

// runOnDisks restarts replaced with disks and heals the network. After 5 s every replica gets the disk back that it had.
func (d *director) runOnDisks(replaced []*serverReplica, disks []serverDisk) {
	current := d.listDisks()
	d.swapDisks(replaced, disks)
	d.split()
	d.sendRequests(5000)
	d.swapDisks(d.replicas, current)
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
