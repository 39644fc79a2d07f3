package check

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// checkConfirmations applies G8 and G9 to one key. No cheat excuses a violation of either.
func (c *checker) checkConfirmations(totals *keyTotals, key history.KeyHistory) {
	confirmed := linearizer{
		tolerance:  c.ClockTolerance,
		isExcluded: func(operation *row) bool { return !operation.IsConfirmed() },
		report:     func(found violation) { totals.g8.addf("%s", found.describe(key.Key)) },
	}
	confirmed.checkKey(key.Operations)
	for index := range key.Operations {
		operation := &key.Operations[index]
		isAfterConviction := operation.Invoked-c.ClockTolerance > c.firstConviction
		if isAfterConviction {
			totals.afterConvictionCount++
		}
		if !operation.IsConfirmed() {
			continue
		}
		if totals.confirmedCount++; isAfterConviction && !operation.IsSaved() && !c.isPartitioned(operation.Invoked) {
			totals.g9.addf("key %q: %s is confirmed after the final conviction at %.3fs", key.Key, describeRow(operation), c.firstConviction.Seconds())
		}
	}
}

// isPartitioned reports whether a partition may have kept the first conviction from the aggregators until instant.
func (c *checker) isPartitioned(instant history.Time) bool {
	return slices.ContainsFunc(c.Faults, func(fault history.Fault) bool {
		return fault.Kind == scenario.FaultPartition && fault.Started <= c.firstConviction && instant <= fault.Ended
	})
}
