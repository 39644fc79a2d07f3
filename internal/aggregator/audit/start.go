package audit

import (
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startVotes are a replaced member's durable votes on the configurations whose start is not final. It never casts both for one.
// A quorum of commits lets the configuration sign without the ledger, and a quorum of aborts lets the owner correct it.
type startVotes struct {
	committedSequences []uint64
	// abortedSequence is the highest aborted one. This node commits to none up to it.
	abortedSequence uint64
	// peerCommitSequences have a peer's commit that this node could not adopt. They prevent aborts, but count towards no quorum.
	peerCommitSequences []uint64
}

// Code implements wire.Message.
func (v *startVotes) Code(c *wire.Codec) {
	wire.Uints(c, &v.committedSequences, protocol.MaxLogConfigurations)
	c.Uint(&v.abortedSequence)
	wire.Uints(c, &v.peerCommitSequences, protocol.MaxLogConfigurations)
}

func (v *startVotes) countCommits() int {
	return len(v.committedSequences) + len(v.peerCommitSequences)
}

func (c *Core) putStartVotes() { c.putValue(string(kindStartVotes), &c.startVotes) }

type startAnswerKey struct {
	peer     protocol.PublicKey
	sequence uint64
}

// startAnswer is what a peer's summaries have shown about a configuration whose start is not final.
type startAnswer struct {
	// hasReached says that the peer ran in the configuration's first epoch or later.
	hasReached  bool
	isCommitted bool
	// hasPeerCommit says that the peer has stored another member's commit.
	hasPeerCommit bool
	// isAfterLastVerdict says that the peer answered after the verdicts of all earlier epochs were final.
	isAfterLastVerdict bool
}

// getSummaryEpoch returns the acknowledgment epoch, except that a new member shows its first epoch only once that is open at its tip.
// Before that it requests no handover and cannot cosign, so the replaced members must not commit to it.
func (c *Core) getSummaryEpoch() uint64 {
	if c.final != nil && c.header.epoch == c.findFirstEpoch() {
		return min(c.header.epoch, c.parameters.OpenEpochAt(c.tipHeight))
	}
	return c.header.epoch
}

// getSummarySequence returns the final sequence, except that a new member without validators omits its unstarted configuration.
// It cannot post a bundle, so a commit would stop the audit and exclude a correction. After the first commit, only further ones help.
func (c *Core) getSummarySequence() uint64 {
	if c.final == nil {
		return 0
	}
	for _, unstarted := range c.final.ListUnstarted() {
		_, _, isMember := unstarted.FindAggregator(c.self)
		if c.isLedgerRelayed && isMember && !c.isMemberOf(slices.Concat(unstarted.PreviousGroups...)) && !c.hasAnyCommit(&unstarted) {
			return unstarted.Sequence - 1
		}
	}
	return c.header.finalSequence
}

func (c *Core) isMemberOf(group protocol.AggregatorGroup) bool {
	return slices.ContainsFunc(group, func(member protocol.Endpoint) bool { return member.PublicKey == c.self })
}

func (c *Core) hasAnyCommit(unstarted *contract.Replacement) bool {
	return c.countStartAnswers(slices.Concat(unstarted.PreviousGroups...), unstarted, func(answer startAnswer) bool { return answer.isCommitted || answer.hasPeerCommit }) > 0
}

// isAwaitingStart reports whether this node's configuration has reached its first epoch, but may not sign.
func (c *Core) isAwaitingStart() bool {
	if c.final == nil {
		return false
	}
	configuration := c.final.ConfigurationAt(c.header.epoch)
	_, _, isMember := configuration.FindAggregator(c.self)
	return isMember && configuration.FirstEpoch <= c.parameters.OpenEpochAt(c.tipHeight) && c.checkStart() != nil
}

// checkStart returns an error while the owner could still replace the configuration of the acknowledgment epoch
// without a handover from it. What this node signed meanwhile would then be lost.
func (c *Core) checkStart() error {
	for _, unstarted := range c.final.ListUnstarted() {
		if unstarted.Sequence <= c.GetConfigurationSequence() &&
			!c.hasStartQuorums(unstarted.PreviousGroups[:1], &unstarted, func(answer startAnswer) bool { return answer.isCommitted }) {
			return protocol.Errorf(protocol.CodeUnavailable, "the start of configuration %d is not final, and the replaced aggregators have not committed to it", unstarted.Sequence)
		}
	}
	return nil
}

// countStartAnswers counts the members of group, this node included, whose answer satisfies matches.
func (c *Core) countStartAnswers(group protocol.AggregatorGroup, unstarted *contract.Replacement, matches func(startAnswer) bool) (answerCount int) {
	for _, member := range group {
		answer := c.startAnswers[startAnswerKey{member.PublicKey, unstarted.Sequence}]
		if member.PublicKey == c.self {
			answer = startAnswer{
				hasReached:         c.header.hasReached(&unstarted.LogConfiguration),
				isCommitted:        slices.Contains(c.startVotes.committedSequences, unstarted.Sequence),
				hasPeerCommit:      slices.Contains(c.startVotes.peerCommitSequences, unstarted.Sequence),
				isAfterLastVerdict: unstarted.FirstEpoch <= c.final.NextEpoch,
			}
		}
		if matches(answer) {
			answerCount++
		}
	}
	return answerCount
}

func (c *Core) hasStartQuorums(groups []protocol.AggregatorGroup, unstarted *contract.Replacement, matches func(startAnswer) bool) bool {
	return !slices.ContainsFunc(groups, func(group protocol.AggregatorGroup) bool {
		return c.countStartAnswers(group, unstarted, matches) < group.Quorum()
	})
}

// receiveStartAnswer records a peer's summary, and commits to each configuration whose quorums run at its takeover.
func (c *Core) receiveStartAnswer(peer protocol.PublicKey, peerHeader header, summary *Summary) {
	if c.final == nil {
		return
	}
	for _, unstarted := range c.final.ListUnstarted() {
		key, configuration := startAnswerKey{peer, unstarted.Sequence}, &unstarted.LogConfiguration
		// A new member has its first epoch from its recovery on, so only this node's epoch shows that the takeover is due.
		isDue, previous := c.header.hasReached(configuration), c.startAnswers[key]
		c.startAnswers[key] = startAnswer{
			hasReached:         previous.hasReached || (isDue && peerHeader.hasReached(configuration)),
			isCommitted:        previous.isCommitted || slices.Contains(summary.CommittedSequences, unstarted.Sequence),
			hasPeerCommit:      previous.hasPeerCommit || slices.Contains(summary.PeerCommitSequences, unstarted.Sequence),
			isAfterLastVerdict: previous.isAfterLastVerdict || unstarted.FirstEpoch <= c.final.NextEpoch,
		}
		if c.canCommitTo(&unstarted) {
			c.startVotes.committedSequences = append(c.startVotes.committedSequences, unstarted.Sequence)
			c.putStartVotes()
		} else if c.needsPeerCommit(&unstarted) {
			c.startVotes.peerCommitSequences = append(c.startVotes.peerCommitSequences, unstarted.Sequence)
			c.putStartVotes()
		}
	}
}

// needsPeerCommit reports whether a commit is only in this node's memory. It must outlast the replacement of each disk in turn.
func (c *Core) needsPeerCommit(unstarted *contract.Replacement) bool {
	isStored := slices.Contains(c.startVotes.committedSequences, unstarted.Sequence) || slices.Contains(c.startVotes.peerCommitSequences, unstarted.Sequence)
	return !isStored && c.isMemberOf(unstarted.PreviousGroups[0]) && c.hasAnyCommit(unstarted)
}

// raiseMinCommitSequence excludes each configuration that an earlier process of this node may have aborted. The disk can be
// empty or a backup, and the abort in a mempool, but only the configuration of the final NextEpoch is ever aborted.
// The validators' first tip counts too, because that process may have seen a later final block. A relayed state can have any age.
func (c *Core) raiseMinCommitSequence() {
	if c.isLedgerRelayed {
		return
	}
	if c.minCommitSequence == nil {
		c.minCommitSequence = new(c.tip.Configurations[0].Sequence + 1)
	}
	*c.minCommitSequence = max(*c.minCommitSequence, c.final.Configurations[0].Sequence+1)
}

func (c *Core) mayHaveAborted(sequence uint64) bool {
	return c.minCommitSequence == nil || sequence < *c.minCommitSequence || sequence <= c.startVotes.abortedSequence || c.tip.HasReportedAbort(c.self, sequence)
}

func (c *Core) canCommitTo(unstarted *contract.Replacement) bool {
	sequence := unstarted.Sequence
	if !c.isMemberOf(unstarted.PreviousGroups[0]) || c.mayHaveAborted(sequence) || slices.Contains(c.startVotes.committedSequences, sequence) {
		return false
	}
	// Adopting a peer's commit, during recovery too, restores one that this node has lost with its disk.
	return c.hasAnyCommit(unstarted) ||
		(c.checkRecovery() == nil && c.hasStartQuorums(unstarted.AggregatorGroups, unstarted, func(answer startAnswer) bool { return answer.hasReached }))
}

// updateStartVotes forgets the configurations that have finally started or are corrected, and aborts one that has stalled the audit.
func (c *Core) updateStartVotes() {
	c.raiseMinCommitSequence()
	if c.final.LatestConfiguration().Sequence < c.header.finalSequence {
		return // The validators lag, so a committed configuration may be unlisted.
	}
	unstarted, committedCount := c.final.ListUnstarted(), c.startVotes.countCommits()
	isDecided := func(sequence uint64) bool {
		return !slices.ContainsFunc(unstarted, func(replacement contract.Replacement) bool { return replacement.Sequence == sequence })
	}
	maps.DeleteFunc(c.startAnswers, func(key startAnswerKey, _ startAnswer) bool { return isDecided(key.sequence) })
	c.startVotes.committedSequences = slices.DeleteFunc(c.startVotes.committedSequences, isDecided)
	c.startVotes.peerCommitSequences = slices.DeleteFunc(c.startVotes.peerCommitSequences, isDecided)
	if c.startVotes.countCommits() < committedCount {
		c.putStartVotes()
	}
	if !c.final.IsStalled() || !c.tip.IsStalled() || unstarted[0].Sequence <= c.startVotes.abortedSequence {
		return
	}
	// This node may have lost its own commit with its disk, so it first hears from a quorum, and any commit prevents its abort.
	// A member that stays and missed the takeover never reaches the first epoch, because it recovers from the unstarted group.
	stalled := &unstarted[0]
	if c.hasStartQuorums(stalled.PreviousGroups, stalled, func(answer startAnswer) bool { return answer.hasReached || answer.isAfterLastVerdict }) && !c.hasAnyCommit(stalled) {
		c.startVotes.abortedSequence = stalled.Sequence
		c.putStartVotes()
	}
}

// listMissingAbort needs no recovery, because a member that stays recovers from the group that has no quorum.
func (c *Core) listMissingAbort() []protocol.Transaction {
	sequence := c.startVotes.abortedSequence
	if !c.tip.IsStalled() || c.tip.Configurations[0].Sequence != sequence || c.tip.HasReportedAbort(c.self, sequence) {
		return nil
	}
	if _, _, isVoter := c.tip.Predecessor.FindAggregator(c.self); !isVoter {
		return nil
	}
	return []protocol.Transaction{{Report: &protocol.Report{Abort: &protocol.StartReport{Sequence: sequence}}}}
}

// listMissingStart reports as late as lets the start be final at the takeover, even
// after two forks. A group that fails before its report can still be replaced.
func (c *Core) listMissingStart() (missing []protocol.Transaction) {
	epoch := c.parameters.OpenEpochAt(c.tipHeight + c.parameters.ConfirmationDepth + 2*protocol.MaxForkDepth)
	for _, unstarted := range c.tip.ListUnstarted() {
		if _, _, isMember := unstarted.FindAggregator(c.self); isMember && unstarted.FirstEpoch <= epoch && !c.tip.HasReportedStart(c.self, unstarted.Sequence) {
			missing = append(missing, protocol.Transaction{Report: &protocol.Report{Start: &protocol.StartReport{Sequence: unstarted.Sequence}}})
		}
	}
	return missing
}
