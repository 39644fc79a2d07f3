package main

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

type faultCase struct{ arguments, expectedDetail string }

// checkFaults writes during each fault, and then requires every value and a consistent verdict.
func checkFaults(t *testing.T, cases ...faultCase) {
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	genesis, err := deployment.LoadGenesis(d.getPath(deployment.GenesisFileName))
	d.expectNoError(err)
	values := map[string]string{}
	for index, test := range cases {
		if strings.HasPrefix(test.arguments, "full-disk") && runtime.GOOS != "linux" {
			continue
		}
		if strings.Contains(test.arguments, protocol.RouteEntries) {
			pollEntries(t, genesis.Log.Servers[0])
		}
		fault := d.startProcess("fault --json --directory . " + test.arguments)
		key := fmt.Sprint("demo/", index)
		values[key] = test.arguments
		d.runWithCode(0, test.arguments, "put --wait receipted "+key)
		var observation struct{ Detail string }
		fault.readResult(&observation)
		d.expectContains(observation.Detail, test.expectedDetail)
	}
	for key, value := range values {
		d.expectValue(key, value)
	}
	d.waitForAudit("demo/0")
}

// pollEntries gives block-routes a call to block. Aggregators make none while the leader pushes them its entries.
func pollEntries(t *testing.T, server protocol.Endpoint) {
	connection, err := transport.NewClient(server, transport.ClientOptions{})
	testutil.RequireNoError(t, err)
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
		defer connection.Close()
		return wait.Repeat(ctx, 20*time.Millisecond, func() error {
			_ = transport.CallWire(ctx, connection, protocol.RouteEntries, new(protocol.EntriesRequest), new(protocol.EntriesResponse))
			return nil
		})
	})
}

func TestLedgerAndNetworkFaults(t *testing.T) {
	testutil.RequireLongTests(t) // Beside other tests on 2 cores, its flood may fill no block.
	checkFaults(t,
		faultCase{"fork --depth 6", "reorganized 6 blocks"},
		faultCase{"outage --duration 500ms", "took no write"},
		faultCase{"flood --duration 1s", "blocks were full"},
		faultCase{"partition --role validator --count 2 --scope role --duration 1s", "were blocked"},
		faultCase{"partition --role server --duration 1s", "were blocked"},
		faultCase{"partition --role aggregator --scope all --duration 500ms", "were blocked"},
		faultCase{"block-routes --inbound /v1/entries --duration 1s", "were blocked"},
		faultCase{"full-disk --role validator --duration 1s", "failed write"},
		faultCase{"clock-step --duration 500ms", "proposed a final block"},
		faultCase{"clock-step --count 4 --duration 2s", "proposed a final block"})
}

func TestProcessFaults(t *testing.T) {
	testutil.RequireLongTests(t)
	checkFaults(t,
		faultCase{"kill --role server --duration 500ms", "died of SIGKILL"},
		faultCase{"pause --role server --duration 1s", "were stopped"},
		faultCase{"wipe-disk --nodes validator-0,server-0,aggregator-0", "lost all"},
		faultCase{"restore-old-disk --nodes validator-1,server-1,aggregator-0 --age 500ms", "got back their data"},
		faultCase{"restart", "died of SIGKILL"})
}

// The nodes directory of a devnet is the output of init, so it stands for a cluster on other machines.
func TestControlKeyAloneInjectsNetworkFaults(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	d.expectContains(d.runCommand("fault fork --depth 3 --directory nodes"), "reorganized 3 blocks")
	d.expectContains(d.runCommand("fault partition --duration 500ms --directory nodes"), "were blocked")
	_, message := d.runWithCode(exitFailure, "", "fault kill --directory nodes")
	d.expectContains(message, "only on a local devnet")
	_, message = d.runWithCode(exitFailure, "", "fault block-routes --inbound /v1/unused --duration 100ms --directory nodes")
	d.expectContains(message, "no effect")
}
