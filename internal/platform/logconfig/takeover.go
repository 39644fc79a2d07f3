package logconfig

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// A node without a new final block for stallBlocks block intervals asks one other node in each takeoverPollInterval.
	stallBlocks          = 2
	takeoverPollInterval = 100 * time.Millisecond
	takeoverTimeout      = 10 * time.Second
	maxRequestBytes      = 32
)

// Takeovers exchanges the proof of a change of configuration or of owner policy with the log's other nodes, so that one node that reaches the validators suffices.
// It is safe for concurrent use.
type Takeovers struct {
	// GetStoredPolicySequence, unless it is nil, gives the policy that is known before the first final block. Set it before Run.
	GetStoredPolicySequence func() uint64

	self   *node.Node
	ledger *rpc.Client
	latest atomic.Pointer[finalView]
}

// finalView is immutable.
type finalView struct {
	// configurations starts with the active one.
	configurations []protocol.LogConfiguration
	// final is nil until this process has seen a final block, so a node that is restored from a backup vouches for nothing.
	final       *ledgerapi.FinalState
	arrivalTime time.Time
	// policySequence is that of the owner policy in final.
	policySequence uint64
}

// NewTakeovers serves api.RouteTakeover on the public port of self. stored is the result of Cache.ListConfigurations.
func NewTakeovers(self *node.Node, ledger *rpc.Client, stored []protocol.LogConfiguration) *Takeovers {
	t := &Takeovers{self: self, ledger: ledger}
	t.latest.Store(&finalView{configurations: stored, arrivalTime: time.Now()})
	self.PublicServer.Handle(api.RouteTakeover, maxRequestBytes, inbound.BlockingWire(t.answerRequest))
	return t
}

// SetFinalState takes the node's final block, which is nil at height 0, the result of ListActiveConfigurations for it, and its owner policy.
func (t *Takeovers) SetFinalState(final *ledgerapi.FinalState, configurations []protocol.LogConfiguration, policy *protocol.OwnerPolicy) {
	if known := t.latest.Load().final; final != nil && (known == nil || final.Proof.Header.Height > known.Proof.Header.Height) {
		t.latest.Store(&finalView{configurations, final, time.Now(), policy.Sequence})
	}
}

func (t *Takeovers) answerRequest(_ context.Context, request *api.TakeoverRequest) (wire.Message, error) {
	if view := t.latest.Load(); view.configurations[0].Sequence > request.Sequence || view.policySequence > request.PolicySequence {
		return &api.TakeoverResponse{Final: view.final}, nil
	}
	return new(api.TakeoverResponse), nil
}

// Run gives each proof that another node has to the ledger's follower, until ctx ends. It returns nil.
func (t *Takeovers) Run(ctx context.Context) error {
	var calls sync.WaitGroup
	var pendingSources sync.Map
	defer calls.Wait()
	for index := rand.IntN(1 << 16); wait.Sleep(ctx, takeoverPollInterval) == nil; index++ {
		view := t.latest.Load()
		if time.Since(view.arrivalTime) < stallBlocks*t.self.Genesis.Ledger.BlockInterval() {
			continue
		}
		var sources []protocol.Endpoint
		for _, configuration := range view.configurations {
			sources = slices.Concat(sources, configuration.Servers, configuration.AggregatorGroups[0])
		}
		source := sources[index%len(sources)]
		if _, isPending := pendingSources.LoadOrStore(source, true); isPending || source.PublicKey == t.self.Key.Public() {
			continue
		}
		calls.Go(func() {
			defer pendingSources.Delete(source)
			if err := t.fetchProof(ctx, source, t.newRequest(view)); err != nil {
				t.self.Logger.Debug("a node did not answer the query for a takeover", "url", source.URL, "error", err)
			}
		})
	}
	return nil
}

// newRequest asks for a policy only if the node knows which one it has. A block that changes nothing must not end its wait for the ledger.
func (t *Takeovers) newRequest(view *finalView) *api.TakeoverRequest {
	request := &api.TakeoverRequest{Sequence: view.configurations[0].Sequence, PolicySequence: math.MaxUint64}
	if view.final != nil {
		request.PolicySequence = view.policySequence
	} else if t.GetStoredPolicySequence != nil {
		request.PolicySequence = t.GetStoredPolicySequence()
	}
	return request
}

func (t *Takeovers) fetchProof(ctx context.Context, source protocol.Endpoint, request *api.TakeoverRequest) error {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
	defer cancel()
	client, err := t.self.Dial(source)
	if err != nil {
		return err
	}
	var response api.TakeoverResponse
	if err := transport.CallWire(ctx, client, api.RouteTakeover, request, &response); err != nil || response.Final == nil {
		return err
	}
	return t.ledger.AddFinalState(response.Final)
}
