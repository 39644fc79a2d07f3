package cluster

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The leader's uplink would carry every write once per replica. It sends appends to one read replica
// of each group instead, which passes them on. journal/separate-machines.md has the gain.
const (
	relayGroupSize = 3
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
	wire.Bytes(c, &r.encoded, transport.MaxMessageBytes)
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
	relays                   map[uint64]uint64
	lastHeard, excludedUntil map[uint64]time.Time
	heard                    map[uint64]bool
	queue                    []queuedAppend
}

func newRelayPlan() relayPlan {
	return relayPlan{relays: map[uint64]uint64{}, lastHeard: map[uint64]time.Time{}, excludedUntil: map[uint64]time.Time{}, heard: map[uint64]bool{}}
}

func (p *relayPlan) noteSender(id uint64) { p.heard[id] = true }

// assignGroups groups readReplicas by position, so that one's failure changes no other group.
func (p *relayPlan) assignGroups(readReplicas []uint64, isLagging map[uint64]bool, now time.Time) {
	for _, id := range readReplicas {
		if p.heard[id] {
			p.lastHeard[id] = now
		}
	}
	clear(p.heard)
	clear(p.relays)
	for group := range slices.Chunk(readReplicas, relayGroupSize) {
		var members []uint64
		for _, id := range group {
			if isLagging[id] || now.Sub(p.lastHeard[id]) > maxRelaySilence {
				p.excludedUntil[id] = now.Add(relayPenalty)
			}
			if now.After(p.excludedUntil[id]) {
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

func (d *driver) planRelays(now time.Time) {
	var readReplicas []uint64
	isLagging := map[uint64]bool{}
	if d.current.Leader == d.key {
		d.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) { // in order of id
			if kind == raft.ProgressTypeLearner {
				readReplicas, isLagging[id] = append(readReplicas, id), progress.Match+maxRelayInflight < d.current.Last.Index
			}
		})
	}
	d.relays.assignGroups(readReplicas, isLagging, now)
}

func (d *driver) sendRelayed() {
	for _, queued := range d.relays.queue {
		encoded, err := proto.Marshal(queued.message)
		if err != nil || !d.sendRelayedAppend(queued.relay, relayedAppend{queued.recipients, encoded}) {
			for _, id := range queued.recipients {
				d.raft.ReportUnreachable(id)
			}
		}
	}
	clear(d.relays.queue)
	d.relays.queue = d.relays.queue[:0]
}

func (c *Cluster) sendRelayedAppend(id uint64, relayed relayedAppend) bool {
	peer := c.options.Node.Peer(c.findKey(id))
	return peer != nil && peer.Send(routeRelay, wire.Append(make([]byte, 0, len(relayed.encoded)+64), &relayed))
}

// receiveRelayedAppend passes on an append that comes from its author, and takes it if this replica is a recipient.
// A voter takes no append from a third party, so a faulty relay cannot affect what is committed.
func (c *Cluster) receiveRelayedAppend(call *transport.Call) {
	defer call.Respond(nil)
	var relayed relayedAppend
	message := new(raftpb.Message)
	if wire.Decode(call.Request, &relayed) != nil || proto.Unmarshal(relayed.encoded, message) != nil ||
		message.GetType() != raftpb.MsgApp || message.GetTerm() == 0 {
		return
	}
	isFromAuthor := message.GetFrom() == deriveID(call.Peer())
	for _, id := range relayed.recipients {
		if id != c.id && isFromAuthor {
			c.sendRelayedAppend(id, relayedAppend{[]uint64{id}, relayed.encoded})
		}
	}
	mayTake := isFromAuthor || !slices.Contains(c.GetMembership().Voters, c.key)
	if mayTake && c.floor.Load() != nil && slices.Contains(relayed.recipients, c.id) {
		message.To = &c.id
		c.enqueue(message)
	}
}
