package contract_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// chain executes blocks on one branch and keeps their records.
type chain struct {
	t        testing.TB
	genesis  *protocol.Genesis
	contract *contract.Contract
	state    api.State
	height   uint64
	records  []protocol.Record
	// log is the honest server's.
	log *protocoltest.Log
}

// newChain returns a chain whose first block has activated the latest rules.
func newChain(t testing.TB, groupCount int) *chain {
	t.Helper()
	c := newChainWithFirstRules(t, groupCount)
	c.addBlock(protocoltest.SignUpgrade(c.genesis, contract.LatestRulesVersion))
	return c
}

func newChainWithFirstRules(t testing.TB, groupCount int) *chain {
	t.Helper()
	genesis, log := protocoltest.NewGenesis(groupCount), protocoltest.NewLog()
	log.AppendTick(protocol.Hash{})
	application := contract.New(genesis, protocol.NewSignatureCache(1024))
	return &chain{t: t, genesis: genesis, contract: application, state: application.GetGenesisState(), log: log}
}

// tryBlock appends a block and returns each transaction's result. It checks that the parent state stays unchanged.
func (c *chain) tryBlock(transactions ...[]byte) []error {
	c.t.Helper()
	c.height++
	parent, parentEncoding := c.state, c.state.Encode()
	execution := c.contract.BeginBlock(parent, c.height)
	results := make([]error, len(transactions))
	for index, transaction := range transactions {
		results[index] = execution.Apply(transaction)
	}
	state, records := execution.End()
	if !bytes.Equal(parent.Encode(), parentEncoding) {
		c.t.Fatalf("block %d modified its parent's state", c.height)
	}
	c.state = state
	for _, encoded := range records {
		var record protocol.Record
		if err := wire.Decode(encoded, &record); err != nil {
			c.t.Fatal(err)
		}
		c.records = append(c.records, record)
	}
	return results
}

func (c *chain) addBlock(transactions ...[]byte) {
	c.t.Helper()
	for index, err := range c.tryBlock(transactions...) {
		if err != nil {
			c.t.Fatalf("transaction %d at height %d: %v", index, c.height, err)
		}
	}
}

func (c *chain) expectRefusal(name string, transaction []byte) {
	c.t.Helper()
	if c.tryBlock(transaction)[0] == nil {
		c.t.Errorf("%s was accepted", name)
	}
}

func (c *chain) advanceToWindowEnd(epoch uint64) {
	for c.height < c.genesis.Ledger.WindowEndHeight(epoch) {
		c.addBlock()
	}
}

func (c *chain) getLogState() *contract.LogState {
	c.t.Helper()
	state, err := contract.DecodeState(c.state.Encode())
	if err != nil {
		c.t.Fatal(err)
	}
	return state.FindLog(c.log.ID)
}

func (c *chain) seal(sender string, transaction protocol.Transaction) []byte {
	return transaction.Seal(c.genesis.ID(), c.log.ID, protocoltest.NewKey(sender))
}

// sealEach returns transaction as sent by each of the given aggregators.
func (c *chain) sealEach(transaction protocol.Transaction, aggregators ...int) (sealed [][]byte) {
	for _, aggregator := range aggregators {
		sealed = append(sealed, c.seal(fmt.Sprint("aggregator", aggregator), transaction))
	}
	return sealed
}

func (c *chain) sealBundles(epoch uint64, view protocol.Checkpoint, aggregators ...int) [][]byte {
	return c.sealEach(protocol.Transaction{Bundle: &protocol.Bundle{BundleSummary: protocol.BundleSummary{Epoch: epoch}, Folded: &view}}, aggregators...)
}

func (c *chain) sealOK(epoch uint64, aggregators ...int) [][]byte {
	report := &protocol.OKReport{Epoch: epoch, Commitment: c.getLogState().LatestCommitment().TreeHead}
	return c.sealEach(protocol.Transaction{Report: &protocol.Report{OK: report}}, aggregators...)
}

func (c *chain) sealOverdue(epoch, height uint64, aggregators ...int) [][]byte {
	report := &protocol.OverdueReport{Epoch: epoch, Height: height, Reason: protocol.ReasonViewUnresolved}
	return c.sealEach(protocol.Transaction{Report: &protocol.Report{Overdue: report}}, aggregators...)
}

// sealProofs returns the server's commitment to log, after one more tick, and its cross-checks.
func (c *chain) sealProofs(log *protocoltest.Log) (sealed [][]byte) {
	c.t.Helper()
	commitment := log.SignCommitment(c.genesis.ID(), c.genesis.Ledger.EpochAt(c.height), log.AppendTick(protocol.Hash{}), protocoltest.NewKey("server"))
	transactions, err := poster.ListMissingProofs(c.getLogState(), &commitment, log.Size(), log.ReadNode)
	if err != nil {
		c.t.Fatal(err)
	}
	for _, transaction := range transactions {
		sealed = append(sealed, c.seal("server", transaction))
	}
	return sealed
}

// closeEpoch posts view in the bundles of aggregators 0 to 2.
func (c *chain) closeEpoch(epoch uint64, view protocol.Checkpoint) {
	c.t.Helper()
	c.advanceToWindowEnd(epoch)
	c.addBlock(c.sealBundles(epoch, view, 0, 1, 2)...)
}

func (c *chain) runHonestEpoch(epoch uint64) {
	c.t.Helper()
	c.closeEpoch(epoch, c.log.AppendTick(protocol.Hash{}))
	c.addBlock(c.sealProofs(c.log)...)
	c.addBlock(c.sealOK(epoch, 0, 1, 2)...)
}

func (c *chain) runDeadline(epoch uint64) {
	c.t.Helper()
	for range c.genesis.Ledger.DeadlineBlocks {
		c.addBlock(c.sealOverdue(epoch, c.height, 0, 1, 2)...)
	}
}

func (c *chain) listVerdicts() (verdicts []*protocol.Verdict) {
	for _, record := range c.records {
		if record.Verdict != nil {
			verdicts = append(verdicts, record.Verdict)
		}
	}
	return verdicts
}

func (c *chain) expectOutcomes(expected ...protocol.Outcome) {
	c.t.Helper()
	var outcomes []protocol.Outcome
	for _, verdict := range c.listVerdicts() {
		outcomes = append(outcomes, verdict.Outcome)
	}
	if !slices.Equal(outcomes, expected) {
		c.t.Fatalf("outcomes at height %d are %v; expected %v", c.height, outcomes, expected)
	}
}

// forkView returns a checkpoint that is not on the honest log, padded by the given number of ticks.
func (c *chain) forkView(tickCount int) protocol.Checkpoint {
	branch := c.log.Fork()
	for range tickCount {
		branch.AppendTick(protocol.Hash{0xff})
	}
	return branch.Checkpoint()
}

// registerSuccessor adds a block that registers generation 1, and returns its ID.
func (c *chain) registerSuccessor() protocol.Hash {
	c.t.Helper()
	successor := c.genesis.Log
	successor.Sequence, successor.FirstEpoch, successor.Descriptor.Generation = 1, c.genesis.Ledger.EpochAt(c.height+1), 1
	id := successor.Descriptor.ComputeID()
	c.addBlock(protocol.Transaction{Configure: &successor}.Seal(c.genesis.ID(), id, protocoltest.NewKey("owner")))
	return id
}
