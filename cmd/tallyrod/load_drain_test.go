package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLongDrainEndsWithAWriteThatStaysPending(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for name, test := range map[string]struct {
		cheats           string
		isTimeoutDue     bool
		expectedFailures []string
	}{
		"convicted log": {cheats: "cheats: [{at: 0s, kind: stale_read, target: revoked_key}]"},
		"honest log":    {isTimeoutDue: true, expectedFailures: []string{"G1"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newTestDirectory(t)
			d.saveFile("scenario.yaml", lightTraffic+test.cheats)
			s, err := scenario.Load(d.getPath("scenario.yaml"))
			d.expectNoError(err)
			recorded, hasTimedOut := drainWithPendingWrite(t, s)
			results := slices.DeleteFunc(check.RunChecks(recorded, history.NewCoverage(recorded), check.Options{}), func(result check.Result) bool { return result.Passed })
			isExpected := func(result check.Result, name string) bool {
				return result.Name == name && strings.Contains(result.Detail, "still pending")
			}
			if hasTimedOut != test.isTimeoutDue || !slices.EqualFunc(results, test.expectedFailures, isExpected) {
				t.Errorf("the drain timed out: %t, and the failed checks are %+v; expected %t and %q", hasTimedOut, results, test.isTimeoutDue, test.expectedFailures)
			}
		})
	}
}

// drainWithPendingWrite serves the cheats of s, and then drains while the servers refuse a put.
func drainWithPendingWrite(t *testing.T, s *scenario.Scenario) (_ *history.History, hasTimedOut bool) {
	t.Helper()
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: t.TempDir(), Executable: "tallyrod", ValidatorCount: 4,
		Settings: deployment.Settings{Plaintext: true, Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond}},
	})
	testutil.RequireNoError(t, err)
	defer cluster.Stop()
	recorder, err := history.NewRecorder("")
	testutil.RequireNoError(t, err)
	var timeoutCount atomic.Int32
	config := load.Config{Scenario: s, Genesis: cluster.Genesis, SigningKey: cluster.OwnerKey, Recorder: recorder, Progress: func(line string) {
		if strings.Contains(line, "drain: timeout") {
			timeoutCount.Add(1)
		}
	}}
	generator, err := load.New(config)
	testutil.RequireNoError(t, err)
	defer generator.Close()
	testutil.RequireNoError(t, generator.Preload(t.Context()))
	testutil.RequireNoError(t, simulation.RemoteInjection{SigningKey: cluster.SigningKey}.Run(t.Context(), config, generator, time.Now()))

	faults := map[*deployment.Node]netfault.Faults{}
	for _, server := range cluster.ListNodes(deployment.RoleServer) {
		faults[server] = netfault.Faults{BlockedInboundRoutes: []string{protocol.RouteWrite, protocol.RouteConfirmedWrite}}
	}
	_, err = cluster.AddNetworkFaults(t.Context(), faults)
	testutil.RequireNoError(t, err)
	key := generator.GetHotKey(0)
	publisher, err := generator.NewClient(load.ClientOptions{PublisherOf: key})
	testutil.RequireNoError(t, err)
	putCtx, cancel := context.WithTimeout(t.Context(), client.DefaultTimeout)
	defer cancel()
	if _, err := publisher.Put(putCtx, key, []byte("value")); !errors.Is(err, client.ErrUnknownOutcome) {
		t.Fatalf("the put returned %v; expected an unknown outcome", err)
	}
	testutil.RequireNoError(t, generator.Drain(t.Context()))
	recorded, err := recorder.Close()
	testutil.RequireNoError(t, err)
	return recorded, timeoutCount.Load() > 0
}
