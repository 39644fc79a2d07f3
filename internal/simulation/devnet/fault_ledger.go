package devnet

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	floodCapacityMultiple = 2
	// floodConcurrency bounds the unanswered submissions to one validator.
	floodConcurrency = 8
)

func (c *Controller) injectFork(ctx context.Context, fault *Fault, observation *Observation) (err error) {
	observation.ReorganizationDepth, err = c.ledgerController.InjectFork(ctx, ledgerfault.ForkOptions{Depth: fault.Depth, OnStart: fault.OnStart, StartLead: fault.ForkStartLead, IsComplete: fault.IsForkComplete})
	observation.Detail = fmt.Sprintf("the losing validators reorganized %d blocks", observation.ReorganizationDepth)
	return err
}

// listCanonicalBlocks returns the retained blocks of the slots [firstSlot, endSlot) on the longest chain that a validator reports.
func (c *Controller) listCanonicalBlocks(ctx context.Context, firstSlot, endSlot uint64) ([]api.BlockStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	validators := c.ListNodes(deployment.RoleValidator)
	statuses := make([]*api.Status, len(validators))
	errs := callNodes(validators, func(index int, _ *deployment.Node) (err error) {
		statuses[index], err = c.Ledger.GetStatus(ctx, index, api.StatusRequest{FromHeight: new(uint64)})
		return err
	})
	var longest *api.Status
	for _, status := range statuses {
		if status != nil && (longest == nil || status.Tip.Height > longest.Tip.Height) {
			longest = status
		}
	}
	if longest == nil {
		return nil, errors.Join(errs...)
	}
	return slices.DeleteFunc(longest.Blocks, func(block api.BlockStatus) bool {
		return !block.Canonical || block.Slot < firstSlot || block.Slot >= endSlot
	}), nil
}

func newUnrelatedTransaction() []byte { return api.NewUnrelatedTransaction([]byte(rand.Text())) }

// repeatOutage sends an outage again until end, because a validator that restarts has not heard of it.
func (c *Controller) repeatOutage(ctx context.Context, end time.Time, haltBlocks bool) {
	ctx, cancel := context.WithDeadline(ctx, end)
	defer cancel()
	for wait.Sleep(ctx, c.Genesis.Ledger.BlockInterval()/2) == nil {
		_ = c.ledgerController.InjectOutage(ctx, time.Until(end), haltBlocks) // The outage's blocks are checked afterwards.
	}
}

func (c *Controller) injectOutage(ctx context.Context, fault *Fault, observation *Observation) error {
	end := time.Now().Add(fault.Duration)
	endSlot := c.Genesis.GetSlot(end) + 1
	if err := c.ledgerController.InjectOutage(ctx, fault.Duration, fault.HaltBlocks); err != nil {
		return err
	}
	firstSlot := c.Genesis.GetSlot(time.Now()) + 1 // the current slot may already have its block
	fault.notifyStart()
	refusal := c.Ledger.Submit(ctx, newUnrelatedTransaction())
	if refusal == nil && c.Genesis.GetSlot(time.Now()) < endSlot {
		return errors.New("no effect: a validator accepted a write")
	}
	c.repeatOutage(ctx, end, fault.HaltBlocks)
	if err := wait.Sleep(ctx, time.Until(c.Genesis.GetSlotStart(endSlot))); err != nil {
		return err
	}
	blocks, err := c.listCanonicalBlocks(ctx, firstSlot, endSlot)
	if err != nil {
		return err
	}
	for _, block := range blocks {
		if block.Writes > 0 || fault.HaltBlocks {
			return fmt.Errorf("no effect: block %d was made in slot %d, with %d writes", block.Height, block.Slot, block.Writes)
		}
	}
	observation.Detail = fmt.Sprintf("the ledger took no write until slot %d and made %d empty blocks", endSlot, len(blocks))
	return nil
}

func (c *Controller) injectFlood(ctx context.Context, fault *Fault, observation *Observation) error {
	parameters := c.Genesis.Ledger
	capacity := float64(parameters.WritesPerBlock) / parameters.BlockInterval().Seconds()
	limiter := rate.NewLimiter(rate.Limit(floodCapacityMultiple*capacity), int(parameters.WritesPerBlock))
	firstSlot := c.Genesis.GetSlot(time.Now())
	floodCtx, cancel := context.WithTimeout(ctx, fault.Duration)
	defer cancel()
	var acceptedCount, refusedCount atomic.Uint64
	var senders sync.WaitGroup
	for sender := range floodConcurrency * len(c.Genesis.Validators) {
		senders.Go(func() {
			for limiter.Wait(floodCtx) == nil {
				switch err := c.Ledger.SubmitTo(floodCtx, sender%len(c.Genesis.Validators), newUnrelatedTransaction()); {
				case err == nil:
					acceptedCount.Add(1)
				case protocol.HasCode(err, protocol.CodeOverloaded):
					refusedCount.Add(1)
				default: // leave the rate to the validators that are up
					_ = wait.Sleep(floodCtx, probeTimeout)
				}
			}
		})
	}
	fault.notifyStart()
	senders.Wait()
	if err := wait.Sleep(ctx, parameters.BlockInterval()); err != nil {
		return err
	}
	blocks, err := c.listCanonicalBlocks(ctx, firstSlot, c.Genesis.GetSlot(time.Now())+1)
	if err != nil {
		return err
	}
	fullBlocks := slices.DeleteFunc(blocks, func(block api.BlockStatus) bool { return block.Writes < parameters.WritesPerBlock })
	observation.Detail = fmt.Sprintf("%d unrelated writes were accepted and %d refused as overload; %d blocks were full",
		acceptedCount.Load(), refusedCount.Load(), len(fullBlocks))
	if len(fullBlocks) == 0 {
		return fmt.Errorf("no effect: %s", observation.Detail)
	}
	return nil
}
