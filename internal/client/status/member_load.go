package status

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// A dial is slow after slowDialDuration and its round trips, which add at most as much. That counts for loadLifetime.
const slowDialDuration, loadLifetime = 1500 * time.Millisecond, 30 * time.Second

// MemberLoad is what a session's latest dials show about the aggregators.
type MemberLoad uint8

// The loads.
const (
	// MembersNormal has no recent dial, or a fast one.
	MembersNormal MemberLoad = iota
	// MembersSilent have left a dial unanswered, and none has accepted a connection. They may be gone.
	MembersSilent
	// MembersOverloaded accept connections, but the latest dial was slow or dropped. They can take about one dial of each session in
	// loadLifetime, and the reports need that (journal/auditor-dials.md). One faulty member can feign it only until another is dialed.
	MembersOverloaded
)

// DialMonitor derives the MemberLoad from all dials of a session to aggregators. The zero value is ready.
type DialMonitor struct {
	// pendingStart is that of the oldest running dial since fastStart, which is that of the latest fast one.
	pendingStart, fastStart time.Time
	acceptedAt, slowAt      time.Time
	fastMember              protocol.PublicKey
}

// countsDial is false while another member's fast dial shows that a slow one is the fault of member alone.
func (m *DialMonitor) countsDial(start time.Time, member protocol.PublicKey) bool {
	return start.After(m.fastStart) && (member == m.fastMember || GetAge(start, m.fastStart) >= loadLifetime)
}

// StartDial records a dial that begins at start.
func (m *DialMonitor) StartDial(start time.Time, member protocol.PublicKey) {
	if m.pendingStart.IsZero() && m.countsDial(start, member) {
		m.pendingStart = start
	}
}

// RecordAcceptance records that a dial has its TCP connection.
func (m *DialMonitor) RecordAcceptance(now time.Time) { m.acceptedAt = now }

// FinishDial ends the dial of start. isDropped says that the member has closed it. One that was refused or canceled has neither flag.
func (m *DialMonitor) FinishDial(now, start time.Time, member protocol.PublicKey, roundTrip time.Duration, isEstablished, isDropped bool) {
	if start.Equal(m.pendingStart) {
		m.pendingStart = time.Time{}
	}
	if isSlow := isDropped || isDialSlow(now, start, roundTrip); isSlow && m.countsDial(start, member) {
		m.slowAt = now
	} else if !isSlow && isEstablished {
		m.pendingStart, m.fastStart, m.fastMember, m.slowAt = time.Time{}, start, member, time.Time{}
	}
}

func isDialSlow(now, start time.Time, roundTrip time.Duration) bool {
	return now.Sub(start) >= slowDialDuration+min(2*roundTrip, slowDialDuration)
}

// GetLoad returns the load at now.
func (m *DialMonitor) GetLoad(now time.Time, roundTrip time.Duration) MemberLoad {
	switch isPendingSlow := !m.pendingStart.IsZero() && isDialSlow(now, m.pendingStart, roundTrip); {
	case !isPendingSlow && GetAge(now, m.slowAt) >= loadLifetime:
		return MembersNormal
	case GetAge(now, m.acceptedAt) >= loadLifetime:
		return MembersSilent
	}
	return MembersOverloaded
}
