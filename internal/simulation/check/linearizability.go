package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/protocol"
)

type row = history.OperationRow

// violation is an operation that no linearization admits, alone or together with a witness.
type violation struct {
	operation, witness *row
	// reason completes a sentence that starts with operation and ends with witness.
	reason string
}

func (v violation) describe(key string) string {
	text := fmt.Sprintf("key %q: %s %s", key, describeRow(v.operation), v.reason)
	if v.witness != nil {
		text += " " + describeRow(v.witness)
	}
	return text
}

func describeRow(operation *row) string {
	kind := "read"
	if operation.IsWrite {
		kind = "write"
	}
	return fmt.Sprintf("client %d's %s of version %d (%s, %.6fs to %.6fs)", operation.Client, kind,
		operation.Version, operation.GetOutcome(), operation.Invoked.Seconds(), operation.Returned.Seconds())
}

// linearizer decides whether the operations on one key are linearizable.
//
// Versions fix the order of the writes, so no search is needed. An operation
// that returned version v proves that the key had reached v by its return. A
// read of v proves that the key was at most at v at its invocation, and a write
// of v that it was below v. Since the version only grows, the operations are
// linearizable if and only if no such bound contradicts another, and each
// version has one write, whose value all its reads returned. One sweep from the
// highest version down checks that.
type linearizer struct {
	// tolerance bounds the error between two different clocks.
	tolerance time.Duration
	// isExcluded selects the operations whose outcome is treated as unknown.
	isExcluded func(*row) bool
	// getRank orders the possible witnesses of a violation; the lowest is reported.
	getRank func(*row) uint64
	report  func(violation)

	// witnesses are the swept operations, without those for which another has
	// neither a later return nor a higher rank.
	witnesses []rankedRow
}

type rankedRow struct {
	*row
	rank uint64
}

func (l *linearizer) getOutcome(operation *row) history.Outcome {
	if l.isExcluded != nil && l.isExcluded(operation) {
		return history.OutcomeUnknown
	}
	return operation.GetOutcome()
}

func (l *linearizer) rankRow(operation *row) rankedRow {
	if l.getRank == nil {
		return rankedRow{row: operation}
	}
	return rankedRow{operation, l.getRank(operation)}
}

// checkKey reports the violations among operations, which are in ascending order of version.
func (l *linearizer) checkKey(operations []row) {
	l.witnesses = l.witnesses[:0]
	initialVersion, forceable := findInitialVersion(operations), l.listForceableDeletions(operations)
	skipOrigins := listSkipOrigins(operations, initialVersion)
	// isBelowSkip says that the sweep has passed a skip and no successful operation since, so that a conflict may name a skipped version.
	isBelowSkip := false
	for end := len(operations); end > 0; {
		version, start := operations[end-1].Version, end-1
		for start > 0 && operations[start-1].Version == version {
			start--
		}
		group, lowerVersion := operations[start:end], initialVersion
		if end = start; end > 0 {
			lowerVersion = max(lowerVersion, operations[end-1].Version)
		}
		isOwnSkip := slices.ContainsFunc(group, isSlowSuccessfulDeletion)
		isSkipped := version > lowerVersion+minForcedSkip && (isOwnSkip || len(forceable) > 0)
		if !isSkipped && version > lowerVersion+1 && l.isOverlappingCopy(group, operations[:start], skipOrigins) {
			isSkipped, isOwnSkip = true, true
			forceable = slices.DeleteFunc(forceable, func(deletion row) bool { return deletion.Version == version })
		}
		isForced := isSkipped && !slices.ContainsFunc(group, func(operation row) bool {
			return operation.IsOK() && (operation.IsWrite || operation.ValueDigest != 0)
		})
		isBelowSkip = isBelowSkip && !slices.ContainsFunc(group, func(operation row) bool { return operation.IsOK() })
		l.checkVersion(group, version <= initialVersion || isForced || isBelowSkip)
		if isBelowSkip = isBelowSkip || isSkipped; isSkipped && !isOwnSkip {
			// The earliest deletions remain for the lower versions.
			index := len(forceable) - 1
			for index > 0 && l.findWitness(forceable[index].Invoked, forceable[index].Clock) != nil {
				index--
			}
			l.checkOrder(&forceable[index])
			forceable = slices.Delete(forceable, index, index+1)
		} else if version > 0 && version-1 > lowerVersion && !isBelowSkip {
			l.reportUnwritten(version - 1)
		}
	}
}

// minForcedSkip is less than any client's forced deletion skips.
const minForcedSkip = protocol.MaxForcedSkip / 8

// listSkipOrigins returns each version after which the key skips more than minForcedSkip.
func listSkipOrigins(operations []row, lowerVersion uint32) (origins []uint32) {
	for index := range operations {
		version := operations[index].Version
		if version > lowerVersion+minForcedSkip {
			origins = append(origins, lowerVersion)
		}
		lowerVersion = max(lowerVersion, version)
	}
	return origins
}

// isOverlappingCopy reports whether group has a slow or failed deletion whose copy can have been signed before an earlier forced deletion applied.
// Both then skip from one version, so the second can end any distance above the first.
// It must have begun before any of the operations with lower versions had shown that skip, and no value may have its version.
func (l *linearizer) isOverlappingCopy(group, lower []row, skipOrigins []uint32) bool {
	if len(lower) == 0 || slices.ContainsFunc(group, func(operation row) bool { return operation.IsOK() && operation.ValueDigest != 0 }) {
		return false
	}
	return slices.ContainsFunc(group, func(deletion row) bool {
		if !isDeletion(deletion) || deletion.GetOutcome() == history.OutcomeConflict || (deletion.IsOK() && !isSlowSuccessfulDeletion(deletion)) {
			return false
		}
		return slices.ContainsFunc(skipOrigins, func(origin uint32) bool {
			return origin < lower[len(lower)-1].Version && deletion.Version-origin <= protocol.MaxForcedSkip && !slices.ContainsFunc(lower, func(witness row) bool {
				return witness.IsOK() && witness.Version > origin && l.getLatestReturn(&witness, deletion.Clock) < deletion.Invoked
			})
		})
	})
}

// isSlowSuccessfulDeletion reports whether operation took long enough to have been forced.
func isSlowSuccessfulDeletion(operation row) bool {
	return isDeletion(operation) && operation.IsOK() && operation.Returned-operation.Invoked >= time.Second
}

func isDeletion(operation row) bool { return operation.IsWrite && operation.ValueDigest == 0 }

// listForceableDeletions returns those of unknown outcome, in order of invocation. Each may have skipped versions once, unless
// it has applied with its own version: it is the only write of a version that a successful operation has read or followed.
// An excluded deletion has an unknown outcome too: its receipt may be on another branch, and its client forces it until that is confirmed.
func (l *linearizer) listForceableDeletions(operations []row) (deletions []row) {
	writeCounts, isObserved := map[uint32]int{}, map[uint32]bool{}
	// lowerVersion is the greatest successful version below currentVersion, whichever operation of currentVersion comes first.
	var lowerVersion, currentVersion uint32
	for _, operation := range operations {
		if operation.IsWrite && operation.GetOutcome() != history.OutcomeConflict {
			writeCounts[operation.Version]++
		}
		if l.getOutcome(&operation) != history.OutcomeOK {
			continue
		}
		version := operation.Version
		if version > currentVersion {
			lowerVersion, currentVersion = currentVersion, version
		}
		if operation.IsWrite {
			version--
		}
		if _, found := isObserved[version]; !found {
			isObserved[version] = version <= lowerVersion+minForcedSkip
		}
	}
	hasApplied := func(deletion row) bool {
		return deletion.Version > 0 && writeCounts[deletion.Version] == 1 && isObserved[deletion.Version]
	}
	for _, operation := range operations {
		if isDeletion(operation) && l.getOutcome(&operation) != history.OutcomeOK && operation.GetOutcome() != history.OutcomeConflict && !hasApplied(operation) {
			deletions = append(deletions, operation)
		}
	}
	slices.SortFunc(deletions, func(left, right row) int { return cmp.Compare(left.Invoked, right.Invoked) })
	return deletions
}

// findInitialVersion returns the version that a key had before the run. It is
// 0 unless the preload overwrote a key that an earlier run left behind.
func findInitialVersion(operations []row) uint32 {
	for index := range operations {
		if operation := &operations[index]; operation.IsWrite && operation.IsOK() && operation.Version > 0 {
			if operation.GetPhase() == history.PhasePreload {
				return operation.Version - 1
			}
			break
		}
	}
	return 0
}

// checkVersion sweeps the operations of one version. An initial version needs no write.
func (l *linearizer) checkVersion(group []row, isInitial bool) {
	for index := range group {
		if read := &group[index]; !read.IsWrite && l.getOutcome(read) == history.OutcomeOK {
			l.checkOrder(read)
		}
	}
	reference := l.checkValues(group)
	for index := range group {
		operation := &group[index]
		if outcome := l.getOutcome(operation); outcome == history.OutcomeOK || outcome == history.OutcomeConflict {
			l.addWitness(operation)
		}
	}
	write := l.selectWrite(group, reference)
	switch {
	case reference != nil && reference.Version == 0 && (reference.ValueDigest != 0 || write != nil && write.IsOK()):
		l.report(violation{operation: reference, reason: "has a value or a write, which version 0 cannot have"})
	case isInitial:
	case write != nil:
		l.checkOrder(write)
	case reference != nil:
		l.report(violation{operation: reference, reason: "returned a value that no client wrote at that version"})
	default:
		l.reportUnwritten(group[0].Version)
	}
}

// checkValues reports the successful operations that disagree on the value,
// and returns the one of lowest rank, or nil.
func (l *linearizer) checkValues(group []row) *row {
	var reference rankedRow
	for index := range group {
		if l.getOutcome(&group[index]) == history.OutcomeOK {
			if ranked := l.rankRow(&group[index]); reference.row == nil || ranked.rank < reference.rank {
				reference = ranked
			}
		}
	}
	for index := range group {
		if operation := &group[index]; l.getOutcome(operation) == history.OutcomeOK && operation.ValueDigest != reference.ValueDigest {
			l.report(violation{operation, reference.row, "has another value than"})
		}
	}
	return reference.row
}

// selectWrite returns the write that created a version: the successful one, or
// else the earliest of unknown outcome that has the value of reference.
func (l *linearizer) selectWrite(group []row, reference *row) *row {
	var successful, unknown *row
	for index := range group {
		switch write := &group[index]; {
		case !write.IsWrite || write.GetOutcome() == history.OutcomeConflict:
		case l.getOutcome(write) == history.OutcomeOK && successful != nil:
			l.report(violation{write, successful, "has the same version as"})
		case l.getOutcome(write) == history.OutcomeOK:
			successful = write
		case (reference == nil || write.ValueDigest == reference.ValueDigest) && (unknown == nil || write.Invoked < unknown.Invoked):
			unknown = write
		}
	}
	if successful != nil {
		return successful
	}
	return unknown
}

func (l *linearizer) addWitness(operation *row) {
	added := l.rankRow(operation)
	for _, witness := range l.witnesses {
		if witness.rank <= added.rank && l.getLatestReturn(witness.row, added.Clock) <= added.Returned {
			return
		}
	}
	l.witnesses = append(slices.DeleteFunc(l.witnesses, func(witness rankedRow) bool {
		return added.rank <= witness.rank && l.getLatestReturn(added.row, witness.Clock) <= witness.Returned
	}), added)
}

// getLatestReturn returns the latest time that clock can have shown when operation returned.
func (l *linearizer) getLatestReturn(operation *row, clock uint16) history.Time {
	if operation.Clock == clock {
		return operation.Returned
	}
	return operation.Returned + l.tolerance
}

// findWitness returns the witness of lowest rank that returned before clock showed limit, or nil.
func (l *linearizer) findWitness(limit history.Time, clock uint16) *row {
	var best rankedRow
	for _, witness := range l.witnesses {
		if l.getLatestReturn(witness.row, clock) < limit && (best.row == nil || witness.rank < best.rank) {
			best = witness
		}
	}
	return best.row
}

func (l *linearizer) checkOrder(operation *row) {
	if witness := l.findWitness(operation.Invoked, operation.Clock); witness != nil {
		l.report(violation{operation, witness, "started after the end of"})
	}
}

// reportUnwritten reports a version without a write, if any operation proves that it existed.
func (l *linearizer) reportUnwritten(version uint32) {
	if witness := l.findWitness(never, 0); witness != nil {
		l.report(violation{operation: witness, reason: fmt.Sprintf("implies version %d, which no client wrote", version)})
	}
}
