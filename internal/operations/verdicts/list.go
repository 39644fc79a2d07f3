package verdicts

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// searchStepRecords is the number of records that FindRecent reads in one step, which is one page.
	searchStepRecords = 1024
	// maxDeferredEntries bounds the entries that Visit defers until an unverified one among them is covered.
	maxDeferredEntries = 4096
)

var errEndOfRange = errors.New("end of the range")

// FindRecent returns the record index from which the last entryCount entries
// follow. It reads backwards, so its time does not depend on older records.
func (r *Reader) FindRecent(ctx context.Context, entryCount int) (firstIndex uint64, err error) {
	endIndex, err := r.ledger.CountRecords(ctx)
	var indexes []uint64
	for err == nil && endIndex > 0 && len(indexes) < entryCount {
		beginIndex := endIndex - min(endIndex, searchStepRecords)
		var earlier []uint64
		earlier, err = r.listEntryIndexes(ctx, beginIndex, endIndex)
		indexes, endIndex = slices.Concat(earlier, indexes), beginIndex
	}
	if len(indexes) > entryCount {
		return indexes[len(indexes)-entryCount], err
	}
	return endIndex, err
}

func (r *Reader) listEntryIndexes(ctx context.Context, beginIndex, endIndex uint64) (indexes []uint64, err error) {
	err = r.ledger.VisitRecords(ctx, beginIndex, func(record api.Record) error {
		entry, err := r.Decode(record)
		if entry != nil {
			indexes = append(indexes, entry.Index)
		}
		if err == nil && record.Index+1 == endIndex {
			return errEndOfRange
		}
		return err
	})
	if errors.Is(err, errEndOfRange) {
		err = nil
	}
	return indexes, err
}

// List returns all final verdicts and convictions in ledger order.
func (r *Reader) List(ctx context.Context) (entries []*Entry, err error) {
	err = r.Visit(ctx, 0, func(entry *Entry) error {
		entries = append(entries, entry)
		return nil
	})
	return entries, err
}

// Visit calls handle for each entry that is final now, from the record at firstIndex on, in order and in bounded memory.
func (r *Reader) Visit(ctx context.Context, firstIndex uint64, handle func(*Entry) error) error {
	_, readErr, handleErr := r.visitBacklog(ctx, firstIndex, handle)
	return errors.Join(readErr, handleErr)
}

// visitBacklog also returns the index after the last record that it read, even after readErr.
func (r *Reader) visitBacklog(ctx context.Context, firstIndex uint64, handle func(*Entry) error) (nextIndex uint64, readErr, handleErr error) {
	var deferred []*Entry
	uncoveredLogs := map[protocol.Hash]bool{}
	flush := func() {
		SetCoveredBy(deferred)
		for ; len(deferred) > 0 && handleErr == nil; deferred = deferred[1:] {
			handleErr = handle(deferred[0])
		}
		clear(uncoveredLogs)
	}
	nextIndex = firstIndex
	readErr = r.ledger.VisitRecords(ctx, firstIndex, func(record api.Record) error {
		entry, err := r.fetchEntry(ctx, record)
		if err != nil {
			return err
		}
		if nextIndex++; entry == nil {
			return nil
		}
		if entry.Verdict != nil && entry.Verdict.Outcome == protocol.Unverified {
			uncoveredLogs[entry.Log] = true
		} else {
			delete(uncoveredLogs, entry.Log) // no consistent verdict follows a conviction
		}
		if deferred = append(deferred, entry); len(uncoveredLogs) == 0 || len(deferred) == maxDeferredEntries {
			flush()
		}
		return handleErr
	})
	if flush(); handleErr != nil {
		return nextIndex, nil, handleErr
	}
	return nextIndex, readErr, nil
}

// SetCoveredBy sets CoveredBy in each unverified one of consecutive entries.
func SetCoveredBy(entries []*Entry) {
	nextConsistentEpochs := map[protocol.Hash]*uint64{}
	for _, entry := range slices.Backward(entries) {
		switch {
		case entry.Verdict == nil:
		case entry.Verdict.Outcome == protocol.Consistent:
			nextConsistentEpochs[entry.Log] = &entry.Verdict.Epoch
		case entry.Verdict.Outcome == protocol.Unverified:
			entry.CoveredBy = nextConsistentEpochs[entry.Log]
		}
	}
}

// Follow calls handle once for each entry from the record at firstIndex on, in
// order, as it becomes final. It outlasts any outage, and returns handle's error or ctx.Err().
func (r *Reader) Follow(ctx context.Context, firstIndex uint64, handle func(*Entry) error) error {
	nextIndex, _, err := r.visitBacklog(ctx, firstIndex, handle) // FollowRecords retries whatever could not be read
	if err != nil {
		return err
	}
	return r.ledger.FollowRecords(ctx, nextIndex, func(record api.Record) error {
		entry, err := r.fetchEntry(ctx, record)
		if entry == nil {
			return err
		}
		return handle(entry)
	})
}

// WaitForRecent is FindRecent, but outlasts any outage. It fails only if ctx ends, or on a genesis mismatch.
func (r *Reader) WaitForRecent(ctx context.Context, entryCount int) (firstIndex uint64, err error) {
	err = wait.Until(ctx, r.genesis.Ledger.BlockInterval(), func() (bool, error) {
		var findErr error
		firstIndex, findErr = r.FindRecent(ctx, entryCount)
		if rpc.IsGenesisMismatch(findErr) {
			return false, findErr
		}
		return findErr == nil, nil
	})
	return firstIndex, err
}
