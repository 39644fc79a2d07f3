package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// valuelessClient fails every read of a value, and all reads while isOffline is set.
type valuelessClient struct{ isOffline atomic.Bool }

func (c *valuelessClient) GetIfChanged(_ context.Context, _ string, knownVersion uint64) (client.Item, error) {
	if knownVersion != protocol.AnyVersion || c.isOffline.Load() {
		return client.Item{}, client.ErrUnavailable
	}
	return client.Item{}, nil
}

func TestGatewayIsNotReadyWhileNoReadSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, err := client.NewNetwork(protocoltest.NewGenesis(1), client.NetworkOptions{})
		testutil.RequireNoError(t, err)
		defer network.Close()
		idleClient, err := network.NewClient(client.Options{})
		testutil.RequireNoError(t, err)
		monitor, reader := NewMonitor(slog.New(slog.DiscardHandler)), new(valuelessClient)
		handler := monitor.NewHandler(idleClient)
		go func() { _ = monitor.ProbeReads(t.Context(), reader) }()
		expectReadiness := func(situation string, expectedStatus int, expectedSample string) {
			time.Sleep(2 * probeInterval)
			status, metrics := sendRequest(handler, "GET", node.ReadinessPath, "").Code, sendRequest(handler, "GET", node.MetricsPath, "").Body.String()
			if status != expectedStatus || !strings.Contains(metrics, "\ntallyrod_gateway_unavailable "+expectedSample) {
				t.Errorf("%s, /readyz returns %d; expected %d and the sample %s", situation, status, expectedStatus, expectedSample)
			}
		}
		_, _ = monitor.ObserveReads(reader).GetIfChanged(t.Context(), "key", 0)
		expectReadiness("without one value", http.StatusOK, "0")
		reader.isOffline.Store(true)
		_, _ = monitor.ObserveReads(reader).GetIfChanged(t.Context(), "key", 0)
		expectReadiness("offline", http.StatusServiceUnavailable, "1")
		reader.isOffline.Store(false)
		expectReadiness("online again and without requests", http.StatusOK, "0")
	})
}
