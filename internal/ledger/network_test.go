package ledger

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestForwardedTransactionsNeitherDelayNorDisplaceABlock(t *testing.T) {
	n := &network{inbox: newInbox(1), forwards: newInbox(1)}
	for range 2 * maxQueuedMessages {
		n.enqueue(0, wire.Encode(&consensus.Message{Forward: new(consensus.Forward)}))
	}
	n.enqueue(0, wire.Encode(&consensus.Message{Block: new(consensus.Block)}))
	if first, second := n.takeMessage(t.Context(), nil), n.takeMessage(t.Context(), nil); first.message.Block == nil || second.message.Forward == nil {
		t.Errorf("the first messages are %+v and %+v; expected the block and a forward", first.message, second.message)
	}
}
