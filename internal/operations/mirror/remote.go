package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// pageTimeout allows for a value of the largest size at 1 MB/s.
	pageTimeout   = 20 * time.Second
	proofTimeout  = 3 * time.Second
	ledgerTimeout = 30 * time.Second
)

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

	view wait.Value[*LedgerView]

	mutex   sync.Mutex // guards clients
	clients map[protocol.Endpoint]*transport.Client
}

// Connect returns once the validators have answered. endpointOverrides is that of client.yaml.
func Connect(ctx context.Context, genesis *protocol.Genesis, endpointOverrides map[string]string) (_ *Remote, err error) {
	r := &Remote{Genesis: genesis, endpointOverrides: endpointOverrides, clients: map[protocol.Endpoint]*transport.Client{}}
	if r.Ledger, err = rpc.NewClient(genesis, rpc.Options{Dial: r.dial}); err != nil {
		return nil, err
	}
	followCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var follower sync.WaitGroup
	follower.Go(func() { _ = r.Ledger.FollowStates(followCtx, r.applyUpdate) }) // It returns only ctx.Err().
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

// GetFinalState returns the latest final contract state.
func (r *Remote) GetFinalState() *contract.State { return r.view.Load().Final }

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

// NewSource returns the calls to one server or aggregator. Each has a timeout.
func (r *Remote) NewSource(ctx context.Context, endpoint protocol.Endpoint) directory.Source {
	return func(route string, request, response wire.Message) error {
		connection, err := r.dial(endpoint)
		if err != nil {
			return err
		}
		timeout := pageTimeout
		if route == protocol.RouteProof {
			timeout = proofTimeout
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return transport.CallWire(ctx, connection, route, request, response)
	}
}

// ListAggregators returns the aggregators in force.
func ListAggregators(log *contract.LogState) []protocol.Endpoint {
	return slices.Concat(log.Configurations[0].AggregatorGroups...)
}

// isSaved reports whether head, which is no larger than the saved head of log, is a prefix of it.
func (r *Remote) isSaved(ctx context.Context, log *contract.LogState, head protocol.TreeHead) (bool, error) {
	saved := log.Progress.Saved
	if head.Size == saved.Size {
		return head == saved, nil
	}
	var problems error
	for _, holder := range append(ListAggregators(log), log.LatestConfiguration().Servers...) {
		var response protocol.ProofResponse
		var proven protocol.ProvenRanges
		err := r.NewSource(ctx, holder)(protocol.RouteProof, &protocol.ProofRequest{Size: saved.Size, Positions: []uint64{head.Size}}, &response)
		if err == nil {
			proven, err = response.Proof.Verify(saved)
		}
		if err == nil {
			if prefix, found := proven.PrefixHead(head.Size); found {
				return prefix == head, nil
			}
			err = errors.New("proof lacks the requested cut")
		}
		problems = errors.Join(problems, fmt.Errorf("%s: %w", holder.URL, err))
	}
	return false, fmt.Errorf("no node proves size %d under the saved head: %w", head.Size, problems)
}
