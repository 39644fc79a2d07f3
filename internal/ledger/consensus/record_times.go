package consensus

import (
	"encoding/binary"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func getRecordTimePrefix(index uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(recordTimePrefix), index/api.RecordTimesPageSize))
}

// writeRecordTime stores the clockSlot at which record arrived, if its slot leads that by more than the tolerated skew.
func (c *Core) writeRecordTime(record *api.Record, clockSlot uint64) {
	if record.Block.Slot > clockSlot+1 {
		key := binary.BigEndian.AppendUint64([]byte(getRecordTimePrefix(record.Index)), record.Index)
		c.effects.Writes.PutMessage(string(key), &api.RecordTime{Index: record.Index, ClockSlot: clockSlot})
	}
}

// GetRecordTimes returns the stored times of the page that contains index.
func (c *Core) GetRecordTimes(index uint64) (*api.RecordTimes, error) {
	if err := c.CheckReady(); err != nil {
		return nil, err
	}
	values, err := c.config.Storage.List(getRecordTimePrefix(index))
	page := &api.RecordTimes{RecordCount: c.tree.final.Header.Records.Size, Times: make([]api.RecordTime, len(values))}
	for offset := 0; offset < len(values) && err == nil; offset++ {
		err = wire.Decode(values[offset], protocol.WithVersion(&page.Times[offset]))
	}
	if err != nil {
		return nil, fmt.Errorf("read the time of record %d: %w", index, err)
	}
	return page, nil
}
