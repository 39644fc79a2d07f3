package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxEvidenceBytes leaves room for the other fields of a transaction.
	maxEvidenceBytes = protocol.MaxTransactionBytes - 256
	// receiptTimeoutMillis is how long the first evidence waits for the receipts that name the key. They follow an attestation's acknowledgment by a round trip.
	receiptTimeoutMillis = 1000
	// deferredTimeoutMillis is added once if the log is already convicted and once if a peer
	// has the client or receipts may still name a key, since evidence without receipts is then probably a second conviction for one cheat.
	deferredTimeoutMillis = 400
	// relayDelayBlocks is how long others' evidence is left to its author.
	relayDelayBlocks = 2
	// convictedRetentionEpochs is how long views and evidence outlive a final conviction.
	convictedRetentionEpochs = 8
)

// ViewEvidence is evidence and the views that it accounts for.
type ViewEvidence struct {
	Evidence protocol.Evidence
	Views    []protocol.Checkpoint
}

// Code implements wire.Message.
func (a *ViewEvidence) Code(c *wire.Codec) {
	a.Evidence.Code(c)
	wire.List(c, &a.Views, protocol.MaxViews)
}

// pendingEvidence is verified evidence that is posted until it is final.
type pendingEvidence struct {
	ViewEvidence
	id protocol.Hash
	// epoch is the acknowledgment epoch in which it was stored.
	epoch      uint64
	postHeight uint64
}

// Code implements wire.Message.
func (a *pendingEvidence) Code(c *wire.Codec) {
	a.ViewEvidence.Code(c)
	a.id.Code(c)
	c.Uint(&a.epoch)
}

// isConvicted reports whether the log is or will be convicted. Evidence is
// forgotten only after a final conviction, so the result never reverts.
func (c *Core) isConvicted() bool {
	return len(c.evidence) > 0 || (c.final != nil && c.final.ConvictionCount > 0)
}

// AddEvidence stores, posts and gossips evidence that accounts for views. It reports whether the evidence is valid.
func (c *Core) AddEvidence(evidence *protocol.Evidence, views ...protocol.Checkpoint) bool {
	return c.addViewEvidence(ViewEvidence{Evidence: *evidence, Views: views}, true)
}

func (c *Core) addViewEvidence(added ViewEvidence, isOwn bool) bool {
	if added.Evidence == (protocol.Evidence{}) {
		return false
	}
	id := added.Evidence.ID()
	isKnown := (c.final != nil && c.final.HasConviction(id)) || slices.ContainsFunc(c.evidence, func(held *pendingEvidence) bool { return held.id == id })
	if !isKnown && (len(wire.Encode(&added.Evidence)) > maxEvidenceBytes || c.config.Identity.VerifyEvidence(&added.Evidence) != nil) {
		return false
	}
	if !isKnown {
		if c.suspension.evidence == nil {
			c.suspension.evidence = &added.Evidence
			c.putSuspension()
		}
		if served, _ := added.Evidence.Observations(); !c.hasEvidenceCapacity(served != nil) {
			return true
		}
		entry := &pendingEvidence{ViewEvidence: added, id: id, epoch: c.header.epoch}
		if isOwn {
			c.effects.Gossip.Evidence = append(c.effects.Gossip.Evidence, added)
		} else {
			entry.postHeight = c.tipHeight + relayDelayBlocks
		}
		c.evidence, c.needsReconcile = append(c.evidence, entry), true
		c.putValue(makeEvidenceKey(entry), entry)
	}
	for _, checkpoint := range added.Views {
		if held, _ := c.openView(checkpoint, c.header.epoch); held != nil {
			c.markHasEvidence(held)
		}
	}
	return true
}

func (c *Core) hasEvidenceCapacity(namesKey bool) bool {
	return len(c.evidence) < c.limits.PendingEvidence && (namesKey || 2*len(c.evidence) < c.limits.PendingEvidence)
}

// addEquivocation adds the evidence without receipts that smaller is not a prefix of larger, a checkpoint of the log.
func (c *Core) addEquivocation(smaller, larger protocol.Checkpoint, views ...protocol.Checkpoint) {
	if evidence := c.buildEquivocation(smaller, larger); evidence != nil {
		c.AddEvidence(&protocol.Evidence{Equivocation: evidence}, views...)
	}
}

func (c *Core) markHasEvidence(held *view) {
	if !held.hasEvidence {
		held.hasEvidence = true
		c.putValue(makeViewKey(held), held)
	}
}

// buildEquivocation returns the evidence that smaller is not a prefix of larger, a checkpoint of the log, or nil.
func (c *Core) buildEquivocation(smaller, larger protocol.Checkpoint) *protocol.Equivocation {
	evidence := &protocol.Equivocation{Smaller: smaller, Larger: larger}
	if smaller.Size == larger.Size {
		return evidence
	}
	var err error
	if evidence.Proof, err = c.config.Log.Prove(larger.Size, smaller.Size); !c.checkLogError(err) {
		return nil
	}
	return evidence
}

// addConflictEvidence builds evidence without receipts for each conflict that no receipt has explained in time.
func (c *Core) addConflictEvidence() {
	for _, held := range c.views[:c.searchViews(c.getCheckpointedSize()+1)] {
		if !held.isConflicting || held.hasEvidence || !c.hasEvidenceCapacity(false) {
			continue
		}
		dueMillis := held.addedMillis
		if !held.isReported {
			dueMillis += receiptTimeoutMillis
		}
		if c.isConvicted() {
			dueMillis += deferredTimeoutMillis
		}
		if !held.isAttested || slices.ContainsFunc(c.receipts.uploads, func(upload *pendingReceipts) bool { return upload.isLookupPending || upload.isConflicting }) {
			dueMillis += deferredTimeoutMillis
		}
		if c.nowMillis < dueMillis || !c.reserveEvidence(held) {
			continue
		}
		c.addEquivocation(held.Checkpoint, c.log.Checkpoint, held.Checkpoint)
	}
}

// reserveEvidence reports whether held may get evidence of its own.
func (c *Core) reserveEvidence(held *view) bool {
	if held.isAttested || !c.isConvicted() {
		return true
	}
	if c.adoptedEvidenceCount++; c.adoptedEvidenceCount > c.limits.AdoptedEvidencePerEpoch {
		c.markHasEvidence(held)
	}
	return !held.hasEvidence
}

// addEqualSizeEvidence convicts without the log: two views of one size must be equal.
func (c *Core) addEqualSizeEvidence(opened *view) {
	if opened.Size <= c.getCheckpointedSize() || c.isConvicted() {
		return
	}
	if first := c.searchViews(opened.Size); first+1 < len(c.views) && c.views[first+1].Size == opened.Size {
		c.AddEvidence(&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: c.views[first].Checkpoint, Larger: c.views[first+1].Checkpoint}})
	}
}

// isExpired reports whether what was stored in epoch has outlived a final conviction.
func (c *Core) isExpired(epoch uint64) bool {
	return c.final != nil && c.final.ConvictionCount > 0 && epoch+convictedRetentionEpochs < c.header.epoch
}

// pruneAfterConviction drops the evidence that is final, and old state that can no longer change a verdict.
func (c *Core) pruneAfterConviction() {
	if c.final.ConvictionCount == 0 {
		return
	}
	c.evidence = slices.DeleteFunc(c.evidence, func(held *pendingEvidence) bool {
		isDone := c.final.HasConviction(held.id) || c.isExpired(held.epoch)
		if isDone {
			c.effects.Writes.DeleteKey(makeEvidenceKey(held))
		}
		return isDone
	})
	retentionMillis := convictedRetentionEpochs * c.getEpochMillis()
	c.removeViews(len(c.views), func(held *view) bool { return c.nowMillis > held.addedMillis+retentionMillis })
}

func (c *Core) listMissingEvidence() (missing []protocol.Transaction) {
	for _, held := range c.evidence {
		if len(missing) < c.limits.PostedEvidence && c.tipHeight >= held.postHeight && !c.tip.HasConviction(held.id) {
			missing = append(missing, protocol.Transaction{Evidence: &held.Evidence})
		}
	}
	return missing
}
