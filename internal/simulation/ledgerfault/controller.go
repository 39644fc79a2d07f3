package ledgerfault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// probeTimeout is the time after which a validator counts as down.
	probeTimeout = time.Second
	// forkCallTimeout replaces probeTimeout in a fork, which a validator that is merely slow would break.
	forkCallTimeout   = 15 * time.Second
	attemptTimeout    = 3 * time.Second
	timeoutRetryDelay = 50 * time.Millisecond
	// minLeadTime lets an instruction reach every validator before it applies. It doubles until that is so.
	minLeadTime = 100 * time.Millisecond
	// maxHoldTime bounds the wait for ForkOptions.IsComplete.
	maxHoldTime  = 30 * time.Second
	maxForkDepth = 256
)

// Controller injects faults into the validators of a devnet.
type Controller struct {
	genesis    *protocol.Genesis
	validators []transport.Caller
	// IsSuspended, if set, selects the validators that another fault may keep from answering.
	IsSuspended func(validator int) bool
}

// NewController takes a node.ControlClient for each validator, in the order of the genesis file.
func NewController(genesis *protocol.Genesis, validators []transport.Caller) *Controller {
	return &Controller{genesis: genesis, validators: validators}
}

// ForkOptions are the parameters of [Controller.InjectFork].
type ForkOptions struct {
	// Depth is the number of blocks that the losing set abandons.
	Depth uint64
	// OnStart, if set, is called once the last common block exists, up to one
	// slot before the first losing block. Whatever is submitted from then until
	// the last losing block is orphaned. It must not block.
	OnStart func()
	// StartLead calls OnStart that much earlier.
	StartLead time.Duration
	// IsComplete, if set, holds the last losing block back until it accepts the
	// pending transactions of every loser, for at most 30 s. It must not block.
	IsComplete func(pendingTransactions [][]byte) bool
}

// InjectFork makes two sets of the running validators build competing
// branches. It returns after the reorganization, with the greatest depth that
// a loser observed. A depth other than options.Depth is also an error.
func (c *Controller) InjectFork(ctx context.Context, options ForkOptions) (observedDepth uint64, err error) {
	if options.Depth == 0 || options.Depth > maxForkDepth {
		return 0, fmt.Errorf("fork depth is %d; expected 1 to %d", options.Depth, maxForkDepth)
	}
	if c, err = c.alignWithSlots(ctx); err != nil {
		return 0, err
	}
	fork, err := c.scheduleFork(ctx, options)
	if err != nil {
		return 0, err
	}
	if err := c.waitForForkBase(ctx, &fork, options.StartLead); err != nil {
		return 0, err
	}
	if options.OnStart != nil {
		options.OnStart()
	}
	if fork.HoldsLastBlock {
		if err := c.releaseLastBlock(ctx, fork, options.IsComplete); err != nil {
			return 0, err
		}
	}
	if observedDepth, err = c.waitForReorganization(ctx, &fork); err == nil && observedDepth != fork.Depth {
		err = fmt.Errorf("the fork from slot %d reorganized %d blocks; expected %d", fork.StartSlot, observedDepth, fork.Depth)
	}
	return observedDepth, err
}

// alignWithSlots returns a controller whose genesis converts times to the validators' slots, which lead the clock after a clock step.
func (c *Controller) alignWithSlots(ctx context.Context) (*Controller, error) {
	statuses, err := c.waitForStatuses(ctx, c.listValidators(), haveNoFork)
	if err != nil {
		return nil, err
	}
	aligned, genesis := *c, *c.genesis
	genesis.StartTime = genesis.StartTime.Add(-time.Duration(statuses[0].Slot-statuses[0].ClockSlot) * genesis.Ledger.BlockInterval())
	aligned.genesis = &genesis
	return &aligned, nil
}

// scheduleFork returns a fork whose instruction every running validator has had before its start.
// A validator that had not would extend either branch, so a late instruction is withdrawn.
func (c *Controller) scheduleFork(ctx context.Context, options ForkOptions) (Fork, error) {
	for leadTime := minLeadTime; leadTime < 2*forkCallTimeout; leadTime *= 2 {
		running, err := c.waitUntilNoFork(ctx)
		if err != nil {
			return Fork{}, err
		}
		fork := PlanFork(c.genesis, running, c.genesis.GetSlot(time.Now().Add(leadTime+options.StartLead+min(options.StartLead, c.genesis.Ledger.BlockInterval())))+1, options.Depth)
		fork.HoldsLastBlock = options.IsComplete != nil
		if fork.HoldsLastBlock {
			fork.EndSlot += uint64(maxHoldTime / c.genesis.Ledger.BlockInterval())
		}
		if count, _ := c.sendFault(ctx, running, Fault{Fork: &fork}); count == len(running) && c.genesis.GetSlot(time.Now()) < fork.StartSlot {
			return fork, nil
		}
		if _, err := c.sendFault(context.WithoutCancel(ctx), running, Fault{Fork: new(Fork)}); err != nil {
			return Fork{}, err
		}
	}
	return Fork{}, fmt.Errorf("the validators do not all answer within %s", forkCallTimeout)
}

// releaseLastBlock lets the losers finish their branch once isComplete accepts, or maxHoldTime has passed.
func (c *Controller) releaseLastBlock(ctx context.Context, fork Fork, isComplete func([][]byte) bool) error {
	holdCtx, cancel := context.WithTimeout(ctx, maxHoldTime)
	defer cancel()
	// After a timeout the caller finds its transaction missing from the losing branch.
	_, _ = c.waitForStatuses(holdCtx, fork.Losers, func(statuses []*validatorStatus) bool {
		return !slices.ContainsFunc(statuses, func(status *validatorStatus) bool { return status.IsForking && !isComplete(status.PendingTransactions) })
	})
	fork.HoldsLastBlock = false
	_, err := c.sendFault(context.WithoutCancel(ctx), fork.Losers, Fault{Fork: &fork})
	return err
}

// InjectOutage makes the validators refuse submissions and produce empty
// blocks, or none if haltBlocks is set. It returns at once; the outage lasts
// for duration, rounded up to the end of a slot. A validator that restarts forgets it.
func (c *Controller) InjectOutage(ctx context.Context, duration time.Duration, haltBlocks bool) error {
	if duration <= 0 {
		return fmt.Errorf("outage duration is %s; expected more than 0", duration)
	}
	now := time.Now()
	outage := Outage{StartSlot: c.genesis.GetSlot(now), EndSlot: c.genesis.GetSlot(now.Add(duration)) + 1, HaltBlocks: haltBlocks}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := c.sendFault(ctx, c.listValidators(), Fault{Outage: &outage})
	return err
}

// InjectClockStep moves the clocks of validators by step, and corrects them after duration. It returns at once.
func (c *Controller) InjectClockStep(ctx context.Context, validators []int, step, duration time.Duration) error {
	fault := Fault{ClockStep: &ClockStep{Slots: int64(step / c.genesis.Ledger.BlockInterval()), EndSlot: c.genesis.GetSlot(time.Now().Add(duration)) + 1}}
	count, err := c.sendFault(ctx, validators, fault)
	if err == nil && count < len(validators) {
		err = fmt.Errorf("%d of the validators %v took the instruction", count, validators)
	}
	return err
}

func (c *Controller) callValidator(ctx context.Context, validator int, fault Fault) (*validatorStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return transport.CallCBOR[*validatorStatus](ctx, c.validators[validator], routeFault, fault)
}

func (c *Controller) listValidators() []int {
	validators := make([]int, len(c.validators))
	for index := range validators {
		validators[index] = index
	}
	return validators
}

// callEach calls the validators concurrently. It returns the results of those
// that answer in time, and an error only if none does.
func callEach[T any](ctx context.Context, c *Controller, validators []int, call func(ctx context.Context, validator int) (T, error)) ([]T, error) {
	values, errs := make([]T, len(validators)), make([]error, len(validators))
	var calls sync.WaitGroup
	for index, validator := range validators {
		timeout := forkCallTimeout
		if c.IsSuspended != nil && c.IsSuspended(validator) {
			timeout = probeTimeout
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			// One attempt has shorter timeouts of its own.
			_ = wait.Until(ctx, timeoutRetryDelay, func() (bool, error) { // errs has the result
				values[index], errs[index] = call(ctx, validator)
				return !errors.Is(errs[index], context.DeadlineExceeded) && !errors.Is(errs[index], os.ErrDeadlineExceeded), nil
			})
		})
	}
	calls.Wait()
	var answers []T
	for index, err := range errs {
		if err == nil {
			answers = append(answers, values[index])
		}
	}
	if len(answers) == 0 {
		return nil, fmt.Errorf("none of the validators %v answers: %w", validators, errors.Join(errs...))
	}
	return answers, nil
}

// sendFault returns how many validators took the instruction, and an error if none did.
func (c *Controller) sendFault(ctx context.Context, validators []int, fault Fault) (int, error) {
	answers, err := callEach(ctx, c, validators, func(ctx context.Context, validator int) (*validatorStatus, error) {
		return c.callValidator(ctx, validator, fault)
	})
	return len(answers), err
}

// waitForStatuses polls the validators until isDone accepts the statuses of those that answer.
func (c *Controller) waitForStatuses(ctx context.Context, validators []int, isDone func([]*validatorStatus) bool) ([]*validatorStatus, error) {
	for {
		statuses, err := callEach(ctx, c, validators, func(ctx context.Context, validator int) (*validatorStatus, error) {
			return c.callValidator(ctx, validator, Fault{})
		})
		if err != nil || isDone(statuses) {
			return statuses, err
		}
		if err := wait.Sleep(ctx, c.genesis.Ledger.BlockInterval()/8); err != nil {
			return nil, err
		}
	}
}

func haveNoFork(statuses []*validatorStatus) bool {
	return !slices.ContainsFunc(statuses, func(status *validatorStatus) bool { return status.IsForking })
}

// waitUntilNoFork returns the running validators once an earlier fork has ended.
func (c *Controller) waitUntilNoFork(ctx context.Context) (running []int, err error) {
	statuses, err := c.waitForStatuses(ctx, c.listValidators(), haveNoFork)
	for _, status := range statuses {
		if !status.Recovering {
			running = append(running, status.Validator)
		}
	}
	if err == nil && len(running) < 2 {
		err = fmt.Errorf("%d validators are running; a fork needs at least 2", len(running))
	}
	return running, err
}

// waitForForkBase returns when no further block can precede the fork, or lead before the slot of the last such block.
func (c *Controller) waitForForkBase(ctx context.Context, fork *Fork, lead time.Duration) error {
	if err := wait.Sleep(ctx, time.Until(c.genesis.GetSlotStart(fork.StartSlot-1))-lead); err != nil || lead > 0 {
		return err
	}
	// A validator makes its block before it reports the slot, and one that does not answer makes none.
	leader := []int{c.genesis.GetLeader(fork.StartSlot - 1)}
	probeCtx, cancel := context.WithDeadline(ctx, c.genesis.GetSlotStart(fork.StartSlot))
	defer cancel()
	_, _ = c.waitForStatuses(probeCtx, leader, func(statuses []*validatorStatus) bool { return statuses[0].Slot+1 >= fork.StartSlot })
	return ctx.Err()
}

func (c *Controller) waitForReorganization(ctx context.Context, fork *Fork) (depth uint64, err error) {
	if err := wait.Sleep(ctx, time.Until(c.genesis.GetSlotStart(fork.StartSlot+2*fork.Depth))); err != nil {
		return 0, err
	}
	statuses, err := c.waitForStatuses(ctx, c.listValidators(), haveNoFork)
	for _, status := range statuses {
		for _, reorganization := range status.Reorganizations {
			if reorganization.OldTipSlot >= fork.StartSlot && slices.Contains(fork.Losers, status.Validator) {
				depth = max(depth, reorganization.Depth)
			}
		}
	}
	return depth, err
}
