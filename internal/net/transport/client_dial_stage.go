package transport

import (
	"context"
	"errors"
	"time"
)

// DialStage is an event of one dial, for ClientOptions.OnDial.
type DialStage uint8

// A dial starts, may get its TCP connection accepted, and ends with one of the last three.
const (
	DialStarted DialStage = iota
	DialAccepted
	DialEstablished
	// DialDropped is a handshake that the node has ended or has left to time out.
	DialDropped
	// DialAbandoned had no TCP connection or the wrong key, or was canceled.
	DialAbandoned
)

func (t target) reportDial(start time.Time, stage DialStage) {
	if t.onDial != nil {
		t.onDial(start, stage)
	}
}

func getFinalDialStage(ctx context.Context, err error) DialStage {
	if _, hasOtherKey := errors.AsType[pinError](err); err == nil {
		return DialEstablished
	} else if hasOtherKey || IsUnreachable(err) || ctx.Err() != nil {
		return DialAbandoned
	}
	return DialDropped
}
