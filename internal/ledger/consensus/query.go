package consensus

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxPageRecords      = 1024
	defaultStatusBlocks = 64
	vouchedFinalHeaders = 4
)

// CheckReady returns a *protocol.Error while the core is recovering or halted.
// Submit, GetHeads, GetState, GetFinalState and the record queries then fail with it.
func (c *Core) CheckReady() error {
	if c.err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "validator %d has halted: %v", c.index, c.err)
	}
	if c.recovery.isActive {
		return protocol.Errorf(protocol.CodeUnavailable, "validator %d is catching up with a quorum of validators", c.index)
	}
	return nil
}

// GetSequence returns the current value of Heads.Sequence.
func (c *Core) GetSequence() uint64 { return c.sequence }

// GetIndex returns the validator's index in the genesis file.
func (c *Core) GetIndex() int { return c.index }

// ListPendingTransactions returns the mempool.
func (c *Core) ListPendingTransactions() (transactions [][]byte) {
	for _, entry := range slices.Concat(c.mempool.orphans, c.mempool.pending) {
		transactions = append(transactions, entry.data)
	}
	return transactions
}

// GetTip returns the header of the tip and the state after it.
func (c *Core) GetTip() (protocol.Header, api.State) {
	return c.tree.getTip().Header, c.tree.getTip().state
}

// GetFinal returns the header of the final block and the state after it.
func (c *Core) GetFinal() (protocol.Header, api.State) {
	return c.tree.final.Header, c.tree.final.state
}

// GetHeads returns what the validator vouches for, with the blocks imported after sequence.
func (c *Core) GetHeads(sequence uint64) (*api.Heads, error) {
	if err := c.CheckReady(); err != nil {
		return nil, err
	}
	if sequence > c.sequence {
		sequence = 0
	}
	heads := &api.Heads{Sequence: c.sequence}
	first, _ := slices.BinarySearchFunc(c.tree.imported, sequence+1, func(n *chainBlock, target uint64) int { return cmp.Compare(n.sequence, target) })
	var writeCount uint64
	for _, n := range c.tree.imported[first:] {
		if len(heads.Blocks) == api.MaxSeenBlocks || writeCount >= api.MaxSeenWrites {
			heads.Sequence = n.sequence - 1
			return heads, nil
		}
		if transactions := getApplicationTransactions(n); len(transactions) > 0 {
			heads.Blocks = append(heads.Blocks, api.SeenBlock{Header: n.Header, Transactions: transactions})
			writeCount += countWrites(transactions)
		}
	}
	heads.Tips, heads.Finals = listAncestors(c.tree.getTip(), api.MaxVouchedHeaders), listAncestors(c.tree.final, vouchedFinalHeaders)
	return heads, nil
}

func getApplicationTransactions(n *chainBlock) [][]byte {
	return slices.DeleteFunc(slices.Clone(n.Transactions), api.IsUnrelated)
}

// listAncestors returns the headers of n and of its nearest ancestors whose states are retained.
func listAncestors(n *chainBlock, limit int) []protocol.Header {
	headers := make([]protocol.Header, 0, limit)
	for ; n != nil && n.state != nil && len(headers) < limit; n = n.parent {
		headers = append(headers, n.Header)
	}
	return headers
}

func (c *Core) findBlockWithState(hash protocol.Hash) (*chainBlock, error) {
	if err := c.CheckReady(); err != nil {
		return nil, err
	}
	if n := c.tree.chainBlocks[hash]; n != nil && n.state != nil {
		return n, nil
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "block %s is unknown or its state is pruned", hash)
}

// GetState returns the encoded state after the block with hash, on any branch.
func (c *Core) GetState(hash protocol.Hash) ([]byte, error) {
	n, err := c.findBlockWithState(hash)
	if err != nil {
		return nil, err
	}
	return n.encodedState, nil
}

// GetFinalState returns the state and the proof of the recent final block with hash.
// The zero hash selects the latest final block.
func (c *Core) GetFinalState(hash protocol.Hash) (*api.FinalState, error) {
	if hash == (protocol.Hash{}) {
		hash = c.tree.final.Header.Hash()
	}
	n, err := c.findBlockWithState(hash)
	if err != nil {
		return nil, err
	}
	if c.tree.isCanonical(n) && n.Header.Height <= c.tree.final.Header.Height {
		if proof := c.proveFinal(n); proof != nil {
			return &api.FinalState{Proof: *proof, State: n.encodedState}, nil
		}
	}
	return nil, protocol.Errorf(protocol.CodeNotFound, "block %s at height %d has no finality proof", hash, n.Header.Height)
}

// GetRecordProof returns the proof of the final record at index.
func (c *Core) GetRecordProof(index uint64) (*protocol.RecordProof, error) {
	if err := c.CheckReady(); err != nil {
		return nil, err
	}
	size := c.tree.final.Header.Records.Size
	if index >= size {
		return nil, protocol.Errorf(protocol.CodeNotFound, "record %d is not final; there are %d final records", index, size)
	}
	var record api.Record
	if err := c.readRequired(getRecordKey(index), &record); err != nil {
		return nil, err
	}
	ranges, err := protocol.ProveRanges(protocol.NormalizeCuts(size, index, index+1, record.Block.Records.Size), c.readNode)
	if err != nil {
		return nil, err
	}
	return &protocol.RecordProof{Record: record.Data, Index: index, Block: record.Block, Range: ranges, Finality: *c.tree.finalProof}, nil
}

// FindRecordProof returns the proof of the final record with label.
func (c *Core) FindRecordProof(label string) (*protocol.RecordProof, error) {
	if err := c.CheckReady(); err != nil {
		return nil, err
	}
	var labelled protocol.RecordRequest
	if found, err := c.read(labelPrefix+label, &labelled); err != nil {
		return nil, err
	} else if !found {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no final record has label %q", label)
	}
	return c.GetRecordProof(labelled.Index)
}

// GetRecordPage returns final records from firstIndex on. It fails with CodeNotFound while no block is final.
func (c *Core) GetRecordPage(firstIndex uint64) (*api.RecordPage, error) {
	if err := c.CheckReady(); err != nil {
		return nil, err
	}
	if c.tree.finalProof == nil {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no block is final yet")
	}
	return c.readRecordPage(firstIndex)
}

func (c *Core) readRecordPage(firstIndex uint64) (*api.RecordPage, error) {
	page := &api.RecordPage{Finality: *c.tree.finalProof}
	size := c.tree.final.Header.Records.Size
	if firstIndex >= size {
		return page, nil
	}
	index, byteCount := firstIndex, 0
	for index < size {
		var record api.Record
		if err := c.readRequired(getRecordKey(index), &record); err != nil {
			return nil, err
		}
		page.Records, byteCount, index = append(page.Records, record), byteCount+len(record.Data), index+1
		if index == record.Block.Records.Size && (len(page.Records) >= maxPageRecords || byteCount >= maxPageBytes) {
			break
		}
	}
	var err error
	page.Range, err = protocol.ProveRanges(protocol.NormalizeCuts(size, firstIndex, index), c.readNode)
	return page, err
}

// GetStatus returns the validator's report. It also answers during recovery and after a halt.
func (c *Core) GetStatus(request api.StatusRequest) *api.Status {
	m, tip := &c.mempool, c.tree.getTip()
	status := &api.Status{
		Validator: c.index, Slot: c.slot, Recovering: c.recovery.isActive, ClockSlot: c.clock.slot,
		Tip: c.describeBlock(tip), Final: c.describeBlock(c.tree.final), JustifiedHeight: c.votes.justified.Target.Height,
		Blocks: []api.BlockStatus{}, Reorganizations: append([]api.Reorganization{}, c.reorganizations...), ReorganizationCount: c.reorganizationCount,
		OrphanedTransactions: m.orphanedCount, ReincludedTransactions: m.reincludedCount, MempoolWrites: m.orphanWrites,
	}
	status.RulesVersion, _ = c.config.Application.GetRulesVersions(c.tree.final.state)
	status.OutdatedValidators = c.listOutdatedValidators()
	for _, writes := range m.classWrites {
		status.MempoolWrites += writes
	}
	lastWrite := c.tree.chain[slices.IndexFunc(c.tree.chain, func(n *chainBlock) bool { return n.Header.TotalWrites == tip.Header.TotalWrites })]
	status.WriteAgeSlots = subtractSaturating(c.slot, lastWrite.Header.Slot)
	fromHeight := subtractSaturating(tip.Header.Height+1, defaultStatusBlocks)
	if request.FromHeight != nil {
		fromHeight = *request.FromHeight
	}
	for _, n := range c.tree.imported {
		if n.Header.Height >= fromHeight {
			status.Blocks = append(status.Blocks, c.describeBlock(n))
		}
	}
	slices.SortStableFunc(status.Blocks, func(first, second api.BlockStatus) int { return cmp.Compare(first.Height, second.Height) })
	return status
}

func (c *Core) describeBlock(n *chainBlock) api.BlockStatus {
	writeCount := countWrites(n.Transactions)
	return api.BlockStatus{
		Height: n.Header.Height, Slot: n.Header.Slot, Hash: n.hash, Parent: n.Header.Parent, Leader: c.genesis.GetLeader(n.Header.Slot),
		Canonical: c.tree.isCanonical(n), Transactions: len(n.Transactions),
		Writes: writeCount, UnrelatedWrites: writeCount - countWrites(getApplicationTransactions(n)),
		TotalWrites: n.Header.TotalWrites, RecordCount: n.Header.Records.Size,
	}
}
