package consensus

import (
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// retainedStates is the number of heights below the final block whose states are kept.
	retainedStates     = 32
	maxReorganizations = 1024
)

// chainBlock is one block of the tree.
type chainBlock struct {
	*Block
	hash protocol.Hash
	// parent is nil for the oldest retained block of a branch.
	parent *chainBlock
	// hasBody is false for the genesis block and for a snapshot's block.
	hasBody  bool
	sequence uint64
	// clockSlot is what the clock showed at the import.
	clockSlot uint64

	// state and encodedState are nil more than retainedStates below the final block.
	state        api.State
	encodedState []byte
	frontier     protocol.Frontier
	records      [][]byte
	applied      []appliedTransaction

	// isMarked is the result of the last markDescendants.
	isMarked bool
}

// tree holds the retained blocks of all branches.
type tree struct {
	chainBlocks map[protocol.Hash]*chainBlock
	// imported lists all chainBlocks, parents before children.
	imported []*chainBlock
	// candidates lists the final block and its descendants, parents before children.
	candidates []*chainBlock
	// chain is the canonical chain from the oldest retained block to the tip.
	chain      []*chainBlock
	final      *chainBlock
	finalProof *protocol.FinalityProof // nil at height 0
	// sideBlocks were imported or disconnected since the last requeueOrphans.
	sideBlocks []*chainBlock
	// slotBlockCounts counts executed blocks, valid or not.
	slotBlockCounts map[uint64]int
	// hasFutureBlocks says that the last chooseTip has left out a candidate because the slot has moved back.
	hasFutureBlocks bool
}

func (t *tree) getTip() *chainBlock { return t.chain[len(t.chain)-1] }

// getCanonical returns the canonical block at height, or nil.
func (t *tree) getCanonical(height uint64) *chainBlock {
	if firstHeight := t.chain[0].Header.Height; height >= firstHeight && height-firstHeight < uint64(len(t.chain)) {
		return t.chain[height-firstHeight]
	}
	return nil
}

func (t *tree) isCanonical(n *chainBlock) bool {
	return n != nil && t.getCanonical(n.Header.Height) == n
}

// getDescendants returns the canonical blocks above height, which must be on the chain.
func (t *tree) getDescendants(height uint64) []*chainBlock {
	return t.chain[height+1-t.chain[0].Header.Height:]
}

func (t *tree) isCandidate(n *chainBlock) bool { return slices.Contains(t.candidates, n) }

// markDescendants sets isMarked on exactly those candidates that are root or descend from it.
func (t *tree) markDescendants(root *chainBlock) {
	for index, candidate := range t.candidates {
		candidate.isMarked = candidate == root || (index > 0 && candidate.parent.isMarked)
	}
}

// resetTree replaces the tree by chain, whose last block is final.
func (c *Core) resetTree(chain []*chainBlock, proof *protocol.FinalityProof) {
	final := chain[len(chain)-1]
	c.tree = tree{
		chainBlocks: map[protocol.Hash]*chainBlock{}, imported: slices.Clone(chain), candidates: []*chainBlock{final}, chain: chain,
		final: final, finalProof: proof, slotBlockCounts: map[uint64]int{},
	}
	for _, n := range chain {
		c.sequence++
		c.tree.chainBlocks[n.hash], n.sequence, n.clockSlot = n, c.sequence, c.clock.slot
	}
}

func (c *Core) addChainBlock(n *chainBlock) {
	t := &c.tree
	c.sequence++
	t.chainBlocks[n.hash], n.sequence, n.clockSlot = n, c.sequence, c.clock.slot
	t.imported, t.sideBlocks = append(t.imported, n), append(t.sideBlocks, n)
	if t.isCandidate(n.parent) {
		t.candidates = append(t.candidates, n)
	}
}

// chooseTip returns the best chain that contains the highest justified block.
// While that block is missing, the final block takes its role and the
// validator does not vote.
func (c *Core) chooseTip() *chainBlock {
	t := &c.tree
	best := t.chainBlocks[c.votes.justifiedHash]
	if !t.isCandidate(best) {
		best = t.final
	}
	t.markDescendants(best)
	t.hasFutureBlocks = false
	for _, candidate := range t.candidates {
		if c.isFuture(&candidate.Header) {
			t.hasFutureBlocks = true
		} else if candidate.isMarked && api.CompareTips(&candidate.Header, &best.Header) > 0 {
			best = candidate
		}
	}
	return best
}

// setTip makes the chain end in tip, which must be a candidate.
func (c *Core) setTip(tip *chainBlock) {
	t := &c.tree
	oldTip := t.getTip()
	if tip == oldTip {
		return
	}
	var connected []*chainBlock
	base := tip
	for ; !t.isCanonical(base); base = base.parent {
		connected = append(connected, base)
	}
	if disconnected := t.getDescendants(base.Header.Height); len(disconnected) > 0 {
		for _, n := range disconnected {
			c.mempool.removeIncluded(n.applied)
		}
		t.sideBlocks = slices.Concat(disconnected, t.sideBlocks)
		t.chain = t.chain[:len(t.chain)-len(disconnected)]
		c.reorganizationCount++
		c.reorganizations = append(c.reorganizations[max(0, len(c.reorganizations)+1-maxReorganizations):], api.Reorganization{
			Slot: c.slot, BaseHeight: base.Header.Height, Depth: uint64(len(disconnected)), OldTipSlot: oldTip.Header.Slot,
		})
	}
	for _, n := range slices.Backward(connected) {
		t.chain = append(t.chain, n)
		c.mempool.markIncluded(n.applied)
	}
	c.sequence++
}

// requeueOrphans puts the transactions of side branches into the mempool. Each
// is classified on its own branch, so it keeps its original priority.
func (c *Core) requeueOrphans() {
	for _, n := range c.tree.sideBlocks {
		if c.tree.isCanonical(n) {
			continue
		}
		for _, transaction := range n.applied {
			admission, err := c.admit(n.parent, transaction.data)
			if err != nil {
				admission = api.Admission{Class: api.ClassOther}
			}
			c.mempool.addOrphan(transaction, admission)
		}
	}
	c.tree.sideBlocks = nil
}

// setFinal stores the records up to final, which must be a canonical candidate, and prunes.
func (c *Core) setFinal(final *chainBlock, proof *protocol.FinalityProof) {
	t := &c.tree
	for _, n := range t.getDescendants(t.final.Header.Height)[:final.Header.Height-t.final.Header.Height] {
		if len(n.records) > 0 {
			frontier := n.parent.frontier.Clone()
			for _, data := range n.records {
				c.writeRecord(&frontier, &api.Record{Index: frontier.Size, Block: n.Header, Data: data}, n.clockSlot)
			}
			n.records = nil
		}
	}
	t.markDescendants(final)
	t.candidates = slices.DeleteFunc(t.candidates, func(n *chainBlock) bool { return !n.isMarked })
	t.final, t.finalProof = final, proof
	c.writeFinal()
	c.pruneTree()
	c.sequence++
}

func (c *Core) pruneTree() {
	t := &c.tree
	firstHeight := subtractSaturating(t.final.Header.Height, c.config.RetainedBlocks)
	for t.chain[0].Header.Height < firstHeight {
		c.mempool.removeIncluded(t.chain[0].applied)
		t.chain = slices.Delete(t.chain, 0, 1)
	}
	t.imported = slices.DeleteFunc(t.imported, func(n *chainBlock) bool {
		if n.Header.Height+retainedStates < t.final.Header.Height {
			n.state, n.encodedState = nil, nil
		}
		if n.Header.Height <= firstHeight {
			n.parent = nil
		}
		if n.Header.Height >= firstHeight {
			return false
		}
		delete(t.chainBlocks, n.hash)
		c.effects.Writes.DeleteKey(getBlockKey(n))
		return true
	})
	// No block can be imported at or before the slot of the oldest block with a state.
	oldestSlot := t.getCanonical(max(t.chain[0].Header.Height, subtractSaturating(t.final.Header.Height, retainedStates))).Header.Slot
	maps.DeleteFunc(t.slotBlockCounts, func(slot uint64, _ int) bool { return slot <= oldestSlot })
}
