package aggregator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

type metrics struct {
	attestations, refusedAttestations prometheus.Counter
	verdicts                          *prometheus.CounterVec
	viewQueries                       prometheus.Counter
	commitDuration, cosignDuration    prometheus.Histogram
}

func newMetrics(a *aggregator) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tallyrod_", a.node.Registry))
	m := &metrics{
		attestations:        factory.NewCounter(prometheus.CounterOpts{Name: "attestations_total", Help: "Distinct attestations stored."}),
		refusedAttestations: factory.NewCounter(prometheus.CounterOpts{Name: "attestations_refused_total", Help: "Attestations refused for any reason."}),
		verdicts:            factory.NewCounterVec(prometheus.CounterOpts{Name: "verdicts_total", Help: "Final verdicts read since the start."}, []string{"outcome"}),
		viewQueries:         factory.NewCounter(prometheus.CounterOpts{Name: "view_queries_total", Help: "Views that clients sent because the provider gave no confirmation."}),
		cosignDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "cosign_duration_seconds", Help: "Time from a streamed page to its response, while this node cosigns.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 10),
		}),
		commitDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "attestation_commit_duration_seconds", Help: "Time to store one batch of attestations.", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
	}
	for outcome := protocol.Consistent; outcome <= protocol.Unverified; outcome++ {
		m.verdicts.WithLabelValues(outcome.String())
	}
	addGauge := func(name, help string, get func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(get(a.getStatus())) })
	}
	addGauge("convictions", "Final convictions of the log.", func(status Status) uint64 { return status.ConvictionCount })
	addGauge("decided_epochs", "First epoch without a final verdict.", func(status Status) uint64 { return status.Progress.DecidedEpochs })
	addGauge("replayed_entries", "Size of the replayed log.", func(status Status) uint64 { return status.Replayed.Size })
	addGauge("values_lag_entries", "Replayed entries beyond the last state whose values are durable.", func(status Status) uint64 {
		return status.Replayed.Size - a.log.getValuesSize(a.ledgerView.Load(), status.Replayed.Size)
	})
	addGauge("missing_log_hashes", "Log hashes that a listing skipped and that are not copied yet.", func(Status) uint64 { return a.log.Store.GetStatus().FirstHashIndex })
	addGauge("replay_lag_entries", "Signed entries that are not replayed yet.", func(status Status) uint64 { return status.ReplayLag })
	addGauge("cosign_lag_entries", "Known signed entries beyond the cosignature that this node serves.", func(status Status) uint64 {
		return status.Replayed.Size + status.ReplayLag - min(status.CosignedSize, status.Replayed.Size)
	})
	addGauge("cosigning_suspended", "1 while this node is in group 0 and does not cosign. Its status has the cause.", func(status Status) uint64 {
		if status.Suspension == "" || status.Suspension == audit.SuspensionNotMember {
			return 0
		}
		return 1
	})
	addGauge("forced_deletions", "Forced deletions that the log lacks.", func(status Status) uint64 { return uint64(status.ForcedDeletionCount) })
	a.node.Registry.MustRegister(withheldDeletionCollector{a})
	addGauge("open_views", "Unknown and conflicting views.", func(status Status) uint64 { return uint64(status.OpenViewCount) })
	addGauge("pending_evidence", "Evidence that is not final yet.", func(status Status) uint64 { return uint64(status.EvidenceCount) })
	addGauge("queued_attestations", "Attestations that await their acknowledgment.", func(Status) uint64 { return uint64(a.intake.queuedCount.Load()) })
	factory.NewCounterFunc(
		prometheus.CounterOpts{Name: "reposted_transactions_total", Help: "Transactions submitted again after a fork orphaned them."},
		func() float64 { return float64(a.status.Load().RepostedCount) })
	factory.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "last_verdict_age_seconds", Help: "Time since the latest final verdict was decided, or since this node started if it knows none."},
		func() float64 {
			if verdict := a.lastVerdict.Load(); verdict != nil {
				return time.Since(verdict.Time).Seconds()
			}
			return time.Since(a.startTime).Seconds()
		})
	return m
}
