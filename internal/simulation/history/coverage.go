package history

import (
	"cmp"
	"slices"
	"sort"
)

// Coverage finds the attestation that covers an operation.
type Coverage struct {
	// Clients maps each client to its attestations, in the order of their operations.
	Clients      map[ClientID][]Attestation
	abandonments map[ClientID][]Abandonment
}

// NewCoverage indexes the attestations of h, which it reorders.
func NewCoverage(h *History) *Coverage {
	slices.SortFunc(h.Attestations, func(left, right Attestation) int {
		return cmp.Or(cmp.Compare(left.Client, right.Client), cmp.Compare(left.FirstOperation, right.FirstOperation),
			cmp.Compare(left.OperationCount, right.OperationCount), cmp.Compare(left.Invoked, right.Invoked))
	})
	coverage := &Coverage{Clients: map[ClientID][]Attestation{}, abandonments: map[ClientID][]Abandonment{}}
	for start, end := 0, 1; end <= len(h.Attestations); end++ {
		if client := h.Attestations[start].Client; end == len(h.Attestations) || h.Attestations[end].Client != client {
			coverage.Clients[client], start = h.Attestations[start:end], end
		}
	}
	for _, abandonment := range h.Abandonments {
		coverage.abandonments[abandonment.Client] = append(coverage.abandonments[abandonment.Client], abandonment)
	}
	return coverage
}

// Find returns the attestation that covers a successful operation, or nil.
// isAbandoned says that the operation's session ended before that attestation.
// An operation without a Number is covered by the next attestation that its client signs.
func (c *Coverage) Find(row *OperationRow) (attestation *Attestation, isAbandoned bool) {
	attestations := c.Clients[row.Client]
	index := sort.Search(len(attestations), func(index int) bool {
		if row.Number == 0 {
			return cmp.Or(attestations[index].Signed, attestations[index].Invoked) >= row.Returned
		}
		return attestations[index].GetEndOperation() > row.Number
	})
	if index < len(attestations) && (row.Number == 0 || attestations[index].FirstOperation <= row.Number) {
		attestation = &attestations[index]
	}
	isAbandoned = slices.ContainsFunc(c.abandonments[row.Client], func(abandonment Abandonment) bool {
		return row.Number <= abandonment.LastOperation && (attestation == nil || abandonment.LastOperation < attestation.GetEndOperation())
	})
	return attestation, isAbandoned
}

// IsConfirmed reports whether an operation was confirmed when its call returned or its session was abandoned.
func (c *Coverage) IsConfirmed(row *OperationRow) bool {
	return row.IsConfirmed() || row.Number > 0 && slices.ContainsFunc(c.abandonments[row.Client], func(abandonment Abandonment) bool {
		return row.Number <= abandonment.ConfirmedOperation
	})
}

// GetEndOperation returns the Number after the last one that the attestation covers.
func (a *Attestation) GetEndOperation() uint32 { return a.FirstOperation + a.OperationCount }
