package devnet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

func (c *Controller) injectClockStep(ctx context.Context, fault *Fault, observation *Observation) error {
	targets, release, err := c.claimTargets(ctx, fault, observation)
	if err != nil {
		return err
	}
	defer release()
	var validators []int
	for _, target := range targets {
		if target.Role != deployment.RoleValidator {
			return fmt.Errorf("%s is no validator; no other role depends on its clock", target.Name)
		}
		validators = append(validators, slices.Index(c.ListNodes(target.Role), target))
	}
	step, interval := cmp.Or(fault.ClockStep, time.Hour), c.Genesis.Ledger.BlockInterval()
	if step.Abs() < interval {
		return fmt.Errorf("no effect: step %s is shorter than a slot of %s", step, interval)
	}
	if err := c.ledgerController.InjectClockStep(ctx, validators, step, fault.Duration); err != nil {
		return err
	}
	fault.notifyStart()
	if err := wait.Sleep(ctx, fault.Duration+interval); err != nil {
		return err
	}
	correctionTime := time.Now()
	if err := c.waitForFinalBlockBy(ctx, validators[0]); err != nil {
		return fmt.Errorf("%s has proposed no final block since the correction: %w", targets[0].Name, err)
	}
	observation.Detail = fmt.Sprintf("the clocks were wrong by %s; %.2f s after their correction, %s had proposed a final block",
		step, time.Since(correctionTime).Seconds(), targets[0].Name)
	return nil
}

// waitForFinalBlockBy waits until a block of validator above its present tip is final.
func (c *Controller) waitForFinalBlockBy(ctx context.Context, validator int) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var request api.StatusRequest
	return wait.Until(ctx, readyPollInterval, func() (bool, error) {
		status, err := c.Ledger.GetStatus(ctx, validator, request)
		if err != nil {
			return false, nil
		}
		if request.FromHeight == nil {
			request.FromHeight = new(status.Tip.Height + 1)
			return false, nil
		}
		return slices.ContainsFunc(status.Blocks, func(block api.BlockStatus) bool {
			return block.Canonical && block.Leader == validator && block.Height <= status.Final.Height
		}), nil
	})
}
