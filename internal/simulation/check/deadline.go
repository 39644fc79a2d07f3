package check

import (
	"slices"
	"sort"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkVerdictDeadlines applies G2's deadline to every operation that its own session has attested, with or without a violation.
// A final conviction is the verdict of all operations.
func (c *checker) checkVerdictDeadlines(totals *keyTotals, key history.KeyHistory) {
	for index := range key.Operations {
		operation := &key.Operations[index]
		attestation, isAbandoned := c.coverage.Find(operation)
		if !operation.IsOK() || attestation == nil || isAbandoned || attestation.IsRestored {
			continue
		}
		epoch := c.getCoveringEpoch(operation)
		verdictIndex, hasVerdict := c.findVerdict(epoch)
		if !hasVerdict {
			continue
		}
		start, end := operation.Returned, min(c.firstConviction, c.verdicts[verdictIndex].Observed)
		limit := 2*c.run.Ledger.EpochDuration() + c.ClockTolerance + c.getWindowShortfall()
		if end-start > limit {
			limit += c.sumLedgerDowntime(start, end) + c.sumLostSlots(start, end)
		}
		if end-start > limit {
			totals.g2.addf("the verdict of epoch %d came %s after an operation; the limit is %s: key %q: %s", epoch, end-start, limit, key.Key, describeRow(operation))
		}
	}
}

// getWindowShortfall returns by how much the window is shorter than the default, for which the SDK's fixed timeouts are chosen.
func (c *checker) getWindowShortfall() time.Duration {
	getWindow := func(ledger protocol.LedgerParameters) time.Duration {
		return time.Duration(ledger.WindowBlocks) * ledger.BlockInterval()
	}
	return max(0, getWindow(protocol.DefaultLedgerParameters())-getWindow(c.run.Ledger))
}

// sumLostSlots returns the time between start and end in which the ledger made no block, as on
// an overloaded machine. It omits forks, which the deadline includes, and what sumLedgerDowntime counts.
func (c *checker) sumLostSlots(start, end history.Time) (total time.Duration) {
	first := sort.Search(len(c.Commitments), func(index int) bool { return c.Commitments[index].Decided > start })
	for index := max(1, first); index < len(c.Commitments) && c.Commitments[index-1].Decided < end; index++ {
		earlier, later := &c.Commitments[index-1], &c.Commitments[index]
		hasFork := slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
			return fault.Kind == scenario.FaultFork && fault.Started < later.Decided && earlier.Decided < fault.Ended
		})
		if !hasFork {
			blockTime := time.Duration(later.Height-earlier.Height) * c.run.Ledger.BlockInterval()
			total += max(0, later.Decided-earlier.Decided-blockTime-c.sumLedgerDowntime(earlier.Decided, later.Decided))
		}
	}
	return total
}
