package consensus

import (
	"math"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxBlocksPerSlot bounds the work that an equivocating leader causes. A
	// further block of the slot is imported only as another block's ancestor.
	maxBlocksPerSlot = 2
	// maxUnfinalizedBlocks stops a leader that cannot reach a quorum, which
	// bounds memory in a partition of any length.
	maxUnfinalizedBlocks = 1024
)

// transactionID identifies a transaction in the mempool.
type transactionID = protocol.Hash

// appliedTransaction is a transaction that had an effect in its block.
type appliedTransaction struct {
	id   transactionID
	data []byte
}

func hashTransactions(transactions [][]byte) protocol.Hash {
	return protocol.HashBytes(protocol.Statement("transactions", protocol.Layout(func(c *wire.Codec) {
		api.CodeTransactions(c, &transactions)
	})))
}

func countWrites(transactions [][]byte) (writeCount uint64) {
	for _, transaction := range transactions {
		writeCount += protocol.CountWrites(len(transaction))
	}
	return writeCount
}

func applyTransaction(execution api.Execution, transaction []byte) error {
	if api.IsUnrelated(transaction) {
		return nil
	}
	return execution.Apply(transaction)
}

func (c *Core) beginBlock(parent *chainBlock) api.Execution {
	return c.config.Application.BeginBlock(parent.state, parent.Header.Height+1)
}

// endBlock returns the unsigned chainBlock that results from execution, or nil if
// the state or a record exceeds its size limit.
func endBlock(parent *chainBlock, slot uint64, transactions [][]byte, execution api.Execution) *chainBlock {
	state, records := execution.End()
	child := &chainBlock{parent: parent, state: state, encodedState: state.Encode(), records: records, frontier: parent.frontier}
	if len(child.encodedState) > api.MaxStateBytes ||
		slices.ContainsFunc(records, func(record []byte) bool { return len(record) > protocol.MaxLedgerRecordBytes }) {
		return nil
	}
	header := protocol.Header{
		Height: parent.Header.Height + 1, Slot: slot, Parent: parent.hash,
		TransactionsHash: hashTransactions(transactions), TotalWrites: parent.Header.TotalWrites + countWrites(transactions),
		StateRoot: protocol.HashBytes(child.encodedState), Records: parent.Header.Records,
	}
	if len(records) > 0 {
		header.Records.Size += uint64(len(records))
		child.frontier = parent.frontier.Clone()
		for _, record := range records {
			child.frontier.Append(header.HashRecord(record))
		}
		header.Records = child.frontier.Head()
	}
	child.Block, child.hash, child.hasBody = &Block{Header: header, Transactions: transactions}, header.Hash(), true
	return child
}

// executeBlock returns the chainBlock of block, or nil if its header is not the result of its transactions.
func (c *Core) executeBlock(parent *chainBlock, block *Block) *chainBlock {
	execution := c.beginBlock(parent)
	var applied []appliedTransaction
	for _, transaction := range block.Transactions {
		if applyTransaction(execution, transaction) == nil {
			applied = append(applied, appliedTransaction{id: protocol.HashBytes(transaction), data: transaction})
		}
	}
	child := endBlock(parent, block.Header.Slot, block.Transactions, execution)
	if child == nil || child.Header != block.Header {
		return nil
	}
	child.Block, child.applied = block, applied
	return child
}

// isFuture tolerates one slot of clock skew.
func (c *Core) isFuture(header *protocol.Header) bool { return header.Slot > c.slot+1 }

// isAuthentic checks what needs no parent: the slot, the capacity and the
// leader's signature.
func (c *Core) isAuthentic(block *Block, hash protocol.Hash) bool {
	return !c.isFuture(&block.Header) &&
		countWrites(block.Transactions) <= c.genesis.Ledger.WritesPerBlock &&
		hashTransactions(block.Transactions) == block.Header.TransactionsHash &&
		((c.genesis.Ledger.Finality == protocol.FinalityDepth && c.isSignedByLeader(block, protocol.ProposalStatement(c.ledgerID, hash))) ||
			c.isSignedByLeader(block, protocol.BlockStatement(c.ledgerID, hash)))
}

func (c *Core) isSignedByLeader(block *Block, statement []byte) bool {
	return c.verifySignature(c.genesis.GetLeader(block.Header.Slot), statement, block.Signature)
}

// getLeaderStatement returns what the leader signs for the child of parent with hash.
func (c *Core) getLeaderStatement(parent *chainBlock, hash protocol.Hash) []byte {
	if c.genesis.Ledger.Finality == protocol.FinalityDepth && c.isVotingAfter(parent) {
		return protocol.ProposalStatement(c.ledgerID, hash)
	}
	return protocol.BlockStatement(c.ledgerID, hash)
}

// importBlock executes an authentic block and adds it to the tree. It reports whether it did.
func (c *Core) importBlock(block *Block) bool {
	parent := c.tree.chainBlocks[block.Header.Parent]
	if parent == nil || parent.state == nil || block.Header.Slot <= parent.Header.Slot {
		return false
	}
	// Without the parent, isAuthentic accepts both statements of depth mode.
	if c.genesis.Ledger.Finality == protocol.FinalityDepth && !c.isSignedByLeader(block, c.getLeaderStatement(parent, block.Header.Hash())) {
		return false
	}
	c.tree.slotBlockCounts[block.Header.Slot]++
	child := c.executeBlock(parent, block)
	if child == nil {
		return false
	}
	c.addChainBlock(child)
	c.effects.Writes.PutMessage(getBlockKey(child), child.Block)
	return true
}

func (c *Core) isWithinSlotQuota(block *Block, hash protocol.Hash) bool {
	return c.tree.slotBlockCounts[block.Header.Slot] < maxBlocksPerSlot || hash == c.votes.justifiedHash
}

func (c *Core) receiveBlock(from int, block *Block) {
	if c.isFuture(&block.Header) {
		c.startSlotComparison()
	}
	hash := block.Header.Hash()
	if c.tree.chainBlocks[hash] != nil || !c.isWithinSlotQuota(block, hash) || !c.isAuthentic(block, hash) {
		return
	}
	if c.tree.chainBlocks[block.Header.Parent] == nil {
		c.startSync(from, hash, block.Header.Height)
	} else if c.importBlock(block) {
		c.advance()
	}
}

// ProposeBlock signs and sends a block of at most capacity writes, if this validator leads the slot and has none for it.
func (c *Core) ProposeBlock(capacity uint64) {
	if c.genesis.GetLeader(c.slot) != c.index || c.recovery.isActive || c.tree.slotBlockCounts[c.slot] > 0 {
		return
	}
	parent := c.tree.getTip()
	isAtLimit := parent.Header.Height-c.tree.final.Header.Height >= maxUnfinalizedBlocks && !c.isQuorumReachable()
	if isAtLimit || parent.Header.Slot >= c.slot {
		return
	}
	execution := c.beginBlock(parent)
	var transactions [][]byte
	if upgrade := c.buildUpgrade(); upgrade != nil && protocol.CountWrites(len(upgrade)) <= capacity && execution.Apply(upgrade) == nil {
		transactions = append(transactions, upgrade)
	}
	choice := c.mempool.selectEntries(execution, capacity-countWrites(transactions), math.MaxInt)
	selected, failed := choice.selected, choice.failed
	var applied []appliedTransaction
	for _, entry := range selected {
		transactions, applied = append(transactions, entry.data), append(applied, entry.appliedTransaction)
	}
	c.mempool.removeEntries(failed)
	child := endBlock(parent, c.slot, transactions, execution)
	if child == nil {
		c.mempool.removeEntries(selected)
		return
	}
	child.applied = applied
	child.Signature = c.config.Key.Sign(c.getLeaderStatement(parent, child.hash))
	c.tree.slotBlockCounts[c.slot]++
	c.addChainBlock(child)
	c.effects.Writes.PutMessage(getBlockKey(child), child.Block)
	c.send(Broadcast, &Message{Block: child.Block})
	c.advance()
}
