package routing

import "testing"

func TestRetryTimeWakesOnlyTheUnsentCallsOfASession(t *testing.T) {
	for callCount, isWoken := range map[int]bool{maxSessionCalls: true, maxSessionCalls + 1: false} {
		limiter := Limiter{callCount: callCount}
		now := ReadUptime()
		signal, err := limiter.checkUnsentCall(now, now)
		if err != nil || (signal != nil) != isWoken {
			t.Errorf("with %d calls, the signal is %v and the error %v; expected a signal: %t", callCount, signal, err, isWoken)
		}
	}
}
