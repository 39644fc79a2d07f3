package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	fetchTimeoutMillis = 5000
	entryBytes         = 100
)

// getSource implements logSource.
func (a *aggregator) getSource(int) (source logCopy, isServed bool) { return a.log, a.log.size > 0 }

func (a *aggregator) listPeerSources() (peers []logSource) {
	for _, endpoint := range a.core.ListPeers() {
		peers = append(peers, a.world.findMember(endpoint.PublicKey))
	}
	return peers
}

// fetchPages asks the sources that the production selector names.
func (a *aggregator) fetchPages() {
	if a.reloadAbandonedLog(); !a.isRunning {
		return
	}
	w, demand := a.world, follow.DemandPoll
	if tip := a.follower.tip; a.isLogBehind || (tip != nil && a.log.size < tip.getLog().LatestCommitment().Size) {
		demand = follow.DemandMissing
	}
	for _, source := range a.selector.Select(w.nowMillis, demand, w.serverSources, a.peerSources) {
		a.fetchPage(source)
	}
	a.log.isLagging = a.selector.HasBacklog(w.nowMillis)
}

func (a *aggregator) fetchPage(source logSource) {
	w := a.world
	start, startMillis, isFinished := a.log.size, w.nowMillis, false
	finish := func(outcome follow.Outcome, entryCount uint64) {
		if !isFinished {
			isFinished = true
			a.selector.Record(w.nowMillis, source, follow.Result{Outcome: outcome, ByteCount: entryCount * entryBytes, DurationMillis: w.nowMillis - startMillis})
		}
	}
	w.scheduleOn(a.process, fetchTimeoutMillis, func() { finish(follow.OutcomeFailed, 0) })
	callAndHold(w, a.process, source.getProcess(), func(respond func(logCopy)) { w.adversary.servePage(source, a, start, respond) }, func(served logCopy) {
		served = served.selectPage(start)
		end := max(start, min(served.size, start+w.plan.pageEntries))
		switch {
		case served.size == 0 || start < served.firstHashSize || !a.replayPage(served, end):
			finish(follow.OutcomeFailed, 0)
		case end == start+w.plan.pageEntries && end < served.getProposal().Head.Size && a.isRunning:
			finish(follow.OutcomeFull, end-start)
			a.fetchPages()
		default:
			finish(follow.OutcomeDrained, end-start)
		}
	})
}

// replayPage has the outcomes of directory.Store.Replay for the entries of source up to end. It reports whether they are valid and on the log.
func (a *aggregator) replayPage(source logCopy, end uint64) bool {
	if a.log.isDiskFull {
		return true
	}
	size, checkpoint := a.log.size, source.checkpoint
	defer a.addCheckpoint(checkpoint)
	switch {
	case source.proposal.Head.Size > checkpoint.Size:
		return a.replayProposal(source, end)
	case checkpoint.Size <= size || source.size < size:
		if checkpoint.Size <= size && !a.log.contains(checkpoint.TreeHead) {
			a.step(func() { a.core.AdoptView(checkpoint) })
			return false
		}
	case size > 0 && !source.contains(a.log.branch.getHead(size)):
		a.step(func() {
			a.core.AddProof(checkpoint, new(source.branch.prove(checkpoint.Size, size)))
			a.core.AdoptView(checkpoint)
		})
		return false
	case source.size == size:
		a.step(func() { a.core.AdoptView(checkpoint) })
	case end > size:
		a.log.checkpoint = checkpoint
		return a.appendEntries(source, end)
	}
	return true
}

// replayProposal is replayPage for entries under a proposal, whose conflict with the log proves nothing.
func (a *aggregator) replayProposal(source logCopy, end uint64) bool {
	size, stored := a.log.size, a.log.checkpoint
	if commonSize := min(size, source.size); commonSize > 0 && !source.contains(a.log.branch.getHead(commonSize)) {
		a.step(func() { a.core.AdoptView(source.checkpoint) })
		return false
	}
	if end <= size {
		return true
	}
	return (stored.Size <= size || (stored.Size <= end && source.contains(stored.TreeHead))) && a.appendEntries(source, end)
}

func (a *aggregator) appendEntries(source logCopy, end uint64) (areValid bool) {
	a.log.branch, a.log.size, a.log.proposal = source.branch, end, source.getProposal()
	if invalidIndex := source.branch.invalidIndex; invalidIndex > 0 && end > invalidIndex {
		a.log.size = invalidIndex
		a.step(func() { a.core.AddEvidence(source.buildEntryEvidence(invalidIndex)) })
		return false
	}
	a.step(func() {})
	return true
}

// addCheckpoint has the outcomes of directory.Store.AddCheckpoint.
func (a *aggregator) addCheckpoint(checkpoint protocol.Checkpoint) {
	switch {
	case !a.isRunning || checkpoint.Size <= a.log.checkpoint.Size || checkpoint.Size > a.log.size:
	case a.log.contains(checkpoint.TreeHead):
		a.log.checkpoint = checkpoint
		a.step(func() {})
	default:
		a.step(func() { a.core.AdoptView(checkpoint) })
	}
}

// readSources calls receive with the log of one random server and with that of one random peer.
func (a *aggregator) readSources(receive func(logCopy)) {
	for _, sources := range [][]logSource{a.world.serverSources, a.peerSources} {
		if len(sources) > 0 {
			source := drawElement(a.world.random, sources...)
			call(a.world, a.process, source.getProcess(), func() (logCopy, bool) { return source.getSource(a.index) }, receive)
		}
	}
}

// loadListing leaves a as a listing of the final saved head does: without the entries and hashes below it, until backfillSlots have passed.
func (a *aggregator) loadListing(backfillSlots uint64) bool {
	w := a.world
	saved := w.observer.getFinal().getLog().Progress.Saved
	if !a.isRunning || saved.Size == 0 || a.log.firstHashSize > 0 {
		return false
	}
	if a.log.size < saved.Size {
		if !a.step(a.core.RetainLog) {
			return false
		}
		a.log = logCopy{branch: w.findBranch(saved), size: saved.Size, checkpoint: w.identity.SignCheckpoint(saved, serverKey)}
	}
	w.tracef("%s loads a listing at size %d", a.name, saved.Size)
	a.log.firstHashSize = saved.Size
	w.schedule(backfillSlots*stepsPerSlot, func() { a.log.firstHashSize = 0 })
	return true
}
