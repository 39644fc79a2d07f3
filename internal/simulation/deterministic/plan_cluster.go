package deterministic

import "math/rand/v2"

// clusterPlan describes the honest provider.
type clusterPlan struct {
	voterCount, readReplicaCount            int
	retainedRaftEntries, replicaDelayMillis uint64
	// replicaRequestRate is per logCopy and step, and clusterFaultRate per step.
	replicaRequestRate, clusterFaultRate float64
	clusterFaultKinds                    []clusterFault
	// schedule, if set, replaces the random faults.
	schedule         *directedSchedule
	signsUnconfirmed bool
}

func drawClusterPlan(random *rand.Rand) clusterPlan {
	return clusterPlan{
		voterCount: drawElement(random, 3, 3, 5), readReplicaCount: drawElement(random, 0, 0, 0, 1, 1, 3),
		retainedRaftEntries: drawElement[uint64](random, 2, 8, 1000), replicaDelayMillis: drawElement[uint64](random, 1, 3, 20), replicaRequestRate: 0.01,
	}
}

func (p *plan) addClusterFaults(random *rand.Rand) {
	p.cheat, p.isolatesVictim, p.faultSlots = cheat{}, false, 3*epochBlocks
	p.replacedCount, p.clientRate = 0, 0.1
	p.replicaRequestRate, p.clusterFaultRate = drawElement(random, 0.01, 0.1, 0.2), drawElement(random, 0.03, 0.08, 0.2)
	if random.IntN(4) > 0 {
		p.faultKinds = nil
	}
	p.clusterFaultKinds = []clusterFault{clusterPartition}
	if random.IntN(2) == 0 {
		p.schedule = &directedSchedules[random.IntN(len(directedSchedules))]
		p.voterCount, p.readReplicaCount, p.replicaDelayMillis = p.schedule.voterCount, p.schedule.readReplicaCount, min(p.replicaDelayMillis, 3)
		p.faultKinds, p.faultSlots, p.clusterFaultRate, p.replicaRequestRate = nil, 2*epochBlocks, 0, 0.005
		return
	}
	for _, kind := range clusterFaultKinds {
		for range drawElement(random, 0, 0, 1, 3) {
			p.clusterFaultKinds = append(p.clusterFaultKinds, kind)
		}
	}
}

func (p *plan) hasClusterFaults() bool { return p.clusterFaultKinds != nil }
