package mirror

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tallyrod/tallyrod/internal/platform/node"
)

// Monitor serves the status of a running mirror. The zero value is ready for use.
type Monitor struct{ status atomic.Pointer[Status] }

func (m *Monitor) getStatus() Status {
	if status := m.status.Load(); status != nil {
		return *status
	}
	return Status{}
}

// NewHandler returns the monitoring endpoints. The mirror is ready while its copy is at most maxAge old.
func (m *Monitor) NewHandler(maxAge time.Duration) http.Handler {
	registry, startTime := node.NewRegistry("mirror"), time.Now()
	addGauge := func(name, help string, get func(Status) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "tallyrod_mirror_" + name, Help: help}, func() float64 { return get(m.getStatus()) })
	}
	addGauge("entries", "Entries held with their values.", func(status Status) float64 { return float64(status.Size) })
	addGauge("audited_entries", "Entries under a consistent verdict.", func(status Status) float64 { return float64(status.AuditedSize) })
	addGauge("pending_bytes", "Size of the entries and values without a consistent verdict.", func(status Status) float64 { return float64(status.PendingBytes) })
	addGauge("lag_entries", "Saved entries that the mirror lacks.", func(status Status) float64 {
		return float64(status.SavedSize - min(status.SavedSize, status.Size))
	})
	addGauge("age_seconds", "Age of the latest final block whose saved writes the mirror holds, or time since the start if there is none.", func(status Status) float64 {
		if status.AsOf.IsZero() {
			return time.Since(startTime).Seconds()
		}
		return time.Since(status.AsOf).Seconds()
	})
	routes := http.NewServeMux()
	for path, handler := range node.NewMonitoringRoutes(registry, func() error {
		if asOf := m.getStatus().AsOf; asOf.IsZero() {
			return errors.New("the mirror does not hold the saved log yet")
		} else if time.Since(asOf) > maxAge {
			return fmt.Errorf("the mirror may lack writes that were saved since %s", asOf.Format(time.RFC3339))
		} else if m.getStatus().isIncomplete {
			return ErrIncomplete
		} else if m.getStatus().isVerifying {
			return errors.New("verifying the stored values")
		} else if count := m.getStatus().DamagedValueCount; count > 0 {
			return fmt.Errorf("the mirror has %d damaged values that no node has provided yet", count)
		}
		return nil
	}) {
		routes.Handle(path, handler)
	}
	return routes
}
