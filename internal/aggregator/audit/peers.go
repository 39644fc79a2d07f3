package audit

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxGossipReceipts = 1024

// Gossip is server-signed data for peers, who verify all of it.
type Gossip struct {
	Views    []protocol.Checkpoint
	Evidence []ViewEvidence
	Receipts []Receipts
}

// IsEmpty reports whether there is nothing to send.
func (g *Gossip) IsEmpty() bool { return len(g.Views)+len(g.Evidence)+len(g.Receipts) == 0 }

// Code implements wire.Message.
func (g *Gossip) Code(c *wire.Codec) {
	wire.List(c, &g.Views, maxMessageViews)
	wire.List(c, &g.Evidence, maxPendingEvidence)
	wire.List(c, &g.Receipts, maxGossipReceipts)
}

// Summary is what an aggregator knows. Peers poll it, which repairs lost gossip
// and is how a node recovers.
type Summary struct {
	AcknowledgmentEpoch uint64
	// ActiveSequence is that of a configuration before which the sender has durably stopped cosigning.
	ActiveSequence uint64
	// PolicySequence is that of the latest owner policy that the sender has seen in a final block.
	PolicySequence uint64
	// LastHead extends every head that the sender has cosigned.
	LastHead protocol.TreeHead
	// Proposal extends LastHead or the sender's log, or is zero.
	Proposal protocol.Proposal
	// IsComplete says that Views stand for every view that the sender holds.
	IsComplete bool
	// OverflowEpoch, if set, limits IsComplete to the views of earlier epochs.
	OverflowEpoch *uint64
	// Views are the checkpoint of the sender's log, its views in memory, and the largest of each epoch on disk.
	Views []protocol.Checkpoint
	// Cosignature is the sender's latest, or nil.
	Cosignature *protocol.Cosignature
	// Evidence has the sender's oldest evidence that is not final.
	Evidence []ViewEvidence
	// Deletions are the forced ones that the sender offers to the servers. After a conviction, those follow that its log has applied late.
	Deletions []protocol.Write
	// MinReadSize is that of the sender's next cosignature.
	MinReadSize uint64
	// Backlog has the sender's queued and voided deletions, if the peer needs all.
	Backlog []HeldDeletion
	// WithheldSizes is empty, or has for each of Deletions 0 or a size beyond which the sender has cosigned nothing and served nothing that it concerns.
	WithheldSizes []uint64
	// PolicyWithheldSize is the same for an owner policy that the sender's log lacks.
	PolicyWithheldSize uint64
}

// Code implements wire.Message.
func (s *Summary) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&s.AcknowledgmentEpoch)
	c.Uint(&s.ActiveSequence)
	c.Uint(&s.PolicySequence)
	s.LastHead.Code(c)
	s.Proposal.Code(c)
	c.Bool(&s.IsComplete)
	hasOverflow := s.OverflowEpoch != nil
	if c.Bool(&hasOverflow); hasOverflow {
		s.OverflowEpoch = cmp.Or(s.OverflowEpoch, new(uint64))
		c.Uint(s.OverflowEpoch)
	}
	wire.List(c, &s.Views, maxMessageViews)
	wire.Optional(c, &s.Cosignature)
	wire.List(c, &s.Evidence, 1)
	api.CodeDeletions(c, &s.Deletions)
	if c.Uint(&s.MinReadSize); len(s.Backlog) > 0 || len(s.WithheldSizes) > 0 || s.PolicyWithheldSize > 0 || c.HasInput() {
		wire.List(c, &s.Backlog, protocol.MaxHeldDeletions)
		if count := c.Count(len(s.WithheldSizes), api.MaxForcedDeletions); c.Decoding() && count > 0 {
			s.WithheldSizes = make([]uint64, count)
		}
		for index := range s.WithheldSizes {
			c.Uint(&s.WithheldSizes[index])
		}
		c.Uint(&s.PolicyWithheldSize)
	}
}

// peerAnswer describes a peer's latest complete summary.
type peerAnswer struct {
	epoch, activeSequence uint64
	policySequence        uint64
	overflowEpoch         *uint64
}

// covers reports whether the summary had all views through epoch.
func (a peerAnswer) covers(epoch uint64) bool {
	return a.overflowEpoch == nil || epoch < *a.overflowEpoch
}

// ReceiveGossip adopts a peer's gossip, whose Receipts have passed Verify.
func (c *Core) ReceiveGossip(gossip *Gossip) {
	for _, received := range gossip.Evidence {
		if !c.addViewEvidence(received, false) {
			return
		}
	}
	for _, checkpoint := range gossip.Views {
		if _, err := CompareView(c.config.Log, checkpoint.TreeHead); IsArchived(err) {
			continue // Its sender withholds ok until it has compared the view.
		}
		if !c.adoptView(checkpoint, c.header.epoch) {
			break
		}
	}
	for index := range gossip.Receipts {
		_, _ = c.addReceipts(&gossip.Receipts[index]) // The sender keeps them.
	}
}

// Summarize records and answers a peer's poll, also during recovery. needsAll is the peer's NeedsCompleteSummary.
func (c *Core) Summarize(needsAll bool) *Summary {
	c.absence.polledHeight = c.tipHeight
	summary := &Summary{AcknowledgmentEpoch: c.header.epoch, ActiveSequence: c.handover.sequence, PolicySequence: c.policy.getSequence(), LastHead: c.getLastHead(), IsComplete: true}
	summary.Cosignature, summary.Deletions, summary.MinReadSize = c.GetLastCosignature(), c.listSummaryDeletions(), c.forced.minReadSize
	if c.addWithheldSizes(summary); needsAll {
		summary.Backlog = c.listBacklog()
	}
	status := c.config.Log.GetStatus()
	if summary.Proposal = c.getLastProposal(); status.Checkpoint.Size > 0 {
		summary.Views = append(summary.Views, status.Checkpoint)
	}
	for _, held := range slices.Backward(c.segments) {
		summary.Views, summary.OverflowEpoch = append(summary.Views, held.largest), new(held.epoch)
	}
	briefCount := len(summary.Views) + c.limits.SummaryViews
	for _, held := range slices.Backward(c.views) {
		if !needsAll && len(summary.Views) == briefCount {
			summary.IsComplete = false
			break
		}
		// The evidence stands for a view with evidence, which would otherwise return to peers that have dropped it.
		if !held.hasEvidence {
			summary.Views = append(summary.Views, held.Checkpoint)
		}
	}
	if len(c.evidence) > 0 {
		summary.Evidence = []ViewEvidence{c.evidence[0].ViewEvidence}
	}
	return summary
}

// NeedsCompleteSummary reports whether recovery or a handover still waits for peer.
func (c *Core) NeedsCompleteSummary(peer protocol.PublicKey) bool {
	answer, hasAnswered := c.peerAnswers[peer]
	if !hasAnswered || c.tip == nil || (!answer.covers(c.tip.NextEpoch) && !c.hasPeerViews(c.tip.NextEpoch)) {
		return true
	}
	return slices.ContainsFunc(c.final.Configurations, func(configuration protocol.LogConfiguration) bool {
		return !answer.hasReached(&configuration) && configuration.Sequence <= c.handover.sequence && !c.hasHandover(c.final.ListConfigurations(), configuration.FirstEpoch)
	})
}

// ReceiveSummary adopts the answer of peer to a request made since this core was created.
func (c *Core) ReceiveSummary(peer protocol.PublicKey, summary *Summary) {
	answer := peerAnswer{summary.AcknowledgmentEpoch, summary.ActiveSequence, summary.PolicySequence, summary.OverflowEpoch}
	c.recordHandoverAnswer(peer, answer, summary.LastHead)
	c.adoptDeletions(peer, summary)
	c.receiveWithheldSizes(peer, summary)
	c.forced.peerMinReadSize = max(c.forced.peerMinReadSize, summary.MinReadSize)
	c.peerHeads.addHead(peer, summary.LastHead, c.log.Size, c.tipHeight)
	c.recordPeerProposal(peer, summary.Proposal, summary.LastHead)
	if summary.Cosignature != nil {
		c.confirmations.receiveCosignature(*summary.Cosignature, c.nowMillis)
	}
	if !summary.IsComplete || !c.NeedsCompleteSummary(peer) || c.isRepeatedAnswer(peer, answer) {
		c.ReceiveGossip(&Gossip{Views: summary.Views, Evidence: summary.Evidence})
		return
	}
	c.ReceiveGossip(&Gossip{Evidence: summary.Evidence})
	// An invalid summary is requested again. If a part of it counted, each repetition could delay ok and cosigning.
	views, err := ListUnmatchedViews(c.config.Log, c.config.Identity, summary.Views)
	if protocol.HasCode(err, protocol.CodeInvalid) || !c.checkLogError(err) {
		return
	}
	for _, checkpoint := range views {
		// This node may have acknowledged the view in any epoch, so it applies to all.
		c.requireView(checkpoint)
	}
	c.peerAnswers[peer], c.needsReconcile = answer, true
	c.advanceEpoch()
}

// isRepeatedAnswer reports whether answer advances neither the recovery nor a handover. Its views then count for the current epoch only.
// Otherwise each poll during a long handover would add the peer's latest checkpoint to the closed epochs, and make them overdue.
func (c *Core) isRepeatedAnswer(peer protocol.PublicKey, answer peerAnswer) bool {
	previous, hasAnswered := c.peerAnswers[peer]
	if !hasAnswered || c.tip == nil || !c.isRecovered || (previous.overflowEpoch != nil && answer.covers(*previous.overflowEpoch)) {
		return false
	}
	return !slices.ContainsFunc(c.final.Configurations, func(configuration protocol.LogConfiguration) bool {
		return answer.hasReached(&configuration) && !previous.hasReached(&configuration)
	})
}

// ListPeers returns the other aggregators of every current or proposed configuration.
func (c *Core) ListPeers() (peers []protocol.Endpoint) {
	if c.tip == nil {
		return nil
	}
	// The latest configuration has the current address of a node that has moved.
	for _, configuration := range slices.Backward(slices.Concat(c.final.ListConfigurations(), c.tip.ListKnownConfigurations())) {
		for _, member := range slices.Concat(configuration.AggregatorGroups...) {
			if member.PublicKey != c.self && !slices.ContainsFunc(peers, func(peer protocol.Endpoint) bool { return peer.PublicKey == member.PublicKey }) {
				peers = append(peers, member)
			}
		}
	}
	return peers
}

// hasQuorum reports whether a quorum of group, this node included, has sent a complete summary that satisfies matches.
func (c *Core) hasQuorum(group protocol.AggregatorGroup, matches func(peerAnswer) bool) bool {
	answerCount := 0
	for _, member := range group {
		answer, hasAnswered := c.peerAnswers[member.PublicKey]
		if member.PublicKey == c.self {
			answer, hasAnswered = peerAnswer{epoch: c.header.epoch, activeSequence: c.handover.sequence}, true
		}
		if hasAnswered && (matches == nil || matches(answer)) {
			answerCount++
		}
	}
	return answerCount >= group.Quorum()
}

// findRecoveredEpoch returns the highest acknowledgment epoch among the peers,
// once a quorum of this node's group has answered.
func (c *Core) findRecoveredEpoch() (epoch uint64, hasQuorum bool) {
	group := c.findOwnGroup()
	if group == nil {
		return 0, false
	}
	for _, member := range group {
		epoch = max(epoch, c.peerAnswers[member.PublicKey].epoch)
	}
	// A peer that has seen a later takeover does not count, because this node may have stopped at that one and lost its disk.
	hasQuorum = c.hasQuorum(group, func(answer peerAnswer) bool { return answer.activeSequence <= c.handover.sequence })
	// A fork is shallower than k, so no honest peer is further ahead, unless it is new and waits for its first epoch.
	return min(epoch, c.parameters.OpenEpochAt(c.tipHeight+c.parameters.ConfirmationDepth)), hasQuorum
}

// hasPeerViews reports whether recovery and every handover have brought all views through epoch.
// A peer's overflowed views arrive as its log's checkpoint, once that contains them.
func (c *Core) hasPeerViews(epoch uint64) bool {
	group := c.findGroupIn(*c.tip.ConfigurationAt(epoch))
	return c.isRecovered && c.hasHandover(c.tip.ListConfigurations(), epoch) && (group == nil || c.hasQuorum(group, func(answer peerAnswer) bool { return answer.covers(epoch) }))
}
