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
	fanoutGroupSize = 3
	maxFanoutBytes  = protocol.MaxMessageBytes
	// A read replica that has sent nothing for maxFanoutSilence, or has more than maxFanoutInflight
	// unacknowledged appends, leaves its group for fanoutPenalty. The leader then sends to it directly.
	maxFanoutSilence  = 300 * time.Millisecond
	maxFanoutInflight = 32
	fanoutPenalty     = 5 * time.Second
)

// fanoutAppend is one MsgApp for several read replicas.
type fanoutAppend struct {
	recipients []uint64
	encoded    []byte
}

// Code implements wire.Message.
func (r *fanoutAppend) Code(c *wire.Codec) {
	wire.Slice(c, &r.recipients, fanoutGroupSize, func(c *wire.Codec, id *uint64) {
		high, low := *id>>32, *id&(1<<32-1) // An ID may exceed wire.MaxUint.
		c.Uint(&high)
		c.Uint(&low)
		*id = high<<32 | low
	})
	wire.Bytes(c, &r.encoded, maxFanoutBytes)
}

// queuedAppend is a fanoutAppend that the current Ready may add recipients to.
type queuedAppend struct {
	distributor uint64
	message     *raftpb.Message
	recipients  []uint64
}

// fanoutPlan routes all appends for one read replica the same way, which keeps them in order.
type fanoutPlan struct {
	// distributors maps each member of a group to its first member.
	distributors               map[uint64]uint64
	activeUntil, excludedUntil map[uint64]time.Duration
	heard                      map[uint64]bool
	queue                      []queuedAppend
	// forwardingExpiry is fanoutPenalty after this replica last passed an append on.
	forwardingExpiry time.Duration
}

func newFanoutPlan() fanoutPlan {
	return fanoutPlan{distributors: map[uint64]uint64{}, activeUntil: map[uint64]time.Duration{}, excludedUntil: map[uint64]time.Duration{}, heard: map[uint64]bool{}}
}

func (p *fanoutPlan) recordSender(id uint64) { p.heard[id] = true }

// assignGroups groups readReplicas by position, so that one's failure changes no other group.
func (p *fanoutPlan) assignGroups(readReplicas []uint64, isLagging map[uint64]bool, now time.Duration) {
	for _, id := range readReplicas {
		if p.heard[id] {
			p.activeUntil[id] = now + maxFanoutSilence
		}
	}
	clear(p.heard)
	clear(p.distributors)
	for group := range slices.Chunk(readReplicas, fanoutGroupSize) {
		var members []uint64
		for _, id := range group {
			if isLagging[id] || now > p.activeUntil[id] {
				p.excludedUntil[id] = now + fanoutPenalty
			}
			if now > p.excludedUntil[id] {
				members = append(members, id)
			}
		}
		for _, id := range members {
			p.distributors[id] = members[0]
		}
	}
}

// add queues message and returns true if it is an append for a member of a group.
func (p *fanoutPlan) add(message *raftpb.Message) bool {
	distributor, isMember := p.distributors[message.GetTo()]
	if !isMember || message.GetType() != raftpb.MsgApp {
		return false
	}
	// Only the distributor's latest append may gain a recipient, or message would overtake a later one.
	for index, queued := range slices.Backward(p.queue) {
		if queued.distributor != distributor {
			continue
		}
		if isSameAppend(queued.message, message) && !slices.Contains(queued.recipients, message.GetTo()) {
			p.queue[index].recipients = append(p.queue[index].recipients, message.GetTo())
			return true
		}
		break
	}
	p.queue = append(p.queue, queuedAppend{distributor, message, []uint64{message.GetTo()}})
	return true
}

// isSameAppend relies on a leader never replacing an entry of its own log.
func isSameAppend(a, b *raftpb.Message) bool {
	return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && len(a.GetEntries()) == len(b.GetEntries()) && a.GetCommit() == b.GetCommit()
}

func (c *Core) planFanout() {
	var readReplicas []uint64
	isLagging := map[uint64]bool{}
	if c.isLeader() {
		c.raft.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) { // in order of id
			if kind == raft.ProgressTypeLearner {
				readReplicas, isLagging[id] = append(readReplicas, id), progress.Match+maxFanoutInflight < c.state.Last.Index
			}
		})
	}
	c.fanout.assignGroups(readReplicas, isLagging, c.now)
}

func (c *Core) flushFanout() {
	for _, queued := range c.fanout.queue {
		c.sendFanoutAppend(queued.distributor, fanoutAppend{queued.recipients, encodeRaftMessage(queued.message)})
	}
	clear(c.fanout.queue)
	c.fanout.queue = c.fanout.queue[:0]
}

func (c *Core) sendFanoutAppend(id uint64, shared fanoutAppend) {
	if key := c.findKey(id); key != (protocol.PublicKey{}) {
		c.send(key, RouteFanout, wire.Append(make([]byte, 0, len(shared.encoded)+64), &shared))
	}
}

// receiveFanoutAppend passes on an append that comes from its author, and takes it if this replica is a recipient.
// A voter takes no append from a third party, so a faulty distributor cannot affect what is committed.
func (c *Core) receiveFanoutAppend(from protocol.PublicKey, data []byte) {
	var shared fanoutAppend
	message := new(raftpb.Message)
	if wire.DecodeShared(data, &shared) != nil || proto.Unmarshal(shared.encoded, message) != nil ||
		message.GetType() != raftpb.MsgApp || message.GetTerm() == 0 {
		return
	}
	isFromAuthor := message.GetFrom() == deriveID(from)
	for _, id := range shared.recipients {
		if id != c.id && isFromAuthor {
			c.sendFanoutAppend(id, fanoutAppend{[]uint64{id}, shared.encoded})
			c.fanout.forwardingExpiry = c.now + fanoutPenalty
		}
	}
	if (isFromAuthor || !c.isVoter()) && c.raft != nil && slices.Contains(shared.recipients, c.id) {
		message.To = &c.id
		c.step(message)
	}
}
