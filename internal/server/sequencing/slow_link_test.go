package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// See journal/bug-large-put-on-slow-peer-links.md.
func TestLargeSubmissionCrossesASlowLinkOnce(t *testing.T) {
	const transferDuration = protocol.MaxValueBytes * time.Second / 750_000
	c := newTestCore(t, 2, 0)
	c.Submit(0, "write", &Submission{Writes: []protocol.WriteWithValue{{Write: protocol.Write{Key: "key", Version: 1}, Value: make([]byte, protocol.MaxValueBytes)}}})
	for c.now < transferDuration {
		c.Tick(c.now + time.Second)
	}
	copyCount := 0
	for _, message := range c.takeEffects().Messages {
		if len(message.Data) > protocol.MaxValueBytes {
			copyCount++
		}
	}
	var err error
	if copyCount > 1 {
		err = fmt.Errorf("the value was sent %d times while its first copy was in transit", copyCount)
	}
	testutil.ExpectFailure(t, err)
}
