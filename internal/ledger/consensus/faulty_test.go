package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// buildBlock returns a child of parent as the leader of slot would sign it, after modify if that is set.
func (c *cluster) buildBlock(parent *chainBlock, slot uint64, transactions [][]byte, modify func(*protocol.Header)) *chainBlock {
	execution := ledgertest.Application{}.BeginBlock(parent.state, parent.Header.Height+1)
	for _, transaction := range transactions {
		_ = applyTransaction(execution, transaction)
	}
	child := endBlock(parent, slot, transactions, execution)
	if modify != nil {
		modify(&child.Header)
	}
	child.Signature = ledgertest.NewKey(c.genesis.GetLeader(slot)).Sign(protocol.BlockStatement(c.genesis.ID(), child.Header.Hash()))
	return child
}

func listUnrelated(count int) (transactions [][]byte) {
	for index := range count {
		transactions = append(transactions, api.NewUnrelatedTransaction(fmt.Append(nil, index)))
	}
	return transactions
}

func TestBlockValidation(t *testing.T) {
	for name, test := range map[string]struct {
		slotOffset   uint64
		transactions [][]byte
		modify       func(*protocol.Header)
		corrupt      func(*Block)
		isValid      bool
	}{
		"full":                {slotOffset: 1, transactions: listUnrelated(100), isValid: true},
		"failing transaction": {slotOffset: 1, transactions: [][]byte{[]byte("malformed")}, isValid: true},
		"over capacity":       {slotOffset: 1, transactions: listUnrelated(101)},
		"future slot":         {slotOffset: 2},
		"parent's slot":       {},
		"height":              {slotOffset: 1, modify: func(h *protocol.Header) { h.Height++ }},
		"state root":          {slotOffset: 1, modify: func(h *protocol.Header) { h.StateRoot[0]++ }},
		"record root":         {slotOffset: 1, modify: func(h *protocol.Header) { h.Records.Root[0]++ }},
		"total writes":        {slotOffset: 1, modify: func(h *protocol.Header) { h.TotalWrites++ }},
		"signature":           {slotOffset: 1, corrupt: func(b *Block) { b.Signature[0]++ }},
		"other transactions":  {slotOffset: 1, corrupt: func(b *Block) { b.Transactions = listUnrelated(1) }},
	} {
		c := newRunningCluster(t)
		m := c.members[0]
		block := c.buildBlock(m.getTip(), c.getSlot()+test.slotOffset, test.transactions, test.modify).Block
		if test.corrupt != nil {
			test.corrupt(block)
		}
		m.core.Receive(1, &Message{Block: block})
		if isImported := m.core.tree.chainBlocks[block.Header.Hash()] != nil; isImported != test.isValid {
			t.Errorf("%s: imported is %t", name, isImported)
		}
	}
}

func TestEquivocatingLeaderIsBoundedAndCannotSplitTheChain(t *testing.T) {
	c := newRunningCluster(t)
	slot := c.getSlot() + 1
	leader := c.members[c.genesis.GetLeader(slot)]
	parent := leader.getTip()
	leader.core = nil
	for _, m := range c.listRunning() {
		for number := range 10 {
			block := c.buildBlock(parent, slot, listUnrelated(10*m.index+number), nil).Block
			m.core.Receive(leader.index, &Message{Block: block})
			c.applyEffects(m)
		}
		if count := len(m.core.tree.candidates) - int(c.genesis.Ledger.ConfirmationDepth) - 1; count > maxBlocksPerSlot {
			t.Fatalf("validator %d holds %d blocks of slot %d", m.index, count, slot)
		}
	}
	c.runSlots(4)
	c.requireNormal()
}

func TestJustifiedBlockOutranksALongerChain(t *testing.T) {
	c := newRunningCluster(t)
	m := c.members[0]
	justified, tip := m.core.tree.chainBlocks[m.core.votes.justifiedHash], m.getTip()
	m.core.slot += 100
	competing := justified.parent
	for offset := range uint64(20) {
		competing = c.buildBlock(competing, c.getSlot()+1+offset, nil, nil)
		m.core.Receive(1, &Message{Block: competing.Block})
	}
	if m.core.tree.chainBlocks[competing.hash] == nil || m.getTip() != tip {
		t.Fatalf("the tip moved to height %d, or the longer chain was not imported", m.getTip().Header.Height)
	}
}

func TestPeersOnALongerAbandonedChainDoNotHaltQuorumMode(t *testing.T) {
	core := newRunningCluster(t).members[0].core
	for from := 1; from < len(core.peers); from++ {
		core.Receive(from, &Message{StatusReply: &StatusReply{Incarnation: core.config.Incarnation, Tip: protocol.Header{Height: 100}, HasConflict: true}})
	}
	if err := core.Err(); err != nil {
		t.Fatal(err)
	}
}

func TestVoteIsStoredBeforeItIsSentAndNeverRepeatedAfterAWipe(t *testing.T) {
	c := newRunningCluster(t)
	m := c.members[0]
	m.core.Receive(1, &Message{Block: c.buildBlock(m.getTip(), c.getSlot()+1, nil, nil).Block})
	effects := m.core.TakeEffects()
	isVote := func(envelope Envelope) bool { return envelope.Message.Vote != nil }
	if !effects.Sync || slices.ContainsFunc(effects.Messages, isVote) || !slices.ContainsFunc(effects.MessagesAfterSync, isVote) ||
		!slices.ContainsFunc(effects.Writes, func(write effect.Write) bool { return write.Key == voteKey }) {
		t.Fatalf("effects are %+v", effects)
	}
	restartSlot := c.getSlot()
	m.durable = MemoryStorage{}
	c.start(m)
	voteCount := 0
	for range 12 * stepsPerSlot {
		c.runSteps(1)
		for _, vote := range c.members[1].core.votes.pending[m.index] {
			if voteCount++; vote.Target.Slot <= restartSlot {
				t.Fatalf("vote for slot %d after a restart in slot %d", vote.Target.Slot, restartSlot)
			}
		}
	}
	if voteCount == 0 {
		t.Fatal("the wiped validator never voted again")
	}
}

func TestInvalidCertificatesAreIgnored(t *testing.T) {
	c := newRunningCluster(t)
	m := c.members[0]
	target := m.getTip()
	var votes []CertifiedVote
	for index := range c.genesis.GetValidatorQuorum() {
		signature := ledgertest.NewKey(index).Sign(protocol.VoteStatement(c.genesis.ID(), 1, target.hash))
		votes = append(votes, CertifiedVote{protocol.ValidatorSignature{Validator: uint64(index), Signature: signature}, 1})
	}
	isAdopted := func(votes ...CertifiedVote) bool {
		m.core.Receive(1, &Message{StatusReply: &StatusReply{Incarnation: m.core.config.Incarnation, Certificates: []Certificate{{target.Header, votes}}}})
		return m.core.votes.justifiedHash == target.hash
	}
	forged := votes[4]
	forged.SourceHeight++
	if isAdopted(votes[:4]...) || isAdopted(votes[0], votes[1], votes[2], votes[3], votes[3]) || isAdopted(votes[0], votes[1], votes[2], votes[3], forged) {
		t.Fatal("a short, repetitive or forged certificate was adopted")
	}
	if !isAdopted(votes...) {
		t.Fatal("a valid certificate was ignored")
	}
}

// mutateEncoding calls check with every decodable single-bit change of message.
func mutateEncoding[T any, P wire.Pointer[T]](message P, check func(offset int, mutated P)) {
	encoded := wire.Encode(message)
	for offset := range encoded {
		changed, mutated := slices.Clone(encoded), P(new(T))
		changed[offset] ^= 1 << (offset % 7)
		if wire.Decode(changed, mutated) == nil {
			check(offset, mutated)
		}
	}
}

func newClusterWithRecords(t testing.TB, mode protocol.FinalityMode) *cluster {
	c := newCluster(t, 7, mode, 1)
	for sequence := range uint64(3) {
		c.runSlots(2)
		for sender := range uint8(3) {
			c.mustSubmit(c.members[0], newRegistered(sender, sequence))
		}
	}
	c.runSlots(16)
	return c
}

func TestAnyChangeToAProofFailsVerification(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newClusterWithRecords(t, mode)
		proof, err := c.members[0].core.GetRecordProof(4)
		if err != nil || proof.Verify(c.genesis, nil) != nil {
			t.Fatalf("proof %+v, error %v", proof, err)
		}
		t.Logf("a record proof has %d bytes", len(wire.Encode(proof)))
		mutateEncoding(proof, func(offset int, mutated *protocol.RecordProof) {
			if mutated.Verify(c.genesis, testCache) == nil {
				t.Errorf("a record proof verifies with byte %d changed", offset)
			}
		})
		page, err := c.members[0].core.GetRecordPage(4)
		if err != nil {
			t.Fatal(err)
		}
		mutateEncoding(page, func(offset int, mutated *api.RecordPage) {
			if _, err := mutated.Verify(c.genesis, testCache, 4); err == nil {
				t.Errorf("a record page verifies with byte %d changed", offset)
			}
		})
		truncated := proof.Finality
		truncated.Signatures = truncated.Signatures[:len(truncated.Signatures)-1]
		if mode == protocol.FinalityDepth {
			truncated.Descendants = truncated.Descendants[:len(truncated.Signatures)]
		}
		otherLedger := *c.genesis
		otherLedger.Devnet = false
		if truncated.Verify(c.genesis, testCache) == nil || proof.Verify(&otherLedger, testCache) == nil {
			t.Error("a truncated proof or a proof of another ledger verifies")
		}
	})
}

func TestFaultyMinorityCannotForgeDepth(t *testing.T) {
	c := newClusterWithRecords(t, protocol.FinalityDepth)
	n := c.members[0].getTip()
	proof := protocol.FinalityProof{Header: n.Header}
	for index := range 2 * c.genesis.Ledger.ConfirmationDepth {
		n = c.buildBlock(n, 7*(100+index)+index%2, nil, nil)
		proof.Descendants = append(proof.Descendants, n.Header)
		proof.Signatures = append(proof.Signatures, protocol.ValidatorSignature{Validator: index % 2, Signature: n.Signature})
		if proof.Verify(c.genesis, testCache) == nil {
			t.Fatalf("%d blocks by 2 of 7 validators prove finality", index+1)
		}
	}
}

func FuzzRecordProof(f *testing.F) {
	var clusters []*cluster
	for _, mode := range bothModes {
		c := newClusterWithRecords(f, mode)
		proof, _ := c.members[0].core.GetRecordProof(4)
		page, _ := c.members[0].core.GetRecordPage(4)
		heads, _ := c.members[0].core.GetHeads(0)
		final, _ := c.members[0].core.GetFinalState(c.members[0].core.tree.final.hash)
		for _, message := range []wire.Message{proof, page, heads, final} {
			f.Add(wire.Encode(message))
		}
		clusters = append(clusters, c)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = wire.Decode(data, new(api.Heads)), wire.Decode(data, new(api.FinalState))
		_, _ = wire.Decode(data, new(api.HeadsRequest)), protocol.DecodeJSON(data, new(api.StatusRequest))
		var proof protocol.RecordProof
		var page api.RecordPage
		isProof, isPage := wire.Decode(data, &proof) == nil, wire.Decode(data, &page) == nil
		for _, c := range clusters {
			if isProof && proof.Verify(c.genesis, testCache) == nil && proof.Block.Hash() != c.finalHashes[proof.Block.Height] {
				t.Fatalf("a proof verifies for block %+v, which is not final", proof.Block)
			}
			if isPage {
				_, _ = page.Verify(c.genesis, testCache, 4)
			}
		}
	})
}

func FuzzMessage(f *testing.F) {
	c := newClusterWithRecords(f, protocol.FinalityQuorum)
	core := c.members[1].core
	tip := core.tree.getTip()
	page, _ := core.GetRecordPage(0)
	for _, message := range []*Message{
		{Block: tip.Block}, {Vote: &Vote{Target: tip.Header}}, {Forward: &Forward{listUnrelated(2)}}, {StatusQuery: &StatusQuery{}},
		{StatusReply: &StatusReply{Tip: tip.Header, Certificates: []Certificate{*core.votes.justified}}},
		{SyncRequest: &SyncRequest{Target: tip.hash}}, {Blocks: &Blocks{Blocks: []*Block{core.tree.chain[1].Block}}},
		{Snapshot: &Snapshot{Page: *page, State: core.tree.final.encodedState}},
	} {
		f.Add(wire.Encode(message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message := new(Message)
		if wire.Decode(data, message) != nil {
			return
		}
		for _, storage := range []MemoryStorage{{}, c.members[0].durable} {
			config := c.members[0].core.config
			config.Storage, config.StartSlot = storage, c.getSlot()
			receiver, err := New(config)
			if err != nil {
				t.Fatal(err)
			}
			receiver.requestBlocks(1, tip.hash, 0)
			if receiver.Receive(1, message); receiver.Err() != nil {
				t.Fatalf("one message halted a validator: %v", receiver.Err())
			}
		}
	})
}

func BenchmarkVerifyRecordProof(b *testing.B) {
	for _, mode := range bothModes {
		c := newClusterWithRecords(b, mode)
		proof, _ := c.members[0].core.GetRecordProof(4)
		for name, cache := range map[string]*protocol.SignatureCache{"cached": testCache, "uncached": nil} {
			b.Run(string(mode)+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if err := proof.Verify(c.genesis, cache); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
