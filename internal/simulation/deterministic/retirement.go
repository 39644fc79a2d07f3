package deterministic

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

const silentMemberEvent = "retirement of a split log without a silent member"

// retirement is the owner's first step of a migration: it collects the last heads of 2f+1 aggregators, and then retires the log on the ledger.
type retirement struct {
	*process
	world  *world
	sealed []byte
	// lastHeads is nil until it has those of a quorum, or the owner goes on without one.
	lastHeads []protocol.TreeHead
	// heldDeletions are those that came with lastHeads.
	heldDeletions []protocol.PendingDeletion
	// postingSlot is the first in which the retirement is posted.
	postingSlot  uint64
	isCollecting bool
	// couldCommit says that a leader of the honest provider has seen the retirement while the log still took commitments.
	couldCommit bool
	// successor is nil until its registration is final.
	successor *successor
}

func addRetirement(w *world) *retirement {
	r := &retirement{world: w, sealed: protocol.Transaction{Retire: new(protocol.Retirement)}.Seal(w.ledgerID, w.identity.ID, ownerKey)}
	r.process = w.addProcess("owner", r)
	return r
}

func (r *retirement) start() { r.isCollecting = false }

func (r *retirement) tick() {
	if r.successor == nil && r.world.supersededSize != nil {
		r.successor = startSuccessor(r.world)
	}
	switch w := r.world; {
	case w.step%stepsPerSlot != 0 || w.getSlot() < w.plan.retirementSlot || r.isCollecting:
	case r.lastHeads == nil:
		r.collectLastHeads()
	case w.getSlot() >= r.postingSlot && !w.observer.getFinal().getLog().Retired:
		w.submitTransactions(r.process, [][]byte{r.sealed})
	case w.getSlot() >= r.postingSlot && w.supersededSize == nil:
		r.registerSuccessor()
	}
}

// registerSuccessor supersedes the log of a provider that goes on serving it.
func (r *retirement) registerSuccessor() {
	w, successor := r.world, r.world.genesis.Log
	successor.Sequence, successor.Descriptor.Generation, successor.FirstEpoch = 1, 1, w.genesis.Ledger.EpochAt(w.observer.greatestHeight+1)+1
	if w.plan.forcing == forcingWriters {
		r.describeInitialState(&successor.Descriptor)
	}
	w.countEvent("successor registration")
	w.submitTransactions(r.process, [][]byte{protocol.Transaction{Configure: &successor}.Seal(w.ledgerID, successor.Descriptor.ComputeID(), ownerKey)})
}

func (r *retirement) collectLastHeads() {
	w := r.world
	r.isCollecting = true
	var answered protocol.MemberSet
	collection[*protocol.RetireResponse]{
		nodeCount: groupSize, firstCount: aggregatorQuorum, timeoutMillis: quorumTimeoutMillis, isComplete: r.hasQuorum,
		ask: func(index int, receive func(*protocol.RetireResponse)) {
			target := w.findMember(aggregatorKeys[index].Public())
			call(w, r.process, target.getProcess(), func() (*protocol.RetireResponse, bool) { return target.retire(r.sealed) }, func(response *protocol.RetireResponse) {
				answered |= 1 << index
				receive(response)
			})
		},
	}.run(w, r.process, func(responses []*protocol.RetireResponse) {
		if r.isCollecting = false; r.hasQuorum(responses) || r.hasEveryRetainedHead(answered) || r.proceedsWithoutSilentMember(answered) {
			heads := []protocol.TreeHead{}
			for _, response := range responses {
				heads, r.heldDeletions = append(heads, response.Head), append(r.heldDeletions, response.Deletions...)
			}
			r.lastHeads, r.postingSlot = heads, w.getSlot()+w.drawBetween(0, epochBlocks)
			w.tracef("the owner has the last heads %v", heads)
			w.countEvent("retirement")
			w.checkLastHeads()
			if w.plan.stopsRetiredServers {
				r.postingSlot = w.getSlot()
				w.scheduleMillis(400, r.stopServers)
			}
		}
	})
}

func (r *retirement) hasQuorum(responses []*protocol.RetireResponse) bool {
	uncertainCount := 0
	for _, response := range responses {
		if response.IsUncertain {
			uncertainCount++
		}
	}
	return audit.HasLastHeadQuorum(r.world.genesis.Log.AggregatorGroups[0], len(responses), uncertainCount)
}

// countCatchingUp stands for the status queries that follow the timeout.
func (r *retirement) countCatchingUp(answered protocol.MemberSet) (count int) {
	for _, a := range r.world.aggregators {
		if status := a.core.GetStatus(); a.isRunning && answered&(1<<a.index) == 0 && status.IsRecovered && status.IsCatchingUp {
			count++
		}
	}
	return count
}

func (r *retirement) hasEveryRetainedHead(answered protocol.MemberSet) bool {
	w := r.world
	if !audit.HasEveryRetainedHead(w.genesis.Log.AggregatorGroups[0], answered.Count(), r.countCatchingUp(answered)) {
		return false
	}
	w.countEvent("retirement without a member that is catching up")
	return true
}

// proceedsWithoutSilentMember stands for migrate --without-aggregators, which docs/migration.md prescribes if one member stays silent and the others
// are no quorum on a split log, because each has answered or cannot catch up. checkLastHeads still requires every confirmed operation.
func (r *retirement) proceedsWithoutSilentMember(answered protocol.MemberSet) bool {
	w := r.world
	if w.byzantine == nil || w.byzantine.answers || answered.Count()+r.countCatchingUp(answered) < groupSize-1 {
		return false
	}
	longest := slices.MaxFunc(w.aggregators, func(a, b *aggregator) int { return cmp.Compare(a.log.size, b.log.size) })
	if !slices.ContainsFunc(w.aggregators, func(a *aggregator) bool {
		head, err := a.log.HeadAt(a.log.size)
		return err == nil && !longest.log.contains(head)
	}) {
		return false
	}
	w.countEvent(silentMemberEvent)
	return true
}

// stopServers takes the honest provider away before it has committed to its last checkpoint, and until the log is frozen.
func (r *retirement) stopServers() {
	const downtimeSlots = 3 * epochBlocks
	r.world.countEvent("stopped servers of a retired log")
	for _, replica := range r.world.cluster.replicas {
		r.world.crashProcess(replica.process, downtimeSlots)
	}
}

// checkLastHeads requires that one of the last heads, from which the owner builds the successor, contains each confirmed operation.
func (w *world) checkLastHeads() {
	if w.retirement == nil || w.retirement.lastHeads == nil {
		return
	}
	for _, confirmed := range w.confirmedOperations {
		if !slices.ContainsFunc(w.retirement.lastHeads, func(head protocol.TreeHead) bool { return w.isValidPrefix(confirmed.view.TreeHead, head) }) {
			w.failf(Confirmation, "no last head contains the confirmed operation at size %d", confirmed.view.Size)
		}
	}
}
