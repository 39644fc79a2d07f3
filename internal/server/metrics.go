package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	reads, writes, batches, commitments prometheus.Counter
	resends, overloaded, unavailable    prometheus.Counter
	confirmed, unconfirmed              prometheus.Counter
	latency, holdDuration               prometheus.Histogram
}

func newMetrics(r *replica) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tallyrod_server_", r.node.Registry))
	addGauge := func(name, help string, get func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(get()) })
	}
	addFlag := func(name, help string, get func() bool) {
		addGauge(name, help, func() uint64 {
			if get() {
				return 1
			}
			return 0
		})
	}
	addFlag("leader", "1 on the leader.", func() bool { return r.cluster.GetStatus().Leader == r.key })
	addFlag("serving", "1 while requests are admitted.", func() bool { return r.sequencer.checkServing() == nil })
	addFlag("root_disputed", "1 while a peer reports another root and none agrees.", func() bool { return r.sequencer.getStatus().IsDisputed })
	addFlag("cosigning_quorum", "1 while 2f+1 aggregators cosign this replica's heads in time.", func() bool { return r.confirmer.getStatus().HasQuorum })
	addFlag("writes_queued", "1 while writes wait for the aggregators or for replication.", func() bool { return r.sequencer.getStatus().AreWritesQueued })
	addGauge("confirmed_entries", "Size of the largest confirmed checkpoint.", func() uint64 { return r.confirmer.getStatus().ConfirmedSize })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cosigning_lag_seconds", Help: "Time from the agreement on a head to its confirmation, or since confirmations became overdue."},
		func() float64 { return r.confirmer.getStatus().Lag.Seconds() })
	addGauge("term", "Raft term.", func() uint64 { return r.cluster.GetStatus().Term })
	addGauge("checkpoint_entries", "Size of the latest signed checkpoint.", func() uint64 { return r.confirmer.getCheckpoint().Size })
	addGauge("first_retained_index", "Index of the first retained entry.", func() uint64 { return r.store.GetStatus().FirstIndex })
	addGauge("missing_entries", "Old entries that are still being copied after a snapshot.", func() uint64 { return r.store.GetStatus().MissingCount })
	addGauge("keys", "Keys in the state trie.", func() uint64 { return r.store.GetStatus().KeyCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "share_factor", Help: "Multiple of share_rate that a heavy client gets; 0 while shares are not enforced."}, func() float64 {
		if !r.sequencer.getStatus().HasLightClients {
			return 0
		}
		return r.shares.GetFactor()
	})
	addGauge("pending_read_keys", "Keys of unanswered reads.", func() uint64 { return uint64(r.pendingKeys.GetTotal()) })
	addGauge("pending_write_bytes", "Admission cost of unanswered writes.", func() uint64 { return uint64(r.pendingWriteBytes.GetTotal()) })

	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	refusals := factory.NewCounterVec(prometheus.CounterOpts{Name: "refusals_total", Help: "Refused requests."}, []string{"reason"})
	confirmations := factory.NewCounterVec(prometheus.CounterOpts{Name: "confirmations_total", Help: "Responses to calls that asked for a confirmation."}, []string{"result"})
	return &metrics{
		reads:       newCounter("reads_total", "Read requests that reached a signed tick."),
		writes:      newCounter("writes_total", "Writes that reached a signed tick."),
		batches:     newCounter("batches_total", "Applied batches."),
		commitments: newCounter("commitments_total", "Commitments signed for posting."),
		resends:     newCounter("resends_total", "Submissions sent again after a timeout or a change of leader."),
		overloaded:  refusals.WithLabelValues("overloaded"),
		unavailable: refusals.WithLabelValues("unavailable"),
		confirmed:   confirmations.WithLabelValues("confirmed"),
		unconfirmed: confirmations.WithLabelValues("unconfirmed"),
		holdDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "confirmation_duration_seconds", Help: "Time from the agreement on a tick to its checkpoint or refusal.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 9),
		}),
		latency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "submission_duration_seconds", Help: "Time from submitting a group of requests to the agreement on its tick.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 12),
		}),
	}
}
