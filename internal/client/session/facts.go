package session

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Facts is what a Core has learned besides its State, and must still know after a restart.
type Facts struct {
	Log protocol.Hash
	// Status has only Retired, and Unverified with its DecidedEpochs.
	Status LogFacts
	// Operations from firstUnconfirmed wait for the confirmation of State.Views. Nothing can confirm firstUnconfirmable.
	firstUnconfirmed, firstUnconfirmable uint64
}

// Code implements wire.Message.
func (f *Facts) Code(c *wire.Codec) {
	f.Log.Code(c)
	c.Bool(&f.Status.Retired)
	c.Bool(&f.Status.Unverified)
	c.Uint(&f.Status.DecidedEpochs)
	c.Uint(&f.firstUnconfirmed)
	c.Uint(&f.firstUnconfirmable)
}

// storeChangedFacts adds the Facts to the changes, unless the store has them.
func (c *Core) storeChangedFacts() {
	s := &c.confirmation
	facts := Facts{
		Log: c.log.ID, Status: LogFacts{Retired: c.log.Retired},
		firstUnconfirmed: noOperation, firstUnconfirmable: min(s.firstUnconfirmable, s.restoredUnconfirmable),
	}
	if c.log.Unverified {
		facts.Status.Unverified, facts.Status.DecidedEpochs = true, c.log.DecidedEpochs
	}
	for _, view := range s.views {
		facts.firstUnconfirmed = min(facts.firstUnconfirmed, view.firstOperation)
		if !containsHead(c.state.Views.checkpoints, view.extension) {
			facts.firstUnconfirmable = min(facts.firstUnconfirmable, view.firstOperation)
		}
	}
	if c.storedFacts == nil || facts != *c.storedFacts {
		c.storedFacts = new(facts)
		c.storeMessage(func() string { return FactsKey }, c.storedFacts)
	}
}

// inferFacts returns the Facts for a State that an earlier release has stored without them.
// After a conflict or a migration, some of its operations may be under none of its views.
func (c *Core) inferFacts() *Facts {
	facts := &Facts{firstUnconfirmed: 1, firstUnconfirmable: noOperation}
	if _, _, next := c.GetOperationRange(); next > 1 && (c.state.Violation != "" || len(c.state.UnlinkedViews) > 0 || c.log.Generation > 0) {
		facts.firstUnconfirmable = 1
	}
	return facts
}
