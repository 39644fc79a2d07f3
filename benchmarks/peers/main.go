// Command peers applies one open-loop workload to a running Tallyrod, etcd or
// immudb, checks every answer, and prints the CPU per operation as JSON.
// docs/performance.md has the commands that start each system.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

type options struct {
	system, address, scenarioPath, transport string
	rate                                     float64
	duration                                 time.Duration
	connectionCount, maxCalls                int
	shardIndex, shardCount                   int
	startTime                                time.Time
	skipsPreload                             bool
	processes                                processGroups
}

// result is the output of one run.
type result struct {
	System              string  `json:"system"`
	OfferedPerSecond    float64 `json:"offered_per_second"`
	CompletedPerSecond  float64 `json:"completed_per_second"`
	ReadP50Millis       float64 `json:"read_p50_ms"`
	ReadP99Millis       float64 `json:"read_p99_ms"`
	WriteP99Millis      float64 `json:"write_p99_ms"`
	completedOperations uint64
	usage               *usage
	// CPUMicrosPerOperation has an element for each -pids group.
	CPUMicrosPerOperation map[string]float64 `json:"cpu_microseconds_per_operation"`
}

func main() {
	o := options{processes: processGroups{}}
	flag.StringVar(&o.system, "system", "", "tallyrod, etcd or immudb")
	flag.StringVar(&o.address, "address", "", "comma-separated HOST:PORT of a peer, or the path of Tallyrod's owner.yaml")
	flag.Var(o.processes, "pids", "`GROUP=PID,PID` whose CPU is measured; may be repeated")
	flag.StringVar(&o.scenarioPath, "scenario", "workload.yaml", "scenario `file` with the keys and the traffic")
	flag.Float64Var(&o.rate, "rate", 0, "operations per second (default: the scenario's)")
	flag.DurationVar(&o.duration, "duration", 0, "duration of the load (default: the scenario's)")
	flag.StringVar(&o.transport, "transport", "", "Tallyrod's transport, http or stream (default: the scenario's)")
	flag.IntVar(&o.connectionCount, "connections", 18, "gRPC connections to a peer, unless the scenario has independent clients")
	flag.IntVar(&o.maxCalls, "max-calls", 1024, "reads, and writes, in flight to a peer; at most 250 for immudb")
	flag.BoolVar(&o.skipsPreload, "skip-preload", false, "use the keys that an earlier run left in a peer")
	flag.IntVar(&o.shardCount, "shard-count", 1, "processes that divide a peer's clients, keys and traffic among them")
	flag.IntVar(&o.shardIndex, "shard-index", 0, "which of those this process is, from 0")
	flag.TextVar(&o.startTime, "start-time", time.Time{}, "RFC 3339 `time` at which a peer's load starts (default: after the preload)")
	flag.Parse()
	if err := run(context.Background(), o); err != nil {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	s, err := o.loadScenario()
	if err != nil {
		return err
	}
	var measured *result
	switch addresses := strings.Split(o.address, ","); o.system {
	case "tallyrod":
		measured, err = measureTallyrod(ctx, o, s)
	case "etcd":
		measured, err = measurePeer(ctx, o, s, addresses, openEtcd)
	case "immudb":
		measured, err = measurePeer(ctx, o, s, addresses, openImmudb)
	default:
		err = fmt.Errorf("-system is %q; expected tallyrod, etcd or immudb", o.system)
	}
	if err != nil {
		return err
	}
	measured.OfferedPerSecond = s.Readers.ReadsPerSecond + s.Publishers.WritesPerSecond
	measured.CompletedPerSecond = math.Round(float64(measured.completedOperations) / measured.usage.elapsed.Seconds())
	measured.CPUMicrosPerOperation = map[string]float64{}
	for group, seconds := range measured.usage.cpuSeconds {
		measured.CPUMicrosPerOperation[group] = math.Round(seconds*1e7/float64(max(1, measured.completedOperations))) / 10
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

func (o *options) loadScenario() (*scenario.Scenario, error) {
	if o.address == "" || min(o.connectionCount, o.maxCalls) < 1 {
		return nil, fmt.Errorf("expected -address, and positive -connections and -max-calls; got %q, %d and %d", o.address, o.connectionCount, o.maxCalls)
	}
	if o.shardIndex < 0 || o.shardIndex >= o.shardCount || o.shardCount > 1 && o.system == "tallyrod" {
		return nil, fmt.Errorf("-shard-index is %d of %d; expected an index below the count, and 'tallyrod load' for shards of Tallyrod", o.shardIndex, o.shardCount)
	}
	s, err := scenario.Load(o.scenarioPath)
	if err != nil {
		return nil, err
	}
	if o.rate != 0 {
		scale := o.rate / (s.Readers.ReadsPerSecond + s.Publishers.WritesPerSecond)
		s.Readers.ReadsPerSecond *= scale
		s.Publishers.WritesPerSecond *= scale
	}
	for _, count := range []*int{&s.Keys.Count, &s.Readers.Count, &s.Publishers.Count} {
		*count /= o.shardCount
	}
	s.Readers.ReadsPerSecond /= float64(o.shardCount)
	s.Publishers.WritesPerSecond /= float64(o.shardCount)
	s.Seed += uint64(o.shardIndex)
	s.Duration, s.Transport = cmp.Or(o.duration, s.Duration), cmp.Or(client.Transport(o.transport), s.Transport)
	return s, s.Validate()
}
