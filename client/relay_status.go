package client

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

// resolveConfiguration returns known if it has the configuration with sequence. Otherwise it asks the provider for a
// status proof and returns the log's latest status, so that a new configuration sends no client to the other nodes.
// That proof needs no validator, so it also serves in an outage of the ledger. A large change needs a status check.
func (l *auditedLog) resolveConfiguration(ctx context.Context, affinity *routing.Affinity, known *session.LogStatus, sequence uint64) *session.LogStatus {
	if sequence <= known.GetSequence() {
		return known
	}
	if n := l.network; sequence > l.status.Load().GetSequence() {
		// After a failure, the caller's next steps check the status.
		_, _ = l.relayedStatus.start(n.genesis.Ledger.BlockInterval(), func() (_ struct{}, err error) {
			var proof protocol.LogStatusProof
			if err = l.callRelay(n.ctx, session.RelayTimeout, affinity, protocol.RouteLogStatus, nil, &proof); err == nil {
				err = proof.Verify(n.genesis, n.options.SignatureCache)
			}
			if err != nil {
				return struct{}{}, err
			}
			if facts, isAccepted := l.status.Load().AcceptRelayed(&proof.Status); isAccepted {
				_, err = n.adoptStatus(facts, proof.Status.Configurations)
			} else if proof.Status.LatestConfiguration().Sequence > n.current.Load().status.Load().GetSequence() {
				n.status.discardResult() // It is proven to be outdated.
				checkCtx, cancel := context.WithTimeout(n.ctx, session.RelayTimeout)
				defer cancel()
				err = n.status.start().wait(checkCtx)
			}
			return struct{}{}, err
		}).wait(ctx)
	}
	return l.status.Load()
}
