package replication

import "go.etcd.io/raft/v3"

// Position identifies a log entry.
type Position struct {
	Term, Index uint64
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || (p.Term == other.Term && p.Index < other.Index)
}

// GetBounds returns the position before the first entry of log, and that of the last.
func GetBounds(log *raft.MemoryStorage) (base, last Position) {
	for {
		// MemoryStorage fails only in Term, if a concurrent change has removed the index.
		first, _ := log.FirstIndex()
		base.Index = first - 1
		last.Index, _ = log.LastIndex()
		var baseErr, lastErr error
		base.Term, baseErr = log.Term(base.Index)
		if last.Term, lastErr = log.Term(last.Index); baseErr == nil && lastErr == nil {
			return base, last
		}
	}
}

// contradictsPosition reports whether log shows that its entry at the index of position has another term.
func contradictsPosition(log *raft.MemoryStorage, position Position) bool {
	if term, err := log.Term(position.Index); err == nil {
		return position.Index > 0 && term != position.Term
	}
	base, _ := GetBounds(log)
	return position.Index < base.Index && position.Term > base.Term // Terms grow along a log.
}
