package deterministic

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// observedBlock is a block of any branch, with the result of executing it.
type observedBlock struct {
	header protocol.Header
	parent *observedBlock
	// sentSlot is the true time of the block, whatever the clock of its leader showed.
	sentSlot uint64
	// finalSlot is the true time at which a correct validator first made the block final.
	finalSlot uint64
	state     api.State
	// transactions are those that had an effect.
	transactions []*protocol.Transaction
	records      [][]byte
}

func getLogState(state api.State) *contract.LogState {
	return &state.(*contract.State).Logs[0]
}

func (b *observedBlock) getLog() *contract.LogState { return getLogState(b.state) }

// observer sees every block that is sent and every block that a correct validator makes final.
type observer struct {
	world               *world
	blocks              map[protocol.Hash]*observedBlock
	greatestHeight      uint64
	finalChain          []*observedBlock
	finalRecords        [][]byte
	finalVerdicts       []*protocol.Verdict
	finalConfigurations []protocol.LogConfiguration
	// consistentVerdicts are those of every branch.
	consistentVerdicts []observedVerdict
	// isKeyNamed says that a final conviction names recordKey.
	isKeyNamed bool
}

type observedVerdict struct {
	*protocol.Verdict
	block *observedBlock
}

func newObserver(w *world) *observer {
	header, state := w.validators[0].core.GetFinal()
	root := &observedBlock{header: header, state: state}
	return &observer{world: w, blocks: map[protocol.Hash]*observedBlock{header.Hash(): root}, finalChain: []*observedBlock{root}, finalConfigurations: []protocol.LogConfiguration{w.genesis.Log}}
}

func (o *observer) getFinal() *observedBlock { return o.finalChain[len(o.finalChain)-1] }

func (o *observer) isFinal(block *observedBlock) bool {
	return block.header.Height < uint64(len(o.finalChain)) && o.finalChain[block.header.Height] == block
}

// addBlock executes a new block and checks its records, although it may never become final.
func (o *observer) addBlock(leader *validator, sent *consensus.Block) {
	w, hash := o.world, sent.Header.Hash()
	if o.blocks[hash] != nil {
		return
	}
	block := &observedBlock{header: sent.Header, parent: o.blocks[sent.Header.Parent], sentSlot: w.getSlot()}
	execution := w.contract.BeginBlock(block.parent.state, block.header.Height)
	for _, data := range sent.Transactions {
		if execution.Apply(data) == nil && !api.IsUpgrade(data) {
			transaction := new(protocol.Transaction)
			block.transactions = append(block.transactions, must(transaction, wire.Decode(data, transaction)))
		}
	}
	block.state, block.records = execution.End()
	o.blocks[hash], o.greatestHeight = block, max(o.greatestHeight, block.header.Height)
	if w.options.Trace != nil {
		w.tracef("%s sends block %.6s at height %d on slot %d: %s", leader.name, hash, block.header.Height, block.parent.header.Slot, describeTransactions(block.transactions))
	}
	encoded := block.state.Encode()
	if protocol.HashBytes(encoded) != block.header.StateRoot {
		w.failf(Rule, "executing the block of slot %d again gives another state", block.header.Slot)
	}
	o.checkStateBounds(block, len(encoded))
	for _, data := range block.records {
		o.checkRecord(block, decodeRecord(data))
	}
}

func decodeRecord(data []byte) *protocol.Record {
	record := new(protocol.Record)
	return must(record, wire.Decode(data, record))
}

// checkFinalBlock requires that v's final block and records agree with those of every correct validator so far.
func (o *observer) checkFinalBlock(v *validator) {
	w := o.world
	header, _ := v.core.GetFinal()
	if header == v.checkedFinal {
		return
	}
	v.checkedFinal = header
	block := o.blocks[header.Hash()]
	if header.Height > o.getFinal().header.Height {
		o.extendFinalChain(block)
		if final, err := v.core.GetFinalState(header.Hash()); err == nil && final.Proof.Verify(w.genesis, signatureCache) != nil {
			w.failf(Finality, "%s has an invalid finality proof at height %d", v.name, header.Height)
		}
	}
	if !o.isFinal(block) {
		w.failf(Finality, "%s made the block of slot %d final at height %d, which conflicts with another final block", v.name, header.Slot, header.Height)
		return
	}
	if tip, _ := v.core.GetTip(); header.Height > 0 && header.Height+w.plan.confirmationDepth > o.greatestHeight {
		w.failf(Finality, "%s made height %d final with its tip at height %d", v.name, header.Height, tip.Height)
	}
	if v.checkedRecordCount < header.Records.Size && v.core.CheckReady() == nil {
		o.checkStoredRecords(v)
	}
}

// extendFinalChain has no effect unless block descends from the final block.
func (o *observer) extendFinalChain(block *observedBlock) {
	if block.header.Height > o.getFinal().header.Height+1 {
		o.extendFinalChain(block.parent)
	}
	if block.parent != o.getFinal() {
		return
	}
	w := o.world
	block.finalSlot = w.getSlot()
	o.finalChain, o.finalRecords = append(o.finalChain, block), append(o.finalRecords, block.records...)
	for _, data := range block.records {
		switch record := decodeRecord(data); {
		case record.Log != w.identity.ID:
			w.supersededSize = cmp.Or(w.supersededSize, new(w.main.getSize()))
		case record.Verdict != nil:
			if verdict := record.Verdict; verdict.Epoch != uint64(len(o.finalVerdicts)) {
				w.failf(Finality, "the final verdict after %d others is for epoch %d", len(o.finalVerdicts), verdict.Epoch)
			}
			o.finalVerdicts = append(o.finalVerdicts, record.Verdict)
			w.tracef("epoch %d is final: %s", record.Verdict.Epoch, record.Verdict.Outcome)
			w.countEvent("verdict " + record.Verdict.Outcome.String())
			for _, c := range w.attestations {
				o.checkCoverage(c, observedVerdict{record.Verdict, block})
			}
		case record.Configuration != nil:
			w.tracef("the replacement from epoch %d is final", record.Configuration.FirstEpoch)
			o.finalConfigurations = append(o.finalConfigurations, *record.Configuration)
			w.checkSchedule(block, record.Configuration)
		case record.Conviction != nil:
			w.countEvent("evidence " + record.Conviction.Evidence.Kind())
			if served, _ := record.Conviction.Evidence.Observations(); served != nil && served.Key == recordKey {
				o.isKeyNamed = true
			}
		}
	}
}

// checkStoredRecords compares the records that v serves with the final ones.
func (o *observer) checkStoredRecords(v *validator) {
	page, err := v.core.GetRecordPage(v.checkedRecordCount)
	if err != nil {
		o.world.failf(Finality, "%s cannot read final record %d: %v", v.name, v.checkedRecordCount, err)
		return
	}
	for _, record := range page.Records {
		if !bytes.Equal(record.Data, o.finalRecords[v.checkedRecordCount]) {
			o.world.failf(Finality, "%s serves a changed record at index %d", v.name, v.checkedRecordCount)
		}
		v.checkedRecordCount++
	}
}

func describeTransactions(transactions []*protocol.Transaction) (descriptions []string) {
	for _, transaction := range transactions {
		sender := "other"
		if index := findAggregatorIndex(transaction.Sender); index >= 0 {
			sender = fmt.Sprint("aggregator", index)
		}
		descriptions = append(descriptions, sender+":"+describeBody(transaction))
	}
	return descriptions
}

func describeBody(t *protocol.Transaction) string {
	getSize := func(view *protocol.Checkpoint) uint64 {
		if view == nil {
			return 0
		}
		return view.Size
	}
	switch {
	case t.Bundle != nil:
		return fmt.Sprintf("bundle(epoch=%d,folded=%d,unknown=%d)", t.Bundle.Epoch, getSize(t.Bundle.Folded), getSize(t.Bundle.Unknown))
	case t.DirectAttestation != nil:
		return fmt.Sprintf("direct(size=%d)", t.DirectAttestation.Views[0].Size)
	case t.Commitment != nil:
		return fmt.Sprintf("commitment(epoch=%d,size=%d)", t.Commitment.Epoch, t.Commitment.Checkpoint.Size)
	case t.CrossCheck != nil:
		return fmt.Sprintf("cross-check(cuts=%v)", t.CrossCheck.Proof.Cuts)
	case t.Configure != nil:
		return fmt.Sprintf("configure(first_epoch=%d)", t.Configure.FirstEpoch)
	case t.Confirmed != nil:
		return fmt.Sprintf("confirmed(size=%d)", t.Confirmed.Checkpoint.Size)
	case t.Policy != nil:
		return fmt.Sprintf("policy(sequence=%d)", t.Policy.Sequence)
	case t.Retire != nil:
		return "retire"
	case t.Evidence != nil:
		return t.Evidence.Kind()
	case t.Report.ProposalStart != nil:
		return "start"
	case t.Report.OK != nil:
		return fmt.Sprintf("ok(epoch=%d,size=%d)", t.Report.OK.Epoch, t.Report.OK.Commitment.Size)
	case t.Report.Overdue != nil:
		return fmt.Sprintf("overdue(epoch=%d,%s)", t.Report.Overdue.Epoch, t.Report.Overdue.Reason)
	}
	return fmt.Sprintf("held(size=%d)", t.Report.Held.Size)
}
