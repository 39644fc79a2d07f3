package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

var remoteFaultKinds = []scenario.FaultKind{
	scenario.FaultFork, scenario.FaultPartition, scenario.FaultClockStep, scenario.FaultLedgerOutage, scenario.FaultLedgerFlood, scenario.FaultWithholdConfirmations,
}

// RemoteInjection runs a scenario's cheats and faults on a devnet whose processes the caller does not control.
type RemoteInjection struct {
	// SigningKey is that of the servers. It may be nil for a scenario without cheats.
	SigningKey *protocol.PrivateKey
	// Controller may be nil for a scenario without faults and forks.
	Controller *devnet.Controller
}

// Validate returns an error unless every cheat and fault of config.Scenario can run.
func (i RemoteInjection) Validate(config load.Config) error {
	switch serverKey := config.Genesis.Log.Descriptor.ServerKey; {
	case !config.Genesis.Devnet:
		return errors.New("the genesis file declares no devnet, and a cheat convicts the log for good")
	case i.SigningKey != nil && i.SigningKey.Public() != serverKey:
		return fmt.Errorf("the public key is %s; expected the log's server key %s", i.SigningKey.Public(), serverKey)
	case i.Controller != nil && i.Controller.Genesis.ID() != config.Genesis.ID():
		return fmt.Errorf("the directory is that of ledger %s; expected ledger %s", i.Controller.Genesis.ID(), config.Genesis.ID())
	case config.Shard.Index != 0:
		return fmt.Errorf("the shard is %d; expected shard 0", config.Shard.Index)
	}
	for _, next := range config.Scenario.Cheats {
		if !cheat.NeedsOnlySigningKey(next.Kind) {
			return fmt.Errorf("a cheat has kind %s, which needs the node processes; expected a kind such as stale_read", next.Kind)
		}
		if next.DuringFork && i.Controller == nil {
			return errors.New("a cheat has during_fork, which needs the devnet's directory")
		}
	}
	for _, fault := range config.Scenario.Faults {
		if !slices.Contains(remoteFaultKinds, fault.Kind) {
			return fmt.Errorf("a fault has kind %s, which needs the node processes; expected one of %q", fault.Kind, remoteFaultKinds)
		}
	}
	return nil
}

// Run injects each cheat and fault at its time after start. It returns an error unless all take effect and all cheats are convicted.
func (i RemoteInjection) Run(ctx context.Context, config load.Config, generator *load.Generator, start time.Time) error {
	ledger, err := rpc.NewClient(config.Genesis, rpc.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	r := &run{Options: Options{Scenario: config.Scenario, OnProgress: config.Progress}, recorder: config.Recorder, generator: generator}
	if i.Controller != nil {
		defer i.Controller.CloseConnections()
		r.runFault = i.Controller.Inject
	}
	if err := r.startInjector(cheat.Options{Genesis: config.Genesis, Ledger: ledger, SigningKey: i.SigningKey}); err != nil {
		return err
	}
	defer r.injector.Close()
	var injections errgroup.Group
	r.scheduleFaults(ctx, &injections, start)
	r.scheduleCheats(ctx, &injections, start)
	injectionErr := injections.Wait()
	cheats, checks, err := r.injector.WaitForResults(ctx)
	r.printConvictionTimes(cheats)
	return errors.Join(injectionErr, err, check.JoinFailures(append(checks, r.checkFaults())))
}

// printConvictionTimes prints one distribution for each policy, with and without a fork.
func (r *run) printConvictionTimes(cheats []report.Cheat) {
	groups := map[string][]report.Cheat{}
	for _, next := range cheats {
		name := fmt.Sprintf("%s, during_fork %t", cmp.Or(next.Confirmation, string(r.Scenario.Readers.Confirmation)), next.DuringFork)
		groups[name] = append(groups[name], next)
	}
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		var summary report.Report
		summary.SetCheats(groups[name])
		seconds := summary.CheatToConvictionSeconds
		r.printProgress("cheat to conviction (%s): %d of %d cheats, p50 %.2f s, p99 %.2f s, max %.2f s", name, seconds.Count, len(groups[name]), seconds.P50, seconds.P99, seconds.Max)
	}
}
