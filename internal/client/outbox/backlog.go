package outbox

import (
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
)

// If the backlog of a key is as long as the calls' timeout, each call starts with less time than a write takes. It would cancel
// its request and leave one more pending write to its successor, so no call would succeed again while others keep arriving.
const (
	// minRemainingWrites is the number of writes, at the key's rate during a task's wait, for which the task's remaining time must suffice.
	minRemainingWrites = 4
	// minCountedWrites bounds that time to a fifth of the call's timeout.
	minCountedWrites = 4 * minRemainingWrites
)

// ShedBacklog fails each unsigned mutation of call that is next for its key, has too little remainingTime, and delays later mutations.
// A key whose version has not advanced has an outage instead of a backlog, so its mutations still become pending writes.
func (o *Outbox) ShedBacklog(call *Call, now, remainingTime time.Duration) {
	for index := range call.tasks {
		next := &call.tasks[index]
		queue := next.queue
		if len(queue.waiting) < 2 || queue.waiting[0] != next || next.write != nil || queue.version <= next.initialVersion {
			continue
		}
		writeDuration := (now - call.submittedAt) / time.Duration(max(queue.version-next.initialVersion, minCountedWrites))
		if remainingTime < minRemainingWrites*writeDuration {
			o.failWaiting(next, fmt.Errorf("key %q was not written, because its earlier writes used most of the timeout: %w", next.Key, clienterror.ErrUnavailable))
			o.recordChanges(queue)
		}
	}
}
