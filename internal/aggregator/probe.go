package aggregator

import (
	"context"
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
)

// probeServer sends a read derived from view to a random server.
func (a *aggregator) probeServer(ctx context.Context, view protocol.Checkpoint) error {
	ledger := a.ledgerView.Load()
	if ledger == nil {
		return errNoLedger
	}
	key := protocol.RegistrationPrefix + a.identity.Directory
	if recent := a.log.recentKey.Load(); recent != nil {
		key = *recent
	}
	probe, servers := audit.NewProbe(view, protocol.GenerateHash(), key), ledger.listServers()
	var response protocol.ReadResponse
	if err := a.callNode(ctx, servers[rand.IntN(len(servers))], protocol.RouteRead, &probe.Request, &response); err != nil {
		return err
	}
	a.step(func(core *audit.Core) { core.AddProbeAnswer(probe, &response) })
	return nil
}

// requestProof asks one random server and one random peer. The core repeats a request that stays unanswered.
func (a *aggregator) requestProof(request audit.ProofRequest) {
	ledger := a.ledgerView.Load()
	if ledger == nil {
		return
	}
	for _, sources := range [][]protocol.Endpoint{ledger.listServers(), ledger.peers} {
		if len(sources) == 0 {
			continue
		}
		a.startCall(func(ctx context.Context) error {
			var response protocol.ProofResponse
			query := &protocol.ProofRequest{Size: request.Checkpoint.Size, Positions: request.Positions}
			if err := a.callNode(ctx, sources[rand.IntN(len(sources))], protocol.RouteProof, query, &response); err != nil {
				return err
			}
			if request.Checkpoint.Size > 0 {
				response.Checkpoint = request.Checkpoint
			}
			a.step(func(core *audit.Core) { core.AddProof(response.Checkpoint, &response.Proof) })
			return nil
		})
	}
}

// requestCommitment asks every server, so that no single node's fault makes the commitment missing.
func (a *aggregator) requestCommitment() {
	for _, server := range a.ledgerView.Load().listServers() {
		a.startCall(func(ctx context.Context) error {
			var commitment protocol.Commitment
			if err := a.callNode(ctx, server, protocol.RouteCommitment, emptyMessage, &commitment); err != nil {
				return err
			}
			a.step(func(core *audit.Core) { core.AddCommitment(&commitment) })
			return nil
		})
	}
}
