package outbox

func (e FormatActivated) apply(o *Outbox) { o.config.Log.Binding = e.Binding }

func (OnlineKeyFound) apply(o *Outbox) { o.config.IsOwner = true }

// HasFormat2 reports whether new writes have entry format 2.
func (o *Outbox) HasFormat2() bool { return o.config.Log.Binding.HasFormat2() }

// isOutdated reports whether the result of read decides nothing. An inspection that began before the
// activation may show a state in which a write of format 1 could still apply.
func (o *Outbox) isOutdated(read *request) bool {
	return read.logID != o.config.Log.ID || (read.Kind == Inspect && read.hasFormat2 != o.HasFormat2())
}
