package mirror

import (
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	valueScanInterval   = 24 * time.Hour
	repairRetryInterval = 10 * time.Second
)

// runRepairs reads every value of the store now and each valueScanInterval, and fetches the damaged ones again.
func (m *Mirror) runRepairs(ctx context.Context, network *follow.Network) error {
	for {
		scan := &pageBuilder{base: m, withValues: true, visit: func(*protocol.RecordsResponse) error { return ctx.Err() }}
		delay := valueScanInterval
		if m.Store.NeedsInitialState() {
			delay = repairRetryInterval
		} else if err := m.NewOverlay().addStored(scan); err != nil && ctx.Err() == nil { // A listing may have replaced the records.
			m.options.Logger.Warn("cannot verify the values; retrying", "error", err)
			delay = repairRetryInterval
		}
		if m.damagedValueCount.Store(int64(len(scan.missing))); delay == valueScanInterval {
			m.hasVerifiedValues.Store(true)
		}
		if err := m.repairValues(ctx, network, scan.missing); err != nil {
			return err
		} else if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// repairValues returns once each of damaged has its value or a later version.
func (m *Mirror) repairValues(ctx context.Context, network *follow.Network, damaged []*protocol.Write) error {
	return wait.Until(ctx, repairRetryInterval, func() (bool, error) {
		damaged = slices.DeleteFunc(damaged, func(record *protocol.Write) bool {
			if err := m.repairValue(ctx, network, record); err != nil {
				m.options.Logger.Warn("cannot repair a damaged value", "key", record.Key, "version", record.Version, "error", err)
				return false
			}
			m.options.Logger.Warn("replaced a damaged value", "key", record.Key, "version", record.Version)
			m.damagedValueCount.Add(-1)
			return true
		})
		return len(damaged) == 0, nil
	})
}

func (m *Mirror) repairValue(ctx context.Context, network *follow.Network, record *protocol.Write) error {
	if current, err := m.NewOverlay().ReadRecord(record.Key); err != nil || current == nil || current.ValueHash != record.ValueHash {
		return err
	}
	return Failover{Network: network}.Run(ctx, func(source *PacedSource) error {
		value, err := fetchValue(source.Source, record)
		if err != nil {
			return err
		}
		return m.Store.RepairBlob(value)
	})
}

// fetchValue returns the verified value of record.
func fetchValue(source follow.Source, record *protocol.Write) (protocol.Bytes, error) {
	var page protocol.RecordsResponse
	if err := source(protocol.RouteRecords, &protocol.RecordsRequest{After: DecrementHash(protocol.HashKey(record.Key)), WithValues: true}, &page); err != nil {
		return nil, err
	} else if len(page.Records) == 0 || protocol.HashBytes(page.Records[0].Value) != record.ValueHash {
		return nil, follow.SourceErrorf("it lacks the value")
	}
	return page.Records[0].Value, nil
}

// DecrementHash returns the RecordsRequest.After of a page that starts at hash.
func DecrementHash(hash protocol.Hash) protocol.Hash {
	for index := len(hash) - 1; index >= 0; index-- {
		if hash[index]--; hash[index] != 0xff {
			break
		}
	}
	return hash
}
