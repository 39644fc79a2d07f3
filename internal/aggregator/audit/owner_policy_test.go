package audit_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (l *memoryLog) GetActiveLog() (*protocol.Log, error) {
	if l.status.Size == 0 {
		return nil, protocol.Errorf(protocol.CodeNotFound, "the log is empty")
	} else if !l.entries.HasFormat2() {
		return l.entries.Log, nil
	}
	return l.entries.AtState(func(key string) *protocol.Write { record, _, _ := l.ReadRecord(key); return record }), nil
}

func (c *cluster) appendPolicy(policy *protocol.SignedPolicy) {
	write := protocol.NewPolicyWrite(policy)
	c.server.SignWrite(write, protocoltest.NewKey("server"))
	c.server.AppendWrite(write)
}

// finalizePolicy returns the first policy once it is final.
func (c *cluster) finalizePolicy() *protocol.SignedPolicy {
	policy := protocoltest.NewPolicy(c.genesis.ID(), c.identity, 1)
	c.submitTransaction("owner", protocol.Transaction{Policy: policy})
	for c.getState(c.finalHeight).GetSignedPolicy() == nil {
		c.runCosignedBlocks(1, true)
	}
	return policy
}

// The member's ledger state precedes the policy in its log, as after a restart with a relayed state.
func TestReplacedKeyCannotRetireAMemberWithAnOldLedgerState(t *testing.T) {
	c := newFormat2Cluster(t)
	m, state := c.members[0], c.getState(c.getHeight())
	c.appendPolicy(protocoltest.NewPolicy(c.genesis.ID(), c.identity, 1))
	c.appendTicks(1)

	sealed := c.sealRetirement("owner")
	if _, err := m.core.Retire(sealed); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("a retirement by the first key returned %v; expected CodeUnavailable", err)
	}
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), Tip: state, Final: c.getState(0), Transactions: [][]byte{sealed}})
	c.requireSuspension(m, audit.SuspensionUnknownPolicy)

	retired := *state
	retired.Retired = true // The ledger has accepted that key, so it never had the log's policy.
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), Tip: &retired, Final: c.getState(0)})
	_, err := m.core.Retire(sealed)
	c.requireNoError(err)
}

func TestReplacedKeyCannotRetireARestartedMemberWhoseLogLacksThePolicy(t *testing.T) {
	for _, name := range []string{"own disk", "empty disk", "down while the policy became final"} {
		t.Run(name, func(t *testing.T) {
			c := newFormat2Cluster(t)
			m, old, sealed := c.members[0], c.getState(c.getHeight()), c.sealRetirement("owner")
			oldSummary, oldHeight := c.members[1].core.Summarize(true), c.getHeight()
			if name == "down while the policy became final" {
				m.core = nil
			}
			if c.finalizePolicy(); name == "empty disk" {
				m.disk, m.log = map[string][]byte{}, new(memoryLog)
			}
			c.startMember(m)
			m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: oldHeight, FinalHeight: oldHeight, Tip: old, Final: old, Transactions: [][]byte{sealed}})
			for index, peer := range c.members[1:] {
				summary := peer.core.Summarize(true)
				if index == 0 || name == "own disk" { // The peer is faulty or lags.
					summary = oldSummary
				}
				m.core.ReceiveSummary(peer.key.Public(), summary)
				if _, err := m.core.Retire(sealed); !protocol.HasCode(err, protocol.CodeUnavailable) {
					t.Fatalf("a retirement by the first key returned %v; expected CodeUnavailable", err)
				}
			}
			if _, suspension := m.core.Cosign(); suspension == audit.SuspensionRetired {
				t.Fatal("the replaced key has retired the member")
			}
		})
	}
}

func TestWithheldPolicySuspendsEveryMemberUntilTheLogHasIt(t *testing.T) {
	c := newFormat2Cluster(t)
	policy := c.finalizePolicy()
	writeKey(c.server, "by the replaced key", "value")
	c.advanceTime(1)
	c.requireSuspension(c.members[0], audit.SuspensionPolicyWithheld)
	c.runCosignedBlocks(2, true)
	c.startMember(c.members[1])
	c.runCosignedBlocks(2, true)
	for _, m := range c.members {
		c.requireSuspension(m, audit.SuspensionPolicyWithheld)
		_, claims, err := m.core.ClaimRecords([]string{"p0/key", "by the replaced key"})
		if c.requireNoError(err); claims[0].Kind != protocol.ClaimCurrent || claims[1].Kind != protocol.ClaimUnavailable {
			t.Fatalf("the claims are %+v; expected only one for the record before the policy", claims)
		}
	}
	c.appendPolicy(policy)
	c.runCosignedBlocks(1, true)
	for _, m := range c.members {
		c.requireCosignature(m, 0)
	}
}

// Whoever has the signed file can post the second policy, although the log lacks the first.
func TestSecondWithheldPolicyDoesNotEndTheSuspension(t *testing.T) {
	c := newFormat2Cluster(t)
	c.finalizePolicy()
	c.submitTransaction("owner", protocol.Transaction{Policy: protocoltest.NewPolicy(c.genesis.ID(), c.identity, 2)})
	for c.getState(c.finalHeight).GetOwnerPolicy().Sequence < 2 {
		c.runCosignedBlocks(1, true)
	}
	c.requireSuspension(c.members[0], audit.SuspensionPolicyWithheld)
}

// retireUnderPolicy returns the last head of m for a retirement that the roots of the first policy have approved.
func (c *cluster) retireUnderPolicy(m *member) *protocol.RetireResponse {
	transaction := protocol.Transaction{Ledger: c.genesis.ID(), Log: c.identity.ID, Retire: new(protocol.Retirement)}
	transaction.Approvals = protocoltest.Approve(transaction.ApprovalStatement(1, protocol.Hash{}), protocoltest.ListRoots(1)...)
	response, err := m.core.Retire(transaction.Seal(c.genesis.ID(), c.identity.ID, protocoltest.NewKey("online1")))
	c.requireNoError(err)
	decoded := new(protocol.RetireResponse)
	c.requireNoError(wire.Decode(wire.Encode(response), decoded))
	c.requireNoError(decoded.VerifySigner(c.genesis.ID(), c.identity, m.key.Public()))
	return decoded
}

func TestLastHeadStatesTheSizeFromWhichThePolicyWasWithheld(t *testing.T) {
	c := newFormat2Cluster(t)
	policy := c.finalizePolicy()
	cosignedSize, stolenSize := c.members[0].core.GetLastCosignature().Head.Size, writeKey(c.server, "by the replaced key", "value").Size-1
	c.runCosignedBlocks(2, true)
	c.startMember(c.members[0])
	c.members[1].disk, c.members[1].log = map[string][]byte{}, new(memoryLog)
	c.startMember(c.members[1])
	c.runCosignedBlocks(3, true)
	if size := c.retireUnderPolicy(c.members[0]).PolicyWithheldSize; size < cosignedSize || size >= stolenSize {
		t.Errorf("a restarted member states size %d; expected %d to below %d", size, cosignedSize, stolenSize)
	}
	if size := c.retireUnderPolicy(c.members[1]).PolicyWithheldSize; size < cosignedSize {
		t.Errorf("a member with a new disk states size %d; expected at least %d, which it has cosigned", size, cosignedSize)
	}
	c.appendPolicy(policy)
	c.runCosignedBlocks(1, true)
	c.retireUnderPolicy(c.members[2])
	c.appendPolicy(protocoltest.NewPolicy(c.genesis.ID(), c.identity, 2)) // The ledger never has it.
	c.runCosignedBlocks(1, true)
	if size := c.retireUnderPolicy(c.members[2]).PolicyWithheldSize; size != 0 {
		t.Errorf("a member that has cosigned the policy states size %d; expected none", size)
	}
}

func TestPolicyThatTheLedgerNeverHadIsNotConfirmed(t *testing.T) {
	c := newFormat2Cluster(t)
	m, forged := c.members[0], protocoltest.NewPolicy(c.genesis.ID(), c.identity, 1)
	forged.OnlineKey = protocoltest.NewKey("thief").Public()
	forged.Approvals = protocoltest.Approve(forged.Statement(), append(protocoltest.ListRoots(1), "owner")...)
	c.appendPolicy(forged)
	c.runCosignedBlocks(1, true)
	c.requireSuspension(m, audit.SuspensionUnknownPolicy)
	c.finalizePolicy()
	c.requireSuspension(m, audit.SuspensionUnknownPolicy)
	if _, _, err := m.core.ClaimRecords([]string{"p0/key"}); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("a read has the error %v; expected CodeUnavailable", err)
	}
}

// The servers are down, so the log still has the replaced key. They would apply the deletion when they return.
func TestReplacedKeyCannotForceADeletionOnceThePolicyIsFinal(t *testing.T) {
	c := newFormat2Cluster(t)
	c.finalizePolicy()
	if c.forceDeletion(c.members[0], c.signForcedDeletion("owner", "p0/key", 1000)) {
		t.Error("the member has acknowledged a deletion by the replaced key")
	}
	if !c.forceDeletion(c.members[0], c.signForcedDeletion("p0", "p0/key", 1000)) {
		t.Error("the member has not acknowledged the publisher's deletion")
	}
}

// requireWriteIsNotSaved appends a write of signer. The server signs and commits it although no member has cosigned it.
func (c *cluster) requireWriteIsNotSaved(t *testing.T, signer string) {
	size := c.server.AppendTick(protocol.Hash{}).Size
	c.server.AppendWrite(c.server.NewWrite(signer, "p0/key", []byte("stolen")))
	c.runCosignedBlocks(2*c.genesis.Ledger.EpochBlocks, true)
	if saved := c.getState(c.getHeight()).Progress.Saved; saved.Size > size {
		t.Fatalf("the saved size is %d; expected at most %d, before the write", saved.Size, size)
	}
}

func TestWriteOfTheReplacedKeyIsNotSavedWhileThePolicyIsWithheld(t *testing.T) {
	c := newFormat2Cluster(t)
	policy := c.finalizePolicy()
	c.runCosignedBlocks(12, true)
	c.requireSuspension(c.members[0], audit.SuspensionPolicyWithheld)
	c.requireWriteIsNotSaved(t, "owner")
	verdicts, _ := c.listFinalRecords()
	if len(verdicts) == 0 || slices.ContainsFunc(verdicts, func(verdict *protocol.Verdict) bool { return verdict.Outcome != protocol.Consistent }) {
		t.Errorf("verdicts are %+v; expected only consistent ones, because the server may not know the policy", verdicts)
	}
	c.appendPolicy(policy)
	size := c.server.AppendTick(protocol.Hash{}).Size
	c.runCosignedBlocks(12, true)
	if saved := c.getState(c.getHeight()).Progress.Saved; saved.Size < size {
		t.Errorf("the saved size is %d; expected at least %d once the log has the policy", saved.Size, size)
	}
}

func TestWriteUnderAPolicyThatTheLedgerNeverHadIsNotSaved(t *testing.T) {
	c := newFormat2Cluster(t)
	c.appendPolicy(protocoltest.NewPolicy(c.genesis.ID(), c.identity, 1))
	c.requireWriteIsNotSaved(t, "p0")
	c.requireSuspension(c.members[0], audit.SuspensionUnknownPolicy)
}

// checkWriteIsNeverSaved appends a put of signer during a suspension, which end then ends. To the members, it looks like
// a put that an honest server took before it knew of the cause, and could not send until now.
func (c *cluster) checkWriteIsNeverSaved(signer string, end func()) error {
	c.runCosignedBlocks(12, true)
	size := c.server.Size()
	c.server.AppendWrite(c.server.NewWrite(signer, "p0/key", []byte("stolen")))
	end()
	c.runCosignedBlocks(12, true)
	if saved := c.getState(c.getHeight()).Progress.Saved; saved.Size > size {
		return fmt.Errorf("the saved size is %d; expected at most %d, before the put", saved.Size, size)
	}
	return nil
}

func TestPutOfTheReplacedKeyJustBeforeALatePolicyIsNotSaved(t *testing.T) {
	c := newFormat2Cluster(t)
	policy := c.finalizePolicy()
	testutil.ExpectFailure(t, c.checkWriteIsNeverSaved("owner", func() { c.appendPolicy(policy) }))
}

func TestPutOfTheRevokedKeyJustBeforeALateRevocationIsNotSaved(t *testing.T) {
	c := newFormat2Cluster(t)
	revocation := c.signForcedDeletion("owner", "_publishers/p0", 1000)
	c.forceAtAll(revocation)
	testutil.ExpectFailure(t, c.checkWriteIsNeverSaved("p0", func() { c.applyForcedDeletion(*revocation) }))
}

func TestStatusShowsAWithheldPolicyBehindAnotherSuspension(t *testing.T) {
	c := newFormat2Cluster(t)
	m := c.members[0]
	if actual := m.core.GetStatus().PolicySuspension; actual != "" {
		t.Errorf("PolicySuspension is %q before any policy", actual)
	}
	c.finalizePolicy()
	c.retireUnderPolicy(m)
	c.requireSuspension(m, audit.SuspensionRetired)
	if actual := m.core.GetStatus().PolicySuspension; actual != audit.SuspensionPolicyWithheld {
		t.Errorf("PolicySuspension is %q; expected %q", actual, audit.SuspensionPolicyWithheld)
	}
}
