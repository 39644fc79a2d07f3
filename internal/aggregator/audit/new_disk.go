package audit

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// newDisk is durable, because a restart does not bring back what a lost disk had.
type newDisk struct {
	// isCatchingUp says that this node started without its state or its log, which may still lack a head that it has cosigned.
	isCatchingUp bool
}

// Code implements wire.Message.
func (d *newDisk) Code(c *wire.Codec) { c.Bool(&d.isCatchingUp) }

// updateNewDisk applies the conditions of findReadSuspension, but also after a retirement and before a handover.
func (c *Core) updateNewDisk() {
	if !c.newDisk.isCatchingUp || !c.isRecovered {
		return
	}
	lacksNoView := !c.isConvicted() && c.tip.ConvictionCount == 0 && c.hasRecoveredHeads() && !c.hasMissingView()
	if lacksNoView || c.containsEveryPeerHead(c.findOwnGroup()) {
		c.newDisk.isCatchingUp, c.effects.Sync = false, true
		c.putValue(string(kindNewDisk), &c.newDisk) // It may be the only stored value, and no value means a new disk.
	}
}

// checkLastHead returns an error unless the last head extends everything that this node has helped to confirm, also with an earlier disk.
func (c *Core) checkLastHead() error {
	if err := c.checkRecovery(); err != nil || !c.newDisk.isCatchingUp {
		return err
	}
	return protocol.Errorf(protocol.CodeUnavailable, "this aggregator started with an empty disk, and its log may still lack a confirmed write")
}
