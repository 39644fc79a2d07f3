package aggregator

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	ledgerapi "github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// replicaMode is how one replica of the mock server answers.
type replicaMode int32

const (
	modeServing replicaMode = iota
	modePaused
	// modeWithholding answers requests for entries with none.
	modeWithholding
	// modeWithholdingValues answers requests for entries and records without their values.
	modeWithholdingValues
)

// mockServer serves a protocoltest.Log on several replicas. It never posts to
// the ledger, so every commitment and cross-check there is an aggregator's.
type mockServer struct {
	*cluster
	modes [2]atomic.Int32
	// commitmentEpoch follows the ledger.
	commitmentEpoch atomic.Uint64
	// answerCommitment, if set, answers the requests for a commitment.
	answerCommitment atomic.Pointer[func(context.Context, []byte) ([]byte, error)]
	// backlog, if set, answers the requests for entries.
	backlog atomic.Pointer[backlog]
	// finalState is nil unless the server has run since before a ledger outage.
	finalState atomic.Pointer[ledgerapi.FinalState]

	mutex sync.Mutex
	log   *protocoltest.Log
	store *directory.Store
}

func startMockServer(c *cluster) *mockServer {
	s := &mockServer{cluster: c, log: protocoltest.NewLog()}
	var err error
	s.store, err = directory.Open(directory.Options{Path: "server", FileSystem: vfs.NewMem(), Log: s.log.Log})
	c.requireNoError(err)
	c.Cleanup(func() { c.requireNoError(s.store.Close()) })
	c.genesis.Log.Servers = nil
	for index := range s.modes {
		listener, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocol.GenerateKey()})
		c.requireNoError(err)
		s.registerRoutes(listener, &s.modes[index])
		c.genesis.Log.Servers = append(c.genesis.Log.Servers, listener.Endpoint())
		testutil.RunInBackground(c.ctx, c, listener.Serve)
	}
	s.writeKey("key", "first")
	return s
}

func handleMock[Request any, P wire.Pointer[Request]](s *mockServer, mode *atomic.Int32, handle func(P) (wire.Message, error)) inbound.Handler {
	return handleWire(1000, func(ctx context.Context, request P) (wire.Message, error) {
		if replicaMode(mode.Load()) == modePaused {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return handle(request)
	})
}

func (s *mockServer) registerRoutes(listener *inbound.Server, mode *atomic.Int32) {
	handleEntries := handleMock(s, mode, func(request *api.PageRequest) (wire.Message, error) {
		if replicaMode(mode.Load()) == modeWithholding {
			return &protocol.EntriesResponse{Checkpoint: s.log.Checkpoint(), Proof: s.log.Prove(s.log.Size(), request.Start)}, nil
		}
		request.WithValues = request.WithValues && replicaMode(mode.Load()) != modeWithholdingValues
		request.WithInlineValues = request.WithInlineValues && replicaMode(mode.Load()) != modeWithholdingValues
		if request.Start >= s.store.Size() && request.Start < s.log.Size() {
			return s.buildPage(request.Start), nil
		}
		return s.store.AnswerEntries(&request.EntriesRequest, protocol.Checkpoint{})
	})
	handleBacklog := handleWire(1000, func(ctx context.Context, request *api.PageRequest) (wire.Message, error) {
		source := s.backlog.Load()
		if !request.WithValues {
			if err := source.beforeAnswer(ctx); err != nil {
				return nil, err
			}
		}
		return source.store.AnswerEntries(&request.EntriesRequest, source.checkpoint)
	})
	listener.Handle(protocol.RouteEntries, maxQueryBytes, func(call *inbound.Call) {
		if s.backlog.Load() != nil {
			handleBacklog(call)
		} else {
			handleEntries(call)
		}
	})
	listener.Handle(protocol.RouteProof, maxQueryBytes, handleMock(s, mode, func(request *protocol.ProofRequest) (wire.Message, error) {
		return s.store.AnswerProof(request, protocol.Checkpoint{})
	}))
	listener.Handle(protocol.RouteRecords, maxQueryBytes, handleMock(s, mode, func(request *protocol.RecordsRequest) (wire.Message, error) {
		request.WithValues = request.WithValues && replicaMode(mode.Load()) != modeWithholdingValues
		return s.store.AnswerRecords(request)
	}))
	handleCommitment := handleMock(s, mode, func(*protocol.CommitmentRequest) (wire.Message, error) {
		return new(s.log.SignCommitment(s.genesis.ID(), s.commitmentEpoch.Load(), s.log.Checkpoint(), protocoltest.NewKey("server"))), nil
	})
	listener.Handle(protocol.RouteCommitment, protocol.MaxCommitmentRequestBytes, func(call *inbound.Call) {
		if answer := s.answerCommitment.Load(); answer != nil {
			inbound.Blocking(*answer)(call)
		} else {
			handleCommitment(call)
		}
	})
	listener.Handle(protocol.RouteServerState, 0, handleMock(s, new(atomic.Int32), func(*wire.Empty) (wire.Message, error) {
		if final := s.finalState.Load(); final != nil {
			return &ledgerapi.ServerState{Final: *final, Checkpoint: s.log.Checkpoint()}, nil
		}
		return nil, errNoLedger
	}))
	listener.Handle(protocol.RouteRead, maxQueryBytes, handleMock(s, mode, func(request *protocol.ReadRequest) (wire.Message, error) {
		defer s.storeEntries()
		return s.log.Read(request), nil
	}))
}

func (s *mockServer) buildPage(start uint64) *protocol.EntriesResponse {
	page := &protocol.EntriesResponse{Checkpoint: s.log.Checkpoint(), Entries: s.log.Entries[start:], Proof: s.log.Prove(s.log.Size(), start)}
	page.Values = make([]protocol.Bytes, len(page.Entries))
	for offset, write := range follow.DecodeWrites(page.Entries) {
		if write != nil {
			page.Values[offset] = s.log.Values[write.ValueHash]
		}
	}
	return page
}

func (s *mockServer) storeEntries() {
	if _, err := s.store.Replay(s.buildPage(s.store.Size()), directory.Commit{}); err != nil {
		s.Error(err)
	}
}

// editLog returns the checkpoint after edit and a tick.
func (s *mockServer) editLog(edit func(*protocoltest.Log)) protocol.Checkpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.storeEntries()
	edit(s.log)
	return s.log.AppendTick(protocol.Hash{})
}

func (s *mockServer) writeKey(key, value string) protocol.Checkpoint {
	return s.editLog(func(log *protocoltest.Log) { log.AppendWrite(log.NewWrite("owner", key, []byte(value))) })
}

func (s *mockServer) forkLog() (branch *protocoltest.Log) {
	s.editLog(func(log *protocoltest.Log) { branch = log.Fork() })
	return branch
}
