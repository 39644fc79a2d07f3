package follow

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A verification of the values follows the previous one by verificationPauseFactor times its duration, and by at least minVerificationPause.
	verificationPauseFactor = 100
	minVerificationPause    = 10 * time.Second
	verificationPollPeriod  = 250 * time.Millisecond
)

// verifyValues finds damaged values at the start, and those that no request reads later.
func (f *Follower) verifyValues(ctx context.Context) error {
	for dueTime := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, verificationPollPeriod) {
		savedSize := f.auditor.GetProgress().SavedSize
		if err := f.values.DropReplacedDamage(savedSize); err != nil {
			return err
		}
		start, wasListing := time.Now(), f.values.GetStatus().IsListing
		if damagedCount, isVerified := f.values.GetDamage(); start.Before(dueTime) && (isVerified || damagedCount > 0) {
			continue
		}
		if err := f.values.Verify(ctx, savedSize); protocol.HasCode(err, protocol.CodeUnavailable) {
			f.network.Logger.Warn("cannot verify the values", "error", err)
			_ = wait.Sleep(ctx, time.Second) // The loop checks ctx.
		} else if err != nil {
			return err
		}
		dueTime = time.Now().Add(max(minVerificationPause, verificationPauseFactor*time.Since(start)))
		damagedCount, _ := f.values.GetDamage()
		if lacksRecords := !wasListing && f.values.GetStatus().IsListing; lacksRecords || damagedCount > 0 {
			f.network.Logger.Error("stored values are missing or damaged, and will be fetched again", "damaged_values", damagedCount, "lacks_records", lacksRecords)
		}
	}
	return nil
}

func (f *Follower) getRepairDemand() Demand {
	if damagedCount, _ := f.values.GetDamage(); damagedCount > 0 && f.auditor.GetProgress().NeedsValues {
		return DemandMissing
	}
	return DemandNone
}

func (f *Follower) fetchDamagedValues(_ context.Context, attempt *Attempt) error {
	for damaged, found := f.values.FindDamagedValue(); found; damaged, found = f.values.FindDamagedValue() {
		values, err := attempt.Source.fetchValuesFrom(damaged)
		if err != nil {
			return err
		}
		byteCount, err := f.values.Repair(values)
		if err != nil || !attempt.Report(byteCount, byteCount > 0) {
			return err
		}
	}
	return nil
}

// fetchValuesFrom returns a page of values that starts with that of damaged. It asks for the entry, and then for the record.
func (source Source) fetchValuesFrom(damaged directory.DamagedValue) (values []protocol.Bytes, err error) {
	if damaged.EntryLink > 0 {
		var page protocol.EntriesResponse
		err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: damaged.EntryLink - 1, WithValues: true}, &page)
		if errors.Is(err, context.DeadlineExceeded) || (err == nil && len(page.Values) > 0 && protocol.HashBytes(page.Values[0]) == damaged.ValueHash) {
			return page.Values, err
		}
	}
	var page protocol.RecordsResponse
	if err := source(protocol.RouteRecords, &protocol.RecordsRequest{After: decrementHash(damaged.KeyHash), WithValues: true}, &page); err != nil {
		return nil, err
	} else if len(page.Records) == 0 || protocol.HashBytes(page.Records[0].Value) != damaged.ValueHash {
		return nil, SourceErrorf("the source does not have the value with hash %s", damaged.ValueHash)
	}
	for index := range page.Records {
		values = append(values, page.Records[index].Value)
	}
	return values, nil
}

// decrementHash returns the hash that precedes hash in byte order.
func decrementHash(hash protocol.Hash) protocol.Hash {
	for index := len(hash) - 1; index >= 0; index-- {
		if hash[index]--; hash[index] != 0xff {
			break
		}
	}
	return hash
}
