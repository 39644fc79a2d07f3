package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// session is a sequential client that verifies every receipt. An invalid one fails the test.
type session struct {
	cluster *testCluster
	views   protocol.Views
}

func (c *testCluster) call(client transport.Caller, route string, request, response wire.Message) error {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	encoded, err := client.Call(ctx, route, wire.Encode(request))
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

func (s *session) accept(checkpoint protocol.Checkpoint, frontier protocol.Frontier, err error) error {
	if err != nil {
		s.cluster.Errorf("invalid receipt: %v", err)
		return err
	}
	s.views = protocol.Views{Checkpoints: []protocol.Checkpoint{checkpoint}, Prefix: frontier.Hashes}
	return nil
}

var nextOperation atomic.Uint64

func (s *session) read(target *testReplica, queries ...protocol.KeyQuery) ([]protocol.ReadResult, error) {
	request := protocol.ReadRequest{Nonce: protocol.HashBytes(fmt.Append(nil, nextOperation.Add(1))), Queries: queries, Views: s.views.List()}
	var response protocol.ReadResponse
	if err := s.cluster.call(target.client, protocol.RouteRead, &request, &response); err != nil {
		return nil, err
	}
	frontier, err := s.cluster.log.VerifyRead(s.views, &request, &response)
	return response.Results, s.accept(response.Checkpoint, frontier, err)
}

func (s *session) write(target *testReplica, writes ...protocol.WriteWithValue) ([]protocol.WriteResult, error) {
	request := protocol.WriteRequest{Writes: writes, Views: s.views.List()}
	var response protocol.WriteResponse
	if err := s.cluster.call(target.client, protocol.RouteWrite, &request, &response); err != nil {
		return nil, err
	}
	frontier, err := s.cluster.log.VerifyWrite(s.views, &request, &response)
	return response.Results, s.accept(response.Checkpoint, frontier, err)
}

// isSpeedRefusal reports whether err depends on the machine's speed: a timeout has passed, or rounds are late.
// With -strict it accepts only the late rounds.
func isSpeedRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	switch {
	case !isRefusal:
		return false
	case *isStrict:
		return refusal.Message == errDelegated.Error()
	case strings.HasPrefix(refusal.Message, "call "): // A stream repeats its last error for 100 ms, which can span a restart, and closes after 5 s without a heartbeat.
		return strings.HasSuffix(refusal.Message, ": EOF") || strings.HasSuffix(refusal.Message, "i/o timeout")
	}
	return slices.Contains([]string{sequencing.ErrTimeout.Error(), sequencing.RefusalNoLeader, errUnconfirmed.Error(), errDelegated.Error()}, refusal.Message)
}

// isStarvedCosigning reports whether err is the 429 of a replica without cosignatures, or that of a call behind it on its stream.
// The mock aggregators share the replicas' process, so they stall with it. With -strict the result is false.
func isStarvedCosigning(err error) bool {
	return !*isStrict && protocol.HasCode(err, protocol.CodeOverloaded) &&
		(strings.Contains(err.Error(), "aggregators do not cosign") || strings.Contains(err.Error(), "this route is overloaded"))
}

// getErrorWithoutTimeout repeats request while it fails because of the machine's speed.
func getErrorWithoutTimeout(c *testCluster, request func() error) (err error) {
	c.Helper()
	waitUntil(c, "a request ends without a timeout", func() bool {
		if err != nil {
			c.Logf("retrying after error: %v", err)
		}
		err = request()
		return !isSpeedRefusal(err) && !isStarvedCosigning(err)
	})
	return err
}

// retryTimeouts is getErrorWithoutTimeout for a request that must succeed.
func retryTimeouts[Result any](c *testCluster, request func() (Result, error)) (result Result) {
	c.Helper()
	testutil.RequireNoError(c, getErrorWithoutTimeout(c, func() (err error) { result, err = request(); return err }))
	return result
}

// requireRead fails the test unless queries get their receipt.
func (s *session) requireRead(target *testReplica, queries ...protocol.KeyQuery) []protocol.ReadResult {
	s.cluster.Helper()
	return retryTimeouts(s.cluster, func() ([]protocol.ReadResult, error) { return s.read(target, queries...) })
}

// requireWrite fails the test unless write gets its receipt.
func (s *session) requireWrite(target *testReplica, write protocol.WriteWithValue) *protocol.IndexedEntry {
	s.cluster.Helper()
	results := retryTimeouts(s.cluster, func() ([]protocol.WriteResult, error) { return s.write(target, write) })
	if results[0].Holder == nil || *results[0].Holder.Entry.Write != write.Write {
		s.cluster.Fatalf("write of %q got holder %v and refusal %v", write.Write.Key, results[0].Holder, results[0].Refusal)
	}
	return results[0].Holder
}

// requireValue fails the test unless key has the expected value.
func (s *session) requireValue(target *testReplica, key string, expected []byte) {
	s.cluster.Helper()
	results := s.requireRead(target, protocol.KeyQuery{Key: key})
	if !slices.Equal(results[0].Value, expected) {
		s.cluster.Fatalf("key %q has a value of %d bytes that differs from the expected %d bytes", key, len(results[0].Value), len(expected))
	}
}

var ownerKey = protocoltest.NewKey("owner")

func (c *testCluster) makeOwnerWrite(key string, version uint64, value []byte) protocol.WriteWithValue {
	return c.makeWrite(ownerKey, 0, key, version, value)
}

func (c *testCluster) makeWrite(signer *protocol.PrivateKey, registrationVersion uint64, key string, version uint64, value []byte) protocol.WriteWithValue {
	write := protocol.Write{Key: key, Version: version, Tombstone: value == nil, RegistrationVersion: registrationVersion}
	if value != nil {
		write.ValueHash = protocol.HashBytes(value)
	}
	copy(write.OperationID[:], fmt.Sprint(nextOperation.Add(1)))
	c.log.SignWrite(&write, signer)
	return protocol.WriteWithValue{Write: write, Value: value}
}

// workload has sessions that read a few shared keys and write their next
// versions through random replicas. It checks linearizability by version.
type workload struct {
	cluster   *testCluster
	workers   sync.WaitGroup
	isStopped atomic.Bool
	// completedCount counts operations with a receipt.
	completedCount atomic.Int64

	mutex sync.Mutex
	// versions holds the highest version of each key that a completed operation has seen.
	versions map[string]uint64
	records  map[string]protocol.Write
	heads    map[uint64]protocol.TreeHead
}

func (c *testCluster) startWorkload() *workload {
	w := &workload{cluster: c, versions: map[string]uint64{}, records: map[string]protocol.Write{}, heads: map[uint64]protocol.TreeHead{}}
	targets := slices.Clone(c.replicas)
	c.Cleanup(w.stop)
	for seed := range uint64(12) {
		w.workers.Go(func() {
			random, client := rand.New(rand.NewPCG(seed, 0)), &session{cluster: c}
			for !w.isStopped.Load() {
				if err := w.runOperations(client, targets[random.IntN(len(targets))], fmt.Sprint("load/", random.IntN(8))); err != nil {
					if !protocol.HasCode(err, protocol.CodeUnavailable) && !isStarvedCosigning(err) && c.Context().Err() == nil {
						c.Errorf("unexpected refusal: %v", err)
					}
					time.Sleep(5 * time.Millisecond)
				}
			}
		})
	}
	return w
}

func (w *workload) runOperations(client *session, target *testReplica, key string) error {
	w.mutex.Lock()
	minimumVersion := w.versions[key]
	w.mutex.Unlock()
	reads, err := client.read(target, protocol.KeyQuery{Key: key})
	if err != nil {
		return err
	}
	version := reads[0].State.Record.GetVersion()
	if version < minimumVersion {
		w.cluster.Errorf("stale read of %q: version %d after version %d had completed", key, version, minimumVersion)
	}
	w.record(client, reads[0].State.Record)
	writes, err := client.write(target, w.cluster.makeOwnerWrite(key, version+1, fmt.Appendf(nil, "%0500d", version)))
	if err != nil {
		return err
	}
	if writes[0].Holder == nil {
		w.cluster.Errorf("write of %q version %d has no holder: %v", key, version+1, writes[0].Refusal)
		return nil
	}
	w.record(client, writes[0].Holder.Entry.Write)
	return nil
}

func (w *workload) record(client *session, write *protocol.Write) {
	w.completedCount.Add(1)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	head := client.views.Checkpoints[0].TreeHead
	if other, found := w.heads[head.Size]; found && other != head {
		w.cluster.Errorf("two roots were signed at size %d", head.Size)
	}
	if w.heads[head.Size] = head; write == nil {
		return
	}
	id := fmt.Sprint(write.Key, "@", write.Version)
	if other, found := w.records[id]; found && other != *write {
		w.cluster.Errorf("%s has two records", id)
	}
	w.records[id], w.versions[write.Key] = *write, max(w.versions[write.Key], write.Version)
}

func (w *workload) waitForProgress() {
	w.cluster.Helper()
	expected := w.completedCount.Load() + 200
	waitUntil(w.cluster, "operations complete", func() bool { return w.completedCount.Load() >= expected })
}

func (w *workload) stop() {
	w.isStopped.Store(true)
	w.workers.Wait()
}

// verify stops the workload and checks that each target has every completed write and every signed head.
func (w *workload) verify(targets ...*testReplica) {
	c := w.cluster
	c.Helper()
	c.waitUntilServing(targets...)
	w.waitForProgress()
	w.stop()
	signedSize := slices.Max(slices.Collect(maps.Keys(w.heads)))
	for _, target := range targets {
		// A replica that was cut off briefly reports that it serves before it learns how far behind it is.
		waitUntil(c, target.config.DataDirectory+" catches up", func() bool {
			status := c.getStatus(target)
			return status.Reason == "" && status.Size >= signedSize && status.MissingEntries == 0
		})
		for key, version := range w.versions {
			results := (&session{cluster: c}).requireRead(target, protocol.KeyQuery{Key: key})
			if actual := results[0].State.Record.GetVersion(); actual < version {
				c.Errorf("%q has version %d; version %d had a receipt", key, actual, version)
			}
		}
		for sizes := range slices.Chunk(slices.Sorted(maps.Keys(w.heads)), 256) {
			var response protocol.ProofResponse
			testutil.RequireNoError(c, c.call(target.client, protocol.RouteProof, &protocol.ProofRequest{Positions: sizes}, &response))
			proven, err := response.Proof.Verify(response.Checkpoint.TreeHead)
			testutil.RequireNoError(c, err)
			for _, size := range sizes {
				if head, _ := proven.PrefixHead(size); head != w.heads[size] {
					c.Fatalf("the signed head of size %d is not a prefix of the log", size)
				}
			}
		}
	}
}
