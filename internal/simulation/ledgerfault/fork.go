package ledgerfault

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/protocol"
)

// runningFork is one validator's side of a Fork. It withholds the other set's blocks, as a slow network would.
type runningFork struct {
	Fork
	genesis *protocol.Genesis
	// headers holds the known blocks from StartSlot on. losing and winning are the best of each set, or zero.
	headers         map[protocol.Hash]protocol.Header
	losing, winning protocol.Header
	withheld        []withheldMessage
}

type withheldMessage struct {
	from    int
	message *consensus.Message
}

func (f *runningFork) isLoser(validator int) bool { return slices.Contains(f.Losers, validator) }

func (f *runningFork) addHeader(header *protocol.Header) {
	if header.Slot < f.StartSlot {
		return
	}
	f.headers[header.Hash()] = *header
	best := &f.winning
	if f.isLoser(f.genesis.GetLeader(header.Slot)) {
		best = &f.losing
	}
	if api.CompareTips(header, best) > 0 {
		*best = *header
	}
}

// countBlocks returns the number of blocks from StartSlot on in the chain that ends in tip.
func (f *runningFork) countBlocks(tip protocol.Header) (blockCount uint64) {
	for ; tip.Height > 0 && tip.Slot >= f.StartSlot; tip = f.headers[tip.Parent] {
		blockCount++
	}
	return blockCount
}

func (f *runningFork) isDecided() bool {
	return f.countBlocks(f.losing) >= f.Depth && f.winning.Height > f.losing.Height
}

// allowsBlock reports whether validator may extend tip. The winners overtake only a complete losing branch.
func (f *runningFork) allowsBlock(validator int, tip *protocol.Header) bool {
	if f.isLoser(validator) {
		length := f.countBlocks(*tip)
		return length+1 < f.Depth || (length+1 == f.Depth && !f.HoldsLastBlock)
	}
	losingLength := f.countBlocks(f.losing)
	return losingLength >= f.Depth || (losingLength > 0 && tip.Height < f.losing.Height-losingLength+f.Depth)
}

// withholdMessage reports whether message shows validator a block of the other set.
func (f *runningFork) withholdMessage(validator, from int, message *consensus.Message) (isWithheld bool) {
	inspectHeader := func(header *protocol.Header) {
		f.addHeader(header)
		isWithheld = isWithheld || (header.Slot >= f.StartSlot && f.isLoser(f.genesis.GetLeader(header.Slot)) != f.isLoser(validator))
	}
	switch {
	case message.Block != nil:
		if inspectHeader(&message.Block.Header); isWithheld {
			f.withheld = append(f.withheld, withheldMessage{from, message})
		}
	case message.StatusReply != nil:
		inspectHeader(&message.StatusReply.Tip)
	case message.Blocks != nil:
		for _, block := range message.Blocks.Blocks {
			inspectHeader(&block.Header)
		}
	}
	return isWithheld
}
