package aggregator

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// probeKeys holds keys of the directory from one random page of its records.
type probeKeys struct {
	mutex sync.Mutex
	keys  []string
}

// takeProbeKey returns a random key of the directory, so that a server can refuse probes only by refusing new clients.
func (a *aggregator) takeProbeKey() string {
	// More keys of one page would let the server predict the next.
	const keysPerPage = 16
	a.probeKeys.mutex.Lock()
	defer a.probeKeys.mutex.Unlock()
	keys := a.probeKeys.keys
	for _, after := range []protocol.Hash{protocol.GenerateHash(), {}} {
		if len(keys) > 0 {
			break
		}
		page, err := a.log.AnswerRecords(&protocol.RecordsRequest{After: after})
		for err == nil && len(keys) < min(keysPerPage, (len(page.Records)+keysPerPage-1)/keysPerPage) {
			keys = append(keys, page.Records[rand.IntN(len(page.Records))].Write.Key)
		}
	}
	if len(keys) == 0 {
		return protocol.RegistrationPrefix + a.identity.Directory
	}
	a.probeKeys.keys = keys[1:]
	return keys[0]
}

// probeServer sends a read derived from view to a random server, on either route that clients use.
func (a *aggregator) probeServer(ctx context.Context, view protocol.Checkpoint) error {
	ledger := a.ledgerView.Load()
	if ledger == nil {
		return errNoLedger
	}
	probe, servers := audit.NewProbe(view, protocol.GenerateHash(), a.takeProbeKey()), ledger.listServers()
	var response protocol.ReadResponse
	route, answer := protocol.RouteRead, wire.Message(&response)
	if rand.IntN(2) == 0 {
		route, answer = protocol.RouteConfirmedRead, &protocol.ConfirmedResponse{Receipt: &response}
	}
	if err := a.callNode(ctx, servers[rand.IntN(len(servers))], route, &probe.Request, answer); err != nil {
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
		source := sources[rand.IntN(len(sources))]
		a.startCall(callClass{protocol.RouteProof, source.URL}, func(ctx context.Context) error {
			var response protocol.ProofResponse
			query := &protocol.ProofRequest{Size: request.Checkpoint.Size, Positions: request.Positions}
			if err := a.callNode(ctx, source, protocol.RouteProof, query, &response); err != nil {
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

// callServers runs call in the background for every server, so that no single node's fault causes an omission.
func (a *aggregator) callServers(route string, call func(context.Context, protocol.Endpoint) error) {
	for _, server := range a.ledgerView.Load().listServers() {
		a.startCall(callClass{route, server.URL}, func(ctx context.Context) error { return call(ctx, server) })
	}
}

func (a *aggregator) offerCosignatures(cosignatures []protocol.Cosignature) {
	a.callServers(api.RouteOffer, func(ctx context.Context, server protocol.Endpoint) error {
		return a.callNode(ctx, server, api.RouteOffer, &api.Offer{Cosignatures: cosignatures}, emptyMessage)
	})
}

func (a *aggregator) requestConfirmation(view *protocol.TreeHead) {
	a.callServers(protocol.RouteConfirmation, func(ctx context.Context, server protocol.Endpoint) error {
		var detached protocol.DetachedConfirmation
		if err := a.callNode(ctx, server, protocol.RouteConfirmation, view, &detached); err != nil {
			return err
		}
		a.step(func(core *audit.Core) { core.AddConfirmation(&detached.Confirmation) })
		return nil
	})
}

func (a *aggregator) requestCommitment() {
	a.callServers(protocol.RouteCommitment, func(ctx context.Context, server protocol.Endpoint) error {
		commitment, err := a.fetchCommitment(ctx, server)
		if err != nil {
			return err
		}
		a.step(func(core *audit.Core) { core.AddCommitment(commitment) })
		return nil
	})
}

// fetchCommitment shows the ledger's epoch to a server that lacks it.
func (a *aggregator) fetchCommitment(ctx context.Context, server protocol.Endpoint) (*protocol.Commitment, error) {
	view, genesis := a.ledgerView.Load(), a.node.Genesis
	request := a.identity.SignCommitmentRequest(genesis.ID(), genesis.Ledger.EpochAt(view.tipHeader.Height), a.node.Key)
	if view.provenFinal != nil {
		request.Final = &view.provenFinal.Proof
	}
	commitment := new(protocol.Commitment)
	return commitment, a.callNode(ctx, server, protocol.RouteCommitment, &request, commitment)
}
