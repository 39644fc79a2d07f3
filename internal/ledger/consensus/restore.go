package consensus

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// restore loads the final block and the last vote, and executes the blocks above the final one again.
func (c *Core) restore() error {
	final := c.newGenesisNode()
	c.votes.justified, c.votes.justifiedHash = &Certificate{Target: final.Header}, final.hash
	var stored storedFinal
	var proof *protocol.FinalityProof
	found, err := c.read(finalKey, &stored)
	if found {
		proof = &stored.Proof
		if final, err = c.restoreFinalNode(&stored); err == nil {
			c.adoptProofVotes(proof)
		}
	}
	if err != nil {
		return err
	}
	var vote storedVote
	if _, err := c.read(voteKey, &vote); err != nil {
		return err
	}
	c.votes.lastTargetSlot = max(c.votes.lastTargetSlot, vote.TargetSlot)
	c.adoptCertificate(&vote.Source)
	return c.restoreBlocks(final, proof)
}

func (c *Core) newGenesisNode() *node {
	state := c.config.Application.GetGenesisState()
	n := &node{state: state, encodedState: state.Encode()}
	n.Block = &Block{Header: protocol.Header{
		Parent: c.ledgerID, TransactionsHash: hashTransactions(nil), StateRoot: protocol.HashBytes(n.encodedState), Records: n.frontier.Head(),
	}}
	n.hash = n.Header.Hash()
	return n
}

func (c *Core) restoreFinalNode(stored *storedFinal) (*node, error) {
	if err := stored.Proof.Verify(c.genesis, c.config.Cache); err != nil {
		return nil, fmt.Errorf("stored final block: %w", err)
	}
	if err := api.CheckState(&stored.Proof.Header, stored.State); err != nil {
		return nil, fmt.Errorf("stored final block: %w", err)
	}
	return c.newRootNode(&stored.Proof.Header, stored.State, stored.Records)
}

// newRootNode returns a node without a parent or a body.
func (c *Core) newRootNode(header *protocol.Header, encodedState []byte, records protocol.Frontier) (*node, error) {
	state, err := c.config.Application.DecodeState(encodedState)
	if err != nil {
		return nil, fmt.Errorf("decode the state at height %d: %w", header.Height, err)
	}
	return &node{Block: &Block{Header: *header}, hash: header.Hash(), state: state, encodedState: encodedState, frontier: records}, nil
}

func (c *Core) restoreBlocks(final *node, proof *protocol.FinalityProof) error {
	values, err := c.config.Storage.List(blockPrefix)
	if err != nil {
		return fmt.Errorf("list blocks: %w", err)
	}
	stored := make([]*node, len(values)) // in ascending order of height
	for index, value := range values {
		block := new(Block)
		if err := wire.Decode(value, protocol.WithVersion(block)); err != nil {
			return fmt.Errorf("stored block %d: %w", index, err)
		}
		stored[index] = &node{Block: block, hash: block.Header.Hash(), hasBody: true}
	}
	chain := []*node{final}
	for _, n := range slices.Backward(stored) {
		if oldest := chain[len(chain)-1]; n.hash == final.hash {
			final.Block, final.hasBody = n.Block, true
		} else if n.hash == oldest.Header.Parent {
			oldest.parent, chain = n, append(chain, n)
		}
	}
	slices.Reverse(chain)
	c.resetTree(chain, proof)
	for _, n := range stored {
		if c.tree.nodes[n.hash] == nil && !c.importBlock(n.Block) {
			c.erase(getBlockKey(n))
		}
	}
	return nil
}
