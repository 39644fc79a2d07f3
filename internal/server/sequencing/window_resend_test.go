package sequencing

import (
	"testing"
	"time"
)

func TestWindowTakesTheResendOfADroppedSubmission(t *testing.T) {
	large, small := encodeTestSubmission(1, maxUnappliedBytes), encodeTestSubmission(2, 0)
	for releaseDelay, expected := range map[time.Duration][][]byte{RequestTimeout * 3 / 4: {small}, RequestTimeout: nil} {
		var w proposalWindow
		now := time.Hour
		requireAdmission(t, &w, now, [][]byte{large}, [][]byte{large}, 0)
		requireAdmission(t, &w, now, [][]byte{small}, nil, 0)
		requireAdmission(t, &w, now+maxWindowWait+time.Millisecond, nil, nil, len(small))
		requireAdmission(t, &w, now+4*resendTimeout, [][]byte{small, small}, nil, len(small))
		w.release(uint64(now.Milliseconds()))
		requireAdmission(t, &w, now+releaseDelay, nil, expected, (1-len(expected))*len(small))
	}
}
