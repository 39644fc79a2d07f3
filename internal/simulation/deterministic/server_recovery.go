package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (r *serverReplica) startRecoveryEffects(effects *recovery.Effects) {
	w := r.world
	for _, key := range effects.HeadQueries {
		voter := r.cluster.findReplica(key)
		call(w, r.process, voter.process, func() (protocol.TreeHead, bool) { return new(voter.sequencing.GetStatus()).GetServedHead(), true }, func(head protocol.TreeHead) {
			r.update(func() { r.sequencing.Recovery.AddServedHead(key, head) })
		})
	}
	for _, query := range effects.Queries {
		target := w.findMember(query.To.PublicKey)
		call(w, r.process, target.getProcess(), func() (*api.LogComparison, bool) { return target.compareLog(query.Request) }, func(response *api.LogComparison) {
			r.update(func() { r.sequencing.Recovery.AddComparison(query, response) })
		})
	}
	if effects.Proposal != nil {
		r.update(func() { r.replication.Propose(r.getNow(), effects.Proposal) })
	}
	if r.isRunning && r.sequencing.GetStatus().Recovery.IsStoreObsolete {
		w.countEvent("obsolete store deleted")
		r.cluster.replaceDisk(r, serverDisk{}, 1)
	}
}

// applyLoad has the result of directory.Store.RestoreEntries.
func (r *serverReplica) applyLoad(index uint64, proposal []byte) {
	w, load := r.world, new(recovery.Load)
	must(0, wire.Decode(proposal, load))
	if head, _ := r.HeadAt(r.Size()); head == load.Start {
		w.countEvent("entries loaded from the aggregators")
		w.tracef("%s loads %d entries at size %d", r.name, len(load.Entries), head.Size)
		for offset, encoded := range load.Entries {
			var entry protocol.Entry
			if must(0, wire.Decode(encoded, &entry)); entry.Write != nil && (&protocol.WriteWithValue{Write: *entry.Write, Value: load.Values[offset]}).CheckValue() != nil {
				if len(load.Values[offset]) > 0 || !isReplaced(w.main.entries[:min(w.main.checkpoint.Size, w.serverSavedSize)], entry.Write) {
					w.failf(Rule, "%s loads entry %d without its value", r.name, r.Size())
				}
				w.countEvent("replaced write loaded without its value")
			}
			r.store.copyEntries([]protocol.Entry{entry})
		}
	}
	head, _ := r.HeadAt(r.Size())
	r.update(func() {
		r.sequencing.AddTick(r.getNow(), r.sequencing.RecordBatch(r.getNow(), index, new(sequencing.Batch), head))
	})
}

func isReplaced(entries []protocol.Entry, write *protocol.Write) bool {
	return slices.ContainsFunc(entries, func(entry protocol.Entry) bool {
		return entry.Write != nil && entry.Write.Key == write.Key && entry.Write.Version > write.Version
	})
}

// compareLog returns the response of an aggregator that holds log. It has deleted every fourth value that a saved write has replaced.
func (w *world) compareLog(log logCopy, request api.CompareRequest) *api.LogComparison {
	response := &api.LogComparison{IsRecovered: true, FirstIndex: log.firstHashSize, Size: log.size, View: log.checkpoint}
	if response.Prefix, _ = log.HeadAt(min(request.Size, log.size)); !request.WithPage || request.Size >= log.size || request.Size < log.firstHashSize {
		return response
	}
	source := log.selectPage(request.Size)
	end, page := min(source.size, request.Size+w.plan.pageEntries), &api.Page{Proposal: new(source.getProposal())}
	if request.Size < log.checkpoint.Size && source.contains(log.checkpoint.TreeHead) {
		end, page.Checkpoint, page.Proposal = min(end, log.checkpoint.Size), log.checkpoint, nil
	}
	page.Proof, response.Page = source.branch.prove(page.GetProposal().Head.Size, request.Size, end), page
	saved := w.main.entries[:min(w.main.getSize(), w.observer.getFinal().getLog().Progress.Saved.Size)]
	for _, entry := range source.branch.entries[request.Size:end] {
		var value []byte
		if entry.Write != nil && (entry.Write.Version%4 != 0 || !isReplaced(saved, entry.Write)) {
			value = w.values[entry.Write.ValueHash]
		}
		page.Entries, page.Values = append(page.Entries, wire.Encode(&entry)), append(page.Values, value)
	}
	return response
}

// compareLog implements member.
func (a *aggregator) compareLog(request api.CompareRequest) (*api.LogComparison, bool) {
	response, status := a.world.compareLog(a.log, request), a.core.GetStatus()
	if response.IsRecovered = status.IsRecovered; status.LargestView.Size > response.View.Size {
		response.View = status.LargestView
	}
	if response.Page != nil && a.world.drawChance(0.2) {
		clear(response.Page.Values) // It is repairing them.
	}
	return response, true
}

// compareLog implements member. It hides its log, or offers every proposed entry without the values, or a forged one.
func (b *byzantineAggregator) compareLog(request api.CompareRequest) (*api.LogComparison, bool) {
	w, size := b.world, b.world.main.getSize()
	if old, isFound := b.drawOldLog(); isFound {
		return &api.LogComparison{IsRecovered: true, Size: old.size, Prefix: old.checkpoint.TreeHead, View: old.checkpoint}, b.answers
	}
	if !request.WithPage || request.Size >= size || w.drawChance(0.3) {
		return &api.LogComparison{IsRecovered: true}, b.answers
	}
	response := w.compareLog(logCopy{branch: w.main, size: size, proposal: w.identity.SignProposal(w.main.getHead(size), serverKey)}, request)
	if page := response.Page; w.drawChance(0.5) {
		clear(page.Values)
	} else {
		page.Entries, page.Values = append(page.Entries, wire.Encode(&protocol.Entry{Write: &protocol.Write{Key: recordKey, Version: 1}})), append(page.Values, nil)
	}
	return response, b.answers
}

// reloadAbandonedLog does what follow.Follower does when its log is on an abandoned branch.
func (a *aggregator) reloadAbandonedLog() {
	w := a.world
	saved := w.observer.getFinal().getLog().Progress.Saved
	commonSize := min(a.log.size, saved.Size)
	if commonSize == 0 || w.cluster == nil || !follow.IsAbandoned(a.log.checkpoint.Size, commonSize, a.log.contains(w.main.getHead(commonSize))) || !a.step(a.core.RetainLog) {
		return
	}
	w.countEvent("abandoned branch replaced")
	w.tracef("%s replaces its abandoned log of size %d", a.name, a.log.size)
	a.log = logCopy{branch: w.main, size: saved.Size, checkpoint: w.identity.SignCheckpoint(saved, serverKey)}
}

// restoreVoters gives every voter an older or empty disk. The read replicas keep running.
func (c *cluster) restoreVoters(selectDisk func(*serverReplica) serverDisk) {
	c.world.countEvent("restore of all voters")
	c.restoreCount++
	for _, r := range c.replicas {
		if slices.Contains(c.membership.Voters, r.key) {
			c.replaceDisk(r, selectDisk(r), c.world.drawBetween(1, 300))
		}
	}
}

// abandonProposals lets the cluster continue with the log of r, once for each restore, if that has head and every checkpoint.
func (c *cluster) abandonProposals(r *serverReplica, head protocol.TreeHead) {
	w, main := c.world, c.world.main
	commonSize := min(main.getSize(), head.Size)
	if c.abandonedCount == c.restoreCount || commonSize == 0 || r.store.contains(main.getHead(commonSize), r.Size()) ||
		(main.checkpoint.Size > 0 && !r.store.contains(main.checkpoint.TreeHead, head.Size)) {
		return
	}
	c.abandonedCount++
	w.countEvent("proposals abandoned")
	w.tracef("%s abandons the proposals up to size %d", r.name, main.getSize())
	w.main = (&serverDisk{entries: r.store.entries[:main.checkpoint.Size]}).openStore(w)
	w.main.checkpoint, w.branches[0] = main.checkpoint, w.main
}

// findAbandonedMember describes a running aggregator that still holds an abandoned branch, or returns "".
func (c *cluster) findAbandonedMember() string {
	main := c.world.main
	for _, a := range c.world.aggregators {
		if a.isRunning && a.log.size > 0 && !main.contains(a.log.branch.getHead(a.log.size), main.getSize()) {
			return a.name + " holds an abandoned branch"
		}
	}
	return ""
}
