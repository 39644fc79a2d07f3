package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

// statusTimeout bounds a status check, besides its round trips.
const statusTimeout = 2 * time.Second

// rotatingSeed keeps an order of the validators for a time, because the first datagram to each costs a key exchange.
// It expires so that a faulty or lagging validator does not stay the first. The zero value is ready.
type rotatingSeed struct {
	mutex sync.Mutex
	seed  uint32
	// expiresAt is an uptime.
	expiresAt time.Duration
}

func (s *rotatingSeed) getSeed(now, lifetime time.Duration) uint32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now >= s.expiresAt {
		s.seed, s.expiresAt = rand.Uint32(), now+lifetime
	}
	return s.seed
}

func (n *Network) getValidatorSeed() uint32 {
	return n.validatorSeed.getSeed(routing.ReadUptime(), n.genesis.Ledger.EpochDuration())
}

func (c *Client) queryStatus(isSampled bool) {
	start := c.network.startStatusCheck
	if isSampled {
		start = c.network.startStickyStatusSample
	}
	_, err := start().wait(c.network.ctx)
	c.updateSession(func(now time.Duration) { c.session.FinishStatusQuery(now, err) })
	_ = c.persist() // the next operation repeats a failed commit and reports it
}

// startStatusCheck fails unless more than a third of the validators answer, because faulty ones could all show an old status.
func (n *Network) startStatusCheck() *fetchResult[struct{}] {
	return n.startStatusFetch(&n.statusCheck, n.genesis.GetValidatorWitnessCount(), n.getValidatorSeed())
}

func (n *Network) startStatusSample() *fetchResult[struct{}] {
	return n.startStatusFetch(&n.statusSample, 1, rand.Uint32())
}

// startStickyStatusSample asks the same validator for an epoch. It is for callers that expect no new status.
func (n *Network) startStickyStatusSample() *fetchResult[struct{}] {
	return n.startStatusFetch(&n.stickyStatusSample, 1, n.getValidatorSeed())
}

// startStatusFetch asks validatorCount validators for the final status of the directory's latest log, and adopts the latest that one proves.
func (n *Network) startStatusFetch(fetch *sharedFetch[struct{}], validatorCount int, seed uint32) *fetchResult[struct{}] {
	return fetch.start(refreshIntervalBlocks*n.genesis.Ledger.BlockInterval(), func() (struct{}, error) {
		startedAt := time.Now()
		statuses, err := n.fetchStatuses(validatorCount, seed)
		if len(statuses) > 0 {
			latest, isChecked := slices.MaxFunc(statuses, (*protocol.LogStatus).Compare), len(statuses) >= n.genesis.GetValidatorWitnessCount()
			if _, err := n.adoptStatus(session.NewLogFacts(latest, isChecked), latest.Configurations); err != nil {
				return struct{}{}, err
			}
			if isChecked {
				n.statusValidity.Store(&statusValidity{startedAt, n.genesis.Ledger.EpochDuration() / renewalDivisor})
			}
		}
		if err != nil {
			err = fmt.Errorf("%d validators proved the log's status; expected %d: %w", len(statuses), validatorCount, err)
		}
		return struct{}{}, err
	})
}

func (n *Network) fetchStatuses(validatorCount int, seed uint32) ([]*protocol.LogStatus, error) {
	validators, err := n.getNodes(n.genesis.Validators)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.ctx, n.roundTrip.ExtendTimeout(statusTimeout))
	defer cancel()
	return routing.Call[*protocol.LogStatus]{
		Nodes: routing.OrderNodes(validators, seed), NeededCount: validatorCount, RoundTrip: &n.roundTrip,
		Hold: protocol.MaxConfirmationHold,
		Attempt: func(ctx context.Context, validator *routing.Node) (*protocol.LogStatus, error) {
			var proof protocol.LogStatusProof
			if err := validator.CallWire(ctx, protocol.RouteLogStatus, nil, &proof); err != nil {
				return nil, err
			}
			if err := proof.Verify(n.genesis, n.options.SignatureCache); err != nil {
				return nil, routing.MarkFinal(err)
			}
			return &proof.Status, nil
		},
	}.Run(ctx)
}
