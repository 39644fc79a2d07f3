package main

import (
	"context"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startSuccessor serves generation 1 from memory and submits its configuration.
// It lists the devnet's aggregators, which audit only generation 0, so a client must attest on the ledger.
func startSuccessor(ctx context.Context, server *inbound.Server, cluster *deployment.Deployment) error {
	configuration := cluster.Genesis.Log
	configuration.Sequence, configuration.Servers = 2, []protocol.Endpoint{server.Endpoint()}
	configuration.Descriptor.Generation, configuration.Descriptor.ServerKey = 1, protocoltest.NewKey("server").Public()
	log := protocoltest.NewLog()
	log.Log = protocol.NewLog(configuration.Descriptor, nil)
	handleLog(server, log)
	return submitConfiguration(ctx, cluster, configuration)
}

// handleLog answers reads from log, and appends every write without checking it. It has no confirmations.
func handleLog(server *inbound.Server, log *protocoltest.Log) {
	var mutex sync.Mutex
	handleRoutes := func(plainRoute, confirmedRoute string, answer func([]byte) (wire.Message, error)) {
		for _, route := range []string{plainRoute, confirmedRoute} {
			server.Handle(route, protocol.MaxMessageBytes, inbound.Blocking(func(_ context.Context, request []byte) ([]byte, error) {
				mutex.Lock()
				defer mutex.Unlock()
				response, err := answer(request)
				if err != nil {
					return nil, err
				}
				if route == confirmedRoute {
					response = &protocol.ConfirmedResponse{Receipt: response}
				}
				return wire.Encode(response), nil
			}))
		}
	}
	handleRoutes(protocol.RouteRead, protocol.RouteConfirmedRead, func(encoded []byte) (wire.Message, error) {
		var request protocol.ReadRequest
		if err := wire.Decode(encoded, &request); err != nil {
			return nil, err
		}
		return log.Read(&request), nil
	})
	handleRoutes(protocol.RouteWrite, protocol.RouteConfirmedWrite, func(encoded []byte) (wire.Message, error) {
		var request protocol.WriteRequest
		if err := wire.Decode(encoded, &request); err != nil {
			return nil, err
		}
		return appendWrites(log, &request)
	})
}

func appendWrites(log *protocoltest.Log, request *protocol.WriteRequest) (response *protocol.WriteResponse, err error) {
	response = new(protocol.WriteResponse)
	var indexes []uint64
	for _, submitted := range request.Writes {
		index := log.Size()
		log.Values[submitted.Write.ValueHash] = submitted.Value
		holder := &protocol.IndexedEntry{Index: index, Entry: log.AppendWrite(&submitted.Write)}
		response.Results, indexes = append(response.Results, protocol.WriteResult{Holder: holder}), append(indexes, index)
	}
	response.Checkpoint = log.AppendTick(protocol.Hash{})
	response.Proof, err = request.Views.Prove(log.Size(), indexes, log.ReadNode)
	return response, err
}
