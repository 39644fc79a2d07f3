package cosigning

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

// earlySigning has the reasons for which a replica signs checkpoints that are not confirmed (journal/signing-last.md).
type earlySigning struct {
	isConfigured bool
	// hasLedger says that the ledger's tip is known, and isRetired that a tip has shown the retirement to this replica or another.
	hasLedger, isRetired bool
	// hasEvidence says that this replica or another has verified evidence against the log, or that a conviction is final.
	hasEvidence bool
}

func (e earlySigning) isAllowed() bool {
	return e.hasEvidence || (e.isConfigured && e.hasLedger && !e.isRetired)
}

func (e earlySigning) announcesRetirement() bool { return e.isConfigured && e.isRetired }

// SetSignsUnconfirmed takes the provider's choice to sign without waiting for the aggregators. It applies from the first SetLedger until the log's retirement.
func (c *Core[Held]) SetSignsUnconfirmed(isEnabled bool) { c.early.isConfigured = isEnabled }

// SignsUnconfirmed reports whether the replica serves without a quorum of aggregators.
func (c *Core[Held]) SignsUnconfirmed() bool { return c.early.isAllowed() }

// SetLedger takes the audit of this log at the ledger's tip and in its final block.
func (c *Core[Held]) SetLedger(tip, final *contract.LogState) {
	c.early.hasEvidence = c.early.hasEvidence || final.ConvictionCount > 0
	c.early.hasLedger, c.early.isRetired = true, c.early.isRetired || tip.Retired
	c.adoptCheckpoint(tip.LatestCommitment().Checkpoint)
	for _, view := range tip.Views {
		c.adoptCheckpoint(view.Checkpoint)
	}
}

// GetProposal returns the proposal of the latest head, or zero before the first.
func (c *Core[Held]) GetProposal() protocol.Proposal {
	if c.status.Checkpoint.TreeHead == c.head {
		return c.status.Checkpoint.AsProposal()
	}
	if c.proposal.Head != c.head {
		c.proposal = c.config.Identity.SignProposal(c.head, c.config.SigningKey)
	}
	return c.proposal
}

// signCheckpoint is the only function that signs a checkpoint. head is at most the latest one. The result is zero unless it may be signed.
func (c *Core[Held]) signCheckpoint(head protocol.TreeHead) protocol.Checkpoint {
	if c.findQuorum(head.Size) == nil && !c.early.isAllowed() {
		return protocol.Checkpoint{}
	}
	if head == c.status.Checkpoint.TreeHead {
		return c.status.Checkpoint
	}
	// A snapshot of restored voters can replace the log. This check follows that of the quorum, so both heads are on one log.
	if !c.containsHead(head) {
		return protocol.Checkpoint{}
	}
	checkpoint := c.config.Identity.SignCheckpoint(head, c.config.SigningKey)
	if head.Size > c.status.Checkpoint.Size {
		c.status.Checkpoint = checkpoint
	}
	return checkpoint
}

// advanceCheckpoint signs the latest head, or else the largest confirmed prefix of it, which need not end with a tick.
func (c *Core[Held]) advanceCheckpoint() {
	if c.head.Size == c.status.Checkpoint.Size || c.signCheckpoint(c.head).Size > 0 {
		return
	}
	for _, next := range slices.Backward(c.quorums) {
		if head := next[0].Head; head.Size <= c.status.Checkpoint.Size || (head.Size < c.head.Size && c.signCheckpoint(head).Size > 0) {
			return
		}
	}
}

// adoptCheckpoint takes an unverified checkpoint that another process of the provider may have signed.
// The replica can then commit to it while the aggregators cosign nothing, as they do after a missed commitment.
func (c *Core[Held]) adoptCheckpoint(checkpoint protocol.Checkpoint) {
	if c.status.Checkpoint.Size < checkpoint.Size && checkpoint.Size <= c.head.Size && c.containsHead(checkpoint.TreeHead) && c.config.Identity.VerifyCheckpoint(checkpoint) == nil {
		c.status.Checkpoint = checkpoint
	}
}

// addEvidence verifies at most one invalid piece of evidence for each member, since only a faulty one sends any.
func (c *Core[Held]) addEvidence(member *stream, evidence *protocol.Evidence) {
	if evidence != nil && !c.early.hasEvidence && !member.hasSentEvidence {
		member.hasSentEvidence, c.early.hasEvidence = true, c.config.Identity.VerifyEvidence(evidence) == nil
	}
}

func (c *Core[Held]) containsHead(expected protocol.TreeHead) bool {
	actual, err := c.config.Log.HeadAt(expected.Size)
	return err == nil && actual == expected
}
