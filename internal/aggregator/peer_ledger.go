package aggregator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteFinalState gives a peer that starts during a ledger outage this node's latest final block.
const RouteFinalState = "/v4/aggregator/final-state" // peerRequest without a payload, api.FinalState

// peerStateInterval is how long a starting node waits for the validators before it asks its peers, and the period of those requests.
const peerStateInterval = time.Second

// serverStateInterval is the same for the servers. It is longer, because a running peer also has the clients' views.
const serverStateInterval = 2 * peerStateInterval

// handleFinalState answers from memory only. After a restart of all aggregators,
// nothing but the ledger or a running server can show that their disks are not from a backup.
func (a *aggregator) handleFinalState(_ context.Context, request *peerRequest) (wire.Message, error) {
	if err := a.openPeerRequest(RouteFinalState, request, new(wire.Empty)); err != nil {
		return nil, err
	}
	if state := a.ledgerView.Load().provenFinal; state != nil {
		return state, nil
	}
	return nil, errNoLedger
}

// startPeerStatePolls gives the final states of the peers and the servers to the ledger's follower, until stop returns.
func (a *aggregator) startPeerStatePolls() (stop func()) {
	ctx, cancel := context.WithCancel(a.ctx)
	var polls sync.WaitGroup
	logRelayedState := sync.OnceFunc(func() {
		a.node.Logger.Warn("the validators do not answer, so the ledger's final state comes from another node")
	})
	stored, isPolled := a.configurations.ListConfigurations(), map[protocol.PublicKey]bool{a.node.Key.Public(): true}
	startPolls := func(sources []protocol.Endpoint, interval time.Duration, fetchState func(context.Context, protocol.Endpoint, []protocol.LogConfiguration) *api.FinalState) {
		for _, source := range sources {
			if isPolled[source.PublicKey] {
				continue
			}
			isPolled[source.PublicKey] = true
			polls.Go(func() {
				for wait.Sleep(ctx, interval) == nil {
					if final := fetchState(ctx, source, stored); final != nil && a.ledger.AddFinalState(final) == nil {
						logRelayedState()
					}
				}
			})
		}
	}
	for _, configuration := range slices.Backward(stored) {
		startPolls(slices.Concat(configuration.AggregatorGroups...), peerStateInterval, a.fetchPeerState)
		startPolls(configuration.Servers, serverStateInterval, a.fetchServerState)
	}
	return func() { cancel(); polls.Wait() }
}

// fetchPeerState returns the verified final block of peer, or nil. It adopts the views of peer
// first, because the restarted nodes could otherwise complete their recovery among themselves.
func (a *aggregator) fetchPeerState(ctx context.Context, peer protocol.Endpoint, stored []protocol.LogConfiguration) *api.FinalState {
	var final api.FinalState
	var summary audit.Summary
	if a.callPeer(ctx, peer, RouteFinalState, emptyMessage, &final) != nil || !a.isUsableState(&final, stored) {
		return nil
	}
	if a.status.Load().IsRecovered {
		return &final
	}
	if a.callPeer(ctx, peer, RouteSummary, codeFlag(new(true)), &summary) != nil {
		return nil
	}
	a.receiveSummary(peer.PublicKey, &summary)
	return &final
}

// fetchServerState is fetchPeerState for a server, which is asked only until this node has recovered.
func (a *aggregator) fetchServerState(ctx context.Context, server protocol.Endpoint, stored []protocol.LogConfiguration) *api.FinalState {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var state api.ServerState
	if a.status.Load().IsRecovered || a.callNode(ctx, server, protocol.RouteServerState, emptyMessage, &state) != nil {
		return nil
	}
	if !a.isUsableState(&state.Final, stored) || a.identity.VerifyCheckpoint(state.Checkpoint) != nil || !a.step(func(core *audit.Core) { core.AdoptView(state.Checkpoint) }) {
		return nil
	}
	return &state.Final
}

// isUsableState reports whether final is proven, and the configuration of its open epoch is no older than the first of stored.
func (a *aggregator) isUsableState(final *api.FinalState, stored []protocol.LogConfiguration) bool {
	if final.Verify(a.node.Genesis, a.cache) != nil {
		return false
	}
	log, err := a.decodeLogState(&rpc.BlockState{Header: final.Proof.Header, State: final.State})
	return err == nil && log != nil && log.ConfigurationAt(log.OpenEpoch).Sequence >= stored[0].Sequence
}
