package client

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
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

// fetchBoundaries returns the answers of 2f+1 aggregators, through the provider or else from themselves.
func (l *auditedLog) fetchBoundaries(query *session.BoundaryQuery, affinity *routing.Affinity) (answers []protocol.EpochResponse, err error) {
	cosigners, nonce := query.Log.GetCosigners(), protocol.GenerateHash()
	var relayed protocol.RelayedBoundaries
	err = l.callRelay(l.network.ctx, min(session.RelayTimeout, query.Timeout), affinity, protocol.RouteRelayBoundary, nonce[:], &relayed)
	isRelayed := err == nil && len(relayed.Boundaries) > 0 &&
		l.resolveConfiguration(l.network.ctx, affinity, query.Log, relayed.Boundaries[0].Boundary.ConfigurationSequence).AcceptsBoundaries(nonce, &relayed)
	if !isRelayed {
		relayed = protocol.RelayedBoundaries{}
		err = l.network.callAggregatorRelay(l.network.ctx, min(session.RelayTimeout, query.Timeout), cosigners.Group, affinity.Seed, protocol.RouteRelayBoundary, nonce[:], &relayed)
		isRelayed = err == nil && query.Log.AcceptsBoundaries(nonce, &relayed)
	}
	if isRelayed {
		for _, signed := range relayed.Boundaries {
			answers = append(answers, signed.Boundary)
		}
		return answers, nil
	}
	members, err := l.network.getNodes(cosigners.Group)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(l.network.ctx, l.network.roundTrip.ExtendTimeout(query.Timeout))
	defer cancel()
	return routing.Call[protocol.EpochResponse]{
		Nodes: routing.OrderNodes(members, affinity.Seed), NeededCount: cosigners.Group.Quorum(), RoundTrip: &l.network.roundTrip,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (response protocol.EpochResponse, err error) {
			err = aggregator.CallWire(ctx, protocol.RouteEpoch, nil, &response)
			return response, err
		},
	}.Run(ctx)
}
