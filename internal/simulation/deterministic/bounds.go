package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
)

// bounds are the limits of the nodes in one run. A zero field of a Limits selects the production value.
type bounds struct {
	auditLimits         audit.Limits
	commitmentsPerBlock uint64
	// pageEntries is the most entries in one page of the log.
	pageEntries uint64
}

func getProductionBounds() bounds { return bounds{commitmentsPerBlock: 4, pageEntries: 1000} }

// drawShrunkBounds returns limits that a few messages reach.
func drawShrunkBounds(random *rand.Rand) bounds {
	draw := func() int { return 2 + random.IntN(3) }
	return bounds{
		auditLimits: audit.Limits{
			Views: draw(), OverflowSegments: draw(), OverflowBatch: draw(), PendingObservations: draw(), ObservationsPerSecond: draw(),
			PendingEvidence: draw(), AdoptedEvidencePerEpoch: draw(), PostedEvidence: draw(), SummaryViews: draw(),
			ProbesPerRound: draw(), ProofPositions: draw(), DeferralEpochs: uint64(draw()),
		},
		commitmentsPerBlock: 4, pageEntries: drawElement[uint64](random, 16, 32),
	}
}
