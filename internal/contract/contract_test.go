package contract_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestConsistentNeedsEveryQuorum(t *testing.T) {
	c := newChain(t, 2)
	view := c.log.AppendTick(protocol.Hash{})
	c.expectRefusal("bundle before the window ends", c.sealBundles(0, view, 0)[0])
	c.advanceToWindowEnd(0)
	c.addBlock(c.sealBundles(0, view, 0, 1, 2, 3, 4, 5)...)
	if delay := c.getLogState().GetDelay(0); delay.Closed || len(delay.MissingBundles) != 2 {
		t.Fatalf("with two bundles of group 1, the delay is %+v", delay)
	}
	c.expectRefusal("bundle of an unregistered sender", c.sealBundles(0, view, 8)[0])
	c.addBlock(c.sealBundles(0, view, 6)...)
	proofs := c.sealProofs(c.log)
	c.addBlock(proofs[0])
	c.addBlock(c.sealOK(0, 0, 1, 2, 3, 4, 5)...)
	c.addBlock(proofs[1])
	c.expectOutcomes()
	c.addBlock(c.sealOK(0, 7)...)
	c.expectOutcomes(protocol.Consistent)
	if progress := c.getLogState().Progress; progress.ConsistentSize != c.log.Size() || progress.Saved != c.log.Checkpoint().TreeHead {
		t.Fatalf("progress is %+v; expected the whole log", progress)
	}
}

func TestOKOnSmallerCommitmentDoesNotCoverViews(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealProofs(c.log)...)
	early := c.sealOK(0, 0, 1, 2)
	c.closeEpoch(0, c.log.AppendTick(protocol.Hash{}))
	c.addBlock(early...)
	c.addBlock(c.sealProofs(c.log)...)
	c.expectOutcomes()
	c.addBlock(c.sealOK(0, 0, 1, 2)...)
	c.expectOutcomes(protocol.Consistent)
}

func TestSavedNeedsQuorumOfHolders(t *testing.T) {
	c := newChain(t, 1)
	c.addBlock(c.sealProofs(c.log)...)
	head := c.log.Checkpoint().TreeHead
	held := c.sealEach(protocol.Transaction{Report: &protocol.Report{Held: &head}}, 0, 1, 2)
	c.addBlock(held[:2]...)
	if saved := c.getLogState().Progress.Saved; saved.Size != 0 {
		t.Fatalf("two holders saved size %d", saved.Size)
	}
	c.addBlock(held[2])
	if last := c.records[len(c.records)-1]; last.Progress == nil || last.Progress.Saved != head {
		t.Fatalf("last record is %+v; expected progress to size %d", last, head.Size)
	}
}

func TestOnlyTheGroupThatHoldsValuesSaves(t *testing.T) {
	c := newChain(t, 2)
	c.addBlock(c.sealProofs(c.log)...)
	head := c.log.Checkpoint().TreeHead
	held := protocol.Transaction{Report: &protocol.Report{Held: &head}}
	c.addBlock(c.sealEach(held, 4, 5, 6, 7)...)
	if saved := c.getLogState().Progress.Saved; saved.Size != 0 {
		t.Fatalf("group 1 saved size %d; expected 0", saved.Size)
	}
	c.addBlock(c.sealEach(held, 0, 1, 2)...)
	if saved := c.getLogState().Progress.Saved; saved != head {
		t.Fatalf("group 0 saved size %d; expected %d", saved.Size, head.Size)
	}
}

func TestCrossCheckConvictsForkedViewDespiteOKReports(t *testing.T) {
	c := newChain(t, 1)
	c.closeEpoch(0, c.forkView(1))
	proofs := c.sealProofs(c.log)
	c.addBlock(proofs[0])
	c.addBlock(c.sealOK(0, 0, 1, 2, 3)...)
	c.expectOutcomes()
	c.addBlock(proofs[1])
	c.closeEpoch(1, c.log.Checkpoint())
	c.expectOutcomes(protocol.Convicted, protocol.Convicted)
	conviction := c.records[c.listVerdicts()[1].ConvictionIndex].Conviction
	if err := c.log.VerifyEvidence(&conviction.Evidence); err != nil || c.getLogState().ConvictionCount != 1 {
		t.Fatalf("expected one conviction with valid evidence: %v", err)
	}
}

func TestConflictingCommitmentConvicts(t *testing.T) {
	for _, extraTicks := range []int{0, 3} {
		c := newChain(t, 1)
		branch := c.log.Fork()
		branch.AppendTick(protocol.Hash{1})
		c.log.AppendTick(protocol.Hash{2})
		c.addBlock(c.sealProofs(c.log)...)
		for range extraTicks {
			branch.AppendTick(protocol.Hash{})
		}
		c.addBlock(c.sealProofs(branch)...)
		if state := c.getLogState(); state.ConvictionCount != 1 || state.LatestCommitment().Checkpoint != c.log.Checkpoint() {
			t.Fatalf("with %d extra ticks: %d convictions, latest commitment %+v", extraTicks, state.ConvictionCount, state.LatestCommitment())
		}
	}
}

func TestDeadlineCountsOnlyBlocksThatTookReports(t *testing.T) {
	c := newChain(t, 1)
	view := c.log.AppendTick(protocol.Hash{})
	c.closeEpoch(0, view)
	var backlog [][]byte
	for range 100 { // an outage: blocks take no writes
		backlog = append(backlog, c.sealOverdue(0, c.height, 0, 1, 2)...)
		c.addBlock()
	}
	for range 20 {
		c.tryBlock(backlog...)
	}
	if count := c.getLogState().GetSlot(protocoltest.NewKey("aggregator0").Public(), 0).OverdueCount; count > contract.OverdueHeightTolerance {
		t.Fatalf("the backlog counted as %d reports", count)
	}
	for range 30 {
		c.addBlock(c.sealOverdue(0, c.height, 0, 1)...)
	}
	c.expectOutcomes()
	for len(c.listVerdicts()) == 0 {
		c.addBlock(c.sealOverdue(0, c.height, 2)...)
	}
	if verdict := c.listVerdicts()[0]; verdict.Reason != protocol.ReasonViewUnresolved || !slices.Equal(verdict.Unaccounted, []protocol.Checkpoint{view}) {
		t.Fatalf("verdict is %+v", verdict)
	}
	c.runHonestEpoch(1)
	c.expectOutcomes(protocol.Unverified, protocol.Consistent)
}

func TestUnresolvedViewBlocksEveryLaterEpoch(t *testing.T) {
	c := newChain(t, 1)
	c.closeEpoch(0, c.forkView(50))
	c.runDeadline(0)
	c.runHonestEpoch(1)
	c.expectOutcomes(protocol.Unverified)
}

func TestLateBundleJoinsNextEpoch(t *testing.T) {
	c := newChain(t, 1)
	c.runHonestEpoch(0)
	c.addBlock(c.sealBundles(0, c.forkView(1), 3)...)
	c.closeEpoch(1, c.log.AppendTick(protocol.Hash{}))
	c.addBlock(c.sealProofs(c.log)...)
	c.expectOutcomes(protocol.Consistent, protocol.Convicted)
	if bundles := c.listVerdicts()[1].Bundles; len(bundles) != 4 || bundles[0].Epoch != 0 {
		t.Fatalf("epoch 1 lists bundles %+v", bundles)
	}
}

func TestArrivalOrderInBlockDoesNotChangeVerdict(t *testing.T) {
	base := newChain(t, 1)
	forked := base.forkView(1)
	base.closeEpoch(0, base.log.AppendTick(protocol.Hash{}))
	base.addBlock(base.sealProofs(base.log)...)
	for range base.genesis.Ledger.DeadlineBlocks - 1 {
		base.addBlock(base.sealOverdue(0, base.height, 0, 1, 2)...)
	}
	overdue, ok := base.sealOverdue(0, base.height, 0, 1, 2), base.sealOK(0, 0, 1, 2)
	evidence := [][]byte{base.seal("anyone", protocol.Transaction{Evidence: base.log.ProveEquivocation(forked)})}
	rapid.Check(t, func(rapidT *rapid.T) {
		for expected, transactions := range map[protocol.Outcome][][]byte{
			protocol.Unverified: overdue, protocol.Consistent: slices.Concat(overdue, ok), protocol.Convicted: slices.Concat(overdue, ok, evidence),
		} {
			branch := *base
			branch.records = nil
			branch.addBlock(rapid.Permutation(transactions).Draw(rapidT, "order")...)
			branch.expectOutcomes(expected)
		}
	})
}

func TestReplaysAreRefusedAndStateStaysBounded(t *testing.T) {
	c := newChain(t, 1)
	var stateSizes []int
	for epoch := range uint64(40) {
		c.advanceToWindowEnd(epoch)
		bundles := c.sealBundles(epoch, c.log.AppendTick(protocol.Hash{}), 0, 1, 2, 3)
		c.addBlock(bundles...)
		proofs := c.sealProofs(c.log)
		c.addBlock(proofs...)
		reports := c.sealOK(epoch, 0, 1, 2, 3)
		c.addBlock(reports...)
		for index, err := range c.tryBlock(slices.Concat(bundles, proofs, reports)...) {
			if err == nil {
				t.Fatalf("epoch %d: replay %d was accepted", epoch, index)
			}
		}
		stateSizes = append(stateSizes, len(c.state.Encode()))
	}
	if early, late := stateSizes[2], stateSizes[39]; late > early+16 { // integers grow by a byte
		t.Fatalf("state grew from %d to %d bytes", early, late)
	}
}

func TestConvictionsAreDeduplicatedAndCapped(t *testing.T) {
	c := newChain(t, 1)
	var views []protocol.Checkpoint
	for range contract.MaxConvictionsPerEpoch + 1 {
		views = append(views, c.forkView(1))
		c.log.AppendTick(protocol.Hash{})
	}
	var transactions [][]byte
	for _, view := range views {
		transactions = append(transactions, c.seal("anyone", protocol.Transaction{Evidence: c.log.ProveEquivocation(view)}))
	}
	c.addBlock(transactions[1:]...)
	c.expectRefusal("evidence beyond the cap", transactions[0])
	c.advanceToWindowEnd(0)
	c.addBlock(transactions[0])
	c.log.AppendTick(protocol.Hash{})
	c.expectRefusal("a recorded violation under a newer checkpoint", c.seal("another", protocol.Transaction{Evidence: c.log.ProveEquivocation(views[5])}))
}

func (c *chain) sealDirectAttestation(client string, view protocol.Checkpoint) []byte {
	attestation := &protocol.Attestation{Log: c.log.ID, Views: []protocol.Checkpoint{view}}
	attestation.Sign(protocoltest.NewKey(client))
	return c.seal(client, protocol.Transaction{DirectAttestation: attestation})
}

func TestDirectLaneIsCappedAndConvicts(t *testing.T) {
	c := newChain(t, 1)
	unsigned := c.log.Checkpoint()
	unsigned.Size++
	c.expectRefusal("a view that the server did not sign", c.sealDirectAttestation("client", unsigned))
	var transactions [][]byte
	for index := range 20 {
		transactions = append(transactions, c.sealDirectAttestation(fmt.Sprint("client", index), c.forkView(1+index)))
	}
	if results := c.tryBlock(transactions...); results[0] != nil || !protocol.HasCode(results[19], protocol.CodeOverloaded) {
		t.Fatalf("first and last result are %v and %v", results[0], results[19])
	}
	c.addBlock(c.sealProofs(c.log)...)
	if !c.getLogState().Progress.Convicted {
		t.Fatal("the forked view did not convict")
	}
}

func TestRepeatedViewsUseNoDirectCapacityAndAreCovered(t *testing.T) {
	c := newChain(t, 1)
	view := c.log.Checkpoint()
	c.addBlock(c.sealDirectAttestation("first", view))
	repeated := &protocol.Attestation{Log: c.log.ID, Views: []protocol.Checkpoint{view}}
	for _, advance := range []func(){func() {}, func() { c.addBlock(c.sealProofs(c.log)...) }, func() { c.runHonestEpoch(0) }} {
		advance()
		for _, client := range []string{"first", "second"} {
			if err := c.tryBlock(c.sealDirectAttestation(client, view))[0]; !errors.Is(err, api.ErrRedundant) {
				t.Fatalf("height %d: the attestation of client %s has the result %v; expected ErrRedundant", c.height, client, err)
			}
		}
		if epoch, found := c.getLogState().FindCoveringEpoch(repeated); !found || epoch != 0 {
			t.Fatalf("height %d: FindCoveringEpoch returned %d, %t; expected epoch 0", c.height, epoch, found)
		}
	}
	// No epoch has to audit a commitment that is larger than every view.
	c.addBlock(c.sealProofs(c.log)...)
	for _, other := range []protocol.Checkpoint{c.log.Checkpoint(), c.forkView(1)} {
		if _, found := c.getLogState().FindCoveringEpoch(&protocol.Attestation{Log: c.log.ID, Views: []protocol.Checkpoint{view, other}}); found {
			t.Fatalf("the view of size %d is covered, but was never opened", other.Size)
		}
	}
}

func TestDirectLaneIsThrottledOnlyBesideWorkingAggregators(t *testing.T) {
	c, clientCount := newChain(t, 1), 0
	requireAcceptedCount := func(expected int) {
		t.Helper()
		var transactions [][]byte
		for range 20 {
			clientCount++
			transactions = append(transactions, c.sealDirectAttestation(fmt.Sprint("client", clientCount), c.log.AppendTick(protocol.Hash{})))
		}
		if acceptedCount := slices.IndexFunc(c.tryBlock(transactions...), func(err error) bool { return err != nil }); acceptedCount != expected {
			t.Fatalf("the block took %d direct attestations; expected %d", acceptedCount, expected)
		}
	}
	for _, expected := range []int{8, 8, 8, 8, 1, 1} {
		requireAcceptedCount(expected)
	}
	c.advanceToWindowEnd(1)
	requireAcceptedCount(8)
}

func TestConfigureReplacesAggregatorAndRegistersSuccessor(t *testing.T) {
	c := newChain(t, 1)
	replaced := protocoltest.NewGenesis(2).Log
	replaced.Sequence, replaced.AggregatorGroups = 1, replaced.AggregatorGroups[1:]
	c.expectRefusal("a change of the current epoch", c.seal("owner", protocol.Transaction{Configure: &replaced}))
	replaced.FirstEpoch = 1
	c.expectRefusal("a configuration by the server", c.seal("server", protocol.Transaction{Configure: &replaced}))
	c.addBlock(c.seal("owner", protocol.Transaction{Configure: &replaced}))
	c.addBlock(c.sealProposalStarts(4, 5, 6)...)
	c.runHonestEpoch(0)
	if predecessor := c.getLogState().Predecessor; predecessor == nil || predecessor.Sequence != 0 {
		t.Fatalf("predecessor is %+v; expected the genesis configuration", predecessor)
	}
	c.advanceToWindowEnd(1)
	c.expectRefusal("a bundle of a replaced aggregator", c.sealBundles(1, c.log.Checkpoint(), 0)[0])
	c.addBlock(c.sealBundles(1, c.forkView(1), 4, 5, 6)...)
	c.addBlock(c.sealProofs(c.log)...)
	c.expectOutcomes(protocol.Consistent, protocol.Convicted)

	successor := replaced
	successor.Sequence, successor.FirstEpoch, successor.Descriptor.Generation = 2, 2, 1
	successorID := successor.Descriptor.ComputeID()
	c.addBlock(protocol.Transaction{Configure: &successor}.Seal(c.genesis.ID(), successorID, protocoltest.NewKey("owner")))
	state, err := contract.DecodeState(c.state.Encode())
	if err != nil {
		t.Fatal(err)
	}
	if latest := state.LatestLog(); latest.ID != successorID || latest.Progress.Convicted || c.records[state.ConfigurationIndex].Log != successorID {
		t.Fatalf("latest log is %+v", latest)
	}
	if progress := c.getLogState().Progress; !progress.Convicted || progress.ConfigurationSequence != 2 {
		t.Fatalf("the predecessor's progress is %+v", progress)
	}
}

func TestAdmitGrantsPriorityOnlyToRegisteredSendersAndFirstEvidence(t *testing.T) {
	c := newChain(t, 1)
	forked := c.forkView(1)
	honest := c.log.AppendTick(protocol.Hash{})
	for expected, transaction := range map[api.Class][]byte{
		api.ClassEvidence:   c.seal("anyone", protocol.Transaction{Evidence: c.log.ProveEquivocation(forked)}),
		api.ClassRegistered: c.sealBundles(0, honest, 0)[0],
		api.ClassQueued:     c.sealDirectAttestation("aggregator0", honest),
	} {
		if admission, err := c.contract.Admit(c.state, 1, transaction); err != nil || admission.Class != expected {
			t.Errorf("Admit returned %+v, %v; expected class %d", admission, err, expected)
		}
	}
	if _, err := c.contract.Admit(c.state, 1, c.seal("aggregator0", protocol.Transaction{Evidence: c.log.ProveEquivocation(honest)})); err == nil {
		t.Error("invalid evidence was admitted")
	}
}

// The fuzzer controls one aggregator's key. It must not crash a validator, convict, or decide an epoch.
func FuzzApply(f *testing.F) {
	base := newChain(f, 1)
	view := base.log.AppendTick(protocol.Hash{})
	base.closeEpoch(0, view)
	proofs := base.sealProofs(base.log)
	base.addBlock(proofs[0])
	evidence := base.seal("anyone", protocol.Transaction{Evidence: base.log.ProveEquivocation(view)})
	configure := base.seal("owner", protocol.Transaction{Configure: &base.genesis.Log})
	for _, seed := range slices.Concat(proofs, base.sealBundles(0, view, 3), base.sealOK(0, 3), base.sealOverdue(0, base.height, 3),
		[][]byte{evidence, configure, base.sealDirectAttestation("client", view)}) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var transaction protocol.Transaction
		if wire.Decode(data, &transaction) != nil {
			return
		}
		branch, empty := *base, *base
		branch.t, branch.records, empty.t, empty.records = t, nil, t, nil
		refused := branch.tryBlock(branch.seal("aggregator3", transaction))[0] != nil
		if empty.addBlock(); refused && !bytes.Equal(branch.state.Encode(), empty.state.Encode()) {
			t.Fatal("a refused transaction changed the state")
		}
		if len(branch.records) > 0 {
			t.Fatalf("one aggregator caused the record %+v", branch.records[0])
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	c := newChain(f, 1)
	c.runHonestEpoch(0)
	c.closeEpoch(1, c.forkView(1))
	f.Add(c.state.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := contract.DecodeState(data); err == nil && !bytes.Equal(state.Encode(), data) {
			t.Fatal("the state has a second encoding")
		}
	})
}
