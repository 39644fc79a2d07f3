package aggregator

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A client that dials for a report names its signed view in the ClientHello. If the log contains
// that view, no receipt under it can convict, so the other dials go first (journal/view-hints.md).
const (
	// Each view gets priority for one dial in hintPriorityInterval, because anyone can repeat it. A client repeats a report later than that.
	hintPriorityInterval = time.Second
	maxPrioritizedViews  = 4096
	// hintReplayTimeout is how long the replay has to reach a view. Most honest views precede their entries by less.
	hintReplayTimeout = 500 * time.Millisecond
	// After hintAdoptionDelay, a view is adopted even if its report has not arrived, so the provider cannot use up a view's priority for free.
	// Before, the report's receipts may name the key.
	hintAdoptionDelay = 3 * time.Second
	// maxHintChecksPerSecond bounds each of three costs of forged hints. Beyond it, a hint is ignored.
	maxHintChecksPerSecond = 1000
	// The hashes of the last recentViewEntries are in memory.
	recentViewEntries = 1 << 20
)

// viewHints classifies the handshakes of the public port.
type viewHints struct {
	log       audit.Log
	identity  *protocol.Log
	adoptView func(protocol.Checkpoint)
	// oldViews limits the comparisons that may read the disk, and the others the signature checks.
	oldViews, conflictingViews, unknownViews *rate.Limiter

	mutex         sync.Mutex
	priorityTimes *simplelru.LRU[protocol.TreeHead, time.Time]
}

func (i *intake) newViewHints() *viewHints {
	return newViewHints(i.log, i.identity, func(view protocol.Checkpoint) {
		if i.ctx.Err() == nil {
			i.enqueueView(view, false, func(viewResult, error) {}) // After a refusal, the client's report still follows.
		}
	})
}

func newViewHints(log audit.Log, identity *protocol.Log, adoptView func(protocol.Checkpoint)) *viewHints {
	priorityTimes, _ := simplelru.NewLRU[protocol.TreeHead, time.Time](maxPrioritizedViews, nil) // It fails only for a size below 1.
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(maxHintChecksPerSecond, maxHintChecksPerSecond/4) }
	return &viewHints{
		log: log, identity: identity, adoptView: adoptView, priorityTimes: priorityTimes,
		oldViews: newLimiter(), conflictingViews: newLimiter(), unknownViews: newLimiter(),
	}
}

// classifyHints is an inbound.HintClassifier.
func (h *viewHints) classifyHints(hints [][]byte) func() inbound.HandshakeClass {
	var views []protocol.Checkpoint
	for _, hint := range hints {
		var view protocol.Checkpoint
		if wire.Decode(hint, &view) == nil && h.admitView(view) {
			views = append(views, view)
		}
	}
	if len(views) == 0 {
		return nil
	}
	time.AfterFunc(hintAdoptionDelay, func() {
		for _, view := range views {
			if h.compareView(view) != protocol.ViewMatched {
				h.adoptView(view)
			}
		}
	})
	arrivalTime := time.Now()
	return func() (class inbound.HandshakeClass) {
		for _, view := range views {
			class = max(class, h.getClass(view, time.Since(arrivalTime)))
		}
		return class
	}
}

// admitView reports whether the provider has signed view, the log lacks it, and no recent dial has had priority for it.
func (h *viewHints) admitView(view protocol.Checkpoint) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if priorityTime, found := h.priorityTimes.Peek(view.TreeHead); found && time.Since(priorityTime) < hintPriorityInterval {
		return false
	}
	if size := h.log.GetCheckpointSize(); view.Size == 0 || (view.Size < size && size-view.Size > recentViewEntries && !h.oldViews.Allow()) {
		return false
	}
	limiter := h.unknownViews
	if status := h.compareView(view); status == protocol.ViewMatched {
		return false
	} else if status == protocol.ViewConflicting {
		limiter = h.conflictingViews
	}
	if !limiter.Allow() || h.identity.VerifyCheckpoint(view) != nil {
		return false
	}
	h.priorityTimes.Add(view.TreeHead, time.Now())
	return true
}

func (h *viewHints) compareView(view protocol.Checkpoint) protocol.ViewStatus {
	status, _ := audit.CompareView(h.log, view.TreeHead) // After an error it is unknown, and the report gets that error.
	return status
}

// getClass returns the class of a dial for view that arrived age ago.
func (h *viewHints) getClass(view protocol.Checkpoint, age time.Duration) inbound.HandshakeClass {
	switch status := h.compareView(view); {
	case status == protocol.ViewMatched:
		return inbound.HandshakeOrdinary
	case status == protocol.ViewConflicting:
		return inbound.HandshakeUrgent
	case age < hintReplayTimeout:
		return inbound.HandshakeUndecided
	}
	return inbound.HandshakeElevated
}
