package ledgerfault

import (
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/protocol"
)

// Core is a consensus.Core whose inputs obey the injected faults. A restart forgets them.
type Core struct {
	*consensus.Core
	genesis *protocol.Genesis
	// clockSlot is the argument of the last Tick, without a clock step.
	clockSlot uint64
	fork      *runningFork
	outage    Outage
	clockStep ClockStep
}

// NewCore wraps core.
func NewCore(genesis *protocol.Genesis, core *consensus.Core) *Core {
	return &Core{Core: core, genesis: genesis}
}

// InjectFault follows an instruction until it ends.
func (c *Core) InjectFault(fault Fault) {
	switch {
	case fault.Fork == nil:
	case c.fork != nil && c.fork.StartSlot == fault.Fork.StartSlot:
		c.fork.Fork = *fault.Fork
	default:
		c.endFork()
		c.fork = &runningFork{Fork: *fault.Fork, genesis: c.genesis, headers: map[protocol.Hash]protocol.Header{}}
	}
	if fault.Outage != nil {
		c.outage = *fault.Outage
	}
	if fault.ClockStep != nil {
		c.clockStep = *fault.ClockStep
	}
}

// IsForking is true from the injection of a fork until its end.
func (c *Core) IsForking() bool { return c.fork != nil }

func (c *Core) isInOutage() bool {
	return c.clockSlot >= c.outage.StartSlot && c.clockSlot < c.outage.EndSlot
}

// ApplyClockStep returns the slot that the validator's clock shows in trueSlot.
func (c *Core) ApplyClockStep(trueSlot uint64) uint64 {
	if trueSlot < c.clockStep.EndSlot {
		return uint64(max(0, int64(trueSlot)+c.clockStep.Slots))
	}
	return trueSlot
}

// Tick replaces consensus.Core.Tick.
func (c *Core) Tick(clockSlot uint64) {
	if c.clockSlot = clockSlot; !c.StartSlot(c.ApplyClockStep(clockSlot)) {
		return
	}
	mayPropose, mayInclude := !c.isInOutage() || !c.outage.HaltBlocks, !c.isInOutage()
	if c.updateFork(); c.fork != nil && c.GetSlot() >= c.fork.StartSlot {
		tip, _ := c.GetTip()
		mayPropose = mayPropose && c.fork.allowsBlock(c.GetIndex(), &tip)
		mayInclude = mayInclude && (c.fork.isLoser(c.GetIndex()) || c.fork.WinnersIncludeTransactions)
	}
	if mayPropose && mayInclude {
		c.ProposeBlock(c.genesis.Ledger.WritesPerBlock)
	} else if mayPropose {
		c.ProposeBlock(0)
	}
	c.updateFork()
	c.ContactPeers()
}

// Receive replaces consensus.Core.Receive.
func (c *Core) Receive(from int, message *consensus.Message) {
	if c.fork == nil || !c.fork.withholdMessage(c.GetIndex(), from, message) {
		c.Core.Receive(from, message)
	}
	c.updateFork()
}

// Submit replaces consensus.Core.Submit.
func (c *Core) Submit(transaction []byte) error {
	if c.isInOutage() {
		return protocol.Errorf(protocol.CodeUnavailable, "the ledger accepts no writes before slot %d: injected outage", c.outage.EndSlot)
	}
	return c.Core.Submit(transaction)
}

func (c *Core) updateFork() {
	if c.fork == nil {
		return
	}
	tip, _ := c.GetTip()
	if c.fork.addHeader(&tip); c.fork.isDecided() || c.GetSlot() >= c.fork.EndSlot {
		c.endFork()
	}
}

// endFork delivers the other set's blocks, so that the real fork choice selects the longer branch.
func (c *Core) endFork() {
	if fork := c.fork; fork != nil {
		c.fork = nil
		for _, withheld := range fork.withheld {
			c.Core.Receive(withheld.from, withheld.message)
		}
	}
}
