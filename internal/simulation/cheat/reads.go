package cheat

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// forkBeforeUpdate starts the branch and then updates the key on the real log only.
func (s *targetedSession) forkBeforeUpdate(ctx context.Context) (currentVersion uint64, err error) {
	if err := s.startBranch(ctx); err != nil {
		return 0, err
	}
	status, err := s.updateKey(ctx, s.honest)
	return status.Version, err
}

func (s *targetedSession) newStaleReadAction(currentVersion uint64) action {
	return s.newAction(func(ctx context.Context) error { return s.readStaleVersion(ctx, currentVersion) })
}

// prepareStaleRead serves a new client the version before a receipted update.
func prepareStaleRead(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	currentVersion, err := session.forkBeforeUpdate(ctx)
	if err == nil && t.cheat.Kind == scenario.CheatPaddedBranch {
		session.branch.appendPadding()
	}
	return session.newStaleReadAction(currentVersion), err
}

// prepareRollback serves a returning client from an earlier copy of the log, after another client has read the update.
func prepareRollback(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	if _, err := readRealLog(ctx, session.victim, session.key); err != nil {
		return nil, err
	}
	if _, err := session.forkBeforeUpdate(ctx); err != nil {
		return nil, err
	}
	current, err := readRealLog(ctx, session.honest, session.key)
	return session.newStaleReadAction(current.Version), err
}

// prepareFalseNotFound denies that a key exists. For a key of the load, which
// has existed from the start, that takes the state root of an empty directory.
func prepareFalseNotFound(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, false)
	if err != nil {
		return nil, err
	}
	if err := session.startBranch(ctx); err != nil {
		return nil, err
	}
	if session.branch.state.results[session.key].State.Record != nil {
		session.branch.setState(state{results: map[string]protocol.ReadResult{session.key: {}}})
	}
	_, err = putRandomValue(ctx, session.honest, session.key)
	return session.newStaleReadAction(1), err
}

// prepareHiddenRollback shows the victim an update and then, under an invalid
// state root, the version before it. The branch is padded, and the servers give
// out no entries and answer no probes, so only the victim's receipts can convict.
func prepareHiddenRollback(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	before, err := t.provider.fetchReceipt(ctx, protocol.GenerateHash(), session.key)
	if err != nil {
		return nil, err
	}
	if err := t.addFaultsUntilScored(ctx, deployment.RoleAggregator, netfault.Faults{BlockedOutboundRoutes: []string{protocol.RouteRead, protocol.RouteConfirmedRead}}); err != nil {
		return nil, err
	}
	if err := t.addFaultsUntilScored(ctx, deployment.RoleServer, logFaults); err != nil {
		return nil, err
	}
	if _, err := session.updateKey(ctx, session.honest); err != nil {
		return nil, err
	}
	if err := session.startBranch(ctx); err != nil {
		return nil, err
	}
	session.branch.appendPadding()
	// The victim's SDK would reject a version below one that it has read itself.
	current, err := session.honest.Get(client.WithConfirmation(session.redirect(ctx), client.ConfirmationBackground), session.key)
	session.branch.setState(before.getState())
	rollBack := session.newStaleReadAction(current.Version)
	if err != nil || !t.cheat.WithoutReceipts {
		return rollBack, err
	}
	// Nothing can convict, and the ledger first sees the victim's view in a bundle.
	err = rollBack(ctx)
	t.expectedOutcome, t.forkHeight = protocol.Unverified, t.genesis.Ledger.WindowEndHeight(t.epoch)+1
	return nil, err
}

// prepareForgeValue serves a record that its publisher never signed, under a signed state root.
func prepareForgeValue(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	t.namedKeys = nil // a rejected response is no receipt
	if err := session.startBranch(ctx); err != nil {
		return nil, err
	}
	result := session.branch.state.results[session.key]
	forged := *result.State.Record
	result.State.Record, result.Value = &forged, []byte("forged value")
	forged.Version, forged.Tombstone, forged.ValueHash = forged.Version+1, false, protocol.HashBytes(result.Value)
	session.branch.appendWrite(result)
	return session.newAction(func(ctx context.Context) error {
		if _, err := session.victim.Get(session.redirect(ctx), session.key); !errors.Is(err, client.ErrRejected) {
			return fmt.Errorf("the victim's read ended with error %v; expected %q", err, client.ErrRejected) //nolint:errorlint // err may be nil
		}
		return nil
	}), nil
}

// prepareStallVictim serves a stale read and never answers the victim's next
// request. The attestation goes out on the SDK's own schedule, or at once during a fork.
func prepareStallVictim(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	currentVersion, err := session.forkBeforeUpdate(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := session.attestUntilCovered(ctx, session.honest); err != nil {
		return nil, err
	}
	return func(ctx context.Context) error {
		if err := session.readStaleVersion(ctx, currentVersion); err != nil {
			return err
		}
		stalledReads, readEnded := make(chan struct{}, 1), make(chan struct{})
		session.stalledReads.Store(&stalledReads)
		readCtx, cancel := context.WithCancel(client.WithServer(ctx, session.endpoint))
		defer func() { cancel(); <-readEnded }()
		go func() {
			defer close(readEnded)
			for readCtx.Err() == nil {
				_, _ = session.victim.Get(readCtx, session.key) // it can only time out
			}
		}()
		select {
		case <-stalledReads:
			return session.waitForAttestation(ctx)
		case <-ctx.Done():
			return fmt.Errorf("the victim sent no request to stall: %w", context.Cause(ctx))
		}
	}, nil
}
