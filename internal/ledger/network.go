package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	routeMessage = "/v1/ledger/message"
	// Limits of one sender's share of an inbox. The protocol repairs dropped messages.
	maxQueuedMessages = 128
	maxQueuedBytes    = 4 << 20
)

type receivedMessage struct {
	from    int
	message *consensus.Message
	// The message holds byteCount bytes of share until it is taken.
	share     *inboxShare
	byteCount int64
}

type inboxShare struct {
	messageCount, byteCount atomic.Int64
}

// inbox has a share for each validator.
type inbox struct {
	messages chan receivedMessage
	shares   []inboxShare
}

func newInbox(validatorCount int) inbox {
	return inbox{make(chan receivedMessage, maxQueuedMessages*validatorCount), make([]inboxShare, validatorCount)}
}

// network carries consensus messages between validators, and from a validator to itself.
type network struct {
	index  int
	peers  []*transport.Peer // nil at index
	logger *slog.Logger
	// forwards has the forwarded transactions, which anybody can cause, so that they neither delay nor displace a block.
	inbox, forwards inbox
}

func newNetwork(shell *node.Node, index int) (*network, error) {
	validators := shell.Genesis.Validators
	n := &network{
		index: index, peers: make([]*transport.Peer, len(validators)),
		inbox: newInbox(len(validators)), forwards: newInbox(len(validators)), logger: shell.Logger,
	}
	indexes := map[protocol.PublicKey]int{}
	for other, endpoint := range validators {
		indexes[endpoint.PublicKey] = other
		if n.peers[other] = shell.Peer(endpoint.PublicKey); n.peers[other] == nil && other != index {
			return nil, fmt.Errorf("peers lacks validator %d with public_key %s", other, endpoint.PublicKey)
		}
	}
	shell.PeerServer.Handle(routeMessage, framing.MaxMessageBytes, func(call *inbound.Call) {
		if from, isValidator := indexes[call.Peer()]; isValidator {
			n.enqueue(from, call.Request)
		}
		call.Respond(nil)
	})
	return n, nil
}

// enqueue drops the message if its sender has used its share of the inbox.
func (n *network) enqueue(from int, encoded []byte) {
	message, selected := new(consensus.Message), n.inbox
	if err := wire.Decode(encoded, message); err != nil {
		n.logger.Warn("malformed peer message", "validator", from, "error", err)
		return
	} else if message.Forward != nil {
		selected = n.forwards
	}
	share, size := &selected.shares[from], int64(len(encoded))
	if messageCount, byteCount := share.messageCount.Add(1), share.byteCount.Add(size); messageCount > maxQueuedMessages || byteCount-size > maxQueuedBytes {
		share.release(size)
		return
	}
	selected.messages <- receivedMessage{from, message, share, size}
}

func (s *inboxShare) release(byteCount int64) {
	s.messageCount.Add(-1)
	s.byteCount.Add(-byteCount)
}

// takeMessage waits for a message, and returns a forward only if no other waits. Its message is nil after timeout or the end of ctx.
func (n *network) takeMessage(ctx context.Context, timeout <-chan time.Time) (received receivedMessage) {
	forwards := n.forwards.messages
	if len(n.inbox.messages) > 0 {
		forwards = nil
	}
	select {
	case <-ctx.Done():
		return received
	case <-timeout:
		return received
	case received = <-n.inbox.messages:
	case received = <-forwards:
	}
	received.share.release(received.byteCount)
	return received
}

func (n *network) sendAll(envelopes []consensus.Envelope) {
	for _, envelope := range envelopes {
		encoded := wire.Encode(envelope.Message)
		for index, peer := range n.peers {
			switch {
			case envelope.To != index && envelope.To != consensus.Broadcast:
			case index == n.index:
				n.enqueue(index, encoded)
			default:
				peer.Send(routeMessage, encoded)
			}
		}
	}
}
