package api

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// MaxForcedDeletions bounds the forced deletions in a message, and those that a member holds from its clients or from one peer.
	MaxForcedDeletions = 256
	// ForcedSlotDuration is the least time for which a deletion counts toward the latter, which makes that a limit of the rate too.
	ForcedSlotDuration = 4 * time.Second
)

// CodeDeletions codes the first MaxForcedDeletions of deletions.
func CodeDeletions(c *wire.Codec, deletions *[]protocol.Write) {
	if !c.Decoding() {
		deletions = new((*deletions)[:min(len(*deletions), MaxForcedDeletions)])
	}
	wire.List(c, deletions, MaxForcedDeletions)
}
