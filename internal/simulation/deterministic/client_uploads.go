package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// uploadTracker has the results of the uploads of receipts that follow one collection of acknowledgments.
type uploadTracker struct {
	client *client
	// runningCounts and unacceptedCounts count the uploads by aggregator.
	runningCounts, unacceptedCounts map[protocol.PublicKey]int
	isTimedOut                      bool
	onChange                        func()
}

func (c *client) newUploadTracker(timeoutMillis uint64) *uploadTracker {
	u := &uploadTracker{client: c, runningCounts: map[protocol.PublicKey]int{}, unacceptedCounts: map[protocol.PublicKey]int{}, onChange: func() {}}
	c.world.scheduleOn(c.process, timeoutMillis, func() {
		u.isTimedOut = true
		u.onChange()
	})
	return u
}

// addUpload returns the function that takes the upload's result.
func (u *uploadTracker) addUpload(aggregator protocol.PublicKey) func(isAccepted bool) {
	u.runningCounts[aggregator]++
	u.unacceptedCounts[aggregator]++
	return func(isAccepted bool) {
		if u.runningCounts[aggregator]--; isAccepted {
			u.unacceptedCounts[aggregator]--
		}
		u.onChange()
	}
}

// awaitResults marks the acknowledgments whose uploads have failed or timed out, and then calls finish.
func (u *uploadTracker) awaitResults(acknowledgments []session.Acknowledgment, finish func()) {
	u.onChange = func() {
		if !u.isTimedOut && slices.ContainsFunc(acknowledgments, func(a session.Acknowledgment) bool { return u.runningCounts[a.Aggregator] > 0 }) {
			return
		}
		u.onChange = func() {}
		for index := range acknowledgments {
			if u.unacceptedCounts[acknowledgments[index].Aggregator] > 0 {
				session.MarkUploadFailed(&acknowledgments[index])
				u.client.hasFailedUpload = true
			}
		}
		finish()
	}
	u.onChange()
}
