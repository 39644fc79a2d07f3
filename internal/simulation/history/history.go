// Package history holds what simulated clients sent and got back and what
// validators reported: as history.jsonl, and in a compact form in memory.
package history

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/protocol"
)

// History is the in-memory form of the events of one run. Add is safe for
// concurrent use; everything else must wait until the last Add has returned.
type History struct {
	mutex sync.Mutex
	// Runs has one element per shard, and Loads one per shard with traffic.
	Runs              []Run
	Loads             []Load
	Attestations      []Attestation
	DirectPosts       []DirectPost
	Abandonments      []Abandonment
	AttestationBursts []AttestationBurst
	Verdicts          []Verdict
	SuccessorVerdicts []Verdict
	Convictions       []Conviction
	Commitments       []Commitment
	LedgerStatuses    []LedgerStatus
	Faults            []Fault
	Cheats            []Cheat
	// partitions hold the operations and write statuses.
	partitions [partitionCount]partition
}

// Add stores events.
func (h *History) Add(events ...Event) {
	for _, event := range events {
		event.addTo(h, 0)
	}
}

// GetRun returns the description of the run, or the default cluster's if the history has none.
func (h *History) GetRun() Run {
	if len(h.Runs) > 0 {
		return h.Runs[0]
	}
	return Run{Ledger: protocol.DefaultLedgerParameters(), AggregatorGroupCount: 1, AggregatorGroupSize: 4, ShardCount: 1}
}

// ListFirstVerdicts returns the earliest report of each epoch's verdict, in order of epoch.
func (h *History) ListFirstVerdicts() []Verdict {
	verdicts := slices.SortedFunc(slices.Values(h.Verdicts), func(left, right Verdict) int {
		return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), cmp.Compare(left.Observed, right.Observed))
	})
	return slices.CompactFunc(verdicts, func(left, right Verdict) bool { return left.Epoch == right.Epoch })
}
