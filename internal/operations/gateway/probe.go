package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	probeInterval = time.Second
	probeKey      = "readiness-probe"
)

var errUnavailable = errors.New("reads get no verified answer; the log has the cause")

// ProbeReads reads a record without its value after a failed read, until one succeeds or ctx ends. So one unavailable
// value does not fail /readyz, and a gateway that a load balancer has removed becomes ready again without requests.
func (m *Monitor) ProbeReads(ctx context.Context, reader Client) error {
	return wait.Repeat(ctx, probeInterval, func() error {
		if m.needsProbe.Load() || m.isUnavailable.Load() {
			if _, err := m.ObserveReads(reader).GetIfChanged(ctx, probeKey, protocol.AnyVersion); err != nil && ctx.Err() == nil && !m.isUnavailable.Swap(true) {
				m.logger.Warn("read failed", "key", probeKey, "error", err)
			}
		}
		return nil
	})
}

func (m *Monitor) checkAvailability() error {
	if m.isUnavailable.Load() {
		return errUnavailable
	}
	return nil
}
