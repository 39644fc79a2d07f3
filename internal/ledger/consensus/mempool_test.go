package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/protocol"
)

func newRunningCluster(t testing.TB) *cluster {
	c := newCluster(t, 7, protocol.FinalityQuorum, 1)
	c.runSlots(16)
	return c
}

func TestTransactionSubmittedJustBeforeASlotIsInItsBlock(t *testing.T) {
	c := newRunningCluster(t)
	c.maxDelay = 1
	for sequence := range uint64(len(c.members)) {
		c.runSteps(stepsPerSlot/2 - 1)
		c.mustSubmit(c.members[0], newRegistered(0, sequence))
		c.runSlots(1)
		if tip := c.members[0].getTip(); len(tip.Transactions) != 1 || tip.Header.Slot != c.getSlot() {
			t.Fatalf("the block of slot %d has %d transactions in slot %d", tip.Header.Slot, len(tip.Transactions), c.getSlot())
		}
	}
}

func TestFloodFillsBlocksAndDelaysNoOtherTransaction(t *testing.T) {
	c := newRunningCluster(t)
	capacity, refusalCount := c.genesis.Ledger.WritesPerBlock, 0
	for round := range uint64(12) {
		for index := range 2 * capacity {
			if err := c.submit(c.members[1], api.NewUnrelatedTransaction(fmt.Append(nil, round, index))); protocol.HasCode(err, protocol.CodeOverloaded) {
				refusalCount++
			}
		}
		expected := [][]byte{
			ledgertest.NewTransaction(api.ClassEvidence, 0, round, 1), newRegistered(1, round), ledgertest.NewTransaction(api.ClassOther, 2, round, 79),
		}
		for _, transaction := range slices.Backward(expected) {
			c.mustSubmit(c.members[1], transaction)
		}
		c.runSlots(1)
		actual := c.members[0].getTip().Transactions
		if countWrites(actual) != capacity || !slices.EqualFunc(actual[:3], expected, slices.Equal) {
			t.Fatalf("round %d: the block has %d writes and starts with %.12x", round, countWrites(actual), actual[:3])
		}
	}
	if writes := c.members[1].core.GetStatus(api.StatusRequest{}).MempoolWrites; refusalCount == 0 || writes > DefaultLimits().SenderBlocks*capacity {
		t.Fatalf("%d refusals and %d writes in the mempool", refusalCount, writes)
	}
}

func TestOneSenderCannotStarveAnother(t *testing.T) {
	c := newRunningCluster(t)
	leader := c.members[c.genesis.GetLeader(c.getSlot()+1)]
	for sequence := range 3 * c.genesis.Ledger.WritesPerBlock {
		c.mustSubmit(leader, newRegistered(0, sequence))
	}
	c.mustSubmit(leader, newRegistered(1, 0))
	c.runSlots(1)
	if _, state := leader.core.GetTip(); state != (ledgertest.State{99, 1}) {
		t.Fatalf("state is %v; expected 99 transactions of sender 0 and one of sender 1", state)
	}
}

func TestLargeTransactionsDelayNoSmallOneOfAnotherSender(t *testing.T) {
	c := newRunningCluster(t)
	leader := c.members[c.genesis.GetLeader(c.getSlot()+1)]
	for sequence, writeCount := range []int{24, 76, 24, 76} {
		c.mustSubmit(leader, ledgertest.NewTransaction(api.ClassRegistered, 0, uint64(sequence), writeCount))
	}
	for sender := range uint8(3) {
		c.mustSubmit(leader, newRegistered(1+sender, 0))
	}
	c.runSlots(1)
	if _, state := leader.core.GetTip(); state != (ledgertest.State{1, 1, 1, 1}) {
		t.Fatalf("state is %v; expected one transaction of each sender", state)
	}
}

func TestFullQueuedClassEvictsNothing(t *testing.T) {
	m := newMempool(4, Limits{SenderBlocks: 1, ClassBlocks: 1, SenderTransactions: 4})
	add := func(sender uint8, writeCount int) bool {
		data := ledgertest.NewTransaction(api.ClassQueued, sender, 0, writeCount)
		return m.addPending(newMempoolEntry(appliedTransaction{id: protocol.HashBytes(data), data: data}, api.Admission{Class: api.ClassQueued, Sender: [32]byte{sender}}))
	}
	if !add(0, 4) || add(1, 1) {
		t.Fatal("expected the first transaction to be accepted and the second to be refused")
	}
}

func TestReplaysCannotUseUpASendersLimit(t *testing.T) {
	c := newRunningCluster(t)
	const replayCount = 1000
	for sequence := range uint64(replayCount) {
		if c.mustSubmit(c.members[0], newRegistered(0, sequence)); sequence%50 == 0 {
			c.runSlots(1)
		}
	}
	c.runSlots(2 * c.retainedBlocks) // the ledger no longer remembers the transactions
	c.mustSubmit(c.members[0], newRegistered(0, replayCount))
	for sequence := range uint64(replayCount) {
		_ = c.submit(c.members[0], newRegistered(0, sequence))
	}
	c.mustSubmit(c.members[0], newRegistered(0, replayCount+1))
	c.runSlots(2)
	if _, state := c.members[0].core.GetTip(); state != (ledgertest.State{replayCount + 2}) {
		t.Fatalf("state is %v; expected %d transactions", state, replayCount+2)
	}
}

func TestFullClassEvictsFromItsLargestSender(t *testing.T) {
	const senderLimitBlocks, classLimitBlocks = 4, 16
	m := newMempool(1, Limits{SenderBlocks: senderLimitBlocks, ClassBlocks: classLimitBlocks, SenderTransactions: senderLimitBlocks})
	add := func(sender, number int) bool {
		data := fmt.Append(nil, sender, number)
		admission := api.Admission{Class: api.ClassOther, Sender: [32]byte{byte(sender)}}
		return m.addPending(newMempoolEntry(appliedTransaction{id: protocol.HashBytes(data), data: data}, admission))
	}
	for number := range classLimitBlocks {
		add(number/senderLimitBlocks, number)
	}
	if !add(9, 0) || len(m.pending) != classLimitBlocks {
		t.Fatalf("a new sender was refused, or the class has %d entries", len(m.pending))
	}
	if add(3, 100) {
		t.Fatal("a large sender evicted an entry of an equal one")
	}
}

func TestSubmitReportsRefusals(t *testing.T) {
	c := newRunningCluster(t)
	if err := c.submit(c.members[0], []byte("malformed")); !protocol.HasCode(err, protocol.CodeInvalid) {
		t.Errorf("malformed transaction: %v", err)
	}
	if err := c.submit(c.members[0], make([]byte, protocol.MaxTransactionBytes+1)); !protocol.HasCode(err, protocol.CodeTooLarge) {
		t.Errorf("oversized transaction: %v", err)
	}
}
