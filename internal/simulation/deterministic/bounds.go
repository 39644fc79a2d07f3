package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
)

// bounds are the limits of the nodes and clients in one run.
type bounds struct {
	auditLimits    audit.Limits
	contractLimits contract.Limits
	mempoolLimits  consensus.Limits
	sessionLimits  session.Limits
	outboxLimits   outbox.Limits
	// pageEntries is the most entries in one page of the log.
	pageEntries uint64
	// minWriteRate and unreplayedEntries are those of sequencing.Config.
	minWriteRate, unreplayedEntries int
}

func getProductionBounds() bounds {
	return bounds{
		auditLimits: audit.Limits{}.WithDefaults(), contractLimits: contract.DefaultLimits(), mempoolLimits: consensus.DefaultLimits(),
		sessionLimits: session.DefaultLimits, outboxLimits: outbox.DefaultLimits(), pageEntries: 1000,
	}
}

// drawShrunkBounds returns limits of 2 to 4 items, which a few messages reach. Durations and the capacity of a block keep their values.
func drawShrunkBounds(random *rand.Rand) bounds {
	b := getProductionBounds()
	a, c := &b.auditLimits, &b.contractLimits
	for _, limit := range []*int{
		&a.Views, &a.OverflowSegments, &a.OverflowBatch, &a.PendingObservations, &a.ObservationsPerSecond, &a.PendingEvidence,
		&a.AdoptedEvidencePerEpoch, &a.PostedEvidence, &a.SummaryViews, &a.ProbesPerRound, &a.ProofPositions,
		&c.Logs, &c.Configurations, &c.LateBundles, &c.CommitmentsPerBlock, &c.DirectViews, &c.DirectPerBlock, &c.DirectBurst, &c.DirectReceipts, &c.ViolationIDs,
		&c.RememberedViews,
		&b.mempoolLimits.SenderTransactions, &b.minWriteRate, &b.unreplayedEntries,
		&b.sessionLimits.MaxAttestations, &b.sessionLimits.MaxUnattestedViews, &b.sessionLimits.MaxOfferedReceipts, &b.sessionLimits.UrgentReceipts,
		&b.outboxLimits.MaxFinishedWrites, &b.outboxLimits.MaxRequestWrites,
	} {
		*limit = 2 + random.IntN(3)
	}
	for _, limit := range []*uint64{&c.PendingEpochs, &c.ConvictionsPerEpoch, &b.sessionLimits.MaxUnattestedOperations, &b.pageEntries} {
		*limit = 2 + random.Uint64N(3)
	}
	return b
}
