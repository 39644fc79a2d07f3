package deterministic

import (
	"flag"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

var (
	firstSeed    = flag.Uint64("seed", 0, "first seed")
	seedCount    = flag.Uint64("seeds", getDefaultSeedCount(), "number of seeds")
	printsTrace  = flag.Bool("trace", false, "run only -seed and print its trace")
	onlyProperty = flag.String("property", "", "report only violations of this property, such as G2")
	workload     = flag.String("workload", "", "run every seed with this workload, such as adversary")
	maxFailures  = flag.Uint64("max-failures", 10, "stop after so many failed seeds")
)

func getDefaultSeedCount() uint64 {
	if testutil.AreLongTestsEnabled() {
		return 200
	}
	return 30
}

// TestSeeds runs a range of seeds on all cores.
func TestSeeds(t *testing.T) {
	options, count := Options{Workload: Workload(*workload), Only: Property(*onlyProperty)}, *seedCount
	if *printsTrace {
		options.Trace, count = os.Stdout, 1
	}
	var startedCount, failureCount atomic.Uint64
	var workers sync.WaitGroup
	var mutex sync.Mutex
	totals := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count && failureCount.Load() < *maxFailures; offset = startedCount.Add(1) - 1 {
				result := runSeed(t, *firstSeed+offset, options)
				if result.Violation != nil {
					failureCount.Add(1)
					t.Errorf("seed %d: %v", *firstSeed+offset, result.Violation)
				}
				mutex.Lock()
				totals["seed"]++
				for name, eventCount := range result.EventCounts {
					totals[name] += eventCount
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[name], name)
	}
	if count >= 200 && *workload == "" && !t.Failed() {
		requireCoverage(t, totals)
	}
}

// runSeed names the seed of a panic, and lets the other seeds go on.
func runSeed(t *testing.T, seed uint64, options Options) Result {
	defer func() {
		if cause := recover(); cause != nil {
			t.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
		}
	}()
	return Run(seed, options)
}

// requireCoverage fails if the workload no longer reaches a case that the checks are for.
func requireCoverage(t *testing.T, totals map[string]int) {
	expected := []string{
		"fault " + string(faultValidatorPause), "finality quorum", "finality depth", "faulty validator process", "faulty aggregator", "forged transaction", "aggregator replacement", "crash during a sync",
		"poster's tip height decreased", "direct attestation", "cheated client attested", "verdict consistent", "verdict convicted", "verdict unverified",
		"evidence equivocation", "evidence invalid_entry", "evidence stale_read", "evidence rollback",
		"cluster of 3 voters", "cluster of 5 voters", "read replica", "server snapshot", "diverged replica stopped", "abandoned session", "relayed attestation",
		"certified write", "expired certificate", "misuse of staging",
		"report", "timed conviction", "retirement", "successor registration", "write left in state pending", "write left in state receipted",
		"confirmed call under require", "unconfirmed call under wait", "unconfirmed call under background",
	}
	for _, mode := range forcingModes {
		expected = append(expected, "forced deletions with "+string(mode))
	}
	for _, kind := range faultKinds {
		expected = append(expected, "fault "+string(kind))
	}
	for _, kind := range clusterFaultKinds {
		expected = append(expected, "fault "+string(kind))
	}
	for _, used := range slices.Concat(anonymousTactics, providerTactics) {
		expected = append(expected, "tactic "+string(used))
	}
	for _, withheld := range withholdings[1:] {
		expected = append(expected, "confirmation withheld "+string(withheld))
	}
	for _, schedule := range auditSchedules {
		expected = append(expected, "schedule "+schedule.name)
	}
	for _, cheat := range cheats {
		expected = append(expected, "cheat "+cheat.name)
	}
	for _, name := range expected {
		if totals[name] == 0 {
			t.Errorf("no seed had the event %q", name)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	testutil.RequireLongTests(t)
	traceSeed := func(seed uint64) string {
		var trace strings.Builder
		Run(seed, Options{Trace: &trace})
		return trace.String()
	}
	for seed := range uint64(10) {
		if first, second := traceSeed(seed), traceSeed(seed); first != second || !strings.Contains(first, "is final") {
			t.Errorf("seed %d has traces of %d and %d bytes that differ or lack a final verdict", seed, len(first), len(second))
		}
	}
}
