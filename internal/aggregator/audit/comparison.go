package audit

import (
	"errors"

	"github.com/tallyrod/tallyrod/protocol"
)

// ErrLookupPending is the result of Log.ObserveWrite while the log's owner locates the write in the background,
// and of Log.ObserveState until a checkpoint covers that state. The core asks again.
var ErrLookupPending = errors.New("the lookup of an old write is pending")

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
	// isLookupPending says that current may not be the final choice.
	isLookupPending bool
}

// selection is the result of comparing the receipts of one upload.
type selection struct {
	// best is the convicting receipt that differs most from the log, or nil.
	best *comparison
	// isReached says that no checkpoint is unknown.
	isReached       bool
	isLookupPending bool
}

// outranks prefers the greater divergence, then the write that was missed for longest.
func (m *comparison) outranks(other *comparison) bool {
	if m.divergence != other.divergence {
		return m.divergence > other.divergence
	}
	return m.divergence == divergenceSuperseded && m.current.Index < other.current.Index
}

// selectReceipt makes the same choice on every aggregator, unless a lookup is pending, so their evidence has one ID.
func (c *Core) selectReceipt(observations []protocol.Observation) selection {
	var best *comparison
	isReached, isLookupPending := true, false
	for index := range observations {
		served := &observations[index]
		status := c.compareView(served.Checkpoint.TreeHead)
		if status == protocol.ViewMatched {
			continue
		}
		compared := c.compareReceipt(served)
		compared.isConflicting = status == protocol.ViewConflicting
		isReached, isLookupPending = isReached && compared.isConflicting, isLookupPending || compared.isLookupPending
		if compared.current != nil && (compared.isConflicting || served.Contradicts(compared.current)) && (best == nil || compared.outranks(best)) {
			best = compared
		}
	}
	return selection{best, isReached, isLookupPending}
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
	if errors.Is(err, ErrLookupPending) {
		// A conflicting view suspends cosigning, so no checkpoint may follow. The write that the read missed needs none.
		if next := c.observeWrite(compared, record.GetVersion()+1); next != nil {
			current, err = next, nil
		}
	}
	if compared.isLookupPending = errors.Is(err, ErrLookupPending); compared.isLookupPending || !c.checkLogError(err) {
		return compared
	}
	// A server can sign a record of version 0, which no log has.
	if latest := current.Record(); record.GetVersion() > 0 && latest.GetVersion() >= record.Version && *latest != *record {
		if same := c.observeWrite(compared, record.Version); same != nil && *same.Record() != *record {
			compared.current, compared.divergence = same, divergenceRecord
			return compared
		}
	}
	if current.Record().GetVersion() > record.GetVersion() {
		if next := c.observeWrite(compared, record.GetVersion()+1); next != nil {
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

// observeWrite returns the log's write of version of the compared key, or nil.
func (c *Core) observeWrite(compared *comparison, version uint64) *protocol.Observation {
	observation, err := c.config.Log.ObserveWrite(compared.served.Key, version)
	if errors.Is(err, ErrLookupPending) {
		compared.isLookupPending = true
	} else if c.checkLogError(err) {
		return observation
	}
	return nil
}
