package gateway

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	// checkIntervalBlocks is how often the gateway looks for a conviction, with or without requests.
	checkIntervalBlocks = 2
	checkTimeout        = 2 * time.Second
)

// Monitor watches the audit for a gateway, and serves its metrics, health and readiness.
type Monitor struct {
	logger   *slog.Logger
	registry *prometheus.Registry
	factory  promauto.Factory

	attestations, fallbackReads prometheus.Counter
	violation                   prometheus.Gauge
	// unattestedSince is the time, in Unix nanoseconds, of the first read after the last attestation, or 0.
	unattestedSince atomic.Int64
	// needsProbe says that the latest read has failed, and isUnavailable that no read has succeeded since a probe failed.
	needsProbe, isUnavailable atomic.Bool
	// CheckAudit logs only changes of these.
	isAuditUnknown, isClosed bool
}

// NewMonitor returns a monitor whose RecordAttestation belongs in client.Options.OnAttestation.
func NewMonitor(logger *slog.Logger) *Monitor {
	m := &Monitor{logger: logger, registry: node.NewRegistry("gateway")}
	m.factory = promauto.With(prometheus.WrapRegistererWithPrefix("tallyrod_gateway_", m.registry))
	m.attestations = m.factory.NewCounter(prometheus.CounterOpts{Name: "attestations_total", Help: "Attestations handed over."})
	m.fallbackReads = m.factory.NewCounter(prometheus.CounterOpts{Name: "fallback_reads_total", Help: "Reads that the aggregators answered instead of the provider."})
	m.violation = m.factory.NewGauge(prometheus.GaugeOpts{Name: "violation", Help: "1 while the gateway uses no answer of the provider, which has violated the protocol."})
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "unattested_age_seconds", Help: "Time since the first answer after the last attestation; 0 if there is none."},
		func() float64 {
			if since := m.unattestedSince.Load(); since != 0 {
				return time.Since(time.Unix(0, since)).Seconds()
			}
			return 0
		})
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "unavailable", Help: "1 while the gateway gets no verified answer, even without a value."}, func() float64 {
		if m.isUnavailable.Load() {
			return 1
		}
		return 0
	})
	return m
}

// WatchCertificates adds their expiry to the metrics. Call it once.
func (m *Monitor) WatchCertificates(certificates []inbound.CertificateSource) {
	node.RegisterCertificates(m.registry, certificates)
}

// RecordAttestation counts an attestation.
func (m *Monitor) RecordAttestation(client.AttestationResult) {
	m.attestations.Inc()
	m.unattestedSince.Store(0)
}

// Instrument returns handler with request metrics. Call it once.
func (m *Monitor) Instrument(handler http.Handler) http.Handler {
	requests := m.factory.NewCounterVec(prometheus.CounterOpts{Name: "requests_total", Help: "Responses by HTTP status."}, []string{"code"})
	counters := map[int]prometheus.Counter{}
	for _, status := range []int{http.StatusOK, http.StatusNotFound, http.StatusBadGateway, http.StatusServiceUnavailable} {
		counters[status] = requests.WithLabelValues(strconv.Itoa(status))
	}
	duration := m.factory.NewHistogram(prometheus.HistogramOpts{
		Name: "response_duration_seconds", Help: "Time until the response header.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
	})
	observe := func(status int, startTime time.Time) {
		counter := counters[status]
		if counter == nil {
			counter = requests.WithLabelValues(strconv.Itoa(status))
		}
		counter.Inc()
		duration.Observe(time.Since(startTime).Seconds())
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(&observedWriter{writer, time.Now(), observe}, request)
	})
}

// observedWriter needs a handler that calls WriteHeader once for each response.
type observedWriter struct {
	http.ResponseWriter
	startTime time.Time
	observe   func(status int, startTime time.Time)
}

func (w *observedWriter) WriteHeader(status int) {
	w.observe(status, w.startTime)
	w.ResponseWriter.WriteHeader(status)
}

// ObserveReads returns reader, which starts the age of unattested reads with each verified one, and a probe with each failed one.
func (m *Monitor) ObserveReads(reader Client) Client { return observedClient{reader, m} }

type observedClient struct {
	reader  Client
	monitor *Monitor
}

func (c observedClient) GetIfChanged(ctx context.Context, key string, knownVersion uint64) (client.Item, error) {
	item, err := c.reader.GetIfChanged(ctx, key, knownVersion)
	if c.monitor.needsProbe.Store(err != nil); err == nil {
		c.monitor.isUnavailable.Store(false)
		if item.FromAggregators {
			c.monitor.fallbackReads.Inc()
		} else {
			c.monitor.unattestedSince.CompareAndSwap(0, time.Now().UnixNano())
		}
	}
	return item, err
}

// CheckAudit fetches the final state of the audit, from which c learns of a
// conviction or a successor log. While nobody answers, the gateway keeps serving.
// It fails only if the validators use another genesis file.
func (m *Monitor) CheckAudit(ctx context.Context, c *client.Client) error {
	err := fetchAuditState(ctx, c.Network())
	if rpc.IsGenesisMismatch(err) {
		return err
	}
	if isUnknown := err != nil && !errors.Is(ctx.Err(), context.Canceled); isUnknown != m.isAuditUnknown {
		if m.isAuditUnknown = isUnknown; isUnknown {
			m.logger.Warn("the state of the audit is unknown", "error", err)
		}
	}
	switch violation := c.CheckViolation(); {
	case violation != nil && !m.isClosed:
		m.logger.Error("failing closed", "error", violation)
		m.isClosed = true
		m.violation.Set(1)
	case violation == nil && m.isClosed:
		m.logger.Info("serving a successor log")
		m.isClosed = false
		m.violation.Set(0)
	}
	return nil
}

// fetchAuditState asks the validators if no other node proves the state in time.
func fetchAuditState(ctx context.Context, network *client.Network) error {
	progressCtx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if _, err := network.GetProgress(progressCtx); err == nil {
		return nil
	}
	ctx, cancel = context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	_, err := network.GetAuditStatus(ctx)
	return err
}

// FollowAudit calls CheckAudit every checkIntervalBlocks until ctx ends.
func (m *Monitor) FollowAudit(ctx context.Context, c *client.Client) error {
	return wait.Repeat(ctx, checkIntervalBlocks*c.Network().Genesis().Ledger.BlockInterval(), func() error { return m.CheckAudit(ctx, c) })
}

// NewHandler returns the monitoring endpoints. They need a port of their own, because every path is a valid key.
func (m *Monitor) NewHandler(c *client.Client) http.Handler {
	routes := http.NewServeMux()
	for path, handler := range node.NewMonitoringRoutes(m.registry, func() error { return cmp.Or(c.CheckReads(), m.checkAvailability()) }) {
		routes.Handle("GET "+path, handler)
	}
	return routes
}
