package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxAccusations = 2 * contract.MaxConvictionsPerEpoch
	// maxAdoptedAccusations per epoch keeps two diverged logs, whose every
	// checkpoint conflicts, from using up the ledger's cap on convictions.
	maxAdoptedAccusations = 8
	// maxEvidenceBytes leaves room for the other fields of a transaction.
	maxEvidenceBytes = protocol.MaxTransactionBytes - 256
	// receiptTimeoutMillis is how long the first evidence waits for the receipts that name the key.
	receiptTimeoutMillis = 100
	// deferredTimeoutMillis is added once if the log is already convicted and once if a peer
	// has the client, since evidence without receipts is then probably a second conviction for one cheat.
	deferredTimeoutMillis = 400
	// relayDelayBlocks is how long others' evidence is left to its author.
	relayDelayBlocks = 2
	// convictedRetentionEpochs is how long views and evidence outlive a final conviction.
	convictedRetentionEpochs = 8
)

// Accusation is evidence and the views that it accounts for.
type Accusation struct {
	Evidence protocol.Evidence
	Views    []protocol.Checkpoint
}

// Code implements wire.Message.
func (a *Accusation) Code(c *wire.Codec) {
	a.Evidence.Code(c)
	wire.List(c, &a.Views, protocol.MaxViews)
}

// accusation is verified evidence that is posted until it is final.
type accusation struct {
	Accusation
	id protocol.Hash
	// epoch is the acknowledgment epoch in which it was stored.
	epoch      uint64
	postHeight uint64
}

// Code implements wire.Message.
func (a *accusation) Code(c *wire.Codec) {
	a.Accusation.Code(c)
	a.id.Code(c)
	c.Uint(&a.epoch)
}

// isConvicted reports whether the log is or will be convicted. Evidence is
// forgotten only after a final conviction, so the result never reverts.
func (c *Core) isConvicted() bool {
	return len(c.accusations) > 0 || (c.final != nil && c.final.ConvictionCount > 0)
}

// AddEvidence stores, posts and gossips evidence that accounts for views. It reports whether the evidence is valid.
func (c *Core) AddEvidence(evidence *protocol.Evidence, views ...protocol.Checkpoint) bool {
	return c.addAccusation(Accusation{Evidence: *evidence, Views: views}, true)
}

func (c *Core) addAccusation(added Accusation, isOwn bool) bool {
	if added.Evidence == (protocol.Evidence{}) {
		return false
	}
	id := added.Evidence.ID()
	isKnown := (c.final != nil && c.final.HasConviction(id)) || slices.ContainsFunc(c.accusations, func(held *accusation) bool { return held.id == id })
	if !isKnown && (len(wire.Encode(&added.Evidence)) > maxEvidenceBytes || c.config.Identity.VerifyEvidence(&added.Evidence) != nil) {
		return false
	}
	if !isKnown && len(c.accusations) < maxAccusations {
		entry := &accusation{Accusation: added, id: id, epoch: c.header.epoch}
		if isOwn {
			c.effects.Gossip.Accusations = append(c.effects.Gossip.Accusations, added)
		} else {
			entry.postHeight = c.tipHeight + relayDelayBlocks
		}
		c.accusations, c.needsReconcile = append(c.accusations, entry), true
		c.putValue(makeAccusationKey(entry), entry)
	}
	for _, checkpoint := range added.Views {
		if held, _ := c.openView(checkpoint, c.header.epoch, c.getAttestedLimit()); held != nil {
			c.markAccused(held)
		}
	}
	return true
}

func (c *Core) markAccused(held *view) {
	if !held.isAccused {
		held.isAccused = true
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

// accuseConflictingViews builds evidence without receipts for each conflict that no receipt has explained in time.
func (c *Core) accuseConflictingViews() {
	for _, held := range c.views[:c.searchViews(c.log.Size+1)] {
		if !held.isConflicting || held.isAccused || len(c.accusations) == maxAccusations {
			continue
		}
		dueMillis := held.addedMillis + receiptTimeoutMillis
		if c.isConvicted() {
			dueMillis += deferredTimeoutMillis
		}
		if !held.isAttested {
			dueMillis += deferredTimeoutMillis
		}
		if c.nowMillis < dueMillis || !c.reserveAccusation(held) {
			continue
		}
		if evidence := c.buildEquivocation(held.Checkpoint, c.log.Checkpoint); evidence != nil {
			c.AddEvidence(&protocol.Evidence{Equivocation: evidence}, held.Checkpoint)
		}
	}
}

// reserveAccusation reports whether held may get evidence of its own.
func (c *Core) reserveAccusation(held *view) bool {
	if held.isAttested || !c.isConvicted() {
		return true
	}
	if c.adoptedAccusationCount++; c.adoptedAccusationCount > maxAdoptedAccusations {
		c.markAccused(held)
	}
	return !held.isAccused
}

// accuseEqualSizes convicts without the log: two views of one size must be equal.
func (c *Core) accuseEqualSizes(opened *view) {
	if opened.Size <= c.log.Size || c.isConvicted() {
		return
	}
	if first := c.searchViews(opened.Size); first+1 < len(c.views) && c.views[first+1].Size == opened.Size {
		c.AddEvidence(&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: c.views[first].Checkpoint, Larger: c.views[first+1].Checkpoint}})
	}
}

// forgetAfterConviction drops the evidence that is final, and old state that can no longer change a verdict.
func (c *Core) forgetAfterConviction() {
	if c.final.ConvictionCount == 0 {
		return
	}
	c.accusations = slices.DeleteFunc(c.accusations, func(held *accusation) bool {
		isDone := c.final.HasConviction(held.id) || held.epoch+convictedRetentionEpochs < c.header.epoch
		if isDone {
			c.deleteValue(makeAccusationKey(held))
		}
		return isDone
	})
	retentionMillis := convictedRetentionEpochs * c.parameters.EpochBlocks * c.parameters.BlockIntervalMillis
	c.removeViews(len(c.views), func(held *view) bool { return c.nowMillis > held.addedMillis+retentionMillis })
}

func (c *Core) listMissingEvidence() (missing []protocol.Transaction) {
	// More than two blocks of evidence would only wait in the mempool.
	const maxPostedEvidence = 32
	for _, held := range c.accusations {
		if len(missing) < maxPostedEvidence && c.tipHeight >= held.postHeight && !c.tip.HasConviction(held.id) {
			missing = append(missing, protocol.Transaction{Evidence: &held.Evidence})
		}
	}
	return missing
}
