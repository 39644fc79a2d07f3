package audit

import "github.com/tallyrod/tallyrod/protocol"

// divergence ranks how a receipt differs from the log.
type divergence int

const (
	divergenceNone divergence = iota
	// divergenceSuperseded: the log has the next version, at a later index.
	divergenceSuperseded
	// divergenceStale: the log has the next version at the same or an earlier index.
	divergenceStale
	// divergenceMissing: the log lacks the served version.
	divergenceMissing
	// divergenceRecord: the log has another record for the served version.
	divergenceRecord
)

// comparison is a receipt and the observation of the log that differs from it.
type comparison struct {
	served, current *protocol.Observation
	divergence      divergence
	isConflicting   bool
}

// outranks prefers the greater divergence, then the write that was missed for longest.
func (m *comparison) outranks(other *comparison) bool {
	if m.divergence != other.divergence {
		return m.divergence > other.divergence
	}
	return m.divergence == divergenceSuperseded && m.current.Index < other.current.Index
}

// selectReceipt returns the convicting receipt that differs most from the log, or nil.
// The choice is the same on every aggregator, so their evidence has one ID.
// isReached says that no checkpoint is unknown.
func (c *Core) selectReceipt(observations []protocol.Observation) (best *comparison, isReached bool) {
	isReached = true
	for index := range observations {
		served := &observations[index]
		status := c.compareView(served.Checkpoint.TreeHead)
		if status == protocol.ViewMatched {
			continue
		}
		compared := c.compareReceipt(served)
		compared.isConflicting = status == protocol.ViewConflicting
		isReached = isReached && compared.isConflicting
		if compared.current != nil && (compared.isConflicting || served.Contradicts(compared.current)) && (best == nil || compared.outranks(best)) {
			best = compared
		}
	}
	return best, isReached
}

func (c *Core) addReceiptEvidence(selected *comparison, views []protocol.Checkpoint) bool {
	if !selected.isConflicting {
		return c.AddEvidence(&protocol.Evidence{StaleRead: &protocol.StaleRead{Served: *selected.served, Current: *selected.current}}, views...)
	}
	evidence := c.buildEquivocation(selected.served.Checkpoint, selected.current.Checkpoint)
	if evidence == nil {
		return false
	}
	evidence.Served, evidence.Current = selected.served, selected.current
	return c.AddEvidence(&protocol.Evidence{Equivocation: evidence}, views...)
}

func (c *Core) compareReceipt(served *protocol.Observation) *comparison {
	compared, record := &comparison{served: served}, served.Record()
	if c.log.Size == 0 {
		return compared
	}
	current, err := c.config.Log.ObserveState(served.Key)
	if !c.checkLogError(err) {
		return compared
	}
	if latest := current.Record(); record != nil && latest.GetVersion() >= record.Version && *latest != *record {
		if same, err := c.config.Log.ObserveWrite(served.Key, record.Version); c.checkLogError(err) && *same.Record() != *record {
			compared.current, compared.divergence = same, divergenceRecord
			return compared
		}
	}
	if current.Record().GetVersion() > record.GetVersion() {
		if next, err := c.config.Log.ObserveWrite(served.Key, record.GetVersion()+1); c.checkLogError(err) {
			current = next
		}
	}
	compared.current = current
	switch currentVersion := current.Record().GetVersion(); {
	case currentVersion < record.GetVersion():
		compared.divergence = divergenceMissing
	case served.Contradicts(current):
		compared.divergence = divergenceStale
	case currentVersion > record.GetVersion():
		compared.divergence = divergenceSuperseded
	}
	return compared
}
