package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	chainedKey   = "alice/chained"
	format2Nonce = 1<<52 + 1
)

// startFormat2Log replaces the log with one of entry format 2.
func (f *fixture) startFormat2Log() *protocoltest.Log {
	log := protocoltest.NewLog()
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	f.restartWithBoundSuccessor(log, format2Nonce)
	f.change(func() { log.Register("alice") })
	must(f.network.GetProgress(f.ctx))
	return log
}

// createAppliedChainedPut leaves c with a pending put that holds version 3 with its chained signature. Its resend has the ordinary one.
func (f *fixture) createAppliedChainedPut(c *client.Client, log *protocoltest.Log) client.WriteStatus {
	f.put(c, chainedKey, "first")
	getVersion := func() (version uint64) {
		f.change(func() { version = log.Records[chainedKey].GetVersion() })
		return version
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	isChainApplied, isPredecessorApplied := make(chan struct{}), make(chan struct{}, 100)
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		response, err := answer()
		if getVersion() == 2 {
			isPredecessorApplied <- struct{}{}
			<-isChainApplied
			return response, err
		}
		return stallCall(ctx, "", nil)
	}), f.nodes...)
	defer f.intercept(nil, f.nodes...)
	predecessorErr, chained := make(chan error), make(chan client.WriteStatus)
	go func() { predecessorErr <- getError(c.Put(f.ctx, chainedKey, []byte("predecessor"))) }()
	<-isPredecessorApplied
	go func() {
		status, _ := c.Put(ctx, chainedKey, []byte("chained")) // The caller checks its state.
		chained <- status
	}()
	waitUntil(f.t, "the chained put has applied", func() bool { return getVersion() == 3 })
	close(isChainApplied)
	expectError(f.t, <-predecessorErr, nil)
	cancel()
	status := <-chained
	expectEqual(f.t, "state of the chained put", status.State, client.WritePending)
	return status
}

func TestResentChainedPutThatIsConfirmedLaterHasAnOperation(t *testing.T) {
	f := newFixture(t)
	log := f.startFormat2Log()
	c := f.newClient(client.Options{Store: client.NewMemoryStore(), ManualResend: true, Confirmation: client.ConfirmationRequire})
	chained := f.createAppliedChainedPut(c, log)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	f.put(c, chainedKey, "later")
	status := must(c.WaitForWrite(f.ctx, chained, client.WriteReceipted))
	expectEqual(t, "the operation log has the put", slices.ContainsFunc(must(c.ListOperations()), func(logged client.LoggedOperation) bool {
		return logged.Number == status.Operation && logged.IsWrite && logged.Version == 3
	}), true)
}

func TestResentChainedPutBlocksNoKeyWithoutConfirmations(t *testing.T) {
	f := newFixture(t)
	log := f.startFormat2Log()
	c := f.newClient(client.Options{ManualResend: true, ContinueAfterViolation: true})
	chained := f.createAppliedChainedPut(c, log)
	f.change(func() { f.withholdsConfirmations = true })
	expectEqual(t, "version of the later put", f.put(c, chainedKey, "later").Version, 4)
	status := must(c.WaitForWrite(f.ctx, chained, client.WriteReceipted))
	expectEqual(t, "the chained put is confirmed", status.Confirmed, false)
}

func TestPutThatOnlyASavedLogShowsIsSaved(t *testing.T) {
	f := newFixture(t)
	f.change(func() {
		f.state.Logs[0].Progress.Convicted, f.commitsAtOnce, f.withholdsConfirmations = true, true, true
	})
	c := f.newClient(client.Options{ContinueAfterViolation: true, ManualResend: true})
	f.put(c, "alice/key", "first")
	f.intercept(editResponse(protocol.RouteWrite, func(response *protocol.WriteResponse) {
		response.Results[0] = protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodePruned}}}
	}), f.servers...)
	expectEqual(t, "state", f.put(c, "alice/key", "second").State, client.WriteSaved)
}

// A short call may be pipelined on a busy connection, and a large one may not.
func TestChainedPutDoesNotOvertakeItsLargePredecessor(t *testing.T) {
	f := newFixture(t)
	f.startFormat2Log()
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{MaxConnections: 1}))
	defer f.network.Close()
	must(f.network.GetProgress(f.ctx))
	f.ctx = client.WithServer(f.ctx, f.state.LatestLog().Configurations[0].Servers[0])
	c := f.newClient(client.Options{ManualResend: true})
	f.put(c, chainedKey, "first")

	var refusalCount atomic.Int64
	countRefusals := editResponse(protocol.RouteWrite, func(response *protocol.WriteResponse) {
		if response.Results[0].Refusal != nil {
			refusalCount.Add(1)
		}
	})
	readStarted, readReleased := make(chan struct{}, 100), make(chan struct{})
	f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteRead {
			readStarted <- struct{}{}
			<-readReleased
		}
		return countRefusals(ctx, route, answer)
	}, f.nodes...)
	errs := make(chan error)
	go func() { errs <- getError(c.Get(f.ctx, "absent")) }()
	<-readStarted
	for index, valueBytes := range []int{20 << 10, 1} {
		go func() { errs <- getError(c.Put(f.ctx, chainedKey, make([]byte, valueBytes))) }()
		waitUntil(t, "the put is signed", func() bool { return len(c.ListWrites()) == 2+index })
	}
	time.Sleep(50 * time.Millisecond) // An overtaking request arrives meanwhile.
	close(readReleased)
	for range 3 {
		expectError(t, <-errs, nil)
	}
	expectEqual(t, "refused requests", refusalCount.Load(), 0)
}
