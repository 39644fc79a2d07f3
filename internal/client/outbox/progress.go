package outbox

import "slices"

func (e OperationsConfirmed) apply(o *Outbox) {
	o.unconfirmed = slices.DeleteFunc(o.unconfirmed, func(own *write) bool {
		if own.State == Receipted && own.Operation > 0 && own.Operation <= e.Operation {
			o.confirmWrite(own)
		}
		return !own.awaitsConfirmation()
	})
}

func (w *write) awaitsConfirmation() bool { return w.State == Receipted && !w.IsConfirmed }

// AwaitsConfirmation reports whether OperationsConfirmed may change a write.
func (o *Outbox) AwaitsConfirmation() bool { return len(o.unconfirmed) > 0 }

func (o *Outbox) confirmWrite(own *write) {
	if own.awaitsConfirmation() {
		own.IsConfirmed = true
		o.markDirty(own)
	}
}

// isCovered reports whether the first size entries of the current log show own. A receipt of another log is of a write that the log started with.
func (o *Outbox) isCovered(own *write, size uint64) bool {
	return own.Receipt.Index < size || (size > 0 && own.Receipt.Log != o.config.Log.ID)
}

func (e Progress) apply(o *Outbox) {
	states := map[Receipt]State{}
	for _, receipt := range e.SavedReceipts {
		states[receipt] = Saved
	}
	for _, receipt := range e.DroppedReceipts {
		states[receipt] = Dropped
	}
	for _, own := range o.writes {
		switch {
		case own.State != Receipted:
		case states[own.Receipt] != "":
			if o.setState(own, states[own.Receipt], nil); own.State == Saved && o.queues[own.Write.Key] != nil {
				o.recordAnswer([]Holder{{Write: own.Write}}, true)
			}
		case own.IsConfirmed && own.Receipt.Log != o.config.Log.ID && e.SavedSize > 0:
			o.setState(own, Saved, nil)
		}
	}
	o.unconfirmed = slices.DeleteFunc(o.unconfirmed, func(own *write) bool { return !own.awaitsConfirmation() })
	o.removeSaved(func(saved *write) bool { return o.isCovered(saved, e.ConsistentSize) }, false)
}

func (o *Outbox) removeSaved(isRemovable func(*write) bool, archivesAll bool) {
	o.writes = slices.DeleteFunc(o.writes, func(own *write) bool {
		if own.State != Saved || !isRemovable(own) {
			return false
		}
		o.byteCount -= own.getCost()
		o.releaseWrite(own, archivesAll || own.IsDetached || o.hasWritesToRebind(own.Write.Key))
		return true
	})
}
