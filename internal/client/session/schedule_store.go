package session

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ScheduledAttestation is the schedule's latest attestation, which counts toward the rate of the next Core on the store.
type ScheduledAttestation struct {
	// Epoch is the epoch at whose start it was signed, or 0 if the boundary was unknown.
	Epoch uint64
	// UnixMillis is the wall-clock time of its signing.
	UnixMillis uint64
}

// Code implements wire.Message.
func (a *ScheduledAttestation) Code(c *wire.Codec) {
	c.Uint(&a.Epoch)
	c.Uint(&a.UnixMillis)
}

func (c *Core) storeSchedule(now time.Duration) {
	unixMillis := min(uint64(max(c.config.OriginUnixMillis+now.Milliseconds(), 0)), wire.MaxUint)
	c.storeMessage(func() string { return ScheduleKey }, &ScheduledAttestation{c.schedule.attestedEpoch, unixMillis})
}

// restoreSchedule restores less than one epoch of the rate, so that a wrong wall clock never postpones the attestation at a known boundary.
func (c *Core) restoreSchedule(now time.Duration, last *ScheduledAttestation) {
	c.schedule.attestedEpoch = last.Epoch
	ageMillis, epochDuration := c.config.OriginUnixMillis+now.Milliseconds()-int64(last.UnixMillis), c.config.Ledger.EpochDuration()
	if ageMillis >= 0 && ageMillis < epochDuration.Milliseconds() {
		c.schedule.nextAttestationAt = now + epochDuration - time.Duration(ageMillis)*time.Millisecond
	}
}
