package mockprovider

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// faultyMember is the aggregator whose key the provider has.
const faultyMember = 0

var (
	faultyKey      = protocoltest.NewKey("aggregator0")
	honestMembers  = []int{1, 2, 3}
	errUnavailable = protocol.Errorf(protocol.CodeUnavailable, "the mock refuses the request")
)

// provider keeps one valid log until a test replaces a function field. Those run with the mutex held.
type provider struct {
	sync.Mutex
	cluster *cluster
	public  *branch
	// lastCosignatures has the latest cosignature of each honest member, on any branch.
	lastCosignatures map[int]protocol.Cosignature

	// selectBranch returns the branch that answers an operation on key, or nil to refuse it.
	selectBranch func(key string) *branch
	// selectMembers returns the honest members to which served is streamed.
	selectMembers    func(served *branch) []int
	editRead         func(served *branch, response *protocol.ReadResponse)
	editConfirmation func(served *branch, confirmation *protocol.Confirmation)
	// operationDelay holds each read and write, which inflates the client's estimate of the round trip.
	operationDelay time.Duration
	// boundaryDelay and acknowledgmentDelay hold the relayed answers. Without the first, the provider relays no boundary.
	boundaryDelay, acknowledgmentDelay time.Duration
	// buildPage returns a page, or nil to call it pruned, and the delay of a fetched one.
	buildPage func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration)
}

func newProvider(c *cluster) *provider {
	p := &provider{
		cluster: c, public: newBranch(), lastCosignatures: map[int]protocol.Cosignature{},
		editRead: func(*branch, *protocol.ReadResponse) {}, editConfirmation: func(*branch, *protocol.Confirmation) {},
		buildPage: func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) {
			return served.buildPage(request.Start, served.size, request.WithValues), 0
		},
	}
	p.selectBranch = func(string) *branch { return p.public }
	p.selectMembers = func(served *branch) []int {
		if served == p.public {
			return honestMembers
		}
		return nil
	}
	return p
}

func (p *provider) runLocked(edit func()) {
	p.Lock()
	defer p.Unlock()
	edit()
}

func handleRoute[T any, P wire.Pointer[T]](listener *inbound.Server, route string, handle func(context.Context, P) (wire.Message, error)) {
	listener.Handle(route, protocol.MaxMessageBytes, inbound.BlockingWire(handle))
}

// handleOperation serves answer on plainRoute, and with a confirmation on confirmedRoute.
func handleOperation[T any, P wire.Pointer[T]](p *provider, listener *inbound.Server, plainRoute, confirmedRoute string, getKey func(P) string, answer func(*branch, P) wire.Message) {
	for _, route := range []string{plainRoute, confirmedRoute} {
		handleRoute(listener, route, func(ctx context.Context, request P) (wire.Message, error) {
			p.Lock()
			served := p.selectBranch(getKey(request))
			if served == nil {
				p.Unlock()
				return nil, errUnavailable
			}
			receipt := answer(served, request)
			size, delay := served.size, p.operationDelay
			p.Unlock()
			time.Sleep(delay)
			if route == plainRoute {
				return receipt, nil
			}
			return &protocol.ConfirmedResponse{Receipt: receipt, Confirmation: p.collectConfirmation(ctx, served, size)}, nil
		})
	}
}

func (p *provider) registerRoutes(listener *inbound.Server) {
	handleOperation(p, listener, protocol.RouteRead, protocol.RouteConfirmedRead,
		func(request *protocol.ReadRequest) string { return request.Queries[len(request.Queries)-1].Key },
		func(served *branch, request *protocol.ReadRequest) wire.Message {
			response := served.answerRead(request)
			p.editRead(served, response)
			return response
		})
	handleOperation(p, listener, protocol.RouteWrite, protocol.RouteConfirmedWrite,
		func(request *protocol.WriteRequest) string { return request.Writes[0].Write.Key },
		func(served *branch, request *protocol.WriteRequest) wire.Message { return served.answerWrite(request) })
	handleRoute(listener, protocol.RouteEntries, func(ctx context.Context, request *api.PageRequest) (wire.Message, error) {
		p.Lock()
		page, delay := p.buildPage(p.public, &request.EntriesRequest)
		p.Unlock()
		if page == nil {
			return nil, protocol.Errorf(protocol.CodePruned, "entry %d is pruned", request.Start)
		}
		if len(page.Entries) == 0 {
			delay = max(delay, 20*time.Millisecond)
		}
		return page, wait.Sleep(ctx, delay)
	})
	handleRoute(listener, protocol.RouteRelayAttest, p.forgeAcknowledgments)
	handleRoute(listener, protocol.RouteRelayBoundary, p.relayBoundary)
	handleRoute(listener, protocol.RouteRelayStatus, p.forgeStatus)
	handleRoute(listener, protocol.RouteCommitment, func(context.Context, *protocol.CommitmentRequest) (wire.Message, error) {
		p.Lock()
		defer p.Unlock()
		return new(p.signCommitment(p.cluster.getEpoch(), p.public.size)), nil
	})
}

func (p *provider) signCommitment(epoch, size uint64) protocol.Commitment {
	return p.public.state.SignCommitment(p.cluster.cosigners.Ledger, epoch, p.public.signCheckpoint(size), serverKey)
}

// streamBranch sends served to member, and returns its cosignature on at least size entries, or nil.
func (p *provider) streamBranch(ctx context.Context, member int, served *branch, size uint64) *protocol.Cosignature {
	var response api.CosignResponse
	connection := p.cluster.serverConnections[member]
	if transport.CallWire(ctx, connection, api.RouteCosign, &api.CosignRequest{}, &response) != nil {
		return nil
	}
	request := &api.CosignRequest{MinimumSize: size, Start: min(response.ReplayedSize, size-1)}
	p.runLocked(func() {
		request.Page = p.buildStreamPage(served, &protocol.EntriesRequest{Start: request.Start, WithValues: true})
	})
	response = api.CosignResponse{}
	if transport.CallWire(ctx, connection, api.RouteCosign, request, &response) != nil || response.Cosignature == nil || response.Cosignature.Head.Size < size {
		return nil
	}
	return response.Cosignature
}

// collectConfirmation returns every cosignature that the provider can get for the first size entries of served.
func (p *provider) collectConfirmation(ctx context.Context, served *branch, size uint64) *protocol.Confirmation {
	var calls sync.WaitGroup
	p.Lock()
	cosignatures := []protocol.Cosignature{p.cluster.cosigners.Cosign(served.signCheckpoint(size).TreeHead, faultyMember, faultyKey)}
	for _, member := range p.selectMembers(served) {
		calls.Go(func() {
			cosignature := p.streamBranch(ctx, member, served, size)
			p.runLocked(func() {
				if cosignature != nil && cosignature.Head.Size <= served.size {
					cosignatures, p.lastCosignatures[member] = append(cosignatures, *cosignature), *cosignature
				}
			})
		})
	}
	p.Unlock()
	calls.Wait()
	p.Lock()
	defer p.Unlock()
	confirmation := must(protocol.NewConfirmation(size, cosignatures, served.readNode))
	p.editConfirmation(served, confirmation)
	return confirmation
}

// serveOnce answers the next operation on key from private. Apart from that it serves only otherKey, so it answers no probe.
func (p *provider) serveOnce(key string, private *branch) {
	p.Lock()
	defer p.Unlock()
	p.selectBranch = func(requested string) (served *branch) {
		switch requested {
		case key:
			served, private = private, nil
		case otherKey:
			served = p.public
		}
		return served
	}
}

func (p *provider) refuseProbes() { p.serveOnce(victimKey, nil) }

// withholdConfirmations makes every client ask the aggregators.
func (p *provider) withholdConfirmations() {
	p.runLocked(func() {
		p.editConfirmation = func(_ *branch, confirmation *protocol.Confirmation) { *confirmation = protocol.Confirmation{} }
	})
}

// forgeAcknowledgments relays nothing. It answers with the faulty member's acknowledgment, repeated and under every index.
func (p *provider) forgeAcknowledgments(ctx context.Context, attestation *protocol.Attestation) (wire.Message, error) {
	cosigners, relayed := p.cluster.cosigners, new(protocol.RelayedAcknowledgments)
	forged := protocol.Acknowledgment{Statuses: slices.Repeat([]protocol.ViewStatus{protocol.ViewMatched}, len(attestation.Views))}
	forged.Signature = faultyKey.Sign(cosigners.Log.RelayedAcknowledgmentStatement(cosigners.Ledger, 0, 0, protocol.HashAcknowledgmentLeaf(attestation.Hash(), forged.Statuses)))
	for _, member := range []uint64{faultyMember, faultyMember, faultyMember, 1, 2, 3} {
		relayed.Acknowledgments = append(relayed.Acknowledgments, protocol.RelayedAcknowledgment{Member: member, Acknowledgment: forged})
	}
	p.Lock()
	delay := p.acknowledgmentDelay
	p.Unlock()
	return relayed, wait.Sleep(ctx, delay)
}

func (p *provider) relayBoundary(ctx context.Context, nonce *protocol.Hash) (wire.Message, error) {
	p.Lock()
	delay, relayed := p.boundaryDelay, new(protocol.RelayedBoundaries)
	p.Unlock()
	if delay == 0 || transport.CallWire(ctx, p.cluster.serverConnections[honestMembers[0]], protocol.RouteRelayBoundary, nonce, relayed) != nil {
		return nil, errUnavailable
	}
	return relayed, wait.Sleep(ctx, delay)
}

// forgeStatus has one faulty validator sign the status of the genesis file.
func (p *provider) forgeStatus(_ context.Context, request *protocol.StatusRequest) (wire.Message, error) {
	genesis := p.cluster.genesis
	response := protocoltest.SignFreshStatus(genesis, protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}}, *request)
	response.Fresh.Signatures = response.Fresh.Signatures[:1]
	return response, nil
}

// buildStreamPage returns nil for a withheld page.
func (p *provider) buildStreamPage(served *branch, request *protocol.EntriesRequest) *api.Page {
	if page, _ := p.buildPage(served, request); page != nil {
		return &api.Page{EntriesResponse: *page}
	}
	return nil
}
