package client

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// timedBoundary is a boundary and the time at which it arrived.
type timedBoundary struct {
	session.Boundary
	receivedAt time.Time
}

// startBoundaryFetch shares one request among the clients of a Network.
func (c *Client) startBoundaryFetch(log *auditedLog, query *session.BoundaryQuery) *fetchResult[timedBoundary] {
	return log.boundary.start(query.Timeout/2, func() (timedBoundary, error) {
		answers, err := log.fetchBoundaries(query, &c.affinity)
		if err != nil {
			return timedBoundary{}, err
		}
		median := session.SelectBoundary(&c.network.genesis.Ledger, answers)
		log.resolveConfiguration(c.network.ctx, &c.affinity, query.Log, median.ConfigurationSequence)
		log.mergeStatus(session.LogFacts{Epoch: median.Epoch}, nil)
		return timedBoundary{median, time.Now()}, nil
	})
}

func (c *Client) queryBoundary(log *auditedLog, query *session.BoundaryQuery) {
	answer, err := c.startBoundaryFetch(log, query).wait(c.network.ctx)
	var boundary *session.Boundary
	if err == nil {
		boundary = &answer.Boundary
		boundary.Remaining -= time.Since(answer.receivedAt)
	}
	c.updateSession(func(now time.Duration) { c.session.FinishBoundaryQuery(now, query, boundary) })
}

// fetchBoundaries returns the answers of 2f+1 aggregators, through a relay or else from themselves.
func (l *auditedLog) fetchBoundaries(query *session.BoundaryQuery, affinity *routing.Affinity) ([]protocol.EpochResponse, error) {
	nonce, config := protocol.GenerateHash(), l.newRelayConfig(l.network.ctx, min(session.RelayTimeout, query.Timeout), query.Timeout)
	return relayedCall[[]protocol.EpochResponse]{
		log: l, affinity: affinity, schedule: query.NewRelaySchedule(config), route: protocol.RouteRelayBoundary, request: nonce[:],
		verifyResponse: func(ctx context.Context, encoded []byte) (answers []protocol.EpochResponse, isValid bool) {
			var relayed protocol.RelayedBoundaries
			if wire.Decode(encoded, &relayed) != nil || len(relayed.Boundaries) == 0 {
				return nil, false
			}
			for _, signed := range relayed.Boundaries {
				answers = append(answers, signed.Boundary)
			}
			return answers, l.resolveConfiguration(ctx, affinity, query.Log, answers[0].ConfigurationSequence).AcceptsBoundaries(nonce, &relayed)
		},
		askMembers: func(ctx context.Context) ([]protocol.EpochResponse, error) {
			return l.collectBoundaries(ctx, query, affinity.Seed)
		},
	}.run(l.network.ctx)
}

func (l *auditedLog) collectBoundaries(ctx context.Context, query *session.BoundaryQuery, seed uint32) ([]protocol.EpochResponse, error) {
	group := query.Log.GetCosigners().Group
	members, err := l.network.listMembers(group, seed)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, l.network.roundTrip.ExtendTimeout(query.Timeout))
	defer cancel()
	return routing.Call[protocol.EpochResponse]{
		Nodes: members, NeededCount: group.Quorum(), RoundTrip: &l.network.roundTrip,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (response protocol.EpochResponse, err error) {
			err = aggregator.CallWire(ctx, protocol.RouteEpoch, nil, &response)
			return response, err
		},
	}.Run(ctx)
}
