package api

import "github.com/tallyrod/tallyrod/protocol"

// StatusRequest selects the blocks in a Status.
type StatusRequest struct {
	// FromHeight lists the retained blocks at or above this height. Nil lists
	// the 64 highest heights.
	FromHeight *uint64 `json:"from_height,omitempty"`
}

// Status is one validator's unproven report, for checkers and dashboards. The
// counters start at 0 when the process starts.
type Status struct {
	Validator int    `json:"validator"`
	Slot      uint64 `json:"slot"`
	// ClockSlot is the slot that the clock shows. It is below Slot for some time after the clock was set back.
	ClockSlot uint64 `json:"clock_slot"`
	// Recovering is true until the validator has caught up with a quorum.
	Recovering      bool        `json:"recovering"`
	Tip             BlockStatus `json:"tip"`
	Final           BlockStatus `json:"final"`
	JustifiedHeight uint64      `json:"justified_height"`
	// RulesVersion is that of the application after the final block. Until the latest rules are
	// active, OutdatedValidators lists the running validators that cannot execute them.
	RulesVersion       uint64 `json:"rules_version"`
	OutdatedValidators []int  `json:"outdated_validators,omitempty"`
	// Blocks are in ascending order of height, side branches included.
	Blocks []BlockStatus `json:"blocks"`
	// Reorganizations are the last 1,024, oldest first.
	Reorganizations     []Reorganization `json:"reorganizations"`
	ReorganizationCount uint64           `json:"reorganization_count"`
	// OrphanedTransactions counts application transactions that were in a
	// side branch and not in this validator's chain.
	OrphanedTransactions uint64 `json:"orphaned_transactions"`
	// ReincludedTransactions counts those that its chain then included.
	ReincludedTransactions uint64 `json:"reincluded_transactions"`
	MempoolWrites          uint64 `json:"mempool_writes"`
	// WriteAgeSlots counts the slots since the latest block with a transaction, within the retained blocks.
	WriteAgeSlots uint64 `json:"write_age_slots"`
}

// BlockStatus describes one block.
type BlockStatus struct {
	Height uint64        `json:"height"`
	Slot   uint64        `json:"slot"`
	Hash   protocol.Hash `json:"hash"`
	Parent protocol.Hash `json:"parent"`
	Leader int           `json:"leader"`
	// Canonical is false on a side branch.
	Canonical    bool   `json:"canonical"`
	Transactions int    `json:"transactions"`
	Writes       uint64 `json:"writes"`
	// UnrelatedWrites is the part of Writes that did not reach the application.
	UnrelatedWrites uint64 `json:"unrelated_writes"`
	// TotalWrites counts the writes of this block and all its ancestors.
	TotalWrites uint64 `json:"total_writes"`
	RecordCount uint64 `json:"record_count"`
}

// Reorganization is one switch of the tip to another branch.
type Reorganization struct {
	// Slot is the slot in which the switch happened.
	Slot uint64 `json:"slot"`
	// BaseHeight is the height of the common ancestor.
	BaseHeight uint64 `json:"base_height"`
	// Depth counts the blocks that left the chain.
	Depth uint64 `json:"depth"`
	// OldTipSlot is the slot of the highest block that left the chain.
	OldTipSlot uint64 `json:"old_tip_slot"`
}
