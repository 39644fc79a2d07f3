package replication

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The leader's uplink would carry every write once per replica. It sends appends to one read replica
// of each group instead, which passes them on. journal/separate-machines.md has the gain.
const (
	relayGroupSize  = 3
	maxRelayedBytes = protocol.MaxMessageBytes
	// A read replica that has sent nothing for maxRelaySilence, or has more than maxRelayInflight
	// unacknowledged appends, leaves its group for relayPenalty. The leader then sends to it directly.
	maxRelaySilence  = 300 * time.Millisecond
	maxRelayInflight = 32
	relayPenalty     = 5 * time.Second
)

// relayedAppend is one MsgApp for several read replicas.
type relayedAppend struct {
	recipients []uint64
	encoded    []byte
}

// Code implements wire.Message.
func (r *relayedAppend) Code(c *wire.Codec) {
	wire.Slice(c, &r.recipients, relayGroupSize, func(c *wire.Codec, id *uint64) {
		high, low := *id>>32, *id&(1<<32-1) // An ID may exceed wire.MaxUint.
		c.Uint(&high)
		c.Uint(&low)
		*id = high<<32 | low
	})
	wire.Bytes(c, &r.encoded, maxRelayedBytes)
}

// queuedAppend is a relayedAppend that the current Ready may add recipients to.
type queuedAppend struct {
	relay      uint64
	message    *raftpb.Message
	recipients []uint64
}

// relayPlan routes all appends for one read replica the same way, which keeps them in order.
type relayPlan struct {
	// relays maps each member of a group to its first member.
	relays                     map[uint64]uint64
	activeUntil, excludedUntil map[uint64]time.Duration
	heard                      map[uint64]bool
	queue                      []queuedAppend
	// forwardingExpiry is relayPenalty after this replica last passed an append on.
	forwardingExpiry time.Duration
}

func newRelayPlan() relayPlan {
	return relayPlan{relays: map[uint64]uint64{}, activeUntil: map[uint64]time.Duration{}, excludedUntil: map[uint64]time.Duration{}, heard: map[uint64]bool{}}
}

func (p *relayPlan) recordSender(id uint64) { p.heard[id] = true }

// assignGroups groups readReplicas by position, so that one's failure changes no other group.
func (p *relayPlan) assignGroups(readReplicas []uint64, isLagging map[uint64]bool, now time.Duration) {
	for _, id := range readReplicas {
		if p.heard[id] {
			p.activeUntil[id] = now + maxRelaySilence
		}
	}
	clear(p.heard)
	clear(p.relays)
	for group := range slices.Chunk(readReplicas, relayGroupSize) {
		var members []uint64
		for _, id := range group {
			if isLagging[id] || now > p.activeUntil[id] {
				p.excludedUntil[id] = now + relayPenalty
			}
			if now > p.excludedUntil[id] {
				members = append(members, id)
			}
		}
		for _, id := range members {
			p.relays[id] = members[0]
		}
	}
}

// add queues message and returns true if it is an append for a member of a group.
func (p *relayPlan) add(message *raftpb.Message) bool {
	relay, isMember := p.relays[message.GetTo()]
	if !isMember || message.GetType() != raftpb.MsgApp {
		return false
	}
	// Only the relay's latest append may gain a recipient, or message would overtake a later one.
	for index, queued := range slices.Backward(p.queue) {
		if queued.relay != relay {
			continue
		}
		if isSameAppend(queued.message, message) && !slices.Contains(queued.recipients, message.GetTo()) {
			p.queue[index].recipients = append(p.queue[index].recipients, message.GetTo())
			return true
		}
		break
	}
	p.queue = append(p.queue, queuedAppend{relay, message, []uint64{message.GetTo()}})
	return true
}

// isSameAppend relies on a leader never replacing an entry of its own log.
func isSameAppend(a, b *raftpb.Message) bool {
	return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && len(a.GetEntries()) == len(b.GetEntries()) && a.GetCommit() == b.GetCommit()
}

func (c *Core) planRelays() {
	var readReplicas []uint64
	isLagging := map[uint64]bool{}
	if c.isLeader() {
		c.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) { // in order of id
			if kind == raft.ProgressTypeLearner {
				readReplicas, isLagging[id] = append(readReplicas, id), progress.Match+maxRelayInflight < c.state.Last.Index
			}
		})
	}
	c.relays.assignGroups(readReplicas, isLagging, c.now)
}

func (c *Core) sendRelayed() {
	for _, queued := range c.relays.queue {
		c.sendRelayedAppend(queued.relay, relayedAppend{queued.recipients, encodeRaftMessage(queued.message)})
	}
	clear(c.relays.queue)
	c.relays.queue = c.relays.queue[:0]
}

func (c *Core) sendRelayedAppend(id uint64, relayed relayedAppend) {
	if key := c.findKey(id); key != (protocol.PublicKey{}) {
		c.send(key, RouteRelay, wire.Append(make([]byte, 0, len(relayed.encoded)+64), &relayed))
	}
}

// receiveRelayedAppend passes on an append that comes from its author, and takes it if this replica is a recipient.
// A voter takes no append from a third party, so a faulty relay cannot affect what is committed.
func (c *Core) receiveRelayedAppend(from protocol.PublicKey, data []byte) {
	var relayed relayedAppend
	message := new(raftpb.Message)
	if wire.DecodeShared(data, &relayed) != nil || proto.Unmarshal(relayed.encoded, message) != nil ||
		message.GetType() != raftpb.MsgApp || message.GetTerm() == 0 {
		return
	}
	isFromAuthor := message.GetFrom() == deriveID(from)
	for _, id := range relayed.recipients {
		if id != c.id && isFromAuthor {
			c.sendRelayedAppend(id, relayedAppend{[]uint64{id}, relayed.encoded})
			c.relays.forwardingExpiry = c.now + relayPenalty
		}
	}
	if (isFromAuthor || !c.isVoter()) && c.raft != nil && slices.Contains(relayed.recipients, c.id) {
		message.To = &c.id
		c.step(message)
	}
}
