package audit_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func readKeys(log *protocoltest.Log, keys ...string) (observations []protocol.Observation) {
	for _, key := range keys {
		observations = append(observations, *log.Observe(key, protocol.HashKey(key)))
	}
	return observations
}

func (c *cluster) appendTicks(count int) {
	for range count {
		c.server.AppendTick(protocol.Hash{})
	}
	c.advanceTime(0)
}

func observeWrite(log *protocoltest.Log, key, value string) []protocol.Observation {
	writeKey(log, key, value)
	copied := new(memoryLog)
	copied.replayFrom(log)
	observation, _ := copied.ObserveWrite(key, log.Records[key].Version)
	return []protocol.Observation{*observation}
}

func TestConvictionNamesTheReceiptThatDiffers(t *testing.T) {
	for expected, cheat := range map[string]func(server, branch *protocoltest.Log) []protocol.Observation{
		"equivocation key 1 2": func(server, branch *protocoltest.Log) []protocol.Observation {
			server.AppendTick(protocol.Hash{})
			server.AppendTick(protocol.Hash{})
			writeKey(server, "key", "revoked")
			writeKey(server, "other", "written after the read")
			return readKeys(branch, "other", "key", "absent")
		},
		"equivocation new 0 1": func(server, branch *protocoltest.Log) []protocol.Observation {
			writeKey(server, "new", "value")
			return readKeys(branch, "key", "new")
		},
		"equivocation key 2 1": func(_, branch *protocoltest.Log) []protocol.Observation {
			return append(readKeys(branch, "other"), observeWrite(branch, "key", "dropped")...)
		},
		"equivocation key 2 2": func(server, branch *protocoltest.Log) []protocol.Observation {
			writeKey(server, "key", "winner")
			return observeWrite(branch, "key", "reordered")
		},
	} {
		t.Run(expected, func(t *testing.T) {
			c := newCluster(t, 0)
			observations := cheat(c.server, c.server.Fork())
			c.appendTicks(4)
			c.uploadReceipts(observations, 0, 1, 2)
			c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 2)
			c.requireEvidence(expected)
			c.finishEpoch(0)
			c.requireEvidence(expected)
			c.requireOutcomes("convicted")
		})
	}
}

func TestReceiptsWaitForTheHiddenWrite(t *testing.T) {
	for expected, isWritten := range map[string]bool{"equivocation key 1 2": true, "equivocation other 1 1": false} {
		t.Run(expected, func(t *testing.T) {
			c := newCluster(t, 0)
			observations := readKeys(c.server.Fork(), "other", "key")
			c.appendTicks(2)
			c.uploadReceipts(observations, 0, 1, 2)
			if isWritten {
				writeKey(c.server, "key", "revoked")
			}
			c.finishEpoch(0)
			c.requireEvidence(expected)
		})
	}
}

// The replay has passed the victim's view, and reaches the revocation only after blockCount blocks.
func TestLaggingReplayNamesTheMissedWrite(t *testing.T) {
	for name, test := range map[string]struct {
		showLag    func(c *cluster, revocation protocol.Checkpoint)
		blockCount uint64
		expected   string
	}{
		"backlog":     {func(c *cluster, _ protocol.Checkpoint) { c.announceBacklog() }, 40, "equivocation key 1 2"},
		"slow source": {func(c *cluster, revocation protocol.Checkpoint) { c.attestView(revocation, 0, 1, 2) }, 40, "equivocation key 1 2"},
		"endless lag": {func(c *cluster, _ protocol.Checkpoint) { c.announceBacklog() }, 300, "equivocation key 1 1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			observations := readKeys(c.server.Fork(), "key")
			c.appendTicks(2)
			c.setReplayStopped(true)
			c.isPostingStopped, c.isCommitmentHidden = true, true
			test.showLag(c, writeKey(c.server, "key", "revoked"))
			c.uploadReceipts(observations, 0, 1, 2)
			c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 2)
			c.requireEvidence("equivocation")
			c.runBlocks(test.blockCount)
			c.setReplayStopped(false)
			c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 2)
			c.requireEvidence("equivocation", test.expected)
		})
	}
}

func TestLaggingReplayComparesAPaddedBranchAfterwards(t *testing.T) {
	c := newCluster(t, 0)
	observations := readKeys(c.server.Fork(), "other", "other", "other", "key")
	c.setReplayStopped(true)
	writeKey(c.server, "key", "revoked")
	c.uploadReceipts(observations[3:], 0, 1, 2)
	c.runBlocks(10)
	c.setReplayStopped(false)
	c.finishEpoch(0)
	c.requireEvidence("stale_read key 1 2")
}

func TestReorderedWriteIsNotNamedAsDropped(t *testing.T) {
	c := newCluster(t, 0)
	branch := c.server.Fork()
	writeKey(branch, "other", "second")
	c.appendTicks(4)
	c.uploadReceipts(readKeys(branch, "other", "key"), 0, 1, 2)
	writeKey(c.server, "key", "second")
	writeKey(c.server, "other", "second")
	c.finishEpoch(0)
	c.requireEvidence("equivocation key 1 2")
}

func TestLateReceiptsFollowBareEvidence(t *testing.T) {
	c := newCluster(t, 0)
	observations := readKeys(c.server.Fork(), "key")
	writeKey(c.server, "key", "revoked")
	c.advanceTime(0)
	if status := c.attestView(observations[0].Checkpoint, 0); status != protocol.ViewConflicting {
		t.Fatalf("status is %s; expected conflicting", status)
	}
	c.advanceTime(1000)
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 1)
	c.requireEvidence("equivocation")
	c.uploadReceipts(observations, 0)
	c.finishEpoch(0)
	c.requireEvidence("equivocation", "equivocation key 1 2")
}

func TestReceiptsThatFollowTheirViewByRoundTripsCauseOneConviction(t *testing.T) {
	c := newCluster(t, 0)
	observations := readKeys(c.server.Fork(), "key")
	writeKey(c.server, "key", "revoked")
	c.advanceTime(0)
	c.attestView(observations[0].Checkpoint, 0)
	c.advanceTime(900)
	c.uploadReceipts(observations, 0)
	c.finishEpoch(0)
	c.requireEvidence("equivocation key 1 2")
}

func TestEachCheatGetsOneConviction(t *testing.T) {
	c := newCluster(t, 0)
	var expected []string
	for version := 1; version <= 30; version++ {
		observations := readKeys(c.server.Fork(), "key", "other")
		writeKey(c.server, "key", "next")
		c.advanceTime(0)
		c.uploadReceipts(observations, version%4, (version+1)%4, (version+2)%4)
		c.runBlocks(3)
		expected = append(expected, fmt.Sprintf("equivocation key %d %d", version, version+1))
	}
	c.finishEpoch(1)
	c.requireEvidence(expected...)
	if status := c.members[0].core.GetStatus(); status.EvidenceCount > 0 {
		t.Errorf("%d items of final evidence are still stored", status.EvidenceCount)
	}
}

func TestOrphanedEvidenceIsRepostedAfterRestart(t *testing.T) {
	c := newCluster(t, 0)
	observations := readKeys(c.server.Fork(), "key")
	writeKey(c.server, "key", "revoked")
	c.runBlocks(5)
	c.uploadReceipts(observations, 0, 1, 2)
	c.runBlocks(6)
	c.orphanBlocks(6)
	for _, m := range c.members {
		c.startMember(m)
	}
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 2)
	c.requireEvidence("equivocation key 1 2")
}

// The Trust Asia CT log signed two conflicting checkpoints. Here one is only in an orphaned block.
func TestTrustAsiaCheckpointOnLosingBranchIsConvicted(t *testing.T) {
	for name, post := range map[string]func(*cluster, *protocoltest.Log){
		"commitment": (*cluster).postProofs,
		"direct attestation": func(c *cluster, branch *protocoltest.Log) {
			attestation := &protocol.Attestation{Log: c.identity.ID, Views: []protocol.Checkpoint{branch.Checkpoint()}}
			attestation.Sign(protocoltest.NewKey("client"))
			c.submitTransaction("client", protocol.Transaction{DirectAttestation: attestation})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			branch := c.server.Fork()
			writeKey(branch, "key", "hidden")
			post(c, branch)
			orphaned := c.appendBlock()
			c.orphanBlocks(1)
			for _, m := range c.members {
				m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), Tip: c.getState(c.getHeight()), Final: c.getState(0), Transactions: orphaned})
			}
			c.appendTicks(3)
			c.finishEpoch(0)
			c.requireOutcomes("convicted")
		})
	}
}

func TestPaddedBranchIsConvictedByReceipt(t *testing.T) {
	c := newCluster(t, 0)
	observations := readKeys(c.server.Fork(), "other", "other", "other", "key")
	writeKey(c.server, "key", "revoked")
	c.advanceTime(0)
	c.uploadReceipts(observations[3:], 0, 1, 2)
	c.finishEpoch(0)
	c.requireEvidence("stale_read key 1 2")
}

func TestPaddedBranchIsConvictedByProbe(t *testing.T) {
	c := newCluster(t, 0)
	c.attestView(c.signPaddedView(50), 0, 1, 2)
	c.runBlocks(1)
	probe := audit.NewProbe(c.members[0].effects.Probes[0], protocol.Hash{1}, "key")
	c.members[0].core.AddProbeAnswer(probe, c.server.Read(&probe.Request))
	c.finishEpoch(0)
	c.requireEvidence("rollback")
}

func TestProbeDoesNotConvictHonestServer(t *testing.T) {
	c := newCluster(t, 0)
	c.setReplayStopped(true)
	c.attestView(writeKey(c.server, "key", "second"), 0, 1, 2)
	c.runBlocks(1)
	probe := audit.NewProbe(c.members[0].effects.Probes[0], protocol.Hash{1}, "key")
	c.members[0].core.AddProbeAnswer(probe, c.server.Read(&probe.Request))
	c.members[0].core.AddProof(c.server.Checkpoint(), new(c.server.Prove(c.server.Size(), c.members[0].effects.ProofRequests[0].Positions...)))
	c.setReplayStopped(false)
	c.finishEpoch(0)
	c.requireOutcomes("consistent")
}

func TestWithheldLogIsConvictedByReceiptsOnDifferentAggregators(t *testing.T) {
	c := newCluster(t, 0)
	c.setReplayStopped(true)
	old := c.server.Records["key"]
	c.uploadReceipts(observeWrite(c.server, "key", "revoked"), 0)
	c.server.Records["key"] = old
	c.uploadReceipts(readKeys(c.server, "key"), 1)
	c.finishEpoch(0)
	c.requireEvidence("stale_read key 1 2")
}

func TestViewsOfEqualSizeConvictWithoutLog(t *testing.T) {
	c := newCluster(t, 0)
	c.attestView(writeKey(c.server.Fork(), "key", "left"), 0)
	c.attestView(writeKey(c.server.Fork(), "key", "right"), 1)
	c.runBlocks(c.genesis.Ledger.ConfirmationDepth + 1)
	if _, evidence := c.listFinalRecords(); len(evidence) == 0 {
		t.Fatal("there is no final conviction")
	}
}

func TestViewBelowSnapshotIsComparedByProof(t *testing.T) { checkViewBelowSnapshot(t, false, 0) }

// maxUnreachableDelayBlocks bounds the delay of a verdict that needs a member which no peer can poll.
const maxUnreachableDelayBlocks = 14

func TestViewBelowSnapshotOfAnUnreachableMemberIsComparedByProof(t *testing.T) {
	checkViewBelowSnapshot(t, true, maxUnreachableDelayBlocks)
}

func checkViewBelowSnapshot(t *testing.T, isUnreachable bool, delayBlocks uint64) {
	for expected, isOnLog := range map[string]bool{"consistent": true, "convicted": false} {
		t.Run(expected, func(t *testing.T) {
			c := newCluster(t, 0)
			m, branch := c.members[0], c.server.Fork()
			c.members[3].core, m.isMuted, m.isUnreachable = nil, true, isUnreachable
			writeKey(branch, "key", "branch")
			if isOnLog {
				c.server = branch
			}
			m.log.replayFrom(branch)
			m.core.RetainLog()
			c.applyEffects(m)
			m.log.baseSize = branch.Size() + 1
			c.appendTicks(5)
			c.runBlocks(1)
			request := m.effects.ProofRequests[0]
			m.core.AddProof(request.Checkpoint, new(c.server.Prove(request.Checkpoint.Size, request.Positions...)))
			c.finishEpoch(0)
			c.runBlocks(delayBlocks)
			c.requireOutcomes(expected)
		})
	}
}

func FuzzPeerMessages(f *testing.F) {
	log := protocoltest.NewLog()
	view := writeKey(log, "key", "value")
	evidence := []audit.ViewEvidence{{Evidence: *log.ProveEquivocation(view), Views: []protocol.Checkpoint{view}}}
	f.Add(wire.Encode(&audit.Summary{IsComplete: true, Views: []protocol.Checkpoint{view}, Evidence: evidence}))
	f.Add(wire.Encode(&audit.Gossip{Evidence: evidence, Receipts: []audit.Receipts{{ReceiptUpload: protocol.ReceiptUpload{Observations: readKeys(log, "key")}}}}))
	config := audit.Config{Genesis: protocoltest.NewGenesis(1), Identity: log.Log, Key: protocoltest.NewKey("aggregator0"), Log: new(memoryLog)}
	f.Fuzz(func(t *testing.T, data []byte) {
		core, err := audit.New(config, nil)
		if err != nil {
			t.Fatal(err)
		}
		var gossip audit.Gossip
		if wire.Decode(data, &gossip) == nil {
			if !bytes.Equal(wire.Encode(&gossip), data) {
				t.Fatal("gossip has two encodings")
			}
			core.ReceiveGossip(&gossip)
		}
		var summary audit.Summary
		if wire.Decode(data, &summary) == nil {
			core.ReceiveSummary(protocol.PublicKey{1}, &summary)
		}
		if _, err := core.TakeEffects(); err != nil || core.GetStatus().EvidenceCount > 0 {
			t.Fatalf("error is %v and status is %+v; expected no evidence against an honest server", err, core.GetStatus())
		}
	})
}
