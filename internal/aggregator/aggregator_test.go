package aggregator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestAttestationIsProvableAfterClusterRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.server.modes[0].Store(int32(modePaused))
	c.startAggregators(0, 1, 2, 3)
	view := c.server.writeKey("key", "second")
	attestation := c.newAttestation(7, view)
	epoch := c.sendAttestation(attestation, 0).Epoch
	c.sendAttestation(attestation, 0, 1, 2)
	for _, stop := range c.stops {
		stop()
	}
	c.startAggregators(0, 1, 2)
	if duplicate := c.sendAttestation(attestation, 0); duplicate.Epoch != epoch || duplicate.Statuses[0] == protocol.ViewConflicting || duplicate.RequestsReceipts != (duplicate.Statuses[0] != protocol.ViewMatched) {
		t.Fatalf("the duplicate's acknowledgment is %+v; expected epoch %d, and a request only for an unmatched view", duplicate, epoch)
	}
	bundle := c.requireOutcome(epoch, protocol.Consistent).Bundles[0]
	if bundle.Attestations.Size != 1 || bundle.OperationCount != 7 {
		t.Fatalf("bundle is %+v; expected 1 attestation of 7 operations", bundle)
	}
	var proof protocol.BundleProof
	c.waitUntil("the bundle proof", func() bool {
		return c.callAggregator(0, protocol.RouteBundleProof, &protocol.BundleProofRequest{Epoch: epoch, AttestationHash: attestation.Hash()}, &proof) == nil
	})
	c.requireNoError(proof.Proof.VerifyInclusion(bundle.Attestations, proof.Index, attestation.Hash()))
	c.requireNoError(proof.Verdict.Verify(c.genesis, nil))

	var progress protocol.ProgressResponse
	var record protocol.Record
	c.waitUntil("progress after the verdict", func() bool {
		progress = protocol.ProgressResponse{}
		c.requireNoError(c.callAggregator(1, protocol.RouteProgress, &protocol.ProgressRequest{MinimumIndex: proof.Verdict.Index, Positions: []uint64{2}}, &progress))
		return progress.Record.Index > proof.Verdict.Index
	})
	c.requireNoError(wire.Decode(progress.Record.Record, &record))
	if _, err := progress.Proof.Verify(record.Progress.Saved); err != nil || record.Progress.Saved.Size < view.Size || progress.Proof.Cuts[0] != 2 {
		t.Fatalf("progress is %+v with cuts %v and error %v; expected a proof under size %d", record.Progress, progress.Proof.Cuts, err, view.Size)
	}
	var boundary protocol.EpochResponse
	c.requireNoError(c.callAggregator(0, protocol.RouteEpoch, emptyMessage, &boundary))
	if boundary.Epoch <= epoch || boundary.MillisToBoundary > uint64(c.genesis.Ledger.EpochDuration().Milliseconds()) {
		t.Errorf("epoch response is %+v; expected an epoch after %d", boundary, epoch)
	}
	if metrics := c.getPath(0, node.MetricsPath); !strings.Contains(metrics, "\ntallyrod_last_verdict_age_seconds ") || c.getStatus(0).LastVerdict == nil {
		t.Errorf("the status or the metrics lack the last verdict:\n%s", metrics)
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	view := c.server.writeKey("key", "second")
	unsigned, otherLog, forgedView := c.newAttestation(1, view), c.newAttestation(1, view), view
	unsigned.RejectedCount++
	otherLog.Log[0]++
	otherLog.Sign(c.clientKey)
	forgedView.Root[0]++
	for name, test := range map[string]struct {
		route    string
		request  wire.Message
		expected protocol.ErrorCode
	}{
		"client signature": {protocol.RouteAttest, unsigned, protocol.CodeInvalid},
		"other log":        {protocol.RouteAttest, otherLog, protocol.CodeInvalid},
		"forged view":      {protocol.RouteAttest, c.newAttestation(1, forgedView), protocol.CodeInvalid},
		"malformed":        {protocol.RouteAttest, &view, protocol.CodeInvalid},
		"forged receipt":   {protocol.RouteReceipts, &protocol.ReceiptUpload{Observations: []protocol.Observation{{Checkpoint: forgedView}, {}}}, protocol.CodeInvalid},
		"unsigned gossip":  {RouteGossip, &peerRequest{sender: c.clients[1].Endpoint().PublicKey, payload: wire.Encode(&audit.Gossip{})}, protocol.CodeForbidden},
		"unknown bundle":   {protocol.RouteBundleProof, &protocol.BundleProofRequest{Epoch: 99}, protocol.CodeNotFound},
	} {
		if err := c.callAggregator(0, test.route, test.request, emptyMessage); !protocol.HasCode(err, test.expected) {
			t.Errorf("%s: error is %v; expected code %d", name, err, test.expected)
		}
	}
	c.requireOutcome(c.sendAttestation(c.newAttestation(1, view), 0, 1, 2).Epoch, protocol.Consistent)
}

func TestEachKindOfCheatIsConvicted(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2, 3)
	served := c.server.forkLog().Observe("key", protocol.Hash{1})
	current := c.server.writeKey("key", "revoked")
	c.waitUntil("the replay", func() bool { return c.getStatus(0).Replayed.Size >= current.Size })
	attestation := c.newAttestation(1, served.Checkpoint)
	if acknowledgment := c.sendAttestation(attestation, 0); acknowledgment.Statuses[0] != protocol.ViewConflicting || !acknowledgment.RequestsReceipts {
		t.Fatalf("acknowledgment is %+v; expected a conflict and a request for receipts", acknowledgment)
	}
	upload := &protocol.ReceiptUpload{AttestationHash: attestation.Hash(), Observations: []protocol.Observation{*served}}
	c.requireNoError(c.callAggregator(0, protocol.RouteReceipts, upload, emptyMessage))
	named := c.waitForEvidence(func(evidence *protocol.Evidence) bool {
		return evidence.Equivocation != nil && evidence.Equivocation.Served != nil
	}).Equivocation
	if named.Served.Record().Version != 1 || named.Current.Record().Version != 2 {
		t.Errorf("evidence names versions %d and %d; expected 1 and 2", named.Served.Record().Version, named.Current.Record().Version)
	}

	padded := c.server.forkLog()
	for range 500 {
		padded.AppendBytes([]byte("padding"))
	}
	c.sendAttestation(c.newAttestation(1, padded.Checkpoint()), 1)
	c.waitForEvidence(func(evidence *protocol.Evidence) bool { return evidence.Rollback != nil })

	c.server.editLog(func(log *protocoltest.Log) { delete(log.Records, "key") })
	c.waitForEvidence(func(evidence *protocol.Evidence) bool { return evidence.InvalidEntry != nil })
	c.requireOutcome(c.getStatus(0).AcknowledgmentEpoch, protocol.Convicted)
}

func TestWithheldEntriesComeFromPeerOrAreReported(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	newCluster(t).checkWithheldEntries(false)
}

// An overdue report counts only within contract.OverdueHeightTolerance blocks, so the verdict needs the default block interval.
func TestLongWithheldEntriesMakeTheEpochUnverified(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	newClusterWithBlockInterval(t, 500*time.Millisecond).checkWithheldEntries(true)
}

func (c *cluster) checkWithheldEntries(waitsForVerdict bool) {
	c.startAggregators(0, 1, 2)
	view := c.server.writeKey("key", "second")
	c.waitUntil("the replay", func() bool { return c.getStatus(0).Replayed.Size >= view.Size })
	c.server.modes[0].Store(int32(modeWithholding))
	c.server.modes[1].Store(int32(modeWithholding))
	c.startAggregators(3)
	c.waitUntil("entries from a peer", func() bool { return c.getStatus(3).Replayed.Size >= view.Size })

	view = c.server.writeKey("key", "third")
	epoch := c.sendAttestation(c.newAttestation(1, view), 0, 1, 2).Epoch
	var largest api.LogComparison
	if c.requireNoError(c.callSignedRoute(0, api.RouteCompareLog, new(api.CompareRequest), &largest)); largest.View.Size < view.Size {
		c.Errorf("the largest view has size %d; expected at least %d", largest.View.Size, view.Size)
	}
	c.waitUntil("an overdue report", func() bool { return c.getStatus(0).Overdue != 0 })
	if waitsForVerdict {
		c.requireOutcome(epoch, protocol.Unverified)
	}
	c.server.modes[1].Store(int32(modeServing))
	c.waitUntil("the entries and the end of the report", func() bool {
		status := c.getStatus(0)
		return status.Replayed.Size >= view.Size && status.Overdue == 0
	})
	c.requireOutcome(c.getStatus(0).AcknowledgmentEpoch, protocol.Consistent)
}

func TestEmptyDiskBootstrapsAfterRetention(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t)
	for index := range c.configs {
		c.configs[index].AttestationRetention, c.configs[index].EntryRetention = time.Millisecond, time.Millisecond
	}
	c.startAggregators(0, 1, 2, 3)
	oldView := c.server.writeKey("other", "first")
	view := c.server.writeKey("key", "second")
	c.requireOutcome(c.sendAttestation(c.newAttestation(1, view), 0, 1, 2).Epoch, protocol.Consistent)
	c.requireNoError(c.server.store.Prune(view.Size))
	c.waitUntil("retention", func() bool {
		files, _ := filepath.Glob(filepath.Join(c.configs[0].DataDirectory, "*", "attestations", "*"))
		isPruned := len(files) == 0
		for index := range 3 {
			isPruned = isPruned && protocol.HasCode(c.callAggregator(index, protocol.RouteEntries, &protocol.EntriesRequest{}, new(protocol.EntriesResponse)), protocol.CodePruned)
		}
		return isPruned
	})
	c.stops[3]()
	c.stops[2]()
	c.requireNoError(os.RemoveAll(c.configs[3].DataDirectory))
	c.startAggregators(3)
	// A ready node has the old hashes and the values.
	var proof protocol.ProofResponse
	var records protocol.RecordsResponse
	c.requireNoError(c.callAggregator(3, protocol.RouteProof, &protocol.ProofRequest{Size: oldView.Size, Positions: []uint64{1}}, &proof))
	c.requireNoError(transport.CallWire(c.ctx, c.clients[3], protocol.RouteRecords, &protocol.RecordsRequest{WithValues: true}, &records))
	if _, err := proof.Proof.Verify(oldView.TreeHead); err != nil || len(records.Records) != 2 {
		t.Fatalf("the rebuilt node has %d records with values, and its proof has error %v; expected 2 and none", len(records.Records), err)
	}
	c.requireOutcome(c.sendAttestation(c.newAttestation(2, oldView, c.server.writeKey("key", "third")), 0, 1, 3).Epoch, protocol.Consistent)
}

func TestEmptyNodeIsNotReadyWithoutSavedLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.waitUntil("a saved entry", func() bool { return c.getStatus(0).Progress.Saved.Size > 0 })
	for index := range c.server.modes {
		c.server.modes[index].Store(int32(modeWithholding))
	}
	for index := range 3 {
		c.stops[index]()
		c.requireNoError(os.RemoveAll(c.configs[index].DataDirectory))
	}
	c.runAggregators(0, 1, 2)
	c.waitUntil("recovery", func() bool { return strings.Contains(c.getPath(0, node.ReadinessPath), "replaying") })
	c.sendAttestation(c.newAttestation(1, c.server.writeKey("key", "second")), 0)
	if readiness := c.getPath(0, node.ReadinessPath); !strings.Contains(readiness, "replaying") {
		t.Fatalf("readiness without the saved log is %q; expected a wait for the replay", readiness)
	}
	c.server.modes[0].Store(int32(modeServing))
	c.waitUntil("readiness", func() bool { return c.getPath(0, node.ReadinessPath) == "ok\n" })
}
