package cheat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// trial is one cheat, with its own keys, victim, checkpoints and result.
type trial struct {
	*Injector
	kind
	cheat scenario.Cheat
	// number counts the trials of a run from 0.
	number int
	result report.Cheat
	// action is what remains after the preparation, or nil.
	action action
	// err says why the cheat did not take effect, and forkErr why it missed the losing branch.
	err, forkErr error
	// hasFailed tells other goroutines that the preparation or the action has set err.
	hasFailed atomic.Bool

	// epoch is the one whose verdict must show the outcome.
	epoch uint64
	// namedKeys, unless it is empty, requires a conviction that names one of these keys with two different records.
	namedKeys []string
	// isExposing recognizes the transactions that expose the cheat. It is nil if the ledger takes none.
	isExposing func(*protocol.Transaction) bool
	// forkHeight, unless it is 0, is the height at which the first exposing transaction is expected.
	forkHeight uint64
	// confirmEffect, if set, checks after the verdict that the cheat took effect.
	confirmEffect func(context.Context, ledgerView) error

	// victims are the clients that the trial serves from a branch.
	victims []history.ClientID
	// protectedVictims are those whose SDK kept the response from the application.
	protectedVictims []history.ClientID

	cheatTime, attestationTime time.Time
	// cleanups run in reverse order once the outcome is final.
	cleanups []func(context.Context) error

	reportOnce       sync.Once
	checkpointsMutex sync.Mutex
	checkpoints      []protocol.Checkpoint
}

// action is the part of a cheat that during_fork runs during a fork.
type action func(ctx context.Context) error

func (t *trial) runPreparation(ctx context.Context) {
	if t.action, t.err = t.prepare(ctx, t); t.err == nil && t.cheat.Delay > 0 {
		t.err = wait.Sleep(ctx, t.cheat.Delay)
	}
}

func (t *trial) runAction(ctx context.Context) {
	if t.err == nil && t.action != nil {
		t.err = t.action(ctx)
	}
	t.hasFailed.Store(t.err != nil)
}

// finishTrial scores the trial and undoes what it set up.
func (t *trial) finishTrial(timeout time.Duration) {
	ctx, cancel := context.WithTimeoutCause(t.ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	var err error
	if t.err != nil {
		t.result.Outcome, err = outcomeNoEffect, fmt.Errorf("the cheat did not take effect: %w", t.err)
	} else {
		err = errors.Join(t.forkErr, t.scoreOutcome(ctx))
	}
	if err = errors.Join(err, t.runCleanups()); err != nil {
		t.result.Detail = err.Error()
	}
	t.result.Passed = err == nil
	t.reportResult()
}

// reportResult calls Options.OnResult, the first time only.
func (t *trial) reportResult() { t.reportOnce.Do(func() { t.options.OnResult(t.result) }) }

func (t *trial) runCleanups() (err error) {
	for _, cleanup := range slices.Backward(t.cleanups) {
		err = errors.Join(err, cleanup(t.ctx))
	}
	t.cleanups = nil
	return err
}

// recordCheckpoint notes a checkpoint that only this trial has signed.
func (t *trial) recordCheckpoint(checkpoint protocol.Checkpoint) {
	t.checkpointsMutex.Lock()
	defer t.checkpointsMutex.Unlock()
	t.checkpoints = append(t.checkpoints, checkpoint)
}

// hasSignedAny reports whether the trial has recorded one of checkpoints.
func (t *trial) hasSignedAny(checkpoints []protocol.Checkpoint) bool {
	t.checkpointsMutex.Lock()
	defer t.checkpointsMutex.Unlock()
	return slices.ContainsFunc(checkpoints, func(checkpoint protocol.Checkpoint) bool { return slices.Contains(t.checkpoints, checkpoint) })
}

func (t *trial) showsOwnCheckpoint(transaction *protocol.Transaction) bool {
	return t.hasSignedAny(listTransactionCheckpoints(transaction))
}

// getOwnKey returns key 0 or 1 of the two that no other trial and no traffic touches.
func (t *trial) getOwnKey(index int) string {
	return t.options.Generator.GetExtraKey(2*t.number + index)
}

// startServer serves until the trial is scored, then calls afterStop if it is set.
func (t *trial) startServer(server *inbound.Server, afterStop func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(ctx) }()
	t.cleanups = append(t.cleanups, func(ctx context.Context) error {
		cancel()
		if err := <-stopped; err != nil || afterStop == nil {
			return err
		}
		return afterStop(ctx)
	})
}

// attestAsVictim attests the session of the client whose covering epoch scores the trial.
func (t *trial) attestAsVictim(ctx context.Context, victim *load.Client) error {
	t.attestationTime = time.Now()
	attestationCount, err := t.attestUntilCovered(ctx, victim)
	if err != nil || attestationCount == 0 {
		return wrapCause("the victim handed over no attestation", err)
	}
	return nil
}

// attestUntilCovered raises the trial's epoch to the one that covers the client's session.
// An attestation that went to the ledger has no epoch until a later call finds it covered.
func (t *trial) attestUntilCovered(ctx context.Context, attester *load.Client) (attestationCount int, err error) {
	err = retry(ctx, func(int) error {
		results, err := attester.Attest(ctx)
		for _, result := range results {
			if !result.Covered {
				err = errors.Join(err, fmt.Errorf("attestation %s is not covered", result.Hash))
				continue
			}
			attestationCount, t.epoch = attestationCount+1, max(t.epoch, result.Epoch)
		}
		return err
	})
	return attestationCount, err
}

// readAndAttest runs one honest session, which makes the log grow and gives the trial its covering epoch.
func (t *trial) readAndAttest(ctx context.Context) error {
	reader, err := t.options.Generator.NewClient(load.ClientOptions{ManualAttestation: true})
	if err != nil {
		return err
	}
	if _, err := readRealLog(ctx, reader, t.getOwnKey(0)); err != nil {
		return err
	}
	return t.attestAsVictim(ctx, reader)
}

// submitTransaction seals and submits transaction.
func (i *Injector) submitTransaction(ctx context.Context, senderKey *protocol.PrivateKey, transaction protocol.Transaction) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return i.ledger.Submit(ctx, transaction.Seal(i.ledgerID, i.provider.log.ID, senderKey))
}
