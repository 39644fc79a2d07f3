package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
)

// checkWrites checks G1 on one key.
func (c *checker) checkWrites(totals *keyTotals, key history.KeyHistory) {
	var lastSaved, readBack *row
	for index := range key.Operations {
		operation := &key.Operations[index]
		if !operation.IsWrite {
			if readBack == nil && operation.IsOK() && operation.GetPhase() == history.PhaseReadBack {
				readBack = operation
			}
			continue
		}
		if !c.checkWriteStates(totals, &key, operation) {
			continue
		}
		if lastSaved != nil && lastSaved.Version == operation.Version && lastSaved.Client != operation.Client && c.hasRunEvent() {
			totals.g1.addf("key %q: %s and %s are both saved", key.Key, describeRow(lastSaved), describeRow(operation))
		}
		lastSaved = operation
	}
	switch {
	case lastSaved == nil:
	case readBack == nil && c.hasRunEvent():
		totals.g1.addf("key %q has a saved write but could not be read back", key.Key)
	case readBack == nil:
	case readBack.Version < lastSaved.Version || readBack.Version == lastSaved.Version && readBack.ValueDigest != lastSaved.ValueDigest:
		totals.g1.addf("key %q: %s was saved, but the final read is %s", key.Key, describeRow(lastSaved), describeRow(readBack))
	}
}

// checkWriteStates checks how one write ended, and reports whether it was saved.
func (c *checker) checkWriteStates(totals *keyTotals, key *history.KeyHistory, write *row) bool {
	if write.GetOutcome() == history.OutcomeConflict {
		return false
	}
	saved, dropped := key.FindStatus(write, client.WriteSaved), key.FindStatus(write, client.WriteDropped)
	switch {
	case saved != nil && dropped != nil && (saved.Client != 0 || c.firstConviction == never):
		// Without client IDs, the two states may belong to the two sides of a proven cheat.
		totals.g1.addf("key %q: %s is both saved and dropped", key.Key, describeRow(write))
	case saved != nil:
		totals.savedCount++
		if saved.LogSize > 0 && saved.Observed+c.ClockTolerance < c.getEarliestSaveTime(saved.LogSize) {
			totals.g1.addf("key %q: %s was saved at %.3fs, when no final commitment had log size %d",
				key.Key, describeRow(write), saved.Observed.Seconds(), saved.LogSize)
		}
		return true
	case dropped != nil:
		totals.droppedCount++
		if c.firstConviction == never {
			totals.g1.addf("key %q: %s was dropped, but the server was not convicted", key.Key, describeRow(write))
		}
	case write.IsOK() || key.FindStatus(write, client.WriteReceipted) != nil:
		totals.unsavedCount++
		if !slices.ContainsFunc(c.Cheats, func(cheat history.Cheat) bool { return cheat.Kind.StopsSaving() }) {
			totals.g1.addf("key %q: %s has a receipt but ended neither saved nor dropped", key.Key, describeRow(write))
		}
	}
	return false
}

// getEarliestSaveTime returns the first instant at which a commitment of at least logSize can have been final.
func (c *checker) getEarliestSaveTime(logSize uint64) history.Time {
	index, _ := slices.BinarySearchFunc(c.Commitments, logSize, func(commitment history.Commitment, logSize uint64) int {
		return cmp.Compare(commitment.LogSize, logSize)
	})
	if index == len(c.Commitments) {
		return never
	}
	return c.getEarliestFinalTime(c.Commitments[index].FinalRecord)
}

// getEarliestFinalTime returns when the k-th slot after a record's block starts,
// less half a slot for the difference between the validators' clocks and the history's.
func (c *checker) getEarliestFinalTime(record history.FinalRecord) history.Time {
	interval := c.run.Ledger.BlockInterval()
	return record.Decided + time.Duration(c.run.Ledger.ConfirmationDepth)*interval - interval/2
}
