package server

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// mockAggregator cosigns the head of every streamed page.
type mockAggregator struct {
	cosigners *protocol.Cosigners
	member    int
	key       *protocol.PrivateKey
	head      wait.Value[protocol.TreeHead]
	isDown    atomic.Bool
	isDiskLow atomic.Bool
	// inspect, if set, takes each request that has a page.
	inspect atomic.Pointer[func(*api.CosignRequest)]
	// editResponse, if set, takes each response before it is sent.
	editResponse atomic.Pointer[func(*api.CosignResponse)]
}

// startAuditNodes starts the mock aggregators and the validators.
func (c *testCluster) startAuditNodes() {
	var servers []*inbound.Server
	for index := range c.genesis.Log.AggregatorGroups[0] {
		mock := &mockAggregator{member: index, key: protocoltest.NewKey(fmt.Sprint("aggregator", index))}
		server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: mock.key})
		testutil.RequireNoError(c, err)
		server.Handle(protocol.RouteDiskLow, 0, func(call *inbound.Call) {
			call.Respond(wire.Encode(protocol.Layout(func(c *wire.Codec) { c.Bool(new(mock.isDiskLow.Load())) })))
		})
		server.Handle(api.RouteCosign, protocol.MaxMessageBytes, inbound.BlockingWire(mock.cosign))
		server.Handle(api.RouteStage, protocol.MaxMessageBytes, inbound.BlockingWire(mock.stageValue))
		c.genesis.Log.AggregatorGroups[0][index] = server.Endpoint()
		c.aggregators, servers = append(c.aggregators, mock), append(servers, server)
	}
	c.startLedger() // It completes the genesis file.
	var running sync.WaitGroup
	c.Cleanup(running.Wait)
	for index, server := range servers {
		c.aggregators[index].cosigners = protocol.NewCosigners(c.genesis.ID(), c.log, &c.genesis.Log)
		(&node.Node{Key: c.aggregators[index].key, PublicServer: server}).HandleSigned(c.log, api.RouteCompareLog, maxQueryBytes, func(call *inbound.Call) {
			call.Respond(wire.Encode(&api.LogComparison{IsRecovered: true, View: *cmp.Or(c.largestView.Load(), new(protocol.Checkpoint))}))
		})
		running.Go(func() { _ = server.Serve(c.Context()) })
	}
}

func (m *mockAggregator) cosign(_ context.Context, request *api.CosignRequest) (*api.CosignResponse, error) {
	if m.isDown.Load() {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "aggregator %d is down", m.member)
	}
	if page := request.Page; page != nil {
		if inspect := m.inspect.Load(); inspect != nil {
			(*inspect)(request)
		}
		m.head.Update(func(head *protocol.TreeHead) {
			if page.GetProposal().Head.Size > head.Size {
				*head = page.GetProposal().Head
			}
		})
	}
	head := m.head.Load()
	response := &api.CosignResponse{ReplayedSize: head.Size}
	if head.Size > 0 {
		response.Cosignature = new(m.cosigners.Cosign(head, m.member, m.key))
	}
	if edit := m.editResponse.Load(); edit != nil {
		(*edit)(response)
	}
	return response, nil
}
