package node

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/pprof"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

// Paths of the monitoring endpoints on the admin port. The public port has the last two, for load balancers.
const (
	MetricsPath   = "/metrics"
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
)

// SetReady makes /readyz return status 200.
func (n *Node) SetReady() { n.notReadyReason.Store(nil) }

// SetNotReady makes /readyz return status 503 with reason as its body.
func (n *Node) SetNotReady(reason string) { n.notReadyReason.Store(&reason) }

// GetBuildVersion returns the release number, with the commit if the build has recorded one.
func GetBuildVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.12s", protocol.ReleaseVersion, setting.Value)
			}
		}
	}
	return protocol.ReleaseVersion
}

// NewRegistry returns a registry with the runtime, process and build metrics of a process of role.
func NewRegistry(role string) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promauto.With(registry).NewGauge(prometheus.GaugeOpts{
		Name:        "tallyrod_build_info",
		Help:        "Constant 1, labelled with the role and the build.",
		ConstLabels: prometheus.Labels{"role": role, "version": GetBuildVersion(), "go_version": runtime.Version()},
	}).Set(1)
	return registry
}

// RegisterCertificates adds the earliest expiry of certificates to registry.
func RegisterCertificates(registry *prometheus.Registry, certificates []inbound.CertificateSource) {
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tallyrod_certificate_expiry_timestamp_seconds", Help: "Unix time at which the first certificate for browsers expires; +Inf without one.",
	}, func() float64 {
		earliest := math.Inf(1)
		for _, getCertificate := range certificates {
			earliest = min(earliest, float64(getCertificate().Leaf.NotAfter.Unix()))
		}
		return earliest
	})
}

func (n *Node) mountMonitoring(role string) {
	n.Registry = NewRegistry(role)
	RegisterCertificates(n.Registry, n.certificates)
	n.AdminServer.Mount("/debug/pprof/", http.HandlerFunc(pprof.Index))
	n.AdminServer.Mount("/debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	n.AdminServer.Mount("/debug/pprof/trace", http.HandlerFunc(pprof.Trace))
	registerTransportMetrics(n.Registry, "public", n.PublicServer)
	registerTransportMetrics(n.Registry, "peer", n.PeerServer)

	routes := NewMonitoringRoutes(n.Registry, func() error {
		if err := n.diskProbe.checkProgress(); err != nil {
			return err
		}
		if reason := n.notReadyReason.Load(); reason != nil {
			return errors.New(*reason)
		}
		if !n.isGenesisChecked.Load() {
			return errGenesisUnchecked
		}
		return nil
	})
	for path, handler := range routes {
		if n.AdminServer.Mount(path, handler); path != MetricsPath {
			n.PublicServer.Mount(path, handler)
		}
	}
}

// NewMonitoringRoutes returns the handler of each monitoring path. An error of checkReady is the body of status 503.
func NewMonitoringRoutes(registry *prometheus.Registry, checkReady func() error) map[string]http.Handler {
	writeOK := func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok\n") }
	return map[string]http.Handler{
		MetricsPath: promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}),
		HealthPath:  http.HandlerFunc(writeOK),
		ReadinessPath: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if err := checkReady(); err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			writeOK(writer, request)
		}),
	}
}

func registerTransportMetrics(registry *prometheus.Registry, port string, server *inbound.Server) {
	factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"port": port}, registry))
	addGauge := func(name, help string, get func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(get()) })
	}
	addGauge("tallyrod_transport_connections", "Open inbound connections.", func() int64 { return server.Stats().Connections })
	addGauge("tallyrod_transport_calls_in_flight", "Unanswered calls.", func() int64 { return server.Stats().Calls })
	addGauge("tallyrod_transport_request_bytes", "Request bytes of unanswered calls.", func() int64 { return server.Stats().RequestBytes })
	addGauge("tallyrod_transport_response_bytes", "Unsent response bytes in memory.", func() int64 { return server.Stats().ResponseBytes })
	addGauge("tallyrod_transport_spooled_bytes", "Bytes of the unsent responses that are read from files.", func() int64 { return server.Stats().SpooledBytes })
	addCounter := func(name, help string, get func() int64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(get()) })
	}
	addCounter("tallyrod_transport_overloads_total", "Calls and connections refused or evicted by a limit.", func() int64 { return server.Stats().Overloads })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tallyrod_transport_queue_delay_seconds", Help: "Time for which calls wait for the node's processors."},
		func() float64 { return server.Stats().QueueDelay.Seconds() })
	addCounter("tallyrod_transport_handshakes_total", "Completed TLS handshakes.", func() int64 { return server.Stats().Handshakes })
	addCounter("tallyrod_transport_resumptions_total", "TLS handshakes that resumed a session.", func() int64 { return server.Stats().Resumptions })
}

// ReadCounter returns the value of counter.
func ReadCounter(counter prometheus.Counter) uint64 {
	var metric dto.Metric
	_ = counter.Write(&metric) // it fails only for an unknown value type
	return uint64(metric.GetCounter().GetValue())
}
