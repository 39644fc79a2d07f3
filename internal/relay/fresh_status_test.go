package relay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	faultOldStatus fault = "old status"
	faultDistant   fault = "distant"
)

func serveRoutes(t *testing.T, register func(*inbound.Server)) *transport.Client {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	register(server)
	testutil.RunInBackground(t.Context(), t, server.Serve)
	client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{Stream: true})
	testutil.RequireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// startStatusRelays returns an edge before a server. The first faultyCount validators have injected.
func startStatusRelays(t *testing.T, genesis *protocol.Genesis, injected fault, faultyCount int, signatureCount *atomic.Int64) *testRelay {
	dial := startValidators(t, genesis, injected, faultyCount, signatureCount)
	server := startStatusNode(t, genesis, Options{Dial: dial})
	return &testRelay{T: t, client: startStatusNode(t, genesis, Options{Dial: refuseDial, QueryServer: func(ctx context.Context, route string, request, response wire.Message) error {
		return transport.CallWire(ctx, server, route, request, response)
	}})}
}

func refuseDial(protocol.Endpoint) (*transport.Client, error) { return nil, errors.ErrUnsupported }

func startStatusNode(t *testing.T, genesis *protocol.Genesis, options Options) *transport.Client {
	options.Genesis, options.Configuration = genesis, &genesis.Log
	return serveRoutes(t, func(server *inbound.Server) { testutil.RunInBackground(t.Context(), t, New(server, options).Run) })
}

func startValidators(t *testing.T, genesis *protocol.Genesis, injected fault, faultyCount int, signatureCount *atomic.Int64) func(protocol.Endpoint) (*transport.Client, error) {
	validators := map[protocol.Endpoint]*transport.Client{}
	for index, endpoint := range genesis.Validators {
		ownFault, answer := fault(""), api.SignedStatus{Status: protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}}}
		if index < faultyCount {
			ownFault = injected
		}
		answer.Status.Convicted = ownFault != faultOldStatus
		validators[endpoint] = serveRoutes(t, func(server *inbound.Server) {
			handleWithFault(server, api.RouteSignStatus, ownFault, func(request *protocol.StatusRequest) (wire.Message, []*protocol.Signature) {
				if signatureCount.Add(1); ownFault == faultDistant {
					time.Sleep(1600 * time.Millisecond)
				}
				signed := answer
				signed.Signature = protocoltest.NewKey(fmt.Sprint("validator", index)).Sign(signed.Status.FreshStatement(genesis.ID(), request.Challenge, 0))
				return &signed, []*protocol.Signature{&signed.Signature}
			})
		})
	}
	return func(endpoint protocol.Endpoint) (*transport.Client, error) { return validators[endpoint], nil }
}

func TestEdgeRelaysTheStatusWithoutItsServers(t *testing.T) {
	for name, queryServer := range map[string]func(context.Context, string, wire.Message, wire.Message) error{
		"refusing": func(context.Context, string, wire.Message, wire.Message) error { return errOverloaded },
		"silent":   func(ctx context.Context, _ string, _, _ wire.Message) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run(name, func(t *testing.T) {
			genesis := protocoltest.NewGenesis(1)
			edge := &testRelay{T: t, client: startStatusNode(t, genesis, Options{Dial: startValidators(t, genesis, "", 0, new(atomic.Int64)), QueryServer: queryServer})}
			request, response := protocol.NewStatusRequest(protocol.GenerateHash()), new(protocol.StatusResponse)
			testutil.RequireNoError(t, edge.call(protocol.RouteRelayStatus, &request, response))
			testutil.RequireNoError(t, response.Fresh.Verify(genesis, genesis.ID(), request, nil))
		})
	}
}

func TestEdgeRelaysTheStatusDespiteFaultyValidators(t *testing.T) {
	const clientCount = 200
	for _, injected := range []fault{"none", faultRefusing, faultSilent, faultInvalidSignature, faultOldStatus} {
		t.Run(string(injected), func(t *testing.T) {
			genesis, signatureCount := protocoltest.NewGenesis(1), new(atomic.Int64)
			edge, cache := startStatusRelays(t, genesis, injected, genesis.GetValidatorWitnessCount()-1, signatureCount), protocol.NewSignatureCache(1<<10)
			var clients sync.WaitGroup
			for range clientCount {
				clients.Go(func() {
					request, response := protocol.NewStatusRequest(protocol.GenerateHash()), new(protocol.StatusResponse)
					if err := edge.call(protocol.RouteRelayStatus, &request, response); err != nil || response.Fresh == nil {
						t.Errorf("the response has no status; the error is %v", err)
					} else if err := response.Fresh.Verify(genesis, genesis.ID(), request, cache); err != nil || !response.Fresh.Status.Convicted {
						t.Errorf("the status is %+v, with error %v; expected a conviction", response.Fresh.Status, err)
					}
				})
			}
			if clients.Wait(); signatureCount.Load() >= int64(clientCount*genesis.GetValidatorWitnessCount()) {
				t.Errorf("the validators made %d signatures for %d clients; expected batches", signatureCount.Load(), clientCount)
			}
		})
	}
}

func TestRelayReportsThatTheValidatorsDoNotSign(t *testing.T) {
	for _, injected := range []fault{faultRefusing, faultSilent} {
		genesis := protocoltest.NewGenesis(1)
		edge := startStatusRelays(t, genesis, injected, len(genesis.Validators)-genesis.GetValidatorWitnessCount()+1, new(atomic.Int64))
		var response protocol.StatusResponse
		if err := edge.call(protocol.RouteRelayStatus, new(protocol.StatusRequest), &response); err != nil || response.Fresh != nil {
			t.Errorf("%s validators: the response is %+v, with error %v; expected no status and no error", injected, response, err)
		}
		if err := edge.call(protocol.RouteRelayStatus, new(protocol.Hash), &response); !protocol.HasCode(err, protocol.CodeInvalid) {
			t.Errorf("a request of version 0 has the error %v; expected code %d", err, protocol.CodeInvalid)
		}
	}
}

func TestPathsOfAnEdgeAndAServerAreJoined(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	edge := &testRelay{T: t, client: serveRoutes(t, func(server *inbound.Server) {
		queryServer := func(_ context.Context, _ string, request, response wire.Message) error {
			tree := protocol.NewBatchTree([]protocol.Hash{{1}, request.(*protocol.StatusRequest).Challenge, {2}})
			signed := protocoltest.SignFreshStatus(genesis, protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log}}, protocol.StatusRequest{Challenge: tree.Root()})
			tree.ExtendPath(&signed.Fresh.Path, 1)
			return wire.Decode(wire.Encode(signed), response)
		}
		testutil.RunInBackground(t.Context(), t, New(server, Options{Genesis: genesis, Configuration: &genesis.Log, Dial: refuseDial, QueryServer: queryServer}).Run)
	})}
	var clients sync.WaitGroup
	for range 20 {
		clients.Go(func() {
			request, response := protocol.NewStatusRequest(protocol.GenerateHash()), new(protocol.StatusResponse)
			err := edge.call(protocol.RouteRelayStatus, &request, response)
			if err == nil {
				err = response.Fresh.Verify(genesis, genesis.ID(), request, nil)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
}

// A client takes the provider's and one aggregator's answer without a status for an outage of the ledger, and dials a quorum of validators.
func TestRelayWithLateSignaturesReportsNoOutage(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis(1)
	member := &testRelay{T: t, client: startStatusNode(t, genesis, Options{Dial: startValidators(t, genesis, faultDistant, len(genesis.Validators), new(atomic.Int64))})}
	var response protocol.StatusResponse
	var failure error
	if testutil.RequireNoError(t, member.call(protocol.RouteRelayStatus, new(protocol.StatusRequest), &response)); response.Fresh == nil {
		failure = errors.New("the relay answers that the validators have signed no status, although all of them sign")
	}
	testutil.ExpectFailure(t, failure)
}
