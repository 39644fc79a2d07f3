package protocol

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Header is the content of a ledger block without its transactions and its
// leader's signature. Its hash identifies the block.
type Header struct {
	Height uint64 `json:"height"`
	Slot   uint64 `json:"slot"`
	// Parent is the hash of the previous header, or the ledger ID at height 0.
	Parent           Hash `json:"parent"`
	TransactionsHash Hash `json:"transactions_hash"`
	// TotalWrites counts the ledger writes of this block and all its ancestors.
	TotalWrites uint64 `json:"total_writes"`
	// StateRoot is the SHA-256 of the application's encoded state after this block.
	StateRoot Hash `json:"state_root"`
	// Records is the head of the append-only record list after this block.
	Records TreeHead `json:"records"`
}

// Code implements wire.Message.
func (h *Header) Code(c *wire.Codec) {
	h.codeContent(c)
	h.Records.Root.Code(c)
}

// codeContent codes every field except Records.Root.
func (h *Header) codeContent(c *wire.Codec) {
	c.Version(FormatVersion)
	c.Uint(&h.Height)
	c.Uint(&h.Slot)
	h.Parent.Code(c)
	h.TransactionsHash.Code(c)
	c.Uint(&h.TotalWrites)
	h.StateRoot.Code(c)
	c.Uint(&h.Records.Size)
}

// Hash returns the block hash.
func (h *Header) Hash() Hash { return HashBytes(Statement("header", h)) }

// HashRecord returns the leaf hash of a record that this block emits. The leaf
// covers every header field except Records.Root, which the list itself
// determines, so any later record list also proves the hash of this block.
func (h *Header) HashRecord(record []byte) Hash {
	digest := HashBytes(record)
	return HashLeaf(Statement("ledger-record", Layout(h.codeContent), &digest))
}

// BlockStatement returns the bytes that a slot's leader signs.
func BlockStatement(ledgerID, blockHash Hash) []byte {
	return Statement("block", &ledgerID, &blockHash)
}

// ProposalStatement replaces BlockStatement on a ledger in depth mode once its
// validators vote, so that no chain of later blocks is a finality proof.
func ProposalStatement(ledgerID, blockHash Hash) []byte {
	return Statement("proposal", &ledgerID, &blockHash)
}

// VoteStatement returns the bytes that a validator signs to vote for the block
// target. The source of the vote is the target's ancestor at sourceHeight.
func VoteStatement(ledgerID Hash, sourceHeight uint64, target Hash) []byte {
	return Statement("vote", &ledgerID, Uint(sourceHeight), &target)
}

// GetLeader returns the index of the validator that may sign a block in slot.
func (g *Genesis) GetLeader(slot uint64) int { return int(slot % uint64(len(g.Validators))) }

// GetValidatorQuorum returns the least count that is more than two thirds of the validators.
func (g *Genesis) GetValidatorQuorum() int { return 2*len(g.Validators)/3 + 1 }

// GetValidatorWitnessCount returns the least count that is more than one third
// of the validators. So many always include one that is not faulty.
func (g *Genesis) GetValidatorWitnessCount() int { return len(g.Validators)/3 + 1 }

// GetSlot returns the slot that contains instant, or 0 before StartTime.
func (g *Genesis) GetSlot(instant time.Time) uint64 {
	return uint64(max(0, instant.UnixMilli()-g.StartTime.UnixMilli())) / g.Ledger.BlockIntervalMillis
}

// GetSlotStart returns the start of slot.
func (g *Genesis) GetSlotStart(slot uint64) time.Time {
	return time.UnixMilli(g.StartTime.UnixMilli() + int64(slot*g.Ledger.BlockIntervalMillis))
}

// GetFinalBlockTime returns when a block that is final at now was made. That is the start of its slot, unless the slots
// lead the clock after a clock step; the result is then the latest time at which the block can have been made.
func (g *Genesis) GetFinalBlockTime(header *Header, now time.Time) time.Time {
	clockSlot := g.GetSlot(now)
	return g.GetSlotStart(min(header.Slot, clockSlot-min(clockSlot, g.Ledger.ConfirmationDepth)))
}
