package outbox

import "github.com/tallyrod/tallyrod/protocol"

// A store may be a backup from during a call, which then signed its write again with any later version.

// maxRetryVersions bounds the later versions whose holders are searched for such a write.
const maxRetryVersions = 16

// getLastPossibleVersion returns the highest version whose holder is fetched to decide w.
func (w *write) getLastPossibleVersion() uint64 {
	if w.MayBeRetried {
		return w.Write.Version + maxRetryVersions
	}
	return w.Write.Version
}

// MatchRetry takes each holder of an inspection before RecordHolder takes the first, so that no conflict fails a write whose retry has applied.
func (o *Outbox) MatchRetry(holder *protocol.Write) {
	if own := o.findUnresolved(holder); own != nil && own.MayBeRetried && holder.Version > own.Write.Version {
		own.Write, own.KnownVersion, own.IsQueued = *holder, holder.Version-1, false
		o.markDirty(own)
	}
	for _, own := range o.listUnresolved(holder.Key) {
		own.hasUnsearchedVersions = own.hasUnsearchedVersions || (own.MayBeRetried && holder.Version > own.getLastPossibleVersion()+1)
	}
}

// getFailureState returns the state of w once its stored signature can never apply.
func (w *write) getFailureState() State {
	if w.hasUnsearchedVersions {
		return Superseded
	}
	return Failed
}
