package replication

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxPromotionLag is how many entries a replica may lack and still count as caught up.
const maxPromotionLag = 64

// Membership lists the replicas by node key.
type Membership struct {
	// Version orders configurations. A leader whose configuration is older than the applied one changes nothing.
	Version      uint64
	Voters       []protocol.PublicKey
	ReadReplicas []protocol.PublicKey
}

// Code implements wire.Message.
func (m *Membership) Code(c *wire.Codec) {
	c.Uint(&m.Version)
	// During a change, the lists hold the members of two configurations.
	wire.List(c, &m.Voters, 2*protocol.MaxServers)
	wire.List(c, &m.ReadReplicas, 2*protocol.MaxServers)
}

func (m *Membership) contains(key protocol.PublicKey) bool {
	return slices.Contains(m.Voters, key) || slices.Contains(m.ReadReplicas, key)
}

func (m *Membership) makeConfState() *raftpb.ConfState {
	state := new(raftpb.ConfState)
	for _, key := range m.Voters {
		state.Voters = append(state.Voters, deriveID(key))
	}
	for _, key := range m.ReadReplicas {
		state.Learners = append(state.Learners, deriveID(key))
	}
	return state
}

// deriveID returns the Raft ID of a node key. The IDs that Raft reserves are outside its range.
func deriveID(key protocol.PublicKey) uint64 { return binary.BigEndian.Uint64(key[:])>>2 + 1 }

// ListPeers returns every member but own.
func (m *Membership) ListPeers(own protocol.PublicKey) []protocol.PublicKey {
	return slices.DeleteFunc(slices.Concat(m.Voters, m.ReadReplicas), func(key protocol.PublicKey) bool { return key == own })
}

// configuration is the configured membership with its keys by Raft ID.
type configuration struct {
	Membership
	keys  map[uint64]protocol.PublicKey
	peers []protocol.PublicKey
}

// Configure replaces the configured membership. The leader moves the cluster toward it, one replica at a time.
func (c *Core) Configure(membership Membership) {
	c.configured = &configuration{membership, map[uint64]protocol.PublicKey{c.id: c.config.Key}, membership.ListPeers(c.config.Key)}
	for _, key := range c.configured.peers {
		c.configured.keys[deriveID(key)] = key
	}
}

// findKey returns the node key of a Raft ID, or zero.
func (c *Core) findKey(id uint64) protocol.PublicKey { return c.configured.keys[id] }

func (c *Core) isVoter() bool { return slices.Contains(c.membership.Voters, c.config.Key) }

// membershipStep gives one replica a new role.
type membershipStep struct {
	kind raftpb.ConfChangeType
	key  protocol.PublicKey
}

// planStep returns the next step from current toward target. Voters change
// only while every target voter is caught up. A lagging voter leaves before its successor is promoted,
// so a dead one never enlarges the quorum. Any other leaves afterwards, so the change tolerates a failure throughout.
func planStep(current, target *Membership, isCaughtUp func(protocol.PublicKey) bool) (membershipStep, bool) {
	for _, key := range current.ReadReplicas {
		if !target.contains(key) {
			return membershipStep{raftpb.ConfChangeRemoveNode, key}, true
		}
	}
	for _, key := range slices.Concat(target.Voters, target.ReadReplicas) {
		if !current.contains(key) {
			return membershipStep{raftpb.ConfChangeAddLearnerNode, key}, true
		}
	}
	// Once the last successor is promoted, a majority suffices to finish: operators then stop the replaced voter.
	isLastStep := len(current.Voters) == len(target.Voters)+1 &&
		!slices.ContainsFunc(target.Voters, func(key protocol.PublicKey) bool { return !slices.Contains(current.Voters, key) })
	if laggingCount := len(slices.DeleteFunc(slices.Clone(target.Voters), isCaughtUp)); laggingCount > len(target.Voters)/2 || (laggingCount > 0 && !isLastStep) {
		return membershipStep{}, false
	}
	// A lagging voter leaves first. Otherwise a single one of the remaining voters might hold the committed entries.
	for _, key := range slices.Concat(slices.DeleteFunc(slices.Clone(current.Voters), isCaughtUp), current.Voters) {
		surplusCount := len(current.Voters) - len(target.Voters)
		if !slices.Contains(target.Voters, key) && (surplusCount > 0 || (surplusCount == 0 && !isCaughtUp(key))) {
			return membershipStep{raftpb.ConfChangeAddLearnerNode, key}, true
		}
	}
	for _, key := range target.Voters {
		if !slices.Contains(current.Voters, key) {
			return membershipStep{raftpb.ConfChangeAddNode, key}, true
		}
	}
	return membershipStep{}, false
}

// applyTo returns the membership after the step.
func (s membershipStep) applyTo(current *Membership, version uint64) *Membership {
	isChanged := func(key protocol.PublicKey) bool { return key == s.key }
	next := &Membership{
		Version: version,
		Voters:  slices.DeleteFunc(slices.Clone(current.Voters), isChanged), ReadReplicas: slices.DeleteFunc(slices.Clone(current.ReadReplicas), isChanged),
	}
	switch s.kind {
	case raftpb.ConfChangeAddNode:
		next.Voters = append(next.Voters, s.key)
	case raftpb.ConfChangeAddLearnerNode:
		next.ReadReplicas = append(next.ReadReplicas, s.key)
	default:
	}
	return next
}

// reconcileMembership makes the leader propose the next step. Raft turns it
// into an empty entry if an earlier change is not applied yet.
func (c *Core) reconcileMembership() {
	// The applied state is never behind Raft's applied index, so an accepted step is based on the latest membership.
	applied, target := &c.applied, &c.configured.Membership
	if !c.isLeader() || target.Version < applied.Membership.Version || applied.Term < c.state.Term {
		return
	}
	caughtUp := map[uint64]bool{}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isActive, key := progress.RecentActive, c.findKey(id)
		if voter := c.health.voters[key]; voter != nil && !slices.Contains(target.Voters, key) {
			isActive = voter.silentTicks < c.election.timeoutTicks // The library clears RecentActive periodically.
		}
		caughtUp[id] = isActive && progress.State == tracker.StateReplicate && progress.Match+maxPromotionLag >= c.state.Last.Index
	})
	// Operators stop a replaced voter. It may be a last holder of the history until most of the new voters have copied that.
	hasHistory := c.reports.hasHistoryMajority(c.now, target.Voters)
	step, found := planStep(&applied.Membership, target, func(key protocol.PublicKey) bool { return hasHistory && caughtUp[deriveID(key)] })
	if !found {
		return
	}
	successor := slices.IndexFunc(target.Voters, func(key protocol.PublicKey) bool { return slices.Contains(applied.Membership.Voters, key) })
	if step.key == c.config.Key && successor >= 0 {
		c.raft.TransferLeader(deriveID(target.Voters[successor]))
		return
	}
	next := step.applyTo(&applied.Membership, target.Version)
	_ = c.raft.ProposeConfChange(&raftpb.ConfChange{Type: &step.kind, NodeId: new(deriveID(step.key)), Context: wire.Encode(next)}) // The next tick retries.
}
