package cheat

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// prepareInvalidStateRoot takes over one server and makes it the aggregators'
// only source of entries. It continues each one's log with a tick whose state root is wrong.
func prepareInvalidStateRoot(ctx context.Context, t *trial) (action, error) {
	replacement, err := t.replaceFollower(ctx)
	if err != nil {
		return nil, err
	}
	server := replacement.server
	source := &invalidEntrySource{trial: t, released: make(chan struct{}), served: make(chan struct{}), responses: map[uint64]*protocol.EntriesResponse{}}
	handleWire(server, protocol.RouteEntries, source.answerEntries)
	refuseRoutes(server, protocol.RouteRead, protocol.RouteWrite, protocol.RouteConfirmedRead, protocol.RouteConfirmedWrite,
		protocol.RouteCommitment, protocol.RouteProof, protocol.RouteRecords, protocol.RouteHolder)
	t.startServer(server, replacement.restartNode)
	return func(ctx context.Context) error {
		close(source.released)
		select {
		case <-source.served:
			t.cheatTime = time.Now()
			return nil
		case <-ctx.Done():
			return fmt.Errorf("no aggregator asked for entries: %w", context.Cause(ctx))
		}
	}, t.addFaultsUntilScored(ctx, deployment.RoleServer, logFaults)
}

type invalidEntrySource struct {
	*trial
	// released is closed when the cheat starts, and served at the first answer.
	released, served chan struct{}
	mutex            sync.Mutex
	// responses has one invalid continuation for each requested start.
	responses map[uint64]*protocol.EntriesResponse
}

func (s *invalidEntrySource) answerEntries(ctx context.Context, request *api.PageRequest) (wire.Message, error) {
	const maxContinuations = 16
	select {
	case <-s.released:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if response := s.responses[request.Start]; response != nil {
		return response, nil
	}
	if len(s.responses) == maxContinuations || request.Start == 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "no entries from start %d", request.Start)
	}
	invalid := newBranch(s.provider, request.Start, state{root: protocol.GenerateHash()}, s.recordCheckpoint)
	tick, err := invalid.appendTick(ctx, protocol.Hash{})
	if err != nil {
		return nil, err
	}
	response := &protocol.EntriesResponse{Checkpoint: tick.checkpoint, Entries: []protocol.Bytes{wire.Encode(&tick.Entry)}}
	if response.Proof, err = invalid.prove(ctx, tick.checkpoint.Size, protocol.ViewList{}, tick.Index); err != nil {
		return nil, err
	}
	if s.responses[request.Start] = response; len(s.responses) == 1 {
		close(s.served)
	}
	return response, nil
}
