// Package ledgerfault injects forks, outages and clock steps into validators. It acts only on
// the inputs of the production core: its clock, its messages and its submissions.
package ledgerfault

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// Fault is an instruction to a devnet validator. Each field that is set
// replaces the previous instruction of its kind.
type Fault struct {
	Fork      *Fork      `json:"fork,omitempty"`
	Outage    *Outage    `json:"outage,omitempty"`
	ClockStep *ClockStep `json:"clock_step,omitempty"`
}

// ClockStep adds Slots to the validator's clock until the correct clock shows EndSlot.
type ClockStep struct {
	Slots   int64  `json:"slots"`
	EndSlot uint64 `json:"end_slot"`
}

// Fork makes two validator sets build competing branches from StartSlot. The
// losers build Depth blocks and the others build Depth+1.
type Fork struct {
	StartSlot uint64 `json:"start_slot"`
	// EndSlot is the slot in which an unfinished fork is abandoned.
	EndSlot uint64 `json:"end_slot"`
	Depth   uint64 `json:"depth"`
	Losers  []int  `json:"losers"`
	// HoldsLastBlock stops the losers at Depth-1 blocks, until they get the instruction again without it.
	HoldsLastBlock bool `json:"holds_last_block,omitempty"`
	// WinnersIncludeTransactions puts transactions on the winning branch too,
	// as in a fork caused by network delay. It is off by default because
	// nothing would then be orphaned; turn it on to test duplicate inclusion
	// (journal/finality.md).
	WinnersIncludeTransactions bool `json:"winners_include_transactions"`
}

// Outage refuses submissions and keeps blocks empty in the slots [StartSlot, EndSlot).
type Outage struct {
	StartSlot uint64 `json:"start_slot"`
	EndSlot   uint64 `json:"end_slot"`
	// HaltBlocks also stops block production.
	HaltBlocks bool `json:"halt_blocks"`
}

// PlanFork returns a fork that starts in the first slot at or after
// earliestSlot with a running leader. running lists at least two validators.
// Where the leader schedule allows it, the fork takes 2*depth+1 slots with a
// running leader; otherwise some leaders skip their slots.
func PlanFork(genesis *protocol.Genesis, running []int, earliestSlot, depth uint64) Fork {
	var slots []uint64
	slotCounts := map[int]uint64{}
	for slot := earliestSlot; uint64(len(slots)) < 2*depth+1; slot++ {
		if leader := genesis.GetLeader(slot); slices.Contains(running, leader) {
			slots = append(slots, slot)
			slotCounts[leader]++
		}
	}
	fork := Fork{StartSlot: slots[0], Depth: depth, Losers: []int{genesis.GetLeader(slots[0])}}
	fork.EndSlot = slots[2*depth] + 2*(slots[2*depth]-slots[0]+uint64(len(genesis.Validators)))
	lastLeader := genesis.GetLeader(slots[2*depth])
	losingSlotCount := slotCounts[fork.Losers[0]]
	for _, parity := range []int{0, 1} {
		for index := parity; index < min(len(slots), len(running)); index += 2 {
			leader := genesis.GetLeader(slots[index])
			if index > 0 && leader != lastLeader && losingSlotCount+slotCounts[leader] <= depth {
				fork.Losers = append(fork.Losers, leader)
				losingSlotCount += slotCounts[leader]
			}
		}
	}
	// The validators without a slot balance the sets, so that posters can follow
	// either branch. They alternate, so that a missed slot is soon made up for.
	for offset := uint64(1); offset < uint64(len(genesis.Validators)); offset += 2 {
		leader := genesis.GetLeader(slots[2*depth] + offset)
		if slices.Contains(running, leader) && slotCounts[leader] == 0 && len(fork.Losers) < len(running)/2 {
			fork.Losers = append(fork.Losers, leader)
		}
	}
	return fork
}
