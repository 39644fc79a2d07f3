package ledger

import (
	"fmt"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/internal/transport/framing"
	"github.com/tallyrod/tallyrod/internal/transport/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	routeMessage = "/v1/ledger/message"
	// Limits of one sender's share of the inbox. The protocol repairs dropped messages.
	maxQueuedMessages = 128
	maxQueuedBytes    = 4 << 20
)

type receivedMessage struct {
	from    int
	encoded []byte
}

type inboxShare struct {
	messageCount, byteCount atomic.Int64
}

// network carries consensus messages between validators, and from a validator to itself.
type network struct {
	index  int
	peers  []*transport.Peer // nil at index
	inbox  chan receivedMessage
	shares []inboxShare
}

func newNetwork(shell *node.Node, index int) (*network, error) {
	validators := shell.Genesis.Validators
	n := &network{
		index: index, peers: make([]*transport.Peer, len(validators)),
		inbox: make(chan receivedMessage, maxQueuedMessages*len(validators)), shares: make([]inboxShare, len(validators)),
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
	share, size := &n.shares[from], int64(len(encoded))
	if messageCount, byteCount := share.messageCount.Add(1), share.byteCount.Add(size); messageCount > maxQueuedMessages || byteCount-size > maxQueuedBytes {
		share.release(size)
		return
	}
	n.inbox <- receivedMessage{from: from, encoded: encoded}
}

func (s *inboxShare) release(byteCount int64) {
	s.messageCount.Add(-1)
	s.byteCount.Add(-byteCount)
}

// decodeMessage must be called once for each message taken from the inbox.
func (n *network) decodeMessage(received receivedMessage) (*consensus.Message, error) {
	n.shares[received.from].release(int64(len(received.encoded)))
	message := new(consensus.Message)
	return message, wire.Decode(received.encoded, message)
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
