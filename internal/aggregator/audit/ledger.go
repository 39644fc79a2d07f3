package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// LedgerUpdate is the ledger as this node sees it.
type LedgerUpdate struct {
	TipHeight, FinalHeight uint64
	Tip, Final             *contract.LogState
	// Transactions are those of the blocks first seen since the previous update, on any branch. They are untrusted.
	Transactions [][]byte
	// FinalProof has the final block, or is nil at height 0.
	FinalProof *ledgerapi.FinalState
}

// UpdateLedger adopts what the ledger shows, and signs the bundles that are due.
func (c *Core) UpdateLedger(update LedgerUpdate) {
	c.refreshLog()
	// A new block opened its views no earlier than this epoch, unless a fork reopened one; Tip then lists them.
	var openEpoch uint64
	if c.tip != nil {
		openEpoch = min(c.tip.OpenEpoch, update.Tip.OpenEpoch, c.header.epoch)
	}
	c.deadline.setTip(update.Tip, update.TipHeight, c.tip != nil && update.Tip.LedgerWrites > c.tip.LedgerWrites, c.log.HasBacklog)
	c.tip, c.final, c.tipHeight, c.finalHeight = update.Tip, update.Final, update.TipHeight, update.FinalHeight
	c.recordTakeover(update.FinalProof)
	c.recordFinalPolicy()
	if c.tip.Retired || c.final.Retired {
		c.markRetired()
	}
	for _, data := range update.Transactions {
		c.adoptTransaction(data, openEpoch)
	}
	// An ok report names a commitment, so it covers the resolved views and the earlier commitments.
	for _, opened := range slices.Concat(c.final.Views, c.tip.Views) {
		if !opened.Resolved {
			c.adoptView(opened.Checkpoint, min(opened.Epoch, c.header.epoch))
		}
	}
	if latest := c.tip.LatestCommitment(); latest.Size > 0 {
		c.AdoptView(latest.Checkpoint)
	}
	c.pruneAfterConviction()
	c.pruneBundles()
	c.confirmations.mergeDueSizes(c.final.NextEpoch)
	c.cosignedHeads.mergeDecided(c.final.NextEpoch)
	c.confirmations.setCosigners(protocol.NewCosigners(c.ledgerID, c.config.Identity, c.getActiveConfiguration()))
	if c.getProvidedSize() >= c.tip.LatestCommitment().Size {
		c.deadline.endCatchUp()
	}
	c.advanceEpoch()
	c.needsReconcile = true
}

// adoptTransaction needs no sender signature: only the server's signatures count.
func (c *Core) adoptTransaction(data []byte, epoch uint64) {
	var transaction protocol.Transaction
	if wire.Decode(data, &transaction) != nil {
		return
	}
	if (transaction.Retire != nil || transaction.Configure != nil) && c.checkRetirement(data) == nil {
		c.markRetired()
	}
	if transaction.Log != c.config.Identity.ID {
		return
	}
	var checkpoints []*protocol.Checkpoint
	switch {
	case transaction.Bundle != nil:
		checkpoints = append(checkpoints, transaction.Bundle.Folded, transaction.Bundle.Unknown)
	case transaction.Commitment != nil:
		checkpoints = append(checkpoints, &transaction.Commitment.Checkpoint)
	case transaction.Report != nil && transaction.Report.Overdue != nil:
		checkpoints = append(checkpoints, transaction.Report.Overdue.Unaccounted)
	case transaction.DirectAttestation != nil:
		for index := range transaction.DirectAttestation.Views {
			checkpoints = append(checkpoints, &transaction.DirectAttestation.Views[index])
		}
	case transaction.Evidence != nil:
		received := ViewEvidence{Evidence: *transaction.Evidence}
		if equivocation := received.Evidence.Equivocation; equivocation != nil {
			received.Views = []protocol.Checkpoint{equivocation.Smaller, equivocation.Larger}
		}
		c.addViewEvidence(received, false)
	}
	for _, checkpoint := range checkpoints {
		// No real block has an invalid view.
		if checkpoint != nil && !c.adoptView(*checkpoint, epoch) {
			return
		}
	}
}

// advanceEpoch completes recovery if it can, raises the acknowledgment epoch, and signs the missing bundles below it.
func (c *Core) advanceEpoch() {
	if c.tip == nil {
		return
	}
	epoch := max(c.parameters.OpenEpochAt(c.tipHeight), c.findFirstEpoch())
	if !c.isRecovered {
		peerEpoch, hasQuorum := c.findRecoveredEpoch()
		if !hasQuorum {
			return
		}
		c.isRecovered, c.needsReconcile, epoch = true, true, max(epoch, peerEpoch)
		c.absence.polledHeight = c.tipHeight
		// A new member has had no downtime: it catches up before its takeover.
		if !c.getValue(string(kindLastHeight), &c.absence) && c.findGroupIn(*c.getActiveConfiguration()) != nil {
			c.deadline.addDowntime((max(epoch, c.header.epoch) - c.header.epoch + 1) * c.parameters.EpochBlocks)
		}
	}
	if c.recordPresence(); c.isWindowExtended() {
		epoch = c.absence.extendedEpoch
	}
	epoch = max(epoch, c.getActiveConfiguration().FirstEpoch) // The proof ends the old acknowledgments too, whatever the tip shows.
	if epoch > c.header.epoch {
		c.signBundle(c.header.epoch)
		c.header.epoch, c.adoptedEvidenceCount = epoch, 0
		c.putHeader()
	}
	// Epochs that passed while this node was down have no attestations, but their bundles help to close them.
	for epoch := c.tip.NextEpoch; epoch < min(c.header.epoch, c.tip.NextEpoch+contract.MaxPendingEpochs); epoch++ {
		if c.findBundle(epoch) == nil && c.tip.NeedsBundle(c.self, epoch) {
			c.signBundle(epoch)
		}
	}
}

// findFirstEpoch returns the first epoch of the earliest final configuration that lists this node, or 0.
func (c *Core) findFirstEpoch() uint64 {
	for index := range c.final.Configurations {
		if _, _, found := c.final.Configurations[index].FindAggregator(c.self); found {
			return c.final.Configurations[index].FirstEpoch
		}
	}
	return 0
}

func (c *Core) findBundle(epoch uint64) *protocol.Bundle {
	if index := slices.IndexFunc(c.bundles, func(bundle *protocol.Bundle) bool { return bundle.Epoch == epoch }); index >= 0 {
		return c.bundles[index]
	}
	return nil
}

// signBundle fixes the bundle of epoch. Its folded view is the log's own
// checkpoint, which extends every matched view.
func (c *Core) signBundle(epoch uint64) {
	c.refreshLog()
	bundle := &protocol.Bundle{BundleSummary: c.config.SummarizeEpoch(epoch)}
	bundle.Unknown = c.includeOverflow(c.findLargestView(func(held *view) bool {
		// A cross-check of a view with evidence would record a second conviction for one cheat.
		return held.epoch <= epoch && (!held.hasEvidence || c.tip.ConvictionCount == 0)
	}), epoch)
	if c.log.Checkpoint.Size > 0 {
		bundle.Folded = new(c.log.Checkpoint)
		c.adoptView(c.log.Checkpoint, epoch)
	}
	c.bundles, c.needsReconcile = append(c.bundles, bundle), true
	c.putValue(makeBundleKey(bundle), bundle)
}

func (c *Core) needsBundle(state *contract.LogState, bundle *protocol.Bundle) bool {
	return state.NeedsBundle(c.self, bundle.Epoch) && (bundle.Epoch >= state.NextEpoch || bundle.Attestations.Size > 0)
}

func (c *Core) pruneBundles() {
	c.bundles = slices.DeleteFunc(c.bundles, func(bundle *protocol.Bundle) bool {
		isDone := bundle.Epoch < c.final.NextEpoch && !c.needsBundle(c.final, bundle)
		if isDone {
			c.effects.Writes.DeleteKey(makeBundleKey(bundle))
		}
		return isDone
	})
}

func (c *Core) listMissingBundles() (missing []protocol.Transaction) {
	for _, bundle := range c.bundles {
		isDue := c.tipHeight+1 >= c.parameters.WindowEndHeight(bundle.Epoch) && bundle.Epoch < c.tip.NextEpoch+contract.MaxPendingEpochs
		if isDue && c.needsBundle(c.tip, bundle) {
			missing = append(missing, protocol.Transaction{Bundle: bundle})
		}
	}
	return missing
}
