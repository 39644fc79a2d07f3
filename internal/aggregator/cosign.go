package aggregator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxCosignWaiters bounds the held requests. Anonymous callers get a quarter. A further request is answered at once.
const maxCosignWaiters = 4096

// cosigningState is the core's state after a step. It is immutable.
type cosigningState struct {
	// membership is nil exactly if err is set.
	membership  *audit.Membership
	err         error
	cosignature *protocol.Cosignature
	// lastCosignature differs from cosignature only during a suspension.
	lastCosignature *protocol.Cosignature
	suspension      audit.Suspension
	evidence        *protocol.Evidence
	deletions       []protocol.Write
}

func readCosigningState(core *audit.Core) *cosigningState {
	state := new(cosigningState)
	state.cosignature, state.suspension = core.Cosign()
	state.membership, state.err = core.GetMembership()
	state.evidence, state.lastCosignature, state.deletions = core.GetEvidence(), core.GetLastCosignature(), core.ListForcedDeletions()
	return state
}

func (s *cosigningState) getCosignedSize() uint64 {
	if s.cosignature == nil {
		return 0
	}
	return s.cosignature.Head.Size
}

// cosignWaiter is a held CosignRequest.
type cosignWaiter struct {
	call         responder
	minimumSize  uint64
	arrivalTime  time.Time
	hasPage      bool
	withEvidence bool
}

type cosignWaiters struct {
	mutex   sync.Mutex
	waiters []cosignWaiter
}

// runCosigning takes a step whenever the log has grown.
func (a *aggregator) runCosigning() error {
	for {
		_, replayed := a.log.size.Watch()
		a.step(func(*audit.Core) {})
		select {
		case <-a.ctx.Done():
			return nil
		case <-replayed:
		}
	}
}

// publishCosigningState is called once the step that produced state is durable.
func (a *aggregator) publishCosigningState(state *cosigningState) {
	if previous := a.cosigning.Swap(state); previous.suspension != state.suspension {
		a.node.Logger.Info("cosigning changed", "is_cosigning", state.suspension == "", "suspension", state.suspension)
	}
	held, now := &a.cosignWaiters, time.Now()
	held.mutex.Lock()
	defer held.mutex.Unlock()
	held.waiters = slices.DeleteFunc(held.waiters, func(waiter cosignWaiter) bool {
		isDone := a.canAnswer(&waiter, state) || now.Sub(waiter.arrivalTime) >= protocol.MaxConfirmationHold-tickInterval
		if isDone {
			a.answerWaiter(&waiter, state)
		}
		return isDone
	})
}

// canAnswer waits for the replay during a suspension too, because the server resends what is not replayed.
func (a *aggregator) canAnswer(waiter *cosignWaiter, state *cosigningState) bool {
	return state.getCosignedSize() >= waiter.minimumSize || (state.suspension != "" && a.log.Size() >= waiter.minimumSize)
}

func (a *aggregator) answerWaiter(waiter *cosignWaiter, state *cosigningState) {
	response := api.CosignResponse{ReplayedSize: a.log.Size(), Cosignature: state.lastCosignature, Checkpoint: a.log.Store.GetStatus().Checkpoint, Deletions: state.deletions}
	if waiter.withEvidence {
		response.Evidence = state.evidence
	}
	waiter.call.Respond(wire.Encode(&response))
	if waiter.hasPage && state.suspension == "" {
		a.metrics.cosignDuration.Observe(time.Since(waiter.arrivalTime).Seconds())
	}
}

// isServerKey keeps the pages of a faulty aggregator or validator from displacing those of the servers.
func (a *aggregator) isServerKey(key protocol.PublicKey) bool {
	view := a.ledgerView.Load()
	return view != nil && !key.IsZero() && slices.ContainsFunc(view.final.Configurations, func(configuration protocol.LogConfiguration) bool {
		return slices.ContainsFunc(configuration.Servers, func(server protocol.Endpoint) bool { return server.PublicKey == key })
	})
}

func (a *aggregator) handleCosign(call *inbound.Call) {
	var request api.CosignRequest
	if err := wire.DecodeShared(call.Request, &request); err != nil {
		call.Fail(protocol.Errorf(protocol.CodeInvalid, "%v", err))
		return
	}
	if a.log.isDiskFull.Load() {
		request.Page = nil
	}
	waiter, limit := cosignWaiter{call, request.MinimumSize, time.Now(), request.Page != nil && len(request.Page.Entries) > 0, request.WithEvidence}, maxCosignWaiters/4
	if call.IsFromRegisteredNode() {
		limit = maxCosignWaiters
	}
	switch isServer := a.isServerKey(call.GetRegisteredKey()); {
	case request.Page != nil && isServer:
		a.pushPage(request.Start, request.Page)
	case request.Page != nil: // Without TLS, or behind a proxy that terminates it, the server is anonymous too.
		a.log.follower.PushAnonymous(request.Start, request.Page)
	case request.MinimumSize == 0 && isServer:
		a.log.follower.ExpectPush()
	}
	held := &a.cosignWaiters
	held.mutex.Lock()
	defer held.mutex.Unlock()
	if state := a.cosigning.Load(); a.canAnswer(&waiter, state) || len(held.waiters) >= limit {
		a.answerWaiter(&waiter, state)
	} else {
		held.waiters = append(held.waiters, waiter)
	}
}

func (a *aggregator) handleRetire(_ context.Context, retirement *protocol.Transaction) (_ wire.Message, err error) {
	sealed := wire.Encode(retirement)
	if _, err := protocol.OpenTransaction(sealed, a.ledgerID, a.identity.Cache); err != nil { // This keeps the signature check out of the core.
		return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	var response *protocol.RetireResponse
	if !a.step(func(core *audit.Core) { response, err = core.Retire(sealed) }) {
		return nil, errStopped
	} else if err != nil {
		return nil, err
	}
	return response, nil
}
