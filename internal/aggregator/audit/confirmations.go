package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// behindDelayMillis is how long the log may lack a head before the node asks every source for it.
	behindDelayMillis = 250
	// offerIntervalMillis precedes each offer of a confirmed head that has no checkpoint.
	offerIntervalMillis = 500
)

// confirmations holds the latest cosignatures of group 0. From them a member
// learns what is confirmed, although the server withholds the checkpoint (journal/member-obligations.md).
type confirmations struct {
	containsHead func(protocol.TreeHead) bool
	// cosigners is nil until the active configuration is known.
	cosigners *protocol.Cosigners
	// matched has each member's largest cosignature on the log, descending by size. Only it is stored.
	matched    []protocol.Cosignature
	hasChanged bool
	// awaited has, by member, a cosignature beyond the log. It is kept until the log reaches it, because every newer one may be beyond it too.
	awaited [protocol.MaxGroupSize]*awaitedCosignature
	// diverged has the members whose latest compared cosignature is not on the log.
	diverged protocol.MemberSet
	// dueSizes has the largest size that became confirmed in each acknowledgment epoch.
	dueSizes        map[uint64]uint64
	nextOfferMillis uint64
}

type awaitedCosignature struct {
	protocol.Cosignature
	addedMillis uint64
}

// Code implements wire.Message.
func (f *confirmations) Code(c *wire.Codec) { wire.List(c, &f.matched, protocol.MaxGroupSize) }

// setCosigners drops the cosignatures of every other configuration.
func (f *confirmations) setCosigners(cosigners *protocol.Cosigners) {
	if f.cosigners != nil && f.cosigners.ConfigurationSequence == cosigners.ConfigurationSequence {
		return
	}
	f.cosigners, f.diverged = cosigners, 0
	clear(f.awaited[:])
	f.matched = slices.DeleteFunc(f.matched, func(held protocol.Cosignature) bool {
		return held.ConfigurationSequence != cosigners.ConfigurationSequence || !f.containsHead(held.Head)
	})
	f.dueSizes[0] = max(f.dueSizes[0], f.getConfirmedSize()) // Stored cosignatures may be of any epoch.
}

// findCosignature returns the matched cosignature of member, or nil.
func (f *confirmations) findCosignature(member uint64) *protocol.Cosignature {
	if index := slices.IndexFunc(f.matched, func(held protocol.Cosignature) bool { return held.Member == member }); index >= 0 {
		return new(f.matched[index])
	}
	return nil
}

// receiveCosignature takes an unverified cosignature. It counts from the next matchAwaited.
func (f *confirmations) receiveCosignature(cosignature protocol.Cosignature, nowMillis uint64) {
	if held := f.findCosignature(cosignature.Member); f.cosigners == nil || (held != nil && held.Head.Size >= cosignature.Head.Size) || f.cosigners.VerifyCosignature(&cosignature) != nil {
		return
	}
	if previous := f.awaited[cosignature.Member]; previous == nil || cosignature.Head.Size < previous.Head.Size {
		f.awaited[cosignature.Member] = &awaitedCosignature{cosignature, nowMillis}
	}
}

// matchAwaited compares the cosignatures that a log of logSize has reached. A head that they confirm is due in epoch.
func (f *confirmations) matchAwaited(logSize, epoch uint64) {
	for member, awaited := range f.awaited {
		if awaited == nil || awaited.Head.Size > logSize {
			continue
		}
		f.diverged |= 1 << member
		if f.awaited[member] = nil; f.containsHead(awaited.Head) {
			f.diverged &^= 1 << member
			f.addMatched(awaited.Cosignature, epoch)
		}
	}
}

// addMatched takes a valid cosignature on the log. A head that it confirms is due in epoch.
func (f *confirmations) addMatched(cosignature protocol.Cosignature, epoch uint64) {
	f.matched = append(slices.DeleteFunc(f.matched, func(held protocol.Cosignature) bool { return held.Member == cosignature.Member }), cosignature)
	slices.SortStableFunc(f.matched, func(left, right protocol.Cosignature) int { return cmp.Compare(right.Head.Size, left.Head.Size) })
	f.hasChanged, f.dueSizes[epoch] = true, max(f.dueSizes[epoch], f.getConfirmedSize())
}

// dropUnmatched follows a replacement of the log.
func (f *confirmations) dropUnmatched() {
	f.matched = slices.DeleteFunc(f.matched, func(held protocol.Cosignature) bool { return !f.containsHead(held.Head) })
}

// getQuorum returns the 2f+1 cosignatures that confirm the most, or nil. The next change overwrites them.
func (f *confirmations) getQuorum() []protocol.Cosignature {
	if f.cosigners == nil || len(f.matched) < f.cosigners.Group.Quorum() {
		return nil
	}
	return f.matched[:f.cosigners.Group.Quorum()]
}

func (f *confirmations) getConfirmedSize() uint64 {
	if quorum := f.getQuorum(); quorum != nil {
		return quorum[len(quorum)-1].Head.Size
	}
	return 0
}

// getDueSize returns the confirmed size that a commitment for epoch must cover.
func (f *confirmations) getDueSize(epoch uint64) (size uint64) {
	for dueEpoch, dueSize := range f.dueSizes {
		if dueEpoch <= epoch {
			size = max(size, dueSize)
		}
	}
	return size
}

// mergeDueSizes moves those of the decided epochs to nextEpoch, the first that is not final.
func (f *confirmations) mergeDueSizes(nextEpoch uint64) {
	f.dueSizes[nextEpoch] = f.getDueSize(nextEpoch)
	maps.DeleteFunc(f.dueSizes, func(epoch, _ uint64) bool { return epoch < nextEpoch })
}

// takeOffer returns the quorum if it is time to show the servers that it confirms more than checkpointSize.
func (f *confirmations) takeOffer(checkpointSize, nowMillis uint64) []protocol.Cosignature {
	lacksCheckpoint := f.getConfirmedSize() > checkpointSize
	if lacksCheckpoint && nowMillis < f.nextOfferMillis {
		return nil
	}
	if f.nextOfferMillis = nowMillis + offerIntervalMillis; !lacksCheckpoint {
		return nil
	}
	return slices.Clone(f.getQuorum())
}

// isLogBehind reports whether f+1 members, as many as a confirmed head has honest cosigners, have been ahead of the log for a while, or are on another branch.
func (f *confirmations) isLogBehind(nowMillis uint64) bool {
	memberCount := f.countUnmatchedMembers(nowMillis)
	return memberCount > 0 && memberCount > len(f.cosigners.Group)-f.cosigners.Group.Quorum()
}

// countUnmatchedMembers counts the members that have been ahead of the log for a while, or are on another branch.
func (f *confirmations) countUnmatchedMembers(nowMillis uint64) (memberCount int) {
	for member, awaited := range f.awaited {
		if f.diverged&(1<<member) != 0 || (awaited != nil && nowMillis >= awaited.addedMillis+behindDelayMillis) {
			memberCount++
		}
	}
	return memberCount
}
