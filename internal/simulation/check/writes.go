package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkWrites checks G1 on one key.
func (c *checker) checkWrites(totals *keyTotals, key history.KeyHistory) {
	var lastSaved *row
	for index := range key.Operations {
		operation := &key.Operations[index]
		if !operation.IsWrite || !c.checkWriteStates(totals, &key, operation) {
			continue
		}
		if lastSaved != nil && lastSaved.Version == operation.Version && lastSaved.Client != operation.Client && c.hasRunEvent() {
			totals.g1.addf("key %q: %s and %s are both saved", key.Key, describeRow(lastSaved), describeRow(operation))
		}
		lastSaved = operation
	}
	if lastSaved == nil {
		return
	}
	switch readBack := findReadBack(key.Operations, lastSaved); {
	case readBack == nil && c.hasRunEvent():
		totals.g1.addf("key %q has a saved write but could not be read back", key.Key)
	case readBack == nil:
	case readBack.Version < lastSaved.Version || readBack.Version == lastSaved.Version && readBack.ValueDigest != lastSaved.ValueDigest:
		totals.g1.addf("key %q: %s was saved, but the final read is %s", key.Key, describeRow(lastSaved), describeRow(readBack))
	}
}

// findReadBack returns the read-back of the lowest version, or nil. It skips that of another shard which preceded the end of write.
func findReadBack(operations []row, write *row) *row {
	for index := range operations {
		read := &operations[index]
		if !read.IsWrite && read.IsOK() && read.GetPhase() == history.PhaseReadBack && (read.Clock == write.Clock || read.Invoked >= write.Returned) {
			return read
		}
	}
	return nil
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
		if saved.LogSize > 0 && saved.Observed+c.ClockTolerance < c.getEarliestSaveTime(saved) {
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
		if !c.hasCheatThatStopsSaving() {
			totals.g1.addf("key %q: %s has a receipt but ended neither saved nor dropped", key.Key, describeRow(write))
		}
	case key.FindStatus(write, client.WritePending) != nil && c.hasRunEvent() && c.firstConviction == never && !c.hasCheatThatStopsSaving():
		// A convicted log is never confirmed, so it may not prove that a write has lost its version.
		totals.g1.addf("key %q: %s is still pending after the drain", key.Key, describeRow(write))
	}
	return false
}

func (c *checker) hasCheatThatStopsSaving() bool {
	return slices.ContainsFunc(c.Cheats, func(cheat history.Cheat) bool { return cheat.Kind.StopsSaving() })
}

// groupByLog keeps the order of each log's commitments, and of the logs' first ones.
func groupByLog(commitments []history.Commitment) (groups [][]history.Commitment) {
	for _, commitment := range commitments {
		index := slices.IndexFunc(groups, func(group []history.Commitment) bool { return group[0].Log == commitment.Log })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], commitment)
	}
	return groups
}

// getEarliestSaveTime returns the first instant at which a commitment that covers saved can have been final.
// A successor log starts with the confirmed writes, so its first commitment covers those.
func (c *checker) getEarliestSaveTime(saved *history.StatusRow) history.Time {
	earliest, hasReachedLog := never, saved.IsInLog(protocol.Hash{})
	for _, group := range c.logCommitments {
		index := 0
		if saved.IsInLog(group[0].Log) {
			hasReachedLog = true
			index, _ = slices.BinarySearchFunc(group, saved.LogSize, func(commitment history.Commitment, logSize uint64) int {
				return cmp.Compare(commitment.LogSize, logSize)
			})
		}
		if hasReachedLog && index < len(group) {
			earliest = min(earliest, c.getEarliestFinalTime(group[index].FinalRecord))
		}
	}
	return earliest
}

// getEarliestFinalTime returns when the k-th slot after a record's block starts,
// less half a slot for the difference between the validators' clocks and the history's.
func (c *checker) getEarliestFinalTime(record history.FinalRecord) history.Time {
	interval := c.run.Ledger.BlockInterval()
	return record.Decided + time.Duration(c.run.Ledger.ConfirmationDepth)*interval - interval/2
}
