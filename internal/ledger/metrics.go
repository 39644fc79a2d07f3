package ledger

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

type metrics struct {
	syncDuration prometheus.Histogram
}

func newMetrics(v *validator) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("tallyrod_ledger_", v.node.Registry))
	noBlocks := uint64(wire.MaxUint)
	readStatus := func(get func(*api.Status) uint64) func() float64 {
		return func() float64 {
			status, err := v.getStatus(v.node.Key.Public(), api.StatusRequest{FromHeight: &noBlocks})
			if err != nil {
				return math.NaN()
			}
			return float64(get(status))
		}
	}
	addGauge := func(name, help string, get func(*api.Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, readStatus(get))
	}
	addCounter := func(name, help string, get func(*api.Status) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, readStatus(get))
	}
	addGauge("tip_height", "Height of the tip.", func(s *api.Status) uint64 { return s.Tip.Height })
	addGauge("final_height", "Height of the final block.", func(s *api.Status) uint64 { return s.Final.Height })
	addGauge("justified_height", "Height of the highest justified block.", func(s *api.Status) uint64 { return s.JustifiedHeight })
	addGauge("rules_version", "Version of the contract rules after the final block.", func(s *api.Status) uint64 { return s.RulesVersion })
	addGauge("clock_lag_slots", "Slots by which the ledger is ahead of this validator's clock.", func(s *api.Status) uint64 { return s.Slot - s.ClockSlot })
	addGauge("mempool_writes", "Ledger writes that wait for a block.", func(s *api.Status) uint64 { return s.MempoolWrites })
	addCounter("final_writes_total", "Ledger writes in final blocks.", func(s *api.Status) uint64 { return s.Final.TotalWrites })
	addCounter("final_records_total", "Records in final blocks.", func(s *api.Status) uint64 { return s.Final.RecordCount })
	addCounter("reorganizations_total", "Switches of the tip to another branch.", func(s *api.Status) uint64 { return s.ReorganizationCount })
	addCounter("orphaned_transactions_total", "Transactions returned from side branches.", func(s *api.Status) uint64 { return s.OrphanedTransactions })
	addCounter("reincluded_transactions_total", "Orphaned transactions included again.", func(s *api.Status) uint64 { return s.ReincludedTransactions })
	return &metrics{syncDuration: factory.NewHistogram(prometheus.HistogramOpts{
		Name: "sync_duration_seconds", Help: "Duration of one sync of the ledger's storage.", Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
	})}
}
