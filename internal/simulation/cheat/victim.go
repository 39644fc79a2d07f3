package cheat

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// targetedSession is the set-up that the cheats against a client share.
type targetedSession struct {
	*trial
	// key is the target. The honest client updates it on the real log.
	key            string
	victim, honest *load.Client
	// lastAttestation is the victim's latest covered attestation.
	lastAttestation atomic.Pointer[client.AttestationResult]

	// failsClosed says that the victim has the SDK's default options, under which a violation ends its operations.
	failsClosed bool
	hasCheated  atomic.Bool

	branch *branch
	// endpoint serves branch.
	endpoint protocol.Endpoint
	// stalledReads, once set, receives each further read, which then gets no answer.
	stalledReads atomic.Pointer[chan struct{}]
}

// newTargetedSession selects the key, gives it a value if isWritten, and creates both clients as its publisher.
func (t *trial) newTargetedSession(ctx context.Context, isWritten bool) (_ *targetedSession, err error) {
	generator := t.options.Generator
	session := &targetedSession{trial: t, key: t.getOwnKey(0)}
	switch t.cheat.Target {
	case scenario.TargetHotKey:
		session.key = generator.GetHotKey(0)
	case scenario.TargetColdKey:
		session.key = generator.GetColdKey(t.number)
	case scenario.TargetRevokedKey:
	}
	if !t.cheat.WithoutReceipts {
		t.namedKeys = []string{session.key}
	}
	if session.honest, err = generator.NewClient(load.ClientOptions{PublisherOf: session.key, ManualAttestation: true}); err != nil {
		return nil, err
	}
	options := load.ClientOptions{
		PublisherOf: session.key, WithoutReceipts: t.cheat.WithoutReceipts,
		ManualAttestation: !t.isVictimScheduled(),
		OnAttestation: func(result client.AttestationResult) {
			if result.Covered {
				session.lastAttestation.Store(&result)
			}
		},
	}
	if t.cheat.Victim == scenario.VictimOnline {
		// Any other cheat could convict the log before this one, and then no client with default options reads.
		session.failsClosed = t.cheat.Kind == scenario.CheatStaleRead && t.options.IsOnlyCheat
		options.FailsClosed = session.failsClosed
		if options.EndpointOverrides, err = session.startFrontEnd(); err != nil {
			return nil, err
		}
	}
	session.victim, err = generator.NewClient(options)
	if err == nil && isWritten {
		_, err = putRandomValue(ctx, session.honest, session.key)
	}
	if err == nil && t.cheat.Victim == scenario.VictimOnline {
		_, err = readRealLog(ctx, session.victim, generator.GetHotKey(1))
	}
	return session, err
}

// isVictimScheduled reports whether the victim attests on the SDK's own schedule.
func (t *trial) isVictimScheduled() bool {
	return t.cheat.Victim == scenario.VictimOnline || (t.cheat.Kind == scenario.CheatStallVictim && !t.cheat.DuringFork)
}

// waitForAttestation returns once an attestation covers the victim's operations on the branch.
func (s *targetedSession) waitForAttestation(ctx context.Context) error {
	if !s.isVictimScheduled() {
		return s.attestAsVictim(ctx, s.victim)
	}
	lastOperation := s.victim.GetLastOperation()
	return retry(ctx, func(int) error {
		result := s.lastAttestation.Load()
		if result == nil || result.SignedAt.Before(s.cheatTime) || result.FirstOperation+result.OperationCount <= lastOperation {
			return errors.New("the victim did not attest on its schedule")
		}
		s.attestationTime, s.epoch = result.SignedAt, max(s.epoch, result.Epoch)
		return nil
	})
}

// expectsRefusalKey marks a context in which a missing confirmation is a definite result.
type expectsRefusalKey struct{}

// repeatOperation repeats an operation that timed out, until it has a definite result or ctx ends.
// A cheat's set-up needs some receipt, and an overloaded or faulty cluster does not give one at every attempt.
func repeatOperation[T any](ctx context.Context, operate func() (T, error)) (result T, err error) {
	retryErr := retry(ctx, func(int) error {
		if result, err = operate(); errors.Is(err, client.ErrUnconfirmed) && ctx.Value(expectsRefusalKey{}) != nil {
			return nil
		}
		if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnknownOutcome) {
			return err
		}
		return nil
	})
	return result, cmp.Or(retryErr, err)
}

func readRealLog(ctx context.Context, reader *load.Client, key string) (client.Item, error) {
	return repeatOperation(ctx, func() (client.Item, error) { return reader.Get(ctx, key) })
}

func putRandomValue(ctx context.Context, writer *load.Client, key string) (client.WriteStatus, error) {
	return repeatOperation(ctx, func() (client.WriteStatus, error) {
		value := protocol.GenerateHash()
		return writer.Put(ctx, key, value[:])
	})
}

// updateKey revokes the key, or replaces its value if it is one of the load's.
func (s *targetedSession) updateKey(ctx context.Context, writer *load.Client) (client.WriteStatus, error) {
	if s.cheat.Target == scenario.TargetRevokedKey {
		return repeatOperation(ctx, func() (client.WriteStatus, error) { return writer.Delete(ctx, s.key) })
	}
	return putRandomValue(ctx, writer, s.key)
}

// startBranch forks the log and serves the branch for the key and otherKeys on a new loopback port.
func (s *targetedSession) startBranch(ctx context.Context, otherKeys ...string) (err error) {
	// A publisher reads its registration before its first write.
	registrationKey, _ := protocol.GetRegistrationKey(s.key)
	if s.branch, err = s.provider.forkLog(ctx, s.recordCheckpoint, append(otherKeys, s.key, registrationKey)...); err != nil {
		return err
	}
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: s.provider.signingKey})
	if err != nil {
		return err
	}
	handleUnconfirmed(server, protocol.RouteRead, protocol.RouteConfirmedRead, func(ctx context.Context, request *protocol.ReadRequest) (wire.Message, error) {
		if stalledReads := s.stalledReads.Load(); stalledReads != nil {
			wait.Notify(*stalledReads)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return s.branch.answerRead(ctx, request)
	})
	handleUnconfirmed(server, protocol.RouteWrite, protocol.RouteConfirmedWrite, s.branch.answerWrite)
	s.endpoint = server.Endpoint()
	s.startServer(server, nil)
	return nil
}

func (s *targetedSession) getVictimPolicy() client.ConfirmationPolicy {
	if s.cheat.Victim == scenario.VictimOnline {
		return cmp.Or(s.cheat.Confirmation, s.options.Generator.GetPolicy())
	}
	return client.ConfirmationBackground
}

// isSDKRejection reports whether err is the victim's SDK keeping the branch's response from the application.
func (s *targetedSession) isSDKRejection(err error) bool {
	mayRefuse := s.failsClosed || s.getVictimPolicy() == client.ConfirmationRequire
	return mayRefuse && (errors.Is(err, client.ErrViolation) || errors.Is(err, client.ErrUnconfirmed))
}

// redirect sends the operations made with the returned context to the branch, and notes the time of the cheat.
func (s *targetedSession) redirect(ctx context.Context) context.Context {
	s.cheatTime, s.victims = time.Now(), []history.ClientID{s.victim.ID}
	s.hasCheated.Store(true)
	ctx = client.WithConfirmation(ctx, s.getVictimPolicy())
	if s.getVictimPolicy() == client.ConfirmationRequire {
		ctx = context.WithValue(ctx, expectsRefusalKey{}, true)
	}
	return client.WithServer(ctx, s.endpoint)
}

// readStaleVersion has the victim read the key from the branch and accept a version below currentVersion,
// unless the aggregators warn it first.
func (s *targetedSession) readStaleVersion(ctx context.Context, currentVersion uint64) error {
	item, err := s.victim.Get(s.redirect(ctx), s.key)
	if err != nil {
		return fmt.Errorf("the victim did not accept the response: %w", err)
	}
	if item.Version >= currentVersion {
		return fmt.Errorf("the victim read version %d of key %q; expected less than %d", item.Version, s.key, currentVersion)
	}
	return nil
}

// newAction returns the action that runs steps and then has both clients attest, the victim first.
func (s *targetedSession) newAction(steps action) action {
	return func(ctx context.Context) error {
		runSteps := steps
		if s.cheat.KillAfter > 0 {
			runSteps = func(ctx context.Context) error { return s.runUntilKilled(ctx, steps) }
		}
		if err := runSteps(ctx); s.isSDKRejection(err) {
			s.result.IsVictimProtected, s.protectedVictims, s.victims = true, s.victims, nil
		} else if err != nil {
			return err
		}
		if s.cheat.KillAfter > 0 {
			return s.attestAsVictim(ctx, s.honest)
		}
		victimErr := s.waitForAttestation(ctx)
		_, err := s.attestUntilCovered(ctx, s.honest)
		return errors.Join(victimErr, err)
	}
}

// runUntilKilled returns KillAfter after the start of steps, from when the victim sends nothing.
func (s *targetedSession) runUntilKilled(ctx context.Context, steps action) error {
	ctx, cancel := context.WithTimeout(ctx, s.cheat.KillAfter)
	defer cancel()
	stepsErr := make(chan error, 1)
	go func() { stepsErr <- steps(ctx) }()
	<-ctx.Done()
	s.victim.Disconnect()
	defer s.victim.RecordKill()
	return <-stepsErr
}
