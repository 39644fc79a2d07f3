package deterministic

const (
	decidePath   = "internal/contract/decide.go"
	finalityPath = "internal/ledger/consensus/finality.go"
	selectorPath = "internal/store/follow/selector.go"
	votePath     = "internal/ledger/consensus/vote.go"
	auditPath    = "internal/aggregator/audit/"
)

// weakenSlotQuorum lowers the quorum in the call of selectSlots whose predicate matches slot.
func weakenSlotQuorum(slot string) []patch {
	return []patch{{decidePath, "if len(slots) < group.Quorum() {", "if len(slots) < group.Quorum()-1 || (len(slots) < group.Quorum() && !matches(" + slot + ")) {"}}
}

// weakenHeadQuorum lowers the quorum in the call of findQuorumHead whose getHead returns head.
func weakenHeadQuorum(head string) []patch {
	return []patch{
		{decidePath, "getHead func(protocol.PublicKey) protocol.TreeHead) protocol.TreeHead {", "getHead func(protocol.PublicKey) protocol.TreeHead, decrements ...int) protocol.TreeHead {"},
		{decidePath, "return heads[group.Quorum()-1]", "return heads[group.Quorum()-1-len(decrements)]"},
		{decidePath, head + " }", head + " }, 1"},
	}
}

// quorumMutants weakens each quorum by exactly one, and removes one rule at a time. A mutant
// expects Rule where a few hundred seeds do not reliably break the guarantee behind it.
var quorumMutants = map[string]mutant{
	"validator_quorum":      {Finality, []patch{{"protocol/header.go", "return 2*len(g.Validators)/3 + 1", "return 2 * len(g.Validators) / 3"}}},
	"bundle_quorum":         {Rule, weakenSlotQuorum("Slot{Bundle: new(protocol.BundleSummary)}")},
	"overdue_quorum":        {NoGuess, weakenSlotQuorum("Slot{OverdueCount: 1 << 20}")},
	"ok_quorum":             {Detection, weakenHeadQuorum("l.GetSlot(key, epoch).OK")},
	"held_quorum":           {Saved, weakenHeadQuorum("l.GetAggregator(key).Held")},
	"acknowledgment_quorum": {Detection, []patch{{"protocol/configuration.go", "count = g.Quorum()", "count = g.Quorum() - 1"}}},
	"witness_count":         {Progress, []patch{{"internal/ledger/api/choice.go", "len(found) >= witnessCount", "len(found) >= witnessCount-1"}}},

	"finality_without_lock": {Finality, []patch{
		{finalityPath, "height = min(height, c.getLockedHeight())", ""},
		{finalityPath, "descendants, signatures = c.findLockingVotes(n, descendants)", "descendants, signatures = c.findConfirmations(descendants)"},
		{finalityPath, "if !proof.HasVotes(c.genesis, c.config.Cache) {", "if true {"},
		{"internal/ledger/consensus/block.go", "&& c.isVotingAfter(parent) {", "&& false {"},
		{"protocol/finality.go", "if !p.HasVotes(genesis, cache) {", "if true {"},
	}},
	"every_certificate_locks":    {Finality, []patch{{votePath, "return vote.SourceHeight+1 != e.Target.Height", "return false"}}},
	"vote_ignores_earlier_votes": {Rule, []patch{{votePath, "source.Header.Slot >= getLastSlot() && ", "c.tree.getCanonical(min(source.Header.Height+1, eligibleHeight)).Header.Slot != c.votes.lastTargetSlot && "}}},
	"vote_after_restart":         {Rule, []patch{{"internal/ledger/consensus/core.go", ", startSlot: config.StartSlot", ""}}},
	"slot_waits_for_the_clock":   {Progress, []patch{{"internal/ledger/consensus/clock.go", "if clockSlot == previous || c.err != nil {", "if clockSlot <= previous || c.err != nil {"}}},

	"acknowledgment_epoch_decreases": {Rule, []patch{{auditPath + "ledger.go", "if epoch > c.header.epoch {\n\t\tc.signBundle(c.header.epoch)", "if epoch != c.header.epoch {\n\t\tif epoch > c.header.epoch && c.findBundle(c.header.epoch) == nil {\n\t\t\tc.signBundle(c.header.epoch)\n\t\t}"}}},
	"no_reposting":                   {Progress, []patch{{"internal/poster/reconciler.go", "if !entry.missing || tipHeight >= entry.submittedHeight+resubmitBlocks || tipHeight < entry.submittedHeight {", "if !known {"}}},
	"prefix_convicts":                {NoFalseConviction, []patch{{"protocol/evidence.go", "if prefix == e.Smaller.TreeHead {", "if prefix == e.Larger.TreeHead && e.Smaller == e.Larger {"}}},
	"deadline_of_one_block":          {Rule, []patch{{decidePath, "slot.OverdueCount >= deadlineBlocks", "slot.OverdueCount > 0"}}},
	"slots_are_kept":                 {BoundedState, []patch{{decidePath, "return slot.Epoch == epoch })", "return false })"}}},
}

// auditMutants each remove one of the aggregator's rules of storage and recovery.
var auditMutants = map[string]mutant{
	"aggregator_does_not_sync":   {Detection, []patch{{auditPath + "storage.go", "c.effects.Sync = true", ""}}},
	"aggregator_skips_recovery":  {Detection, []patch{{auditPath + "peers.go", ")), hasQuorum", ")), true"}, {auditPath + "peers.go", "(group == nil || ", "(true || "}}},
	"C1_ignores_recovered_views": {Confirmation, []patch{{auditPath + "cosign.go", "\t\topened.suspensionMillis = 0\n", ""}}},
	"ok_with_overflowed_views":   {Detection, []patch{{auditPath + "reports.go", "(len(c.segments) == 0 || c.segments[0].epoch > epoch)", "true"}}},
}

// adversaryMutants restore the defects that only an adversary who adapts can use.
var adversaryMutants = map[string]mutant{
	"full_table_refuses_views": {Detection, []patch{
		{auditPath + "views.go", "c.overflowView(checkpoint, epoch)", `return nil, protocol.Errorf(protocol.CodeOverloaded, "full")`},
		{auditPath + "views.go", "if status == protocol.ViewConflicting && !c.isConvicted() {", "if false {"},
	}},
	"full_table_drops_views": {Detection, []patch{{auditPath + "views.go", "c.overflowView(checkpoint, epoch)", ""}}},
	"outdated_commitments_defer_without_bound": {Timeliness, []patch{
		{"internal/contract/commitments.go", "return l.isUpgraded() && commitment.Epoch < l.NextEpoch", "return false"},
		{auditPath + "overdue.go", " && c.deadline.mayAwaitLedger(c.deadline.closeTimes[epoch])", ""},
		{"internal/ledger/consensus/selection.go", "s.selectFairly(classes[api.ClassRegistered], quota)", "s.selectInOrder(classes[api.ClassRegistered], quota)"},
	}},
	"lag_defers_a_cheated_epoch": {Timeliness, []patch{{auditPath + "overdue.go", "if (omitted.isAdopted && ", "if c.log.Size < c.log.Proposal.Head.Size || (omitted.isAdopted && "}}},
	"lag_discards_receipts": {Conviction, []patch{
		{auditPath + "receipts.go", "selected := c.selectReceipt(upload.Observations)", "if c.log.Size < c.log.Proposal.Head.Size {\nreturn true\n}\nselected := c.selectReceipt(upload.Observations)"},
	}},
	"budget_refuses_convicting_receipts": {Conviction, []patch{
		{auditPath + "receipts.go", "\tc.refreshLog()\n", "\tc.refreshLog()\nif !c.hasReceiptBudget() {\nreturn nil, ErrReceiptBudget\n}\n"},
	}},
	"full_table_evicts_receipts": {Conviction, []patch{
		{auditPath + "receipts.go", "c.storeUpload(upload.Receipts)", ""}, {auditPath + "receipts.go", "c.storeUpload(c.receipts.uploads[0].Receipts)", ""},
	}},
	"local_gap_is_overdue": {NoGuess, []patch{{auditPath + "overdue.go", "held.proofRequestCount*probeIntervalMillis > maxWaitEpochs*c.getEpochMillis()+probeIntervalMillis", "true"}}},
	"C6_no_backpressure":   {NoGuess, []patch{{"internal/server/sequencing/pacing.go", "p.freeEntries <= 0 || p.freeBytes <= 0", "false"}}},
}

var slowSourceMutants = map[string]mutant{
	"first_source_is_kept": {NoGuess, []patch{
		{selectorPath, "(needsRequest || (needsServer && state.isServer) || (demand >= DemandMissing && isStale(state)))", "(needsRequest || !state.wasAsked)"},
		{selectorPath, "1000*result.ByteCount/max(1, result.DurationMillis, s.timing.PollMillis), 0", "min(1, result.ByteCount)<<40/max(1, result.DurationMillis), 0"},
		{selectorPath, "serverWeight = 4", "serverWeight = 1"},
	}},
}
