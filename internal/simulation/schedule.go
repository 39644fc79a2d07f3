package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

const (
	// oldDiskAge is the age of the copy that restore_old_disk restores, if the load has run that long.
	oldDiskAge = 20 * time.Second
	// reportTimeout bounds the delay of a cluster restart by a validator that is paused.
	reportTimeout = time.Second
)

func sumFaultDurations(s *scenario.Scenario) (total time.Duration) {
	for _, fault := range s.ListFaults() {
		total += fault.Duration
	}
	return total
}

func needsProxies(s *scenario.Scenario) bool {
	return slices.ContainsFunc(s.Faults, func(fault scenario.Fault) bool { return devnet.FaultKind(fault.Kind).NeedsProxies() })
}

// scheduleFaults starts each fault at its time. One that fails is reported by checkFaults and does not end the run.
func (r *run) scheduleFaults(ctx context.Context, group *errgroup.Group, start time.Time) {
	for _, fault := range r.Scenario.ListFaults() {
		group.Go(func() error {
			var err error
			if fault.Kind == scenario.FaultRestoreOldDisk && sleepUntil(ctx, start.Add(fault.At-oldDiskAge)) == nil {
				err = r.cluster.SaveDisks(ctx, deployment.Role(fault.Role))
			}
			if err == nil && sleepUntil(ctx, start.Add(fault.At)) == nil {
				err = r.injectFault(ctx, fault, cheat.ForkHooks{OnStart: func() {}})
			}
			r.faultsMutex.Lock()
			defer r.faultsMutex.Unlock()
			if r.faultCount++; err != nil {
				r.faultErrors = append(r.faultErrors, fmt.Errorf("%s at %s: %w", fault.Kind, fault.At, err))
			}
			return ctx.Err()
		})
	}
}

func (r *run) injectFork(ctx context.Context, depth uint64, hooks cheat.ForkHooks) error {
	return r.injectFault(ctx, scenario.Fault{Kind: scenario.FaultFork, Depth: scenario.Range{Min: int(depth), Max: int(depth)}}, hooks)
}

// injectFault runs and records one fault, and returns an error unless it took effect.
func (r *run) injectFault(ctx context.Context, fault scenario.Fault, hooks cheat.ForkHooks) error {
	kind := devnet.FaultKind(fault.Kind)
	switch fault.Kind {
	case scenario.FaultFork:
		r.forkMutex.Lock()
		defer r.forkMutex.Unlock()
	case scenario.FaultRestartCluster:
		kind = devnet.FaultRestart
		reportCtx, cancel := context.WithTimeout(ctx, reportTimeout)
		r.generator.RecordValidatorReports(reportCtx)
		cancel()
	default:
	}
	event := &history.Fault{Kind: fault.Kind, Role: fault.Role, Count: fault.Count, Started: r.recorder.Now()}
	if fault.Kind == scenario.FaultPlannedRestart {
		event.Count = 1 // The checker must excuse no lost quorum.
	}
	scheduledEnd := event.Started + fault.Duration // an outage counts from before its injection, which takes time
	observation, err := r.runFault(ctx, devnet.Fault{
		Kind: kind, Duration: fault.Duration, Role: deployment.Role(fault.Role), Count: fault.Count,
		Depth: uint64(fault.Depth.Max), HaltBlocks: fault.HaltBlocks, IsForkComplete: hooks.IsComplete, ForkStartLead: hooks.StartLead,
		OnStart: func() {
			event.Started = r.recorder.Now()
			hooks.OnStart()
		},
	})
	if event.Ended = r.recorder.Now(); fault.Kind == scenario.FaultLedgerOutage {
		event.Ended = max(event.Started, min(event.Ended, scheduledEnd))
	}
	r.recorder.Record(event)
	if err != nil {
		r.printProgress("fault %s failed: %v", fault.Kind, err)
		return err
	}
	r.printProgress("fault %s: %s", strings.Join(append([]string{string(fault.Kind)}, observation.Targets...), " "), observation.Detail)
	return nil
}

func (r *run) checkFaults() check.Result {
	return check.NewResult("faults", errors.Join(r.faultErrors...), "%d took effect", r.faultCount)
}

// startInjector takes the options that describe the nodes. The caller must close r.injector.
func (r *run) startInjector(options cheat.Options) (err error) {
	options.Generator, options.Recorder, options.InjectFork, options.OnResult = r.generator, r.recorder, r.injectFork, r.printCheat
	options.FaultDuration, options.IsOnlyCheat = sumFaultDurations(r.Scenario), len(r.Scenario.ListCheats()) == 1
	r.injector, err = cheat.NewInjector(options)
	return err
}

// scheduleCheats starts the cheats of each instant together, so that they can share a fork.
func (r *run) scheduleCheats(ctx context.Context, group *errgroup.Group, start time.Time) {
	firstHeight := r.generator.GetTipHeight()
	for cheats := r.Scenario.ListCheats(); len(cheats) > 0; {
		end := slices.IndexFunc(cheats, func(later scenario.Cheat) bool { return later.At > cheats[0].At })
		if end < 0 {
			end = len(cheats)
		}
		simultaneous := cheats[:end]
		cheats = cheats[end:]
		group.Go(func() error {
			err := sleepUntil(ctx, start.Add(simultaneous[0].At))
			if err == nil && r.DelaysCheats {
				_, err = r.generator.WaitForEpoch(ctx, r.cluster.Genesis.Ledger.EpochAt(firstHeight))
			}
			if err == nil {
				r.injector.Inject(ctx, simultaneous)
			}
			return err
		})
	}
}

func (r *run) printCheat(result report.Cheat) {
	r.printProgress("%s", cheat.DescribeResult(result))
	invokeCallback(r, r.OnCheat, result)
}
