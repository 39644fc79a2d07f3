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
	final := c.newGenesisBlock()
	c.votes.justified, c.votes.justifiedHash = &Certificate{Target: final.Header}, final.hash
	var stored storedFinal
	var proof *protocol.FinalityProof
	found, err := c.read(finalKey, &stored)
	if found {
		proof = &stored.Proof
		if final, err = c.restoreFinalBlock(&stored); err == nil {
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

func (c *Core) newGenesisBlock() *chainBlock {
	state := c.config.Application.GetGenesisState()
	n := &chainBlock{state: state, encodedState: state.Encode()}
	n.Block = &Block{Header: protocol.Header{
		Parent: c.ledgerID, TransactionsHash: hashTransactions(nil), StateRoot: protocol.HashBytes(n.encodedState), Records: n.frontier.Head(),
	}}
	n.hash = n.Header.Hash()
	return n
}

func (c *Core) restoreFinalBlock(stored *storedFinal) (*chainBlock, error) {
	if err := stored.Proof.Verify(c.genesis, c.config.Cache); err != nil {
		return nil, fmt.Errorf("stored final block: %w", err)
	}
	if err := api.CheckState(&stored.Proof.Header, stored.State); err != nil {
		return nil, fmt.Errorf("stored final block: %w", err)
	}
	return c.newRootBlock(&stored.Proof.Header, stored.State, stored.Records)
}

// newRootBlock returns a chainBlock without a parent or a body.
func (c *Core) newRootBlock(header *protocol.Header, encodedState []byte, records protocol.Frontier) (*chainBlock, error) {
	state, err := c.config.Application.DecodeState(encodedState)
	if err != nil {
		return nil, fmt.Errorf("decode the state at height %d: %w", header.Height, err)
	}
	return &chainBlock{Block: &Block{Header: *header}, hash: header.Hash(), state: state, encodedState: encodedState, frontier: records}, nil
}

func (c *Core) restoreBlocks(final *chainBlock, proof *protocol.FinalityProof) error {
	values, err := c.config.Storage.List(blockPrefix)
	if err != nil {
		return fmt.Errorf("list blocks: %w", err)
	}
	stored := make([]*chainBlock, len(values)) // in ascending order of height
	for index, value := range values {
		block := new(Block)
		if err := wire.Decode(value, protocol.WithVersion(block)); err != nil {
			return fmt.Errorf("stored block %d: %w", index, err)
		}
		stored[index] = &chainBlock{Block: block, hash: block.Header.Hash(), hasBody: true}
	}
	chain := []*chainBlock{final}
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
		if c.tree.chainBlocks[n.hash] == nil && !c.importBlock(n.Block) {
			c.effects.Writes.DeleteKey(getBlockKey(n))
		}
	}
	return nil
}
