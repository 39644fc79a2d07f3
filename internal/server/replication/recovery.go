package replication

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/protocol"
)

// A replica cannot know whether its disk is old, so every start asks the peers
// for the highest term and for a floor: a log that contains everything that the
// replica may have acknowledged. It sends no Raft message before it has both.
// Until its own log reaches the floor it does not campaign, and it votes only
// for a candidate whose log does.

// QueryTimeout is how long a round of queries waits for its answers.
const QueryTimeout = time.Second

// bootstrapPosition is the state of a new cluster. No log has this entry, so a replica that joins later gets a snapshot.
var bootstrapPosition = Position{Term: 1, Index: 1}

// Query is a request for another replica's AnswerRecovery.
type Query struct {
	To   protocol.PublicKey
	Data []byte

	round uint64
}

// logState is what recovery needs to know about a replica.
type logState struct {
	Term         uint64
	Leader       protocol.PublicKey
	IsRecovering bool
	// Last is the end of the log, durable or not.
	Last Position
}

type recoveryRequest struct {
	Incarnation uint64
}

type recoveryAnswer struct {
	State           logState
	MembershipIndex uint64
	// Voters are the applied ones, or the configured ones if MembershipIndex is 0.
	Voters       []protocol.PublicKey
	Incarnations incarnations
}

// recoveryOutcome is what a sufficient set of answers proves.
type recoveryOutcome struct {
	term  uint64
	floor Position
	// hasLeader is true if the answers came from a recovered majority with its leader.
	hasLeader bool
}

// recovery is the state of the queries, which repeat for as long as the replica recovers.
type recovery struct {
	// outcome is nil before the first sufficient round.
	outcome *recoveryOutcome
	// nextTime is the start of the next round, which ends the current one.
	nextTime time.Duration

	round       uint64
	incarnation uint64
	// awaited has the peers whose answer can still count for the round.
	awaited map[protocol.PublicKey]bool
	answers map[protocol.PublicKey]recoveryAnswer
	// isRepetition says that the previous round was sufficient too.
	isRepetition bool
}

// AnswerRecovery returns the answer to the Data of a peer's Query.
func (c *Core) AnswerRecovery(now time.Duration, from protocol.PublicKey, data []byte) ([]byte, error) {
	c.now = now
	var request recoveryRequest
	if err := cbor.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	c.incarnations.merge(incarnations{deriveID(from): request.Incarnation})
	c.reports.add(now, from, storeReport{}) // Its disk may be empty now.
	if c.isLeader() {
		// This makes an idle leader probe the replica's log, which it may believe to be complete.
		c.raft.ReportUnreachable(deriveID(from))
		// An old disk may list the replica as a voter, and a voter takes no append from a distributor.
		c.fanout.excludedUntil[deriveID(from)] = now + fanoutPenalty
	}
	return encodeCBOR(c.makeRecoveryAnswer()), nil
}

func (c *Core) makeRecoveryAnswer() recoveryAnswer {
	answer := recoveryAnswer{State: c.state, MembershipIndex: c.applied.MembershipIndex, Voters: c.membership.Voters, Incarnations: c.incarnations}
	if answer.MembershipIndex == 0 {
		answer.Voters = c.configured.Voters
	}
	return answer
}

// evaluateAnswers returns nil unless answers, which include the replica's own, suffice for its recovery.
func evaluateAnswers(ownKey protocol.PublicKey, answers map[protocol.PublicKey]recoveryAnswer) *recoveryOutcome {
	newest := answers[ownKey]
	for _, key := range slices.SortedFunc(maps.Keys(answers), CompareKeys) {
		if answer := answers[key]; answer.MembershipIndex > newest.MembershipIndex {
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

// CompareKeys orders node keys by their bytes.
func CompareKeys(a, b protocol.PublicKey) int { return bytes.Compare(a[:], b[:]) }

func (c *Core) tickRecovery() {
	if c.state.IsRecovering && c.now >= c.recovery.nextTime {
		c.startRecoveryRound(false)
	}
}

func (c *Core) startRecoveryRound(isRepetition bool) {
	r := &c.recovery
	r.round, r.incarnation, r.isRepetition, r.nextTime = r.round+1, c.incarnations[c.id], isRepetition, c.now+QueryTimeout
	r.awaited, r.answers = map[protocol.PublicKey]bool{}, map[protocol.PublicKey]recoveryAnswer{c.config.Key: c.makeRecoveryAnswer()}
	for _, key := range c.configured.peers {
		r.awaited[key] = true
		c.effects.Queries = append(c.effects.Queries, Query{key, encodeCBOR(recoveryRequest{r.incarnation}), r.round})
	}
}

// AddRecoveryAnswer takes the answer to a query of this core, or nil if the call failed. A query may stay without either.
func (c *Core) AddRecoveryAnswer(now time.Duration, query Query, data []byte) {
	c.now = now
	r := &c.recovery
	if query.round != r.round || !r.awaited[query.To] {
		return
	}
	if delete(r.awaited, query.To); len(r.awaited) == 0 {
		r.nextTime = now
	}
	var answer recoveryAnswer
	if cbor.Unmarshal(data, &answer) != nil {
		return
	}
	if known := answer.Incarnations[c.id]; known > r.incarnation {
		c.incarnations.merge(incarnations{c.id: known + 1}) // The clock was set back.
		r.awaited, r.nextTime = nil, now
		return
	}
	c.incarnations.merge(answer.Incarnations)
	r.answers[query.To] = answer
	switch outcome := evaluateAnswers(c.config.Key, r.answers); {
	case outcome == nil:
	case !outcome.hasLeader && !r.isRepetition:
		// The answers are not simultaneous: a leader may have committed between two of them and then crashed.
		c.startRecoveryRound(true)
	default:
		r.awaited, r.nextTime = nil, now+c.config.ElectionTimeout
		c.adoptOutcome(outcome)
	}
}

func (c *Core) adoptOutcome(outcome *recoveryOutcome) {
	if first := c.recovery.outcome; first != nil {
		// The only copy of the earlier floor may be lost.
		if outcome.floor.IsBefore(first.floor) {
			first.floor = outcome.floor
			c.advance()
		}
		return
	}
	c.recovery.outcome = outcome
	if c.applied.Index == 0 && !bootstrapPosition.IsBefore(outcome.floor) && c.isInitialVoter() {
		// From now on, recovery answers name these voters whatever the configuration becomes.
		c.setApplied(Applied{bootstrapPosition, bootstrapPosition.Index, Membership{Version: c.configured.Version, Voters: c.configured.Voters}})
		c.effects.Tasks = append(c.effects.Tasks, &Task{applied: c.applied})
	} else {
		c.adoptTerm(Position{})
	}
}

// isInitialVoter reports whether this replica is a configured voter, and no peer has started the cluster with other voters.
// Otherwise it gets the initial state in a snapshot, because two lists of voters could have disjoint majorities.
func (c *Core) isInitialVoter() bool {
	for _, answer := range c.recovery.answers {
		if answer.MembershipIndex > 0 && !hasSameKeys(answer.Voters, c.configured.Voters) {
			return false
		}
	}
	// The configuration may have changed during the round.
	return hasSameKeys(c.recovery.answers[c.config.Key].Voters, c.configured.Voters) && slices.Contains(c.configured.Voters, c.config.Key)
}

// adoptTerm stores the highest term, with a vote that no candidate can use. Raft starts when that is durable.
func (c *Core) adoptTerm(reset Position) {
	term, commit := max(c.recovery.outcome.term, bootstrapPosition.Term), max(c.config.HardState.GetCommit(), reset.Index)
	c.effects.Appends = append(c.effects.Appends, Append{Reset: reset, HardState: &raftpb.HardState{Term: &term, Vote: &c.id, Commit: &commit}})
}
