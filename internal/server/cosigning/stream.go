package cosigning

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// PushTimeout is how long the owner waits for the answer to a Push.
	PushTimeout = 2 * time.Second
	// answerTimeout makes a silent aggregator count as unreachable. One that lags still answers within protocol.MaxConfirmationHold.
	answerTimeout = 2 * protocol.MaxConfirmationHold
	// Both grow by the time that the unanswered pushes of over maxSmallPushBytes take at minPushBytesPerSecond, up to maxTransferTime.
	// Otherwise a large batch on a slow link counts as a partition, and other replicas send it again.
	maxSmallPushBytes     = 64 << 10
	minPushBytesPerSecond = 400 << 10
	maxTransferTime       = 8 * time.Second
	// laggingTimeout replaces answerTimeout for the pacing of writes, if the last answer showed a lag. An
	// overloaded aggregator answers late, and would otherwise get the higher write rate of an outage.
	laggingTimeout = 10 * time.Second
	// maxInflightPushes cover a round trip of 100 ms with one push per tick. A slower aggregator gets several ticks in one.
	maxInflightPushes = 16
	// An aggregator that lacks more than maxResentEntries fetches them itself.
	maxResentEntries = 2048
	// retryInterval follows a failed push, and separates two pushes of one head.
	retryInterval = 100 * time.Millisecond
	// checkpointDelay replaces retryInterval after a push of entries. A further one within it carries the checkpoint without a sync of its own.
	checkpointDelay = 25 * time.Millisecond
	// progressQueryInterval separates the progress queries to a member whose stream does not answer.
	progressQueryInterval = time.Second
	// maxRecentCosignatures of each member let a quorum use equal heads.
	maxRecentCosignatures = 64
)

// Push is a call of api.RouteCosign with the entries from Start to Proposal, which may be none.
type Push struct {
	To       protocol.Endpoint
	Start    uint64
	Proposal protocol.Proposal
	// Checkpoint is the latest, or zero.
	Checkpoint   protocol.Checkpoint
	WithEvidence bool
	// IsProgressQuery marks a call that has no entries, waits for no cosignature, and needs another connection than the other pushes.
	IsProgressQuery bool
	// transferTime is set by AddPushSize.
	transferTime time.Duration
}

// stream is this replica's state for one aggregator.
type stream struct {
	endpoint      protocol.Endpoint
	sentSize      uint64
	inflightCount int
	hasFailed     bool
	retryTime     time.Duration
	// answerDeadline applies while inflightCount is positive.
	answerDeadline time.Duration
	// transferTime is the total of the unanswered pushes.
	transferTime time.Duration
	// laggingExpiry is 0 unless the last answer lacked more than maxResentEntries.
	laggingExpiry time.Duration
	// congestionExpiry is laggingTimeout after the last answer to a progress query.
	congestionExpiry, progressQueryTime time.Duration

	replayedSize, checkpointSize uint64
	hasSentEvidence              bool
	// cosignatures are verified, on the log, of one configuration and ascending by size.
	cosignatures []protocol.Cosignature
}

// SetConfigurations takes the log's configurations, from the one that is in force at the final block on.
func (c *Core[Held]) SetConfigurations(configurations []protocol.LogConfiguration) {
	previous := c.streams
	c.groups, c.streams = nil, nil
	for index := range configurations {
		group := protocol.NewCosigners(c.config.LedgerID, c.config.Identity, &configurations[index])
		c.groups = append(c.groups, group)
		for _, endpoint := range group.Group {
			if findStream(c.streams, endpoint) == nil {
				c.streams = append(c.streams, cmp.Or(findStream(previous, endpoint), &stream{endpoint: endpoint}))
			}
		}
	}
	c.status.MemberCount = len(c.streams)
}

func findStream(streams []*stream, endpoint protocol.Endpoint) *stream {
	if index := slices.IndexFunc(streams, func(member *stream) bool { return member.endpoint == endpoint }); index >= 0 {
		return streams[index]
	}
	return nil
}

func (s *stream) getCosignedSize(sequence uint64) uint64 {
	if count := len(s.cosignatures); count > 0 && s.cosignatures[0].ConfigurationSequence == sequence {
		return s.cosignatures[count-1].Head.Size
	}
	return 0
}

// continueStream sends the next push to member if it is due. A probe has no entries, and a member that has failed gets only probes.
func (c *Core[Held]) continueStream(member *stream, isProbe bool) {
	size := c.head.Size
	if isProbe || member.hasFailed || member.sentSize >= size {
		hasCosigned := slices.ContainsFunc(c.groups, func(group *protocol.Cosigners) bool {
			return member.getCosignedSize(group.ConfigurationSequence) >= size
		})
		if member.inflightCount > 0 || c.now < member.retryTime || (hasCosigned && member.checkpointSize >= c.status.Checkpoint.Size) {
			return
		}
	} else if member.inflightCount >= maxInflightPushes {
		return
	}
	start := min(member.sentSize, size)
	if member.inflightCount == 0 && member.replayedSize+maxResentEntries >= start {
		start = min(member.replayedSize, size)
	}
	if start+maxResentEntries < c.previousSize || start+protocol.MaxPageItems < size {
		start = cmp.Or(c.previousSize, size)
	}
	if isProbe || member.hasFailed {
		start = size
	}
	if member.inflightCount == 0 {
		member.answerDeadline = c.now + answerTimeout
	}
	member.sentSize, member.retryTime = size, c.now+retryInterval
	member.inflightCount++
	c.effects.Pushes = append(c.effects.Pushes, Push{To: member.endpoint, Start: start, Proposal: c.GetProposal(), Checkpoint: c.status.Checkpoint, WithEvidence: !c.early.hasEvidence})
}

// queryProgress tells a stream that waits for a slow link from an outage, in which the leader would take more writes than that link carries.
func (c *Core[Held]) queryProgress(member *stream) {
	if c.isLeader() && !member.isAnsweringAt(c.now) && c.now >= member.progressQueryTime {
		member.progressQueryTime = c.now + progressQueryInterval
		c.effects.Pushes = append(c.effects.Pushes, Push{To: member.endpoint, IsProgressQuery: true})
	}
}

// AddPushSize takes the encoded size of a push that is being sent. It returns the timeout that replaces PushTimeout.
func (c *Core[Held]) AddPushSize(push *Push, byteCount int) (timeout time.Duration) {
	member := findStream(c.streams, push.To)
	if member == nil || push.IsProgressQuery {
		return PushTimeout
	}
	if byteCount > maxSmallPushBytes {
		push.transferTime = time.Duration(byteCount) * time.Second / minPushBytesPerSecond
		member.transferTime += push.transferTime
	}
	return PushTimeout + min(member.transferTime, maxTransferTime)
}

func (s *stream) isAnsweringAt(now time.Duration) bool {
	return !s.hasFailed && (s.inflightCount == 0 || now < s.answerDeadline)
}

// AddAnswer takes the answer to push, or nil if the call failed.
func (c *Core[Held]) AddAnswer(now time.Duration, push Push, answer *api.CosignResponse) {
	member := findStream(c.streams, push.To)
	if c.now = now; member == nil {
		return
	}
	if push.IsProgressQuery {
		if answer != nil {
			member.congestionExpiry = now + laggingTimeout
			c.addProgress(member, answer)
		}
		return
	}
	member.transferTime = max(0, member.transferTime-push.transferTime)
	if member.inflightCount, member.hasFailed = max(0, member.inflightCount-1), answer == nil; member.hasFailed {
		member.retryTime = now + retryInterval
		return
	}
	member.answerDeadline = now + answerTimeout
	// Answers may be reordered, but only a restart lowers the sizes, and then the last answer has them.
	if member.inflightCount == 0 {
		member.replayedSize, member.checkpointSize = 0, 0
	}
	c.addProgress(member, answer)
	if member.laggingExpiry = 0; member.replayedSize+maxResentEntries < c.config.Log.Size() {
		member.laggingExpiry = now + laggingTimeout
	}
	if push.Start < push.Proposal.Head.Size {
		member.retryTime = min(member.retryTime, now+checkpointDelay)
	}
	member.checkpointSize = max(member.checkpointSize, answer.Checkpoint.Size)
	c.adoptCheckpoint(answer.Checkpoint)
	c.addEvidence(member, answer.Evidence)
	if answer.Cosignature != nil {
		c.addCosignature(member, answer.Cosignature)
	}
	c.advance()
}

func (c *Core[Held]) addProgress(member *stream, answer *api.CosignResponse) {
	if member.replayedSize = max(member.replayedSize, min(answer.ReplayedSize, c.config.Log.Size())); c.hasQuorumOf(c.isReplaying) {
		c.status.ReplayedSize = c.findQuorumSize(c.groups[0], func(next *stream) uint64 { return next.replayedSize })
	}
}

// findQuorumSize returns the largest size that 2f+1 members of group have reached.
func (c *Core[Held]) findQuorumSize(group *protocol.Cosigners, getSize func(*stream) uint64) uint64 {
	sizes := make([]uint64, 0, protocol.MaxGroupSize)
	for _, endpoint := range group.Group {
		sizes = append(sizes, getSize(findStream(c.streams, endpoint)))
	}
	slices.Sort(sizes)
	return sizes[len(sizes)-group.Group.Quorum()]
}

// addCosignature ignores a cosignature that would make a confirmation invalid, so a faulty member cannot spoil one.
func (c *Core[Held]) addCosignature(member *stream, cosignature *protocol.Cosignature) {
	sequence := cosignature.ConfigurationSequence
	index := slices.IndexFunc(c.groups, func(group *protocol.Cosigners) bool { return group.ConfigurationSequence == sequence })
	if index < 0 || cosignature.Head.Size <= member.getCosignedSize(sequence) || c.excludesHeldReads(member, cosignature) {
		return
	}
	group := c.groups[index]
	// A cosignature on a confirmed size, usually that of the slowest member, can be in no further quorum.
	if len(c.quorums) == 0 || c.quorums[0][0].ConfigurationSequence != sequence || cosignature.Head.Size > c.status.ConfirmedSize {
		if !c.containsHead(cosignature.Head) || group.VerifyCosignature(cosignature) != nil || group.Group[cosignature.Member] != member.endpoint {
			return
		}
	}
	if member.getCosignedSize(sequence) == 0 {
		member.cosignatures = nil
	}
	member.cosignatures = append(member.cosignatures[max(0, len(member.cosignatures)+1-maxRecentCosignatures):], *cosignature)
	if next := c.selectQuorum(group); next != nil && c.addQuorum(next) {
		c.sendAnnouncement()
	}
}

// excludesHeldReads reports whether cosignature would make clients repeat reads that the other members can confirm.
// An honest member raises its MinReadSize only after a suspension. If that has blocked the quorum, the confirmations have stalled.
func (c *Core[Held]) excludesHeldReads(member *stream, cosignature *protocol.Cosignature) bool {
	size, count := cosignature.MinReadSize, len(member.cosignatures)
	if size == 0 {
		return false
	} else if log, err := c.config.Log.GetActiveLog(); err != nil || !log.HasFormat2() {
		return true // No honest member has a size, and the clients of earlier releases cannot decode one.
	}
	isRepeated := count > 0 && member.cosignatures[count-1].MinReadSize == size && size <= cosignature.Head.Size
	return size > c.status.ConfirmedSize+1 && !isRepeated && len(c.quorums) > 0 && !c.isStalled()
}

// selectQuorum returns the quorum of group that confirms the most, on heads that are as close together as possible, or nil.
func (c *Core[Held]) selectQuorum(group *protocol.Cosigners) (selected quorum) {
	size := c.findQuorumSize(group, func(member *stream) uint64 { return member.getCosignedSize(group.ConfigurationSequence) })
	if size == 0 {
		return nil
	}
	for _, endpoint := range group.Group {
		if member := findStream(c.streams, endpoint); member.getCosignedSize(group.ConfigurationSequence) >= size {
			index := slices.IndexFunc(member.cosignatures, func(next protocol.Cosignature) bool { return next.Head.Size >= size })
			selected = append(selected, member.cosignatures[index])
		}
	}
	slices.SortStableFunc(selected, func(a, b protocol.Cosignature) int { return cmp.Compare(a.Head.Size, b.Head.Size) })
	return selected[:group.Group.Quorum()]
}
