package sequencing

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// measureCollection returns how long the last of ten rounds waits for peers with the given round trip, and the interval of the rounds.
func measureCollection(t *testing.T, roundTrip time.Duration) (collection, interval time.Duration) {
	const step = testTickInterval / 20
	c, answers := newTestCore(t, 1, 0), map[time.Duration][]Message{}
	var roundStart time.Duration
	for now := time.Duration(0); now < 10*testTickInterval; now += step {
		for _, answer := range answers[now] {
			c.Receive(now, answer.To, RouteCollected, answer.Data)
		}
		for next := (Step{}); next.Wait == WaitNone; {
			if next = c.NextStep(now, 0, true); next.IsRoundStart {
				roundStart, interval = now, now-roundStart
			} else if next.SubmitsReads {
				collection = now - roundStart
				c.Submit(now, "read", &Submission{ReadsRoot: protocol.Hash{1}})
			}
		}
		for _, message := range c.takeEffects().Messages {
			if message.Route == RouteCollect {
				answers[now+roundTrip] = append(answers[now+roundTrip], message)
			}
		}
	}
	return collection, interval
}

func TestRoundWaitsOnlyForPeersThatAnswerWithinATick(t *testing.T) {
	const quarter = testTickInterval / 4
	for roundTrip, expected := range map[time.Duration]time.Duration{quarter: quarter, 3 * quarter: 3 * quarter, 5 * quarter: 0} {
		if collection, interval := measureCollection(t, roundTrip); collection != expected || interval != testTickInterval {
			t.Errorf("at a round trip of %s, rounds are %s apart and wait %s; expected %s and %s", roundTrip, interval, collection, testTickInterval, expected)
		}
	}
}
