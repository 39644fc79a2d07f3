package diagnosis

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the diagnosis that getLatest returns.
func RegisterMetrics(registry prometheus.Registerer, getLatest func() *Diagnosis) {
	factory := promauto.With(registry)
	for _, kind := range Kinds {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "tallyrod_problem", Help: "1 while the deployment has this problem.",
			ConstLabels: prometheus.Labels{"code": kind.Code, "severity": string(kind.Severity), "title": kind.Title, "runbook": kind.Runbook},
		}, func() float64 {
			if getLatest().HasProblem(kind) {
				return 1
			}
			return 0
		})
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "tallyrod_verdict_delay_seconds", Help: "Time since the attestation window of the next verdict ended."},
		func() float64 { return float64(getLatest().DelaySeconds) })
}
