package contract

import (
	"errors"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// Admit implements api.Application by a trial execution.
func (c *Contract) Admit(tip api.State, height uint64, data []byte) (api.Admission, error) {
	trial := c.beginBlock(tip, height)
	if err := trial.checkDirectLane(data); errors.Is(err, errCovered) {
		return api.Admission{}, err
	}
	transaction, err := protocol.OpenTransaction(data, c.ledgerID, c.cache)
	if err != nil {
		return api.Admission{}, err
	}
	admission := trial.classify(transaction)
	err = trial.execute(transaction, len(data))
	if errors.Is(err, errDirectLaneFull) {
		return admission, trial.newAudit(trial.state.FindLog(transaction.Log)).verifyAttestation(transaction.DirectAttestation)
	}
	if errors.Is(err, ErrPremature) && (admission.Class != api.ClassOther || transaction.Evidence != nil) {
		return admission, nil
	}
	return admission, err
}

func (b *block) classify(transaction *protocol.Transaction) api.Admission {
	log, sender := b.state.FindLog(transaction.Log), transaction.Sender
	switch {
	case transaction.Policy != nil: // It must not share a quota with the key that it replaces.
		return api.Admission{Class: api.ClassRegistered, Sender: protocol.HashBytes(transaction.Policy.Statement())}
	case (transaction.Configure != nil || transaction.Retire != nil) && b.state.LatestLog().GetOwnerPolicy().HasKey(sender):
		return api.Admission{Class: api.ClassRegistered, Sender: sender}
	case log == nil:
		return api.Admission{Class: api.ClassOther}
	case transaction.Evidence != nil && log.ConvictionCount == 0:
		return api.Admission{Class: api.ClassEvidence, Sender: log.ID}
	case transaction.DirectAttestation != nil && log == b.state.LatestLog():
		return api.Admission{Class: api.ClassQueued, Sender: sender}
	case transaction.DirectAttestation != nil || (!log.isRegistered(sender) && !log.NeedsStart(sender)):
		// A lane per log keeps these apart from unrelated traffic.
		return api.Admission{Class: api.ClassOther, Sender: log.ID}
	case transaction.Evidence != nil:
		// Large evidence has its own quota, so it cannot delay its sender's bundles and reports.
		return api.Admission{Class: api.ClassRegistered, Sender: protocol.HashBytes(sender[:])}
	}
	return api.Admission{Class: api.ClassRegistered, Sender: sender}
}
