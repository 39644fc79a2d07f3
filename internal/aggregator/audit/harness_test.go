package audit_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// member is one aggregator with its disk and its faults.
type member struct {
	key  *protocol.PrivateKey
	core *audit.Core // nil while it is down
	log  *memoryLog
	disk map[string][]byte
	// isReplayStopped stops its log, isMuted drops its gossip and its summaries, and isUnreachable its peers' polls.
	isReplayStopped, isMuted, isUnreachable bool
	// isPollingStopped stops its own polls.
	isPollingStopped bool
	// isLedgerRelayed gives it only the final state, and drops its transactions.
	isLedgerRelayed bool
	// effects accumulates the probes and proof requests.
	effects audit.Effects
}

type block struct {
	state   api.State
	records [][]byte
}

// cluster runs the real contract, the cores and a server on a chain that a test may reorganize.
type cluster struct {
	*testing.T
	genesis  *protocol.Genesis
	identity *protocol.Log
	contract *contract.Contract
	limits   audit.Limits
	server   *protocoltest.Log
	members  []*member

	blocks                 []block
	finalHeight, nowMillis uint64
	mempool                [][]byte
	// submitted has every transaction that an aggregator sent.
	submitted []*protocol.Transaction
	// isPostingStopped stops the server's transactions, and isCommitmentHidden its answers too.
	isPostingStopped, isCommitmentHidden bool
	isLedgerRefusing, isFinalityPaused   bool
	// isCensored, if set, selects transactions that no block includes.
	isCensored func(*protocol.Transaction) bool
}

// newCluster bounds the views, receipts and evidence in memory by limit, or by the defaults if it is 0.
func newCluster(t *testing.T, limit int) *cluster {
	c := newIdleCluster(t, limit)
	c.runBlocks(2)
	return c
}

// newIdleCluster is newCluster before the first block.
func newIdleCluster(t *testing.T, limit int) *cluster {
	t.Parallel()
	genesis, cache := protocoltest.NewGenesis(1), protocol.NewSignatureCache(1024)
	c := &cluster{T: t, genesis: genesis, contract: contract.New(genesis, cache), server: protocoltest.NewLog()}
	c.limits = audit.Limits{Views: limit, OverflowSegments: limit, OverflowBatch: limit, PendingObservations: limit, ObservationsPerSecond: limit, PendingEvidence: limit, SummaryViews: limit, ProofPositions: limit}
	c.identity, c.blocks = protocol.NewLog(genesis.Log.Descriptor, cache), []block{{state: c.contract.GetGenesisState()}}
	writeKey(c.server, "key", "first")
	writeKey(c.server, "other", "first")
	for range 4 {
		c.addMember()
	}
	c.mempool = append(c.mempool, protocoltest.SignUpgrade(genesis, contract.LatestRulesVersion))
	return c
}

func writeKey(log *protocoltest.Log, key, value string) protocol.Checkpoint {
	log.AppendWrite(log.NewWrite("owner", key, []byte(value)))
	return log.AppendTick(protocol.Hash{})
}

func (c *cluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) addMember() *member {
	added := &member{key: protocoltest.NewKey(fmt.Sprint("aggregator", len(c.members))), log: new(memoryLog), disk: map[string][]byte{}}
	c.members = append(c.members, added)
	c.startMember(added)
	return added
}

func (m *member) scanStored(prefix, start string, limit int) (stored []effect.Write, _ error) {
	for _, key := range slices.Sorted(maps.Keys(m.disk)) {
		if strings.HasPrefix(key, prefix) && key >= start && len(stored) < limit {
			stored = append(stored, effect.Write{Key: key, Value: m.disk[key]})
		}
	}
	return stored, nil
}

func (c *cluster) startMember(m *member) {
	stored, err := m.scanStored("", "", len(m.disk))
	c.requireNoError(err)
	m.core, err = audit.New(audit.Config{
		Genesis: c.genesis, Identity: c.identity, Key: m.key, Log: m.log, Limits: c.limits, ScanStored: m.scanStored,
		SummarizeEpoch: func(epoch uint64) protocol.BundleSummary { return protocol.BundleSummary{Epoch: epoch} },
	}, stored)
	c.requireNoError(err)
}

func (c *cluster) listRunning() []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *member) bool { return m.core == nil })
}

// applyEffects carries out the effects of m, and those that they cause in its peers.
func (c *cluster) applyEffects(m *member) {
	effects, err := m.core.TakeEffects()
	c.requireNoError(err)
	for _, write := range effects.Writes {
		if m.disk[write.Key] = write.Value; write.Value == nil {
			delete(m.disk, write.Key)
		}
	}
	if m.isLedgerRelayed {
		effects.Transactions = nil
	}
	for _, sealed := range effects.Transactions {
		transaction := new(protocol.Transaction)
		c.requireNoError(wire.Decode(sealed, transaction))
		c.mempool, c.submitted = append(c.mempool, sealed), append(c.submitted, transaction)
	}
	m.effects.Probes, m.effects.ProofRequests = append(m.effects.Probes, effects.Probes...), append(m.effects.ProofRequests, effects.ProofRequests...)
	if effects.NeedsCommitment && !c.isCommitmentHidden {
		m.core.AddCommitment(c.signCommitment(c.server))
	}
	for _, peer := range c.listRunning() {
		if peer != m && !m.isMuted && !effects.Gossip.IsEmpty() {
			var received audit.Gossip
			c.requireNoError(wire.Decode(wire.Encode(&effects.Gossip), &received))
			peer.core.ReceiveGossip(&received)
			c.applyEffects(peer)
		}
	}
}

func (c *cluster) getHeight() uint64 { return uint64(len(c.blocks) - 1) }

func (c *cluster) getState(height uint64) *contract.LogState {
	return c.blocks[height].state.(*contract.State).LatestLog()
}

func (c *cluster) signCommitment(log *protocoltest.Log) *protocol.Commitment {
	return new(log.SignCommitment(c.genesis.ID(), c.genesis.Ledger.EpochAt(c.getHeight()), log.Checkpoint(), protocoltest.NewKey("server")))
}

func (c *cluster) submitTransaction(sender string, transaction protocol.Transaction) {
	c.mempool = append(c.mempool, transaction.Seal(c.genesis.ID(), c.identity.ID, protocoltest.NewKey(sender)))
}

func (c *cluster) postProofs(log *protocoltest.Log) {
	transactions, err := poster.ListMissingProofs(c.getState(c.getHeight()), c.signCommitment(log), log.Size(), log.ReadNode)
	c.requireNoError(err)
	for _, transaction := range transactions {
		c.submitTransaction("server", transaction)
	}
}

// appendBlock executes the mempool, drops what fails, and returns what the block includes.
func (c *cluster) appendBlock() (included [][]byte) {
	execution := c.contract.BeginBlock(c.blocks[c.getHeight()].state, c.getHeight()+1)
	for _, transaction := range c.mempool {
		var decoded protocol.Transaction
		if !c.isLedgerRefusing && (c.isCensored == nil || wire.Decode(transaction, &decoded) != nil || !c.isCensored(&decoded)) && execution.Apply(transaction) == nil {
			included = append(included, transaction)
		}
	}
	state, records := execution.End()
	c.blocks, c.mempool = append(c.blocks, block{state, records}), nil
	if !c.isFinalityPaused {
		c.finalHeight = max(c.finalHeight, c.getHeight()-min(c.getHeight(), c.genesis.Ledger.ConfirmationDepth))
	}
	return included
}

// orphanBlocks removes blocks and loses their transactions.
func (c *cluster) orphanBlocks(depth int) { c.blocks, c.mempool = c.blocks[:len(c.blocks)-depth], nil }

func (c *cluster) advanceTime(millis uint64) {
	c.nowMillis += millis
	for _, m := range c.listRunning() {
		if !m.isReplayStopped {
			m.log.replayFrom(c.server)
		}
		m.core.Tick(c.nowMillis)
		c.applyEffects(m)
	}
}

func (c *cluster) runBlocks(count uint64) {
	for range count {
		if !c.isPostingStopped {
			c.postProofs(c.server)
		}
		update := audit.LedgerUpdate{Transactions: c.appendBlock(), TipHeight: c.getHeight(), FinalHeight: c.finalHeight}
		update.Tip, update.Final = c.getState(update.TipHeight), c.getState(update.FinalHeight)
		for _, m := range c.listRunning() {
			if m.isLedgerRelayed {
				m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.finalHeight, FinalHeight: c.finalHeight, Tip: update.Final, Final: update.Final})
			} else {
				m.core.UpdateLedger(update)
			}
			for _, peer := range c.listRunning() {
				if key := peer.key.Public(); peer != m && !peer.isUnreachable && !m.isPollingStopped {
					if summary := peer.core.Summarize(m.core.NeedsCompleteSummary(key)); !peer.isMuted {
						received := new(audit.Summary)
						c.requireNoError(wire.Decode(wire.Encode(summary), received))
						m.core.ReceiveSummary(key, received)
					}
				}
			}
			c.applyEffects(m)
		}
		c.advanceTime(c.genesis.Ledger.BlockIntervalMillis)
	}
}

func (c *cluster) runToHeight(height uint64) { c.runBlocks(height - min(height, c.getHeight())) }

// finishEpoch runs until the verdict of epoch must be final.
func (c *cluster) finishEpoch(epoch uint64) {
	c.runToHeight(c.genesis.Ledger.BoundaryHeight(epoch + 1))
}

// attestView shows view to the members at indexes and returns the last status.
func (c *cluster) attestView(view protocol.Checkpoint, indexes ...int) (status protocol.ViewStatus) {
	c.Helper()
	for _, index := range indexes {
		m := c.members[index]
		_, err := m.core.CheckClient(protocol.PublicKey{})
		c.requireNoError(err)
		statuses, err := m.core.AcceptViews([]protocol.Checkpoint{view})
		c.requireNoError(err)
		c.applyEffects(m)
		status = statuses[0]
	}
	return status
}

// uploadReceipts attests the last receipt's checkpoint and uploads all receipts.
func (c *cluster) uploadReceipts(observations []protocol.Observation, indexes ...int) {
	view := observations[len(observations)-1].Checkpoint
	c.attestView(view, indexes...)
	for _, index := range indexes {
		receipts := &audit.Receipts{ReceiptUpload: protocol.ReceiptUpload{AttestationHash: view.Root, Observations: slices.Clone(observations)}, Views: []protocol.Checkpoint{view}}
		c.requireNoError(receipts.Verify(c.identity))
		c.requireNoError(c.members[index].core.AddReceipts(receipts))
		c.applyEffects(c.members[index])
	}
}

func (c *cluster) listFinalRecords() (verdicts []*protocol.Verdict, evidence []*protocol.Evidence) {
	for _, block := range c.blocks[:c.finalHeight+1] {
		for _, encoded := range block.records {
			var record protocol.Record
			c.requireNoError(wire.Decode(encoded, &record))
			if record.Verdict != nil {
				verdicts = append(verdicts, record.Verdict)
			} else if record.Conviction != nil {
				evidence = append(evidence, &record.Conviction.Evidence)
			}
		}
	}
	return verdicts, evidence
}

// requireOutcomes compares all final verdicts, written as "outcome" or "unverified:reason".
func (c *cluster) requireOutcomes(expected ...string) {
	c.Helper()
	var actual []string
	verdicts, _ := c.listFinalRecords()
	for _, verdict := range verdicts {
		if verdict.Outcome == protocol.Unverified {
			actual = append(actual, "unverified:"+verdict.Reason.String())
		} else {
			actual = append(actual, verdict.Outcome.String())
		}
	}
	if !slices.Equal(actual, expected) {
		c.Fatalf("final verdicts are %v; expected %v", actual, expected)
	}
}

// requireEvidence compares all final convictions, written as the kind, then any key, served version and current version.
func (c *cluster) requireEvidence(expected ...string) {
	c.Helper()
	var actual []string
	_, convictions := c.listFinalRecords()
	for _, evidence := range convictions {
		description := evidence.Kind()
		if served, current := evidence.Observations(); served != nil {
			description += fmt.Sprintf(" %s %d %d", served.Key, served.Record().GetVersion(), current.Record().GetVersion())
		}
		actual = append(actual, description)
	}
	if !slices.Equal(actual, expected) {
		c.Fatalf("final convictions are %q; expected %q", actual, expected)
	}
}

func (c *cluster) countReports(matches func(*protocol.Report) bool) (count int) {
	for _, transaction := range c.submitted {
		if transaction.Report != nil && matches(transaction.Report) {
			count++
		}
	}
	return count
}

func (c *cluster) setReplayStopped(isStopped bool) {
	for _, m := range c.members {
		m.isReplayStopped = isStopped
	}
}

// signPaddedView returns a checkpoint of a branch that is tickCount entries longer than the server's log.
func (c *cluster) signPaddedView(tickCount int) (view protocol.Checkpoint) {
	branch := c.server.Fork()
	for range tickCount {
		view = branch.AppendTick(protocol.Hash{byte(tickCount)})
	}
	return view
}

// announceBacklog puts each member's entries under the server's latest checkpoint, as a page of a longer log does.
func (c *cluster) announceBacklog() {
	for _, m := range c.members {
		m.log.status.Proposal = new(c.server.Checkpoint()).AsProposal()
	}
}
