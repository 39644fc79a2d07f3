package cosigning

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// AddOffer takes the unverified cosignatures that an aggregator has collected. A member may have shown its own only to its peers.
func (c *Core[Held]) AddOffer(now time.Duration, cosignatures []protocol.Cosignature) {
	c.now = now
	for _, cosignature := range cosignatures {
		if len(c.groups) == 0 || cosignature.Head.Size <= c.status.ConfirmedSize || c.groups[0].VerifyCosignature(&cosignature) != nil {
			break
		}
		c.addCosignature(findStream(c.streams, c.groups[0].Group[cosignature.Member]), &cosignature)
	}
	c.advance()
}
