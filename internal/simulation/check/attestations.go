package check

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkCoverage counts a key's successful operations, and checks the part of G5
// that says that one attestation is enough: each has a number, and an attestation unless its session was abandoned.
func (c *checker) checkCoverage(totals *keyTotals, key history.KeyHistory) {
	isRequired := c.requiresAttestations()
	for index := range key.Operations {
		operation := &key.Operations[index]
		if operation.IsWrite {
			c.explainEmptyAttestations(totals, operation)
		}
		if !operation.IsOK() {
			continue
		}
		totals.operationCount++
		switch attestation, isAbandoned := c.coverage.Find(operation); {
		case !isRequired:
		case operation.Number == 0:
			totals.g5.addf("key %q: %s has no operation number", key.Key, describeRow(operation))
		case attestation == nil && !isAbandoned:
			totals.g5.addf("key %q: %s is in no attestation", key.Key, describeRow(operation))
		}
	}
}

// explainEmptyAttestations selects the empty attestations that were signed while write was unfinished.
// The SDK reads a key's version before it writes; that read gives a view, but is no operation.
func (c *checker) explainEmptyAttestations(totals *keyTotals, write *row) {
	for _, empty := range c.emptyAttestations[write.Client] {
		isUnfinished := !write.IsOK() || write.Number >= empty.FirstOperation
		if isUnfinished && write.Invoked <= empty.Signed && !slices.Contains(totals.explainedAttestations, empty) {
			totals.explainedAttestations = append(totals.explainedAttestations, empty)
		}
	}
}

// checkAttestations completes G5: a client attests each operation once, only
// after it has operated, and once per epoch apart from the ends of its sessions.
func (c *checker) checkAttestations(totals *keyTotals) Result {
	for client, attestations := range c.coverage.Clients {
		var endOperation uint32
		var scheduledTimes []history.Time
		for _, attestation := range attestations {
			switch {
			case !c.hasRunEvent():
				continue
			case isEmpty(attestation) && (c.victims[client] || isContinuation(attestation, attestations)):
				continue
			case isEmpty(attestation) && !slices.Contains(totals.explainedAttestations, attestation):
				totals.g5.addf("client %d attested in epoch %d without an operation", client, attestation.Epoch)
			case attestation.OperationCount > 0 && attestation.FirstOperation < endOperation:
				totals.g5.addf("client %d attested its operation %d twice", client, attestation.FirstOperation)
			}
			endOperation = max(endOperation, attestation.GetEndOperation())
			if !attestation.EndsSession {
				scheduledTimes = append(scheduledTimes, attestation.Signed)
			}
		}
		c.checkAttestationRate(&totals.g5, client, scheduledTimes)
	}
	if !c.requiresAttestations() {
		return totals.g5.getResult("G5", "%d attestations by %d clients; coverage is not checked in direct mode or without a run event",
			len(c.Attestations), len(c.coverage.Clients))
	}
	return totals.g5.getResult("G5", "%d attestations by %d clients cover every operation outside %d abandoned sessions, at one per epoch or session",
		len(c.Attestations), len(c.coverage.Clients), len(c.Abandonments))
}

// requiresAttestations is false in direct mode, which measures how many attestations the ledger refuses.
func (c *checker) requiresAttestations() bool {
	return c.hasRunEvent() && c.run.Attest != scenario.AttestDirect
}

func isEmpty(attestation history.Attestation) bool {
	return attestation.OperationCount == 0 && attestation.RejectedCount == 0
}

// isContinuation reports whether an empty attestation was signed together with one that has no capacity for another view.
func isContinuation(empty history.Attestation, attestations []history.Attestation) bool {
	return slices.ContainsFunc(attestations, func(other history.Attestation) bool {
		return other != empty && other.Signed == empty.Signed && other.ViewCount == protocol.MaxViews && other.GetEndOperation() == empty.FirstOperation
	})
}

// checkAttestationRate allows one attestation per epoch duration in every
// interval. One more is allowed, because a late one is close to its successor.
func (c *checker) checkAttestationRate(found *failures, client history.ClientID, times []history.Time) {
	slices.Sort(times)
	epochDuration := c.run.Ledger.EpochDuration()
	earliestTime := -never
	for _, instant := range times {
		if instant+epochDuration < earliestTime {
			found.addf("client %d attested more than once per epoch within one session, last at %.3fs", client, instant.Seconds())
			return
		}
		earliestTime = max(earliestTime, instant) + epochDuration
	}
}
