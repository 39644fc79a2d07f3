package cheat

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// attemptTimeout bounds one call to a node, which a fault may have paused.
	attemptTimeout = 2 * time.Second
	retryDelay     = 20 * time.Millisecond
)

// provider is what a dishonest provider has: the log's signing key and its own honest servers.
type provider struct {
	log        *protocol.Log
	signingKey *protocol.PrivateKey
	servers    []*transport.Client
}

// newProvider does not connect.
func newProvider(genesis *protocol.Genesis, signingKey *protocol.PrivateKey) (*provider, error) {
	servers, err := newClients(genesis.Log.Servers)
	return &provider{log: protocol.NewLog(genesis.Log.Descriptor, nil), signingKey: signingKey, servers: servers}, err
}

func callWire(ctx context.Context, caller transport.Caller, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	return transport.CallWire(ctx, caller, route, request, response)
}

// retry calls attempt until it succeeds or ctx ends.
func retry(ctx context.Context, attempt func(attemptIndex int) error) error {
	for attemptIndex := 0; ; attemptIndex++ {
		err := attempt(attemptIndex)
		if err == nil {
			return nil
		}
		if cause := wait.Sleep(ctx, retryDelay); cause != nil {
			return errors.Join(err, cause)
		}
	}
}

// callServers calls the honest servers in turn until one answers.
func (p *provider) callServers(ctx context.Context, route string, request, response wire.Message) error {
	err := retry(ctx, func(attemptIndex int) error {
		return callWire(ctx, p.servers[attemptIndex%len(p.servers)], route, request, response)
	})
	if err != nil {
		return fmt.Errorf("call %s on the honest servers: %w", route, err)
	}
	return nil
}

// fetchProof returns the real log's proof under size with cuts at positions.
func (p *provider) fetchProof(ctx context.Context, size uint64, positions ...uint64) (protocol.RangeProof, error) {
	var response protocol.ProofResponse
	err := p.callServers(ctx, protocol.RouteProof, &protocol.ProofRequest{Size: size, Positions: positions}, &response)
	return response.Proof, err
}

// receipt is a verified read from an honest server.
type receipt struct {
	request  protocol.ReadRequest
	response protocol.ReadResponse
}

func (p *provider) fetchReceipt(ctx context.Context, nonce protocol.Hash, keys ...string) (*receipt, error) {
	read := &receipt{request: protocol.ReadRequest{Nonce: nonce}}
	for _, key := range keys {
		read.request.Queries = append(read.request.Queries, protocol.KeyQuery{Key: key})
	}
	if err := p.callServers(ctx, protocol.RouteRead, &read.request, &read.response); err != nil {
		return nil, err
	}
	_, err := p.log.VerifyRead(protocol.Views{}, &read.request, &read.response)
	return read, err
}

// getState returns the state that the receipt shows.
func (r *receipt) getState() state {
	results := map[string]protocol.ReadResult{}
	for index, query := range r.request.Queries {
		results[query.Key] = r.response.Results[index]
	}
	return state{root: r.response.Tick.StateRoot, results: results}
}

// forkLog starts a branch at the end of the real log, able to serve keys.
func (p *provider) forkLog(ctx context.Context, onSign func(protocol.Checkpoint), keys ...string) (*branch, error) {
	base, err := p.fetchReceipt(ctx, protocol.GenerateHash(), keys...)
	if err != nil {
		return nil, err
	}
	return newBranch(p, base.response.Checkpoint.Size, base.getState(), onSign), nil
}

// handleWire registers answer, which may block, for a route with a wire-encoded request and response.
func handleWire[T any, P wire.Pointer[T]](server *inbound.Server, route string, answer func(context.Context, P) (wire.Message, error)) {
	server.Handle(route, protocol.MaxMessageBytes, inbound.BlockingWire(answer))
}

// refuseRoutes makes server answer routes as an unavailable node does.
func refuseRoutes(server *inbound.Server, routes ...string) {
	for _, route := range routes {
		server.Handle(route, protocol.MaxMessageBytes, func(call *inbound.Call) {
			call.Fail(protocol.Errorf(protocol.CodeUnavailable, "route %s is unavailable", route))
		})
	}
}
