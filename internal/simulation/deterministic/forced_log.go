package deterministic

import "github.com/tallyrod/tallyrod/protocol"

// ReadRecord implements audit.Log.
func (r *logCopy) ReadRecord(key string) (*protocol.Write, *protocol.Log, error) {
	if r.size == 0 {
		return nil, nil, errBeyondLog
	} else if key != recordKey {
		return nil, r.branch.identity, nil
	}
	return r.branch.records[r.branch.getOffset(r.size-1)], r.branch.identity, nil
}
