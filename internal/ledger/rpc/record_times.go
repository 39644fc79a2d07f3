package rpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// recordTimesRetryInterval is how long a page is not queried again after too few validators have reported on it.
const recordTimesRetryInterval = 10 * time.Second

// recordTimesCache holds the validators' reports on the records from firstIndex to before endIndex.
type recordTimesCache struct {
	mutex                sync.Mutex
	firstIndex, endIndex uint64
	reports              []api.RecordTimes
	// failedPage is not queried before retryTime.
	failedPage uint64
	retryTime  time.Time
}

// GetRecordTime returns when the block of a final record was made. That is the start of its slot, unless the slots led the
// clocks: it is then the time by which more than a third of the validators had the block. It is never in the future.
func (c *Client) GetRecordTime(ctx context.Context, record *api.Record) time.Time {
	var clockSlots []uint64
	for _, report := range c.listRecordTimes(ctx, record.Index) {
		if offset := slices.IndexFunc(report.Times, func(reported api.RecordTime) bool { return reported.Index == record.Index }); offset >= 0 {
			clockSlots = append(clockSlots, report.Times[offset].ClockSlot)
		}
	}
	slot := min(record.Block.Slot, c.genesis.GetSlot(time.Now()))
	if slices.Sort(clockSlots); len(clockSlots) >= c.genesis.GetValidatorWitnessCount() {
		slot = min(slot, clockSlots[c.genesis.GetValidatorWitnessCount()-1])
	}
	return c.genesis.GetSlotStart(slot)
}

func (c *Client) listRecordTimes(ctx context.Context, index uint64) []api.RecordTimes {
	cache := &c.recordTimes
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if index >= cache.firstIndex && index < cache.endIndex {
		return cache.reports
	}
	page := index / api.RecordTimesPageSize
	if page == cache.failedPage && time.Now().Before(cache.retryTime) {
		return nil
	}
	reports := c.fetchRecordTimes(ctx, index)
	if len(reports) >= c.genesis.GetValidatorWitnessCount() {
		cache.reports, cache.firstIndex = reports, index-index%api.RecordTimesPageSize
		cache.endIndex = cache.firstIndex + api.RecordTimesPageSize
		for _, report := range reports {
			cache.endIndex = min(cache.endIndex, report.RecordCount)
		}
	} else if ctx.Err() == nil {
		cache.failedPage, cache.retryTime = page, time.Now().Add(recordTimesRetryInterval)
	}
	return reports
}

func (c *Client) fetchRecordTimes(ctx context.Context, index uint64) (reports []api.RecordTimes) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	answers := queryAllValidators(ctx, c, func(ctx context.Context, validator int) (report api.RecordTimes, err error) {
		err = wait.Until(ctx, hedgeDelay, func() (bool, error) {
			err := c.callWire(ctx, validator, api.RouteRecordTimes, &protocol.RecordRequest{Index: index}, &report)
			return report.RecordCount > index, err
		})
		return report, err
	})
	for pendingCount := len(c.validators) - 1; pendingCount >= 0; pendingCount-- {
		if next := <-answers; next.err == nil {
			reports = append(reports, next.value)
		}
		if len(reports) == c.genesis.GetValidatorQuorum() || len(reports)+pendingCount < c.genesis.GetValidatorWitnessCount() {
			break
		}
	}
	return reports
}
