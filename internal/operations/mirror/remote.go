package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const ledgerTimeout = 30 * time.Second

// LedgerView is the contract state at one update. Final has a verified finality proof.
type LedgerView struct {
	TipHeight, FinalHeight uint64
	Tip, Final             *contract.State
}

// Remote follows the ledger and calls the nodes of a directory. It is safe for concurrent use.
type Remote struct {
	Genesis *protocol.Genesis
	Ledger  *rpc.Client

	endpointOverrides map[string]string
	stop              func()
	call              func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error

	view wait.Value[*LedgerView]
	// pauseCount is the number of running calls during which the ledger is not followed.
	pauseCount wait.Value[int]

	mutex   sync.Mutex // guards the fields below
	clients map[protocol.Endpoint]*transport.Client
	// configurations has the results of FetchConfiguration.
	configurations map[uint64]*protocol.LogConfiguration
}

// Connect returns once the validators have answered. endpointOverrides is that of client.yaml.
func Connect(ctx context.Context, genesis *protocol.Genesis, endpointOverrides map[string]string) (_ *Remote, err error) {
	r := &Remote{Genesis: genesis, endpointOverrides: endpointOverrides, clients: map[protocol.Endpoint]*transport.Client{}}
	r.call, r.configurations = r.callNode, map[uint64]*protocol.LogConfiguration{}
	if r.Ledger, err = rpc.NewClient(genesis, rpc.Options{Dial: r.dial}); err != nil {
		return nil, err
	}
	followCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var follower sync.WaitGroup
	ctx, failConnect := context.WithCancelCause(ctx)
	defer failConnect(nil)
	follower.Go(func() {
		failConnect(r.Ledger.FollowStates(followCtx, func(update rpc.Update) {
			r.applyUpdate(update)
			r.waitWhilePaused(followCtx)
		}))
	})
	r.stop = func() { cancel(); follower.Wait() }

	ctx, cancelWait := context.WithTimeoutCause(ctx, ledgerTimeout, fmt.Errorf("the validators did not answer within %s", ledgerTimeout))
	defer cancelWait()
	if _, err := r.WaitUntil(ctx, func(*LedgerView) bool { return true }); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close ends the connections.
func (r *Remote) Close() {
	r.stop()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, connection := range r.clients {
		connection.Close()
	}
}

func (r *Remote) applyUpdate(update rpc.Update) {
	tip, tipErr := contract.DecodeState(update.Tip.State)
	final, finalErr := contract.DecodeState(update.Final.State)
	if tipErr != nil || finalErr != nil {
		return // a state of another format version; Connect times out
	}
	r.view.Store(&LedgerView{update.Tip.Header.Height, update.Final.Header.Height, tip, final})
}

// waitWhilePaused blocks the follower, which then sends no further request to the validators.
func (r *Remote) waitWhilePaused(ctx context.Context) {
	_, _ = r.pauseCount.Until(ctx, func(count int) bool { return count == 0 }) // The follower returns the error of ctx.
}

// PauseLedgerDuringListings stops following the ledger while a page of records is downloaded, because on a slow link the
// validators' responses would take the bandwidth that a listing needs. It suits a caller that needs only the listing. Call it first.
func (r *Remote) PauseLedgerDuringListings() {
	call := r.call
	r.call = func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
		if route == protocol.RouteRecords || route == protocol.RouteRecordsAt {
			r.pauseCount.Update(func(count *int) { *count++ })
			defer r.pauseCount.Update(func(count *int) { *count-- })
		}
		return call(ctx, endpoint, route, request, response)
	}
}

// GetFinalState returns the latest final contract state.
func (r *Remote) GetFinalState() *contract.State { return r.view.Load().Final }

// GetFinalEpoch returns the epoch of the latest final block.
func (r *Remote) GetFinalEpoch() uint64 { return r.Genesis.Ledger.EpochAt(r.view.Load().FinalHeight) }

// WaitUntil calls isDone with the current view and with later ones, and returns the first that it accepts.
func (r *Remote) WaitUntil(ctx context.Context, isDone func(*LedgerView) bool) (*LedgerView, error) {
	return r.view.Until(ctx, func(view *LedgerView) bool { return view != nil && isDone(view) })
}

func (r *Remote) dial(endpoint protocol.Endpoint) (*transport.Client, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.clients[endpoint] == nil {
		connection, err := transport.NewClient(endpoint.Override(r.endpointOverrides), transport.ClientOptions{})
		if err != nil {
			return nil, err
		}
		r.clients[endpoint] = connection
	}
	return r.clients[endpoint], nil
}

// NewNetwork returns the calls to the nodes that hold the values of the log with the given ID:
// its servers and the aggregators of group 0, including the replaced ones until their handover is complete.
func (r *Remote) NewNetwork(id protocol.Hash, logger *slog.Logger) *follow.Network {
	return &follow.Network{Call: r.call, Logger: logger, ListSources: func() (servers, peers []protocol.Endpoint) {
		if log := r.GetFinalState().FindLog(id); log != nil {
			return log.LatestConfiguration().Servers, ListAggregators(r.listKnownConfigurations(log))
		}
		return nil, nil
	}}
}

// NewSource returns the calls to one server or aggregator. Each has a timeout.
func (r *Remote) NewSource(ctx context.Context, endpoint protocol.Endpoint) follow.Source {
	return (&follow.Network{Call: r.call}).NewSource(ctx, endpoint)
}

// FetchPath returns the response of a node to a GET request.
func (r *Remote) FetchPath(ctx context.Context, endpoint protocol.Endpoint, path string) ([]byte, error) {
	return transport.Get(ctx, endpoint.Override(r.endpointOverrides), path)
}

func (r *Remote) callNode(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	connection, err := r.dial(endpoint)
	if err == nil {
		err = transport.CallWire(ctx, connection, route, request, response)
	}
	if err != nil && ctx.Err() == nil && !errors.As(err, new(*protocol.Error)) { // such as a proxy's page with status 200
		return protocol.Errorf(protocol.CodeUnavailable, "call %s%s: %v", endpoint.URL, route, err)
	}
	return err
}

// FetchSize returns the largest size that a server of log has signed, or 0 if none answers.
func (r *Remote) FetchSize(ctx context.Context, log *contract.LogState) uint64 {
	servers, identity := log.LatestConfiguration().Servers, protocol.NewLog(log.Descriptor(), nil)
	sizes := make([]uint64, len(servers))
	var calls sync.WaitGroup
	for index, server := range servers {
		calls.Go(func() {
			var response protocol.ProofResponse
			if r.NewSource(ctx, server)(protocol.RouteProof, &protocol.ProofRequest{}, &response) == nil && identity.VerifyCheckpoint(response.Checkpoint) == nil {
				sizes[index] = response.Checkpoint.Size
			}
		})
	}
	calls.Wait()
	return slices.Max(sizes)
}
