package outbox

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// history is what one response shows about the versions of one key.
type history struct {
	// holders and searchedVersions are ascending. A searched version below the last holder's is missing if it has no holder.
	holders          []Holder
	searchedVersions []uint64
	// isConfirmed says that the log is confirmed or saved. Any other decides nothing about a write but the holder itself.
	isConfirmed bool
	// isSaved says that the receipts of the holders are saved.
	isSaved bool
	// isExhaustive says that no node is left to ask for the missing versions.
	isExhaustive bool
}

func (h *history) hasHolder(version uint64) bool {
	return h.findHolder(version) != nil
}

func (h *history) findHolder(version uint64) *protocol.Write {
	index, _ := slices.BinarySearchFunc(h.holders, version, func(holder Holder, version uint64) int { return cmp.Compare(holder.Write.Version, version) })
	if index == len(h.holders) || !h.holders[index].Write.HoldsVersion(version) {
		return nil
	}
	return &h.holders[index].Write
}

func (h *history) isMissing(version uint64) bool {
	_, isSearched := slices.BinarySearch(h.searchedVersions, version)
	return isSearched && len(h.holders) > 0 && version < h.holders[len(h.holders)-1].Write.Version && !h.hasHolder(version)
}

// NeedsReceipt reports whether holder can resolve a write of this outbox, at once or when its log is confirmed.
func (o *Outbox) NeedsReceipt(holder *protocol.Write) bool {
	own := o.findOwnWrite(holder, true)
	return own != nil && (own.isActive() || own.IsStopped)
}

// findOwnWrite also accepts another signature of the write, as from the original of a copied store, if a confirmed log shows that it is valid.
func (o *Outbox) findOwnWrite(holder *protocol.Write, isConfirmed bool) *write {
	own := o.writesByID[holder.OperationID]
	if own != nil && (own.Write == *holder || own.isChainedForm(holder) ||
		(isConfirmed && own.Write.Key == holder.Key && own.Write.Signer == holder.Signer && own.Write.ValueHash == holder.ValueHash)) {
		return own
	}
	return nil
}

// recordHistory takes the client's own holders first, so that no conflict stops a write that has applied with another version.
func (o *Outbox) recordHistory(queue *keyQueue, h history) {
	for index := range h.holders {
		o.recordHolder(queue, &h.holders[index], h.isConfirmed, h.isSaved)
	}
	if !h.isConfirmed {
		return
	}
	for _, f := range queue.forcings {
		if version := f.getCopy().GetVersion(); f.hasUnresolvedCopy() && h.isMissing(version) {
			o.abandonCopy(f.write, fmt.Errorf("no node retains the entry of key %q version %d", queue.key, version))
		}
	}
	for _, version := range h.searchedVersions {
		if h.isMissing(version) {
			o.recordMissingVersion(queue, version, h.isExhaustive)
		}
	}
	for index := range h.holders {
		o.recordSkippedVersions(queue, &h.holders[index].Write)
		o.breakChains(queue, h.holders[index].Write.Version)
		o.recordTakenVersion(queue, h.holders[index].Write.Version)
	}
	for _, stopped := range queue.stopped {
		o.searchCopyVersions(stopped, &h)
	}
}

// recordSkippedVersions takes the fact that no write has a version that holder, in a confirmed log, has skipped.
// The client's own forced deletion also ends its earlier puts, which must not be signed again above it.
func (o *Outbox) recordSkippedVersions(queue *keyQueue, holder *protocol.Write) {
	if !holder.IsForced {
		return
	}
	deletion, versions := o.findOwnWrite(holder, true), []uint64{holder.ReplacedVersion + 1}
	for _, own := range queue.listUnresolved() {
		if holder.HoldsVersion(own.ForcedCopy.GetVersion()) {
			versions = append(versions, own.ForcedCopy.Version)
		}
		if holder.HoldsVersion(own.Write.Version) {
			if versions = append(versions, own.Write.Version); deletion != nil && own.Sequence < deletion.Sequence && !own.IsStopped && !own.Write.Tombstone {
				o.stopWrite(own, newConflictError(queue.key, own.Write.Version))
			}
		}
	}
	slices.Sort(versions)
	for _, version := range slices.Compact(versions) {
		o.breakChains(queue, version)
		o.recordTakenVersion(queue, version)
	}
}

// recordHolder gives holder its receipt if it is the client's own, and lets the client's later writes replace it.
func (o *Outbox) recordHolder(queue *keyQueue, holder *Holder, isConfirmed, isSaved bool) {
	own := o.findOwnWrite(&holder.Write, isConfirmed)
	switch {
	case own == nil && isConfirmed && o.HasFormat2(): // The response also has the key's latest entry.
		o.recordVersion(queue.key, holder.Write.Version)
	case own == nil:
		o.versions.expire(queue.key, o.now)
		queue.isVersionRecent = false
	case own.isActive() || own.IsStopped:
		if own.Write = holder.Write; isConfirmed && o.isForEarlierLog(own) {
			o.recordPredecessors(queue, own, holder.Receipt)
		}
		state := Receipted
		if own.Operation, queue.isDraining = holder.Operation, true; isSaved {
			state = Saved
		}
		o.recordReceipt(queue, own, state, holder.Receipt, isConfirmed)
		// An earlier client of the store may have had the receipts of chained writes above a loaded one.
		if queue.version = max(queue.version, holder.Write.Version); !own.isLoaded || !o.HasFormat2() || o.isVersionFresh(queue.key) {
			o.recordVersion(queue.key, queue.version)
		} else {
			o.versions.add(queue.key, queue.version, o.now-o.config.VersionLifetime) // It is only a lower bound.
		}
	case isConfirmed:
		if own.Receipt == holder.Receipt {
			o.confirmWrite(own)
		}
		o.followWrite(queue, own, holder.Write.Version, true)
	}
}

// recordReceipt resolves own, which a log holds.
func (o *Outbox) recordReceipt(queue *keyQueue, own *write, state State, receipt Receipt, isConfirmed bool) {
	// A later write has moved down to the version of a stopped one, and only a confirmed log may move it up again.
	if isConfirmed || own.isActive() {
		o.followWrite(queue, own, own.Write.Version, isConfirmed)
	}
	if queue.removeWrite(own); own.State == Withdrawn {
		o.finished = removeElement(o.finished, own)
	}
	if !isConfirmed {
		o.unconfirmed = append(o.unconfirmed, own)
	}
	own.Receipt, own.PreviousReceipt, own.IsConfirmed = receipt, Receipt{}, isConfirmed
	own.IsQueued, own.IsStopped, own.MayBeRetried, own.HasMissingHolder, own.CopyVersions, own.ChainedVersions = false, false, false, false, VersionRange{}, VersionRange{}
	if o.setState(own, state, nil); own.sender == nil { // Otherwise its call first waits for the confirmation.
		o.completeWrite(own, nil)
	}
}

// followWrite lets the writes after own replace it. Load infers that from the versions of the pending ones, so the store needs no change for those.
func (o *Outbox) followWrite(queue *keyQueue, own *write, version uint64, isConfirmed bool) {
	for _, writes := range [][]*write{queue.stopped, queue.pending} {
		for _, later := range writes {
			if later.Sequence <= own.Sequence {
				continue
			}
			if later.IsStopped && !later.ChainedVersions.isEmpty() {
				o.markDirty(later)
			}
			if (own.HasForcedCopy || own.Write.IsForced) && later.IsUnconditional && !later.CopyVersions.isEmpty() { // The original of the store has seen that copy too.
				later.CopyVersions.Last = wire.MaxUint
			}
			later.ChainedVersions.removeUpTo(version)
			if later.KnownVersion = max(later.KnownVersion, version); isConfirmed {
				later.CopyVersions.removeUpTo(version)
			}
		}
	}
}

// recordMissingVersion takes the fact that an unknown write holds version. That may be any write which was sent with it.
func (o *Outbox) recordMissingVersion(queue *keyQueue, version uint64, includesPending bool) {
	for _, own := range queue.listUnresolved() {
		mayHold := own.ChainedVersions.contains(version) || (!own.IsQueued && (own.Write.Version == version || o.mayHaveMovedDown(own, version)))
		if mayHold && (includesPending || own.IsStopped) {
			own.IsQueued, own.HasMissingHolder, own.ChainedVersions = true, true, VersionRange{}
		}
	}
	if includesPending {
		o.recordTakenVersion(queue, version)
	}
}

// recordTakenVersion takes the fact that a confirmed log has version, and that no unresolved write is known to hold it.
// A write that was made without knowing that version must not replace it, because it may be a revocation, unless its caller still waits.
func (o *Outbox) recordTakenVersion(queue *keyQueue, version uint64) {
	queue.version = max(queue.version, version)
	for _, own := range queue.listUnresolved() {
		if own.Write.Version == version && !own.IsQueued {
			own.IsQueued, own.Problem = true, newConflictError(queue.key, version)
		}
		if own.ForcedCopy.GetVersion() == version {
			o.clearCopy(own)
		}
		switch {
		case own.IsStopped || !own.ChainedVersions.isEmpty():
		case own.HasMissingHolder:
			o.stopWrite(own, cmp.Or(own.Problem, fmt.Errorf("no node retains the entry of key %q version %d", queue.key, version)))
		case version <= own.KnownVersion || version > own.Write.Version:
		case !own.IsQueued: // An earlier release has sent it, or a previous log held it.
			o.stopWrite(own, fmt.Errorf("%w: another client wrote key %q version %d while version %d was pending", ErrWithdrawn, queue.key, version, own.Write.Version))
		case own.awaitsCondition() && version < own.Write.Version:
			own.KnownVersion = version
			o.markDirty(own)
		case own.canRetry():
			own.task.hasRead = false
			o.reopenWrite(own, version, o.config.Log.Binding)
		default:
			o.stopWrite(own, newConflictError(queue.key, version))
		}
	}
}

func newConflictError(key string, version uint64) error {
	return fmt.Errorf("%w: another write holds key %q version %d", clienterror.ErrConflict, key, version)
}

// searchCopyVersions removes the leading CopyVersions of stopped that h covers.
func (o *Outbox) searchCopyVersions(stopped *write, h *history) {
	// The last holder of a search is the key's record, whose version shows whether any copy can have applied.
	mayHaveCopy := stopped.Write.Tombstone && (len(h.searchedVersions) == 0 || len(h.holders) == 0 || h.holders[len(h.holders)-1].Write.Version >= o.config.MinVersionSkip)
	for versions := &stopped.CopyVersions; !versions.isEmpty() && (h.hasHolder(versions.First) || h.isMissing(versions.First)); versions.removeUpTo(versions.First) {
		stopped.HasMissingHolder = stopped.HasMissingHolder || h.isMissing(versions.First)
		holder := h.findHolder(versions.First)
		if versions.First = max(versions.First, holder.GetVersion()); holder != nil && holder.ChainDepth > 0 && holder.Version <= stopped.Write.Version+holder.ChainDepth && mayHaveCopy {
			versions.Last = max(versions.Last, min(holder.Version+o.config.MaxSearchedVersions, wire.MaxUint)) // A copy may have replaced the end of this chain.
		}
		o.markDirty(stopped)
	}
}
