package audit

import (
	"cmp"

	"github.com/tallyrod/tallyrod/internal/contract"
)

// Limits holds every bound of a Core. A zero field selects the default, which is
// also the largest value that peers accept. journal/bounded-collections.md says what happens at each bound.
type Limits struct {
	// Views bounds the views in memory that are beyond the log, and separately those within it. Further ones overflow to disk.
	Views int
	// OverflowSegments bounds the epochs whose overflowed views are tracked separately.
	OverflowSegments int
	// OverflowBatch bounds the overflowed views, and the receipts, that one round examines.
	OverflowBatch int
	// PendingObservations bounds the receipts in memory that wait for the log. Further ones overflow to disk.
	PendingObservations int
	// ObservationsPerSecond bounds the accepted receipts that contradict nothing on arrival. The burst is PendingObservations.
	ObservationsPerSecond int
	// PendingEvidence bounds the evidence that is not final. Half of it is reserved for evidence that names a key.
	PendingEvidence int
	// AdoptedEvidencePerEpoch keeps two diverged logs, whose every checkpoint conflicts, from using up the ledger's cap on convictions.
	AdoptedEvidencePerEpoch int
	// PostedEvidence bounds the evidence in the mempool.
	PostedEvidence int
	// SummaryViews bounds the views in a summary that is not complete.
	SummaryViews int
	// ProbesPerRound and ProofPositions bound the views that one round asks about.
	ProbesPerRound, ProofPositions int
	// CosignWindow bounds the cosigned entries beyond the log's checkpoint.
	CosignWindow uint64
}

const (
	maxPendingEvidence = 2 * contract.MaxConvictionsPerEpoch
	// maxMessageViews bounds the views in a message between peers.
	maxMessageViews = 1<<17 + 1
)

// WithDefaults returns l with the default in each zero field.
func (l Limits) WithDefaults() Limits {
	return Limits{
		Views:                   cmp.Or(l.Views, 1<<14),
		OverflowSegments:        cmp.Or(l.OverflowSegments, 2*contract.MaxPendingEpochs),
		OverflowBatch:           cmp.Or(l.OverflowBatch, 256),
		PendingObservations:     cmp.Or(l.PendingObservations, 1<<14), // about 40 MiB
		ObservationsPerSecond:   cmp.Or(l.ObservationsPerSecond, 1024),
		PendingEvidence:         cmp.Or(l.PendingEvidence, maxPendingEvidence),
		AdoptedEvidencePerEpoch: cmp.Or(l.AdoptedEvidencePerEpoch, 8),
		PostedEvidence:          cmp.Or(l.PostedEvidence, 32), // two blocks
		SummaryViews:            cmp.Or(l.SummaryViews, 64),
		ProbesPerRound:          cmp.Or(l.ProbesPerRound, 4),
		ProofPositions:          cmp.Or(l.ProofPositions, 128),
		CosignWindow:            cmp.Or(l.CosignWindow, 1<<15),
	}
}
