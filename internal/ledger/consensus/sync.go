package consensus

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxSyncBlocks = 64
	// maxPageBytes is the size after which a message takes no further block or record.
	maxPageBytes = 1 << 20
	// syncOverlap is how far below the tip a first request starts, to cover a usual fork.
	syncOverlap = voteDepth + 1
	// syncTimeoutSlots is how long an unanswered request excludes a new synchronization with its peer.
	syncTimeoutSlots = 4
)

// startSync asks a peer, at most once per slot, for the chain that ends in the block target at height.
func (c *Core) startSync(to int, target protocol.Hash, height uint64) {
	finalHeight := c.tree.final.Header.Height
	if height > finalHeight && c.slot >= c.peers[to].nextSyncSlot {
		c.requestBlocks(to, target, max(finalHeight, subtractSaturating(min(height, c.tree.getTip().Header.Height), syncOverlap)))
	}
}

func (c *Core) requestBlocks(to int, target protocol.Hash, afterHeight uint64) {
	request := &SyncRequest{Target: target, AfterHeight: afterHeight, RecordCount: c.getStoredRecords().Size}
	c.peers[to].syncRequest, c.peers[to].nextSyncSlot = request, c.slot+syncTimeoutSlots
	c.send(to, &Message{SyncRequest: request})
}

// takeSyncRequest returns and clears the unanswered request to a peer, or returns nil.
func (c *Core) takeSyncRequest(from int) *SyncRequest {
	request := c.peers[from].syncRequest
	c.peers[from].syncRequest, c.peers[from].nextSyncSlot = nil, c.slot+1
	return request
}

// getStoredRecords returns the frontier of the stored final records, which run
// ahead of the final block during a snapshot transfer.
func (c *Core) getStoredRecords() *protocol.Frontier {
	if c.snapshotRecords.Size > c.tree.final.frontier.Size {
		return &c.snapshotRecords
	}
	return &c.tree.final.frontier
}

func (c *Core) receiveSyncRequest(from int, request *SyncRequest) {
	n := c.tree.chainBlocks[request.Target]
	if n == nil || n.Header.Height <= request.AfterHeight {
		return
	}
	var blocks []*Block
	for ; n != nil && n.hasBody && n.Header.Height > request.AfterHeight; n = n.parent {
		blocks = append(blocks, n.Block)
	}
	slices.Reverse(blocks)
	if len(blocks) == 0 || blocks[0].Header.Height != request.AfterHeight+1 {
		c.sendSnapshot(from, request)
		return
	}
	count := 0
	for writeCount := uint64(0); count < min(len(blocks), maxSyncBlocks) && writeCount*protocol.LedgerWriteBytes < maxPageBytes; count++ {
		writeCount += countWrites(blocks[count].Transactions)
	}
	c.send(from, &Message{Blocks: &Blocks{Target: request.Target, Blocks: blocks[:count]}})
}

func (c *Core) receiveBlocks(from int, response *Blocks) {
	peer := &c.peers[from]
	if peer.syncRequest == nil || len(response.Blocks) == 0 || response.Blocks[0].Header.Height != peer.syncRequest.AfterHeight+1 {
		return
	}
	request := c.takeSyncRequest(from)
	if c.tree.chainBlocks[response.Blocks[0].Header.Parent] == nil {
		// The chains diverge earlier. Resume an interrupted transfer, or else start at the final block.
		finalHeight := c.tree.final.Header.Height
		for _, height := range []uint64{max(peer.syncedHeight, finalHeight), finalHeight} {
			if height < request.AfterHeight {
				c.requestBlocks(from, response.Target, height)
				break
			}
		}
		return
	}
	last := c.importChain(response.Blocks)
	c.advance()
	if last != nil && c.tree.chainBlocks[response.Target] == nil {
		peer.syncedHeight = last.Height
		c.requestBlocks(from, response.Target, last.Height)
	}
}

// importChain imports consecutive blocks up to the last one that is known or
// within its slot's quota. It returns that block's header, or nil on failure.
func (c *Core) importChain(blocks []*Block) *protocol.Header {
	hashes := make([]protocol.Hash, len(blocks))
	count := 0
	for index, block := range blocks {
		hashes[index] = block.Header.Hash()
		isKnown := c.tree.chainBlocks[hashes[index]] != nil
		if (index > 0 && block.Header.Parent != hashes[index-1]) || (!isKnown && !c.isAuthentic(block, hashes[index])) {
			break
		}
		if isKnown || c.isWithinSlotQuota(block, hashes[index]) {
			count = index + 1
		}
	}
	for index, block := range blocks[:count] {
		if c.tree.chainBlocks[hashes[index]] == nil && !c.importBlock(block) {
			// The block that admitted its ancestors uses its quota even though it is not imported.
			c.tree.slotBlockCounts[blocks[count-1].Header.Slot]++
			return nil
		}
	}
	if count == 0 {
		return nil
	}
	return &blocks[count-1].Header
}

func (c *Core) sendSnapshot(to int, request *SyncRequest) {
	final := c.tree.final
	if final.Header.Height <= request.AfterHeight {
		return
	}
	page, err := c.readRecordPage(request.RecordCount)
	if err != nil {
		c.halt(err)
		return
	}
	snapshot := &Snapshot{Target: request.Target, Page: *page}
	if request.RecordCount+uint64(len(page.Records)) >= final.Header.Records.Size {
		snapshot.State = final.encodedState
	}
	c.send(to, &Message{Snapshot: snapshot})
}

func (c *Core) receiveSnapshot(from int, snapshot *Snapshot) {
	request, page := c.takeSyncRequest(from), &snapshot.Page
	header := &page.Finality.Header
	stored := c.getStoredRecords().Clone()
	if request == nil || request.RecordCount != stored.Size || header.Height <= c.tree.final.Header.Height {
		return
	}
	before, err := page.Verify(c.genesis, c.config.Cache, stored.Size)
	if err != nil || (header.Records.Size < stored.Size && header.Records.Size >= c.tree.final.frontier.Size) {
		return // invalid, or older than the pages that another peer has sent
	}
	if (len(page.Records) > 0 && before.Head() != stored.Head()) || (len(page.Records) == 0 && header.Records != stored.Head()) {
		c.halt(fmt.Errorf("%w: the final block at height %d does not extend the %d stored records", ErrFinalityConflict, header.Height, stored.Size))
		return
	}
	c.adoptProofVotes(&page.Finality)
	for index := range page.Records {
		c.writeRecord(&stored, &page.Records[index], c.clock.slot)
	}
	c.snapshotRecords = stored
	if stored.Size < header.Records.Size {
		c.requestBlocks(from, snapshot.Target, request.AfterHeight)
	} else if c.tree.isCandidate(c.tree.chainBlocks[header.Hash()]) || c.installSnapshot(&page.Finality, snapshot.State) {
		c.advance()
		c.requestBlocks(from, snapshot.Target, header.Height)
	}
}

// installSnapshot replaces the tree by the final block of proof. It reports whether encodedState is that block's state.
func (c *Core) installSnapshot(proof *protocol.FinalityProof, encodedState []byte) bool {
	if api.CheckState(&proof.Header, encodedState) != nil {
		return false
	}
	final, err := c.newRootBlock(&proof.Header, encodedState, c.snapshotRecords.Clone())
	if err != nil {
		c.halt(err)
		return false
	}
	// The unfinalized blocks may have been orphaned. If not, their transactions fail as replays.
	unfinalized := c.tree.getDescendants(c.tree.final.Header.Height)
	c.tree.chain, c.tree.sideBlocks = []*chainBlock{c.tree.final}, unfinalized
	clear(c.mempool.included)
	c.requeueOrphans()
	for _, n := range c.tree.imported {
		c.effects.Writes.DeleteKey(getBlockKey(n))
	}
	c.resetTree([]*chainBlock{final}, proof)
	c.writeFinal()
	return true
}
