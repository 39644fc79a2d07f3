package cheat

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/protocol"
)

// prepareDropWrite gives the victim a receipt for an update that the real log
// never gets. The victim's SDK must later report the write as dropped.
func prepareDropWrite(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	return session.newAction(func(ctx context.Context) error {
		status, err := session.updateKey(session.redirect(ctx), session.victim)
		if session.isSDKRejection(err) && status.Receipt == (client.WriteReceipt{}) {
			t.namedKeys = nil // the victim refused the read before its write, so no key has two records
		}
		if err != nil {
			return fmt.Errorf("the victim did not accept the receipt: %w", err)
		}
		session.requireDropped(status)
		// Each read adds a tick, which takes the real log beyond the branch.
		for item := (client.Item{}); err == nil && item.Head.Size < status.Receipt.Head.Size; {
			item, err = readRealLog(ctx, session.honest, session.key)
		}
		return err
	}), session.startBranch(ctx)
}

// requireDropped makes the trial fail unless the victim learns that its write was dropped.
func (s *targetedSession) requireDropped(status client.WriteStatus) {
	s.confirmEffect = func(ctx context.Context, _ ledgerView) error {
		if status, err := s.victim.SDK.WaitForWrite(ctx, status, client.WriteSaved); !errors.Is(err, client.ErrDropped) {
			return fmt.Errorf("the victim's write is %s with error %v; expected %s", status.State, err, client.WriteDropped) //nolint:errorlint // err may be nil
		}
		return nil
	}
}

// prepareSplitView accepts two different writes as the same version, one on the
// real log and one on the branch, and shows each client its own.
func prepareSplitView(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	if _, err := session.forkBeforeUpdate(ctx); err != nil {
		return nil, err
	}
	return session.newAction(func(ctx context.Context) error {
		redirected := session.redirect(ctx)
		status, err := putRandomValue(redirected, session.victim, session.key)
		if err != nil {
			return fmt.Errorf("the victim did not accept the receipt: %w", err)
		}
		session.requireDropped(status)
		_, victimErr := session.victim.Get(redirected, session.key)
		_, err = readRealLog(ctx, session.honest, session.key)
		return errors.Join(victimErr, err)
	}), nil
}

// prepareReorderWrites applies two sequential writes in the opposite order on
// the branch, and lets the victim read between them.
func prepareReorderWrites(ctx context.Context, t *trial) (action, error) {
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, err
	}
	secondKey := t.getOwnKey(1)
	secondWriter, err := t.options.Generator.NewClient(load.ClientOptions{PublisherOf: secondKey})
	if err != nil {
		return nil, err
	}
	if _, err := putRandomValue(ctx, secondWriter, secondKey); err != nil {
		return nil, err
	}
	if err := session.startBranch(ctx, secondKey); err != nil {
		return nil, err
	}
	first, err := session.updateKey(ctx, session.honest)
	if err != nil {
		return nil, err
	}
	if _, err := putRandomValue(ctx, secondWriter, secondKey); err != nil {
		return nil, err
	}
	second, err := t.provider.fetchReceipt(ctx, protocol.GenerateHash(), secondKey)
	if err != nil {
		return nil, err
	}
	session.branch.appendWrite(second.response.Results[0])
	return session.newAction(func(ctx context.Context) error {
		if _, err := session.victim.Get(session.redirect(ctx), secondKey); err != nil {
			return fmt.Errorf("the victim did not accept the response: %w", err)
		}
		return session.readStaleVersion(ctx, first.Version)
	}), nil
}
