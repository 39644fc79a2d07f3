package cheat

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const maxConcurrentReplays = 32

// prepareReplayAttestation sends an attestation, and once its epoch has been bundled
// sends it again, Count times, to the aggregators and straight to the ledger.
func prepareReplayAttestation(ctx context.Context, t *trial) (action, error) {
	read, err := t.provider.fetchReceipt(ctx, protocol.GenerateHash(), t.getOwnKey(0))
	if err != nil {
		return nil, err
	}
	attestation := t.signAttestation(protocol.GenerateKey(), read.response.Checkpoint)
	err = retry(ctx, func(int) error {
		if t.sendToAggregators(ctx, attestation) == 0 {
			return fmt.Errorf("no aggregator acknowledged attestation %s", attestation.Hash())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	view, err := t.monitor.getView(ctx)
	if err != nil {
		return nil, err
	}
	bundledEpoch := t.genesis.Ledger.OpenEpochAt(view.height)
	if _, err := t.monitor.waitUntil(ctx, func(view ledgerView) bool { return view.audit.OpenEpoch > bundledEpoch }); err != nil {
		return nil, err
	}
	t.isExposing = nil
	return func(ctx context.Context) error {
		t.cheatTime = time.Now()
		if err := t.sendReplays(ctx, attestation); err != nil {
			return err
		}
		view, err := t.monitor.getView(ctx)
		t.epoch = max(bundledEpoch+1, t.genesis.Ledger.OpenEpochAt(view.height))
		return err
	}, nil
}

// sendReplays returns when an aggregator and a validator have received each replay, whether or not they accept it.
func (t *trial) sendReplays(ctx context.Context, attestation *protocol.Attestation) error {
	aggregators := t.aggregators[t.genesis.Log.SelectGroup(attestation.Client)]
	transaction := protocol.Transaction{DirectAttestation: attestation}.Seal(t.ledgerID, t.provider.log.ID, protocol.GenerateKey())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReplays)
	sendUntilReceived := func(replayIndex int, send func(nodeIndex int) error) error {
		return retry(ctx, func(attemptIndex int) error {
			err := send(replayIndex + attemptIndex)
			if refusal, isRefusal := errors.AsType[*protocol.Error](err); isRefusal && refusal.Code < protocol.CodeInternal {
				return nil
			}
			return err
		})
	}
	for index := range max(1, t.cheat.Count) {
		if err := wait.Sleep(ctx, time.Until(t.cheatTime.Add(time.Duration(index)*t.cheat.Every.Duration))); err != nil {
			return fmt.Errorf("replay %d of %d: %w", index+1, t.cheat.Count, errors.Join(group.Wait(), err))
		}
		group.Go(func() error {
			return errors.Join(
				sendUntilReceived(index, func(nodeIndex int) error {
					return callWire(ctx, aggregators[nodeIndex%len(aggregators)], protocol.RouteAttest, attestation, new(protocol.Acknowledgment))
				}),
				sendUntilReceived(index, func(nodeIndex int) error {
					return t.ledger.SubmitTo(ctx, nodeIndex%len(t.genesis.Validators), transaction)
				}))
		})
	}
	return group.Wait()
}
