package server

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestSigningStallsOnlyWhileAHeadStaysUnsigned(t *testing.T) {
	for name, test := range map[string]struct {
		// getSizes returns the sizes of the head and of the checkpoint at a step.
		getSizes  func(step uint64) (headSize, checkpointSize uint64)
		isStalled bool
	}{
		"no aggregator cosigns":                  {func(step uint64) (uint64, uint64) { return 10 + step, 9 }, true},
		"distant aggregators":                    {func(step uint64) (uint64, uint64) { return 100 + step, step }, false},
		"an idle log that is signed unconfirmed": {func(uint64) (uint64, uint64) { return 10, 10 }, false},
	} {
		var monitor signingMonitor
		for step := range uint64(2 * minSigningStall / cosigning.TimerInterval) {
			status := cosigning.Status{Lag: time.Minute}
			headSize, checkpointSize := test.getSizes(step)
			status.Checkpoint.Size = checkpointSize
			monitor.recordHead(headSize)
			monitor.recordStatus(time.Duration(step)*cosigning.TimerInterval, &status)
		}
		if monitor.isStalled.Load() != test.isStalled {
			t.Errorf("%s: isStalled is %t; expected %t", name, !test.isStalled, test.isStalled)
		}
	}
}

func TestElectionDoesNotCountAsASigningStall(t *testing.T) {
	const electionDuration = 3 * time.Second
	var monitor signingMonitor
	monitor.recordHead(10)
	for _, lag := range []time.Duration{protocol.MaxConfirmationHold, minSigningStall} {
		monitor.recordStatus(electionDuration+lag, &cosigning.Status{Lag: lag})
		if expected := lag >= minSigningStall; monitor.isStalled.Load() != expected {
			t.Errorf("isStalled is %t when the new leader's first head has waited for %v; expected %t", !expected, lag, expected)
		}
	}
}
