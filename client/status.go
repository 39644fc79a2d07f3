package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/routing"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// statusTimeout bounds a status check, besides its round trips.
const statusTimeout = 2 * time.Second

func (c *Client) queryStatus(isSampled bool) {
	start := c.network.startStatusCheck
	if isSampled {
		start = c.network.startStatusSample
	}
	_, err := start().wait(c.network.ctx)
	c.updateSession(func(now time.Duration) { c.session.FinishStatusQuery(now, err) })
	_ = c.persist() // the next operation repeats a failed commit and reports it
}

// startStatusCheck fails unless more than a third of the validators answer, because faulty ones could all show an old status.
func (n *Network) startStatusCheck() *fetchResult[struct{}] {
	return n.startStatusFetch(&n.statusCheck, n.genesis.GetValidatorWitnessCount())
}

func (n *Network) startStatusSample() *fetchResult[struct{}] {
	return n.startStatusFetch(&n.statusSample, 1)
}

// startStatusFetch asks validatorCount validators for the final status of the directory's latest log, and adopts the latest that one proves.
func (n *Network) startStatusFetch(fetch *sharedFetch[struct{}], validatorCount int) *fetchResult[struct{}] {
	return fetch.start(refreshIntervalBlocks*n.genesis.Ledger.BlockInterval(), func() (struct{}, error) {
		statuses, err := n.fetchStatuses(validatorCount)
		if len(statuses) > 0 {
			latest, isChecked := slices.MaxFunc(statuses, (*protocol.LogStatus).Compare), len(statuses) >= n.genesis.GetValidatorWitnessCount()
			if _, err := n.adoptStatus(session.NewLogFacts(latest, isChecked), latest.Configurations); err != nil {
				return struct{}{}, err
			}
		}
		if err != nil {
			err = fmt.Errorf("%d validators proved the log's status; expected %d: %w", len(statuses), validatorCount, err)
		}
		return struct{}{}, err
	})
}

func (n *Network) fetchStatuses(validatorCount int) ([]*protocol.LogStatus, error) {
	validators, err := n.getNodes(n.genesis.Validators)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(n.ctx, n.roundTrip.ExtendTimeout(statusTimeout))
	defer cancel()
	return routing.Call[*protocol.LogStatus]{
		Nodes: routing.OrderNodes(validators, rand.Uint32()), NeededCount: validatorCount, RoundTrip: &n.roundTrip,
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
