package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func requireCode(t *testing.T, err error, code protocol.ErrorCode) {
	t.Helper()
	if !protocol.HasCode(err, code) {
		t.Fatalf("error is %v; expected code %d", err, code)
	}
}

func TestRetriesConflictsAndRefusals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	client, publisher := &session{cluster: c}, protocoltest.NewKey("alice")
	publicKey := publisher.Public()
	client.requireWrite(c.replicas[0], c.makeOwnerWrite("_publishers/alice", 1, publicKey[:]))
	original := c.makeWrite(publisher, 1, "alice/key", 1, []byte("one"))
	receipt := client.requireWrite(c.replicas[3], original)
	client.requireWrite(c.replicas[1], c.makeWrite(publisher, 1, "alice/key", 2, []byte("two")))

	unsigned, mismatched := c.makeOwnerWrite("unsigned", 1, []byte("x")), c.makeOwnerWrite("mismatched", 1, []byte("x"))
	unsigned.Write.Signature[0]++
	mismatched.Value = []byte("y")
	for _, target := range c.replicas {
		results, err := client.write(target, unsigned, original, c.makeWrite(publisher, 1, "alice/key", 1, []byte("conflict")), mismatched,
			c.makeWrite(publisher, 1, "alice/key", 4, nil), c.makeWrite(publisher, 1, "bob/key", 1, make([]byte, 1<<20)))
		testutil.RequireNoError(t, err)
		for index, code := range []protocol.ErrorCode{protocol.CodeInvalid, 0, 0, protocol.CodeInvalid, protocol.CodeConflict, protocol.CodeForbidden} {
			if result := results[index]; code == 0 && (result.Holder == nil || result.Holder.Index != receipt.Index) {
				t.Errorf("write %d has result %+v; expected the holder at index %d", index, result, receipt.Index)
			} else if code != 0 && (result.Refusal == nil || result.Refusal.Error.Code != code) {
				t.Errorf("write %d has refusal %v; expected code %d", index, result.Refusal, code)
			}
		}
		client.requireValue(target, "alice/key", []byte("two"))
		client.requireValue(target, "unsigned", nil)
	}

	client.requireWrite(c.replicas[2], c.makeOwnerWrite("_publishers/alice", 2, nil))
	if retried := client.requireWrite(c.replicas[0], original); retried.Index != receipt.Index {
		t.Errorf("a retry after the revocation has index %d; expected %d", retried.Index, receipt.Index)
	}
	var holder protocol.IndexedEntry
	testutil.RequireNoError(t, c.call(c.replicas[0].client, protocol.RouteHolder, &protocol.HolderRequest{Key: "alice/key", Version: 1}, &holder))
	if holder.Index != receipt.Index {
		t.Errorf("holder has index %d; expected %d", holder.Index, receipt.Index)
	}
}

// This test is not parallel: under the race detector, its 16 MiB copies stall every cluster in the process.
func TestLargeConditionalAndMultiKeyReads(t *testing.T) {
	c := startCluster(t, 3, 0)
	leader, followers := c.findLeader()
	client, large := &session{cluster: c}, bytes.Repeat([]byte("16 bytes of data"), protocol.MaxValueBytes/16)
	client.requireWrite(leader, c.makeOwnerWrite("large", 1, large))
	client.requireWrite(followers[0], c.makeOwnerWrite("medium", 1, large[:100_000]))
	client.requireWrite(followers[0], c.makeOwnerWrite("small", 1, large[:10]))
	c.waitForBlob(large, followers[1])
	client.requireValue(followers[1], "large", large)

	results := client.requireRead(leader, protocol.KeyQuery{Key: "large", KnownVersion: 1}, protocol.KeyQuery{Key: "medium", KnownVersion: 2},
		protocol.KeyQuery{Key: "absent"}, protocol.KeyQuery{Key: "small"}, protocol.KeyQuery{Key: "small", KnownVersion: 1})
	for index, expected := range []int{0, 100_000, 0, 10, 0} {
		if len(results[index].Value) != expected {
			t.Errorf("result %d has %d value bytes; expected %d", index, len(results[index].Value), expected)
		}
	}
	requireReadRefusal := func(expected protocol.ErrorCode, queries ...protocol.KeyQuery) {
		t.Helper()
		requireCode(t, getErrorWithoutTimeout(c, func() error { _, err := client.read(leader, queries...); return err }), expected)
	}
	requireReadRefusal(protocol.CodeTooLarge, protocol.KeyQuery{Key: "large"}, protocol.KeyQuery{Key: "small"})
	requireReadRefusal(protocol.CodeInvalid)
	requireCode(t, getErrorWithoutTimeout(c, func() error {
		_, err := leader.client.Call(t.Context(), protocol.RouteWrite, []byte("malformed"))
		return err
	}), protocol.CodeInvalid)

	client.views.Checkpoints[0].Size += 1000
	requireReadRefusal(protocol.CodeUnavailable, protocol.KeyQuery{Key: "small"})
}

func TestFollowerReplaysLogDuringAppends(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	load := c.startWorkload()
	mirror, err := directory.Open(directory.Options{Path: t.TempDir(), Log: c.log})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, mirror.Close()) }()
	for page := 0; mirror.Size() < 1000; page++ {
		request, response := protocol.EntriesRequest{Start: mirror.Size(), WithValues: true}, new(protocol.EntriesResponse)
		err := c.call(c.replicas[page%4].client, protocol.RouteEntries, &request, response)
		if err != nil && err.Error() == errDelegated.Error() { // A busy leader leaves values to the other replicas.
			err = c.call(c.replicas[3].client, protocol.RouteEntries, &request, response)
		}
		testutil.RequireNoError(t, err)
		invalid, err := mirror.Replay(response, directory.Commit{})
		if testutil.RequireNoError(t, err); invalid != nil {
			t.Fatalf("the log has an invalid entry: %+v", invalid)
		}
	}
	var records protocol.RecordsResponse
	testutil.RequireNoError(t, c.call(c.replicas[3].client, protocol.RouteRecords, &protocol.RecordsRequest{}, &records))
	if len(records.Records) != 8 {
		t.Errorf("page has %d records; expected 8", len(records.Records))
	}
	load.verify(c.replicas...)
}

func TestIdleClusterAppendsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client := &session{cluster: c}
	client.requireValue(c.replicas[0], "key", nil)
	// The long poll ends without entries only if a whole second passes without a tick.
	waitUntil(t, "a long poll is empty", func() bool {
		request, response := protocol.EntriesRequest{Start: c.getStatus(c.replicas[0]).Size}, new(protocol.EntriesResponse)
		testutil.RequireNoError(t, c.call(c.replicas[0].client, protocol.RouteEntries, &request, response))
		return len(response.Entries) == 0
	})
}

func TestOverloadIsRefusedAndReleased(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	_, followers := c.findLeader()
	c.setFaults(followers[0], netfault.Faults{BlockedOutboundRoutes: []string{sequencing.RoutePropose}})
	queries := make([]protocol.KeyQuery, protocol.MaxReadKeys)
	var overloadCount atomic.Int64
	var clients sync.WaitGroup
	for range 2 * maxPendingKeys / len(queries) {
		clients.Go(func() {
			_, err := (&session{cluster: c}).read(followers[0], queries...)
			if protocol.HasCode(err, protocol.CodeOverloaded) {
				overloadCount.Add(1)
			} else if !protocol.HasCode(err, protocol.CodeUnavailable) {
				t.Errorf("error is %v; expected an expired request", err)
			}
		})
	}
	clients.Wait()
	if overloadCount.Load() == 0 {
		t.Error("no request was refused as overload")
	}
	c.setFaults(followers[0], netfault.Faults{})
	(&session{cluster: c}).requireRead(followers[0], queries...)
}

func TestNothingIsSignedWithoutSecondRootOrSecondVerification(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	leader, followers := c.findLeader()
	client := &session{cluster: c}
	c.setFaults(leader, netfault.Faults{BlockedInboundRoutes: []string{sequencing.RouteRoot}, BlockedOutboundRoutes: []string{sequencing.RouteVerify}})
	var requests sync.WaitGroup
	requests.Go(func() {
		if _, err := (&session{cluster: c}).read(leader, protocol.KeyQuery{Key: "key"}); !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Errorf("a read without a second root has error %v", err)
		}
	})
	_, err := client.write(leader, c.makeOwnerWrite("key", 1, []byte("value")))
	requests.Wait()
	requireCode(t, err, protocol.CodeUnavailable)

	// A replica whose own check has failed submits an invalid signature.
	forged := c.makeOwnerWrite("key", 1, []byte("forged"))
	forged.Write.Signature[0]++
	c.setFaults(leader, netfault.Faults{})
	peer := c.dialAsPeer(followers[0], leader)
	waitUntil(t, "the valid submission is applied", func() bool {
		// An election drops submissions, and their origin has to send them again.
		for _, write := range []protocol.WriteWithValue{forged, c.makeOwnerWrite("marker", 1, []byte("value"))} {
			submission := &sequencing.Submission{Writes: []protocol.WriteWithValue{write}}
			_, err = peer.Call(t.Context(), sequencing.RouteVerify, leader.running.cluster.GetStatus().ClusterID.AppendTag(submission.Encode()))
			testutil.RequireNoError(t, err)
		}
		results, err := client.read(leader, protocol.KeyQuery{Key: "marker"})
		return err == nil && results[0].State.Record != nil
	})
	client.requireValue(leader, "key", nil)
}

// waitForLedger returns when the contract state at the tip satisfies condition.
func (c *testCluster) waitForLedger(ledger *rpc.Client, condition func(*contract.LogState) bool) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	err := ledger.Follow(ctx, func(update rpc.Update) {
		state, err := contract.DecodeState(update.Tip.State)
		if testutil.RequireNoError(c, err); condition(state.LatestLog()) {
			cancel()
		}
	})
	if !errors.Is(err, context.Canceled) {
		c.Fatalf("waiting for the ledger: %v", err)
	}
}

func (c *testCluster) dialLedger() *rpc.Client {
	ledger, err := rpc.NewClient(c.genesis, rpc.Options{})
	testutil.RequireNoError(c, err)
	c.Cleanup(ledger.Close)
	return ledger
}

func TestCommitmentsCrossChecksAndLedgerOutage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	ledger, client := c.dialLedger(), &session{cluster: c}
	leader, followers := c.findLeader()
	// The leader signs no root between the two writes, so the first view needs a cross-check.
	c.setFaults(leader, netfault.Faults{BlockedInboundRoutes: []string{sequencing.RouteRoot}})
	client.requireWrite(followers[0], c.makeOwnerWrite("key", 1, []byte("one")))
	attestation := protocol.Attestation{Log: c.log.ID, Views: client.views.Checkpoints}
	client.requireWrite(followers[0], c.makeOwnerWrite("key", 2, []byte("two")))
	c.setFaults(leader, netfault.Faults{})
	attestation.Sign(ownerKey)
	transaction := protocol.Transaction{DirectAttestation: &attestation}.Seal(c.genesis.ID(), c.log.ID, ownerKey)
	waitUntil(t, "the ledger accepts the attestation", func() bool { return ledger.Submit(t.Context(), transaction) == nil })
	c.waitForLedger(ledger, func(state *contract.LogState) bool {
		_, isOpened := state.FindDirectAttestation(attestation.Hash())
		return isOpened && len(state.ListUnresolvedViews(wire.MaxUint)) == 0 && state.ConvictionCount == 0 &&
			state.LatestCommitment().Size >= client.views.Checkpoints[0].Size
	})

	c.stopLedger()
	client.requireWrite(followers[1], c.makeOwnerWrite("key", 3, []byte("three")))
	var commitment protocol.Commitment
	testutil.RequireNoError(t, c.call(followers[1].client, protocol.RouteCommitment, protocol.Layout(func(*wire.Codec) {}), &commitment))
	testutil.RequireNoError(t, c.log.VerifyCommitment(c.genesis.ID(), &commitment))
	if commitment.Checkpoint.Size < client.views.Checkpoints[0].Size {
		t.Errorf("commitment has size %d; expected at least %d", commitment.Checkpoint.Size, client.views.Checkpoints[0].Size)
	}
}

func TestRetentionKeepsRecentAndUnauditedEntries(t *testing.T) {
	store, err := directory.Open(directory.Options{Path: t.TempDir(), Log: protocoltest.NewLog().Log})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, store.Close()) }()
	for second := range uint64(100) {
		_, err := store.Sequence(directory.Batch{TimestampMillis: 1000 * second}, directory.Commit{})
		testutil.RequireNoError(t, err)
	}
	for _, step := range []struct{ auditedSize, cutoffSeconds, expectedFirstIndex uint64 }{{0, 99, 0}, {50, 19, 20}, {50, 99, 50}, {30, 99, 50}} {
		testutil.RequireNoError(t, store.Prune(findExpiredEnd(store, step.auditedSize, time.Unix(int64(step.cutoffSeconds), 0))))
		if actual := store.GetStatus().FirstIndex; actual != step.expectedFirstIndex {
			t.Errorf("%+v: first index is %d", step, actual)
		}
	}
}

func TestInvalidConfigurationNamesItsField(t *testing.T) {
	keys := []protocol.PublicKey{{1}, {2}, {3}}
	for field, change := range map[string]func(*Config){
		"voters has 2":     func(config *Config) { config.Voters = keys[:2] },
		"signing_key_file": func(config *Config) { config.SigningKeyFile = "" },
		"tick_interval":    func(config *Config) { config.TickInterval = -1 },
		"retention":        func(config *Config) { config.Retention = time.Millisecond },
		"raft_log_bytes":   func(config *Config) { config.RaftLogBytes = 1 },
	} {
		config := Config{SigningKeyFile: "signing.key", Voters: keys}
		change(&config)
		if err, ok := errors.AsType[node.ConfigError](Run(t.Context(), config)); !ok || !strings.Contains(err.Error(), field) {
			t.Errorf("%s: error is %v", field, err.Err)
		}
	}
	if _, err := (&Config{Voters: keys}).makeMembership(keys[0]); !strings.Contains(fmt.Sprint(err), keys[1].String()) {
		t.Errorf("a voter that is no peer has error %v", err)
	}
}
