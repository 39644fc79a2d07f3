package api

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteRecordTimes takes a protocol.RecordRequest and returns RecordTimes.
const RouteRecordTimes = "/v1/ledger/times"

// RecordTimesPageSize is the number of consecutive records, from a multiple of it, that RecordTimes describes.
const RecordTimesPageSize = 256

// RecordTime says that a validator had the record at Index when its clock showed ClockSlot, which is before the slot of the record's block.
type RecordTime struct{ Index, ClockSlot uint64 }

// Code implements wire.Message.
func (r *RecordTime) Code(c *wire.Codec) {
	c.Uint(&r.Index)
	c.Uint(&r.ClockSlot)
}

// RecordTimes is a validator's unproven report on the page that contains the requested index.
type RecordTimes struct {
	// RecordCount counts all its final records.
	RecordCount uint64
	Times       []RecordTime
}

// Code implements wire.Message.
func (r *RecordTimes) Code(c *wire.Codec) {
	c.Uint(&r.RecordCount)
	wire.List(c, &r.Times, RecordTimesPageSize)
}
