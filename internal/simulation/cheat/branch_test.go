package cheat

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// sharedLog is a log that a test and its server both use.
type sharedLog struct {
	mutex sync.Mutex
	log   *protocoltest.Log
}

func (s *sharedLog) runLocked(use func(*protocoltest.Log)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	use(s.log)
}

// startHonestServer serves a log with keys "key/0" to "key/39", and returns its provider.
func startHonestServer(t *testing.T) (*sharedLog, *provider) {
	t.Helper()
	log := protocoltest.NewLog()
	for index := range 40 {
		log.AppendWrite(log.NewWrite("owner", fmt.Sprintf("key/%d", index), []byte("first")))
	}
	shared := &sharedLog{log: log}
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	testutil.RequireNoError(t, err)
	handleWire(server, protocol.RouteRead, func(_ context.Context, request *protocol.ReadRequest) (wire.Message, error) {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		return log.Read(request), nil
	})
	handleWire(server, protocol.RouteProof, func(_ context.Context, request *protocol.ProofRequest) (wire.Message, error) {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		return &protocol.ProofResponse{Checkpoint: log.Checkpoint(), Proof: log.Prove(request.Size, request.Positions...)}, nil
	})
	go func() { _ = server.Serve(t.Context()) }()
	servers, err := newClients([]protocol.Endpoint{server.Endpoint()})
	testutil.RequireNoError(t, err)
	t.Cleanup(servers[0].Close)
	return shared, &provider{log: log.Log, signingKey: protocoltest.NewKey("server"), servers: servers}
}

func forkTestLog(t *testing.T, provider *provider, keys ...string) *branch {
	t.Helper()
	base, err := provider.fetchReceipt(t.Context(), protocol.Hash{}, keys...)
	testutil.RequireNoError(t, err)
	return newBranch(provider, base.response.Checkpoint.Size, base.getState(), func(protocol.Checkpoint) {})
}

// readFromBranch reads key as a client that holds views, and requires the response to verify.
func readFromBranch(t *testing.T, private *branch, key string, views ...protocol.Checkpoint) *protocol.ReadResponse {
	t.Helper()
	held := protocol.Views{Checkpoints: views}
	request := &protocol.ReadRequest{Nonce: protocol.Hash{1}, Queries: []protocol.KeyQuery{{Key: key}}, Views: held.List()}
	answer, err := private.answerRead(t.Context(), request)
	testutil.RequireNoError(t, err)
	response := new(protocol.ReadResponse)
	testutil.RequireNoError(t, wire.Decode(wire.Encode(answer), response))
	_, err = private.provider.log.VerifyRead(held, request, response)
	testutil.RequireNoError(t, err)
	return response
}

func TestBranchExtendsEarlierViewsAndDivergesFromTheLog(t *testing.T) {
	for _, isPadded := range []bool{false, true} {
		shared, provider := startHonestServer(t)
		var earlierView protocol.Checkpoint
		shared.runLocked(func(log *protocoltest.Log) { earlierView = log.AppendTick(protocol.Hash{}) })
		private := forkTestLog(t, provider, "key/7")
		shared.runLocked(func(log *protocoltest.Log) {
			log.AppendWrite(log.NewWrite("owner", "key/7", nil))
			log.AppendTick(protocol.Hash{})
		})
		if isPadded {
			private.appendPadding()
		}
		first := readFromBranch(t, private, "key/7", earlierView)
		second := readFromBranch(t, private, "key/7", earlierView, first.Checkpoint)
		if version := second.Results[0].State.Record.Version; version != 1 {
			t.Fatalf("the branch served version %d; expected 1", version)
		}
		shared.runLocked(func(log *protocoltest.Log) {
			if isBeyondLog := first.Checkpoint.Size > log.Size(); isBeyondLog != isPadded {
				t.Fatalf("the branch has size %d and the log %d with isPadded %t", first.Checkpoint.Size, log.Size(), isPadded)
			}
			if !isPadded {
				testutil.RequireNoError(t, log.VerifyEvidence(log.ProveEquivocation(first.Checkpoint)))
			}
		})
	}
}

func TestBranchWriteKeepsOtherKeysProvable(t *testing.T) {
	shared, provider := startHonestServer(t)
	for index := 1; index < 40; index++ {
		writtenKey := fmt.Sprintf("key/%d", index)
		private := forkTestLog(t, provider, "key/0", writtenKey)
		shared.runLocked(func(log *protocoltest.Log) {
			write := log.NewWrite("owner", writtenKey, []byte("second"))
			private.appendWrite(protocol.ReadResult{State: protocol.StateProof{Record: write}, Value: []byte("second")})
			if expected := log.AppendWrite(write).StateRoot; private.state.root != expected {
				t.Fatalf("the branch has state root %s after writing %q; expected %s", private.state.root, writtenKey, expected)
			}
		})
		readFromBranch(t, private, "key/0")
		readFromBranch(t, private, writtenKey)
	}
}
