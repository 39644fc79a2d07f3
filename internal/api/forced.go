package api

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// MaxForcedDeletions bounds the forced deletions that a member offers to the servers and its peers at once.
	MaxForcedDeletions = 256
	// ForcedSlotDuration is the least time for which an offer counts toward that bound, which makes it a limit of the rate too.
	ForcedSlotDuration = time.Second
)

// CodeDeletions codes the first MaxForcedDeletions of deletions.
func CodeDeletions(c *wire.Codec, deletions *[]protocol.Write) {
	if !c.Decoding() {
		deletions = new((*deletions)[:min(len(*deletions), MaxForcedDeletions)])
	}
	wire.List(c, deletions, MaxForcedDeletions)
}
