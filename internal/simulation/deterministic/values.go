package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
)

// lacksValueAt reports whether the discarded value is current in the first size entries.
func (b *branch) lacksValueAt(size uint64) bool {
	return b.discardedIndex > 0 && size > b.discardedIndex && b.records[size-1] == b.records[b.discardedIndex]
}

// ListMissingValues implements audit.Log.
func (r *logCopy) ListMissingValues(size uint64) (missing []audit.MissingValue, isComplete bool) {
	if r.size > 0 && r.branch.lacksValueAt(r.size) && r.branch.discardedIndex >= size {
		missing = append(missing, audit.MissingValue{Index: r.branch.discardedIndex})
	}
	return missing, true
}
