package cluster

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/raftlog"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A replica cannot know whether its disk is old, so every start asks the peers
// for the highest term and for a floor: a log that contains everything that the
// replica may have acknowledged. It sends no Raft message before it has both.
// Until its own log reaches the floor it does not campaign, and it votes only
// for a candidate whose log does.

const (
	recoveryInterval = 25 * time.Millisecond
	recoveryTimeout  = time.Second
)

// bootstrapPosition is the state of a new cluster. No log has this entry, so a replica that joins later gets a snapshot.
var bootstrapPosition = raftlog.Position{Term: 1, Index: 1}

type recoveryRequest struct {
	Incarnation uint64
}

type recoveryAnswer struct {
	State           State
	MembershipIndex uint64
	// Voters are the applied ones, or the configured ones if MembershipIndex is 0.
	Voters       []protocol.PublicKey
	Incarnations incarnationMap
}

// recoveryOutcome is what a sufficient set of answers proves.
type recoveryOutcome struct {
	term  uint64
	floor raftlog.Position
	// hasLeader is true if the answers came from a recovered majority with its leader.
	hasLeader bool
}

func (c *Cluster) answerRecovery(ctx context.Context, request recoveryRequest) (recoveryAnswer, error) {
	id := deriveID(transport.PeerFromContext(ctx))
	c.incarnations.merge(incarnationMap{id: request.Incarnation})
	c.reports.add(transport.PeerFromContext(ctx), storeReport{}) // Its disk may be empty now.
	if c.GetState().Leader == c.key {
		// This makes an idle leader probe the replica's log, which it may believe to be complete.
		c.enqueue(&raftpb.Message{Type: raftpb.MsgUnreachable.Enum(), From: &id})
	}
	return c.makeRecoveryAnswer(), nil
}

func (c *Cluster) makeRecoveryAnswer() recoveryAnswer {
	applied := c.applied.Load()
	answer := recoveryAnswer{
		State: *c.GetState(), MembershipIndex: applied.MembershipIndex, Voters: applied.Membership.Voters, Incarnations: c.incarnations.clone(),
	}
	if answer.MembershipIndex == 0 {
		answer.Voters = c.configured.Load().Voters
	}
	return answer
}

// evaluateAnswers returns nil unless answers, which include the replica's own, suffice for its recovery.
func evaluateAnswers(ownKey protocol.PublicKey, answers map[protocol.PublicKey]recoveryAnswer) *recoveryOutcome {
	newest := answers[ownKey]
	for _, answer := range answers {
		if answer.MembershipIndex > newest.MembershipIndex {
			newest = answer
		}
	}
	outcome, answerCount, recoveredCount := recoveryOutcome{term: answers[ownKey].State.Term}, 0, 0
	var leaderTerm uint64
	for _, voter := range newest.Voters {
		answer, found := answers[voter]
		// A new cluster starts only if all voters are configured alike.
		if !found || (newest.MembershipIndex == 0 && !hasSameKeys(answer.Voters, newest.Voters)) {
			continue
		}
		answerCount++
		state := answer.State
		if outcome.term = max(outcome.term, state.Term); outcome.floor.IsBefore(state.Last) {
			outcome.floor = state.Last
		}
		if voter != ownKey && !state.IsRecovering {
			if recoveredCount++; state.Leader == voter {
				leaderTerm = max(leaderTerm, state.Term)
			}
		}
	}
	outcome.hasLeader = recoveredCount > len(newest.Voters)/2 && leaderTerm == outcome.term && leaderTerm > 0
	if !outcome.hasLeader && answerCount < len(newest.Voters) {
		return nil
	}
	return &outcome
}

func hasSameKeys(first, second []protocol.PublicKey) bool {
	return len(first) == len(second) && !slices.ContainsFunc(first, func(key protocol.PublicKey) bool { return !slices.Contains(second, key) })
}

// queryPeers runs one round and returns as soon as its answers suffice, or nil.
func (c *Cluster) queryPeers(ctx context.Context) *recoveryOutcome {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	type result struct {
		key    protocol.PublicKey
		answer recoveryAnswer
		err    error
	}
	request, keys := recoveryRequest{c.incarnations.clone()[c.id]}, c.options.Node.PeerKeys()
	results := make(chan result, len(keys))
	for _, key := range keys {
		go func() {
			next := result{key: key, err: context.Canceled}
			if peer := c.options.Node.Peer(key); peer != nil {
				next.answer, next.err = transport.CallCBOR[recoveryAnswer](ctx, peer, routeRecovery, request)
			}
			results <- next
		}()
	}
	answers := map[protocol.PublicKey]recoveryAnswer{c.key: c.makeRecoveryAnswer()}
	for range keys {
		next := <-results
		if next.err != nil {
			continue
		}
		if known := next.answer.Incarnations[c.id]; known > request.Incarnation {
			c.incarnations.merge(incarnationMap{c.id: known + 1}) // The clock was set back.
			return nil
		}
		c.incarnations.merge(next.answer.Incarnations)
		answers[next.key] = next.answer
		if outcome := evaluateAnswers(c.key, answers); outcome != nil {
			return outcome
		}
	}
	return nil
}

// waitForRecoveryQuorum returns the outcome of a sufficient round, or nil when ctx ends.
func (c *Cluster) waitForRecoveryQuorum(ctx context.Context) *recoveryOutcome {
	for {
		outcome := c.queryPeers(ctx)
		if outcome != nil && !outcome.hasLeader {
			// The answers are not simultaneous: a leader may have committed between two of them and then crashed.
			outcome = c.queryPeers(ctx)
		}
		if outcome != nil || wait.Sleep(ctx, recoveryInterval) != nil {
			return outcome
		}
	}
}

// refreshFloor repeats the query while the replica recovers, because the only copy of a floor may be lost.
func (c *Cluster) refreshFloor(ctx context.Context) {
	for wait.Sleep(ctx, c.options.ElectionTimeout) == nil && c.GetState().IsRecovering {
		if outcome := c.waitForRecoveryQuorum(ctx); outcome != nil && outcome.floor.IsBefore(*c.floor.Load()) {
			c.floor.Store(&outcome.floor)
		}
	}
}

// startRaft durably adopts the highest term, with a vote that no candidate can use.
func (c *Cluster) startRaft(outcome *recoveryOutcome) (*driver, error) {
	configured, commit := c.configured.Load(), c.log.GetState().GetCommit()
	if c.applied.Load().Index == 0 && !bootstrapPosition.IsBefore(outcome.floor) && slices.Contains(configured.Voters, c.key) {
		initial := &appliedState{bootstrapPosition, bootstrapPosition.Index, Membership{Version: configured.Version, Voters: configured.Voters}}
		if err := c.options.Store.SaveMetadata(directory.Commit{Metadata: wire.Encode(initial), Sync: true}); err != nil {
			return nil, err
		}
		if err := c.log.Reset(bootstrapPosition); err != nil {
			return nil, err
		}
		c.applied.Store(initial)
		commit = bootstrapPosition.Index
	}
	c.log.SetState(&raftpb.HardState{Term: new(max(outcome.term, bootstrapPosition.Term)), Vote: &c.id, Commit: &commit})
	if err := c.log.Sync(); err != nil {
		return nil, err
	}
	c.publishStoredState()
	c.floor.Store(&outcome.floor)
	return c.newDriver()
}
