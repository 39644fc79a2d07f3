package replication

import (
	"bytes"
	"cmp"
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

// Values of Status.RecoveryRefusal.
const (
	RefusalLostMajority = "a majority of the voters has lost its data, so no replica can prove that it has every signed entry; " +
		"bring back their disks, or have the owner run `tallyrod migrate`"
	RefusalAbandoned = "this disk has committed Raft entries that the voters' log lacks; " +
		"if no voter serves although the ledger and the aggregators run, start those that do not report this from empty disks, which avoids a migration"
	RefusalNoBootstrap = "no peer that answers has the log, and a new cluster starts only when the ledger, a quorum of aggregators and the peers " +
		"show that the log is new, or that the aggregators retain all of it; otherwise bring back a disk, or have the owner run `tallyrod migrate`"
)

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
	// IsColdStart says that a majority of the voters was recovering in the sender's previous round.
	IsColdStart bool
	LogID       protocol.Hash
	// Committed is the last committed position on the sender's disk at its start.
	Committed Position
}

type recoveryAnswer struct {
	State           logState
	MembershipIndex uint64
	// Voters are the applied ones, or the configured ones if MembershipIndex is 0.
	Voters       []protocol.PublicKey
	Incarnations incarnations
	// ClusterID is valid unless MembershipIndex is 0.
	ClusterID ClusterID
	// HasLostState says that the process started with an empty store, and that its log has not reached the floor.
	HasLostState bool
	LogID        protocol.Hash
	// MembershipVersion is that of the applied membership.
	MembershipVersion uint64
	// ContradictsCommit says that the log has another entry at the index of the request's Committed.
	ContradictsCommit bool
	// LogSize, HoldsSignedEntries and IsCompatible are those of AuditState. They are zero until the replica has its first one.
	LogSize            uint64
	HoldsSignedEntries bool
	IsCompatible       bool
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
	// otherClusterAnswers has those of the round that are of this log, but do not count because of their ClusterID.
	otherClusterAnswers map[protocol.PublicKey]recoveryAnswer
	// isRepetition says that the previous round was sufficient too.
	isRepetition bool
	// isColdStart is that of the round's requests.
	isColdStart bool
	// awaitsFirstVoters says that a voter of a new cluster has not stored its state. It would later count as one that has lost its disk.
	awaitsFirstVoters bool
	// awaitsMembership pauses the rounds until the task of startClusterFromStore has finished.
	awaitsMembership bool
	// conflict is an applied position at which a leader's log has another entry or is of another cluster, or zero.
	conflict Position
	// committed is that of the requests.
	committed Position
	// isSuperseded is Status.IsSuperseded, if refusal is RefusalAbandoned.
	isSuperseded bool
	// hasOtherCluster says that the last incomplete round has had otherClusterAnswers.
	hasOtherCluster bool
	// absence names the voters that the last round has lacked, or is empty.
	absence string

	audit          AuditState
	refusal        string
	coldStartCount uint64
}

// AuditState is what the ledger and the aggregators show about the log. The zero value shows nothing.
type AuditState struct {
	// AllowsBootstrap says that they hold no checkpoint, or every entry. No cluster starts otherwise.
	AllowsBootstrap bool
	// HoldsSignedEntries says that the server signs only what the aggregators hold, so that voters can load what they lack.
	HoldsSignedEntries bool
	// IsConvicted says that the log has nothing left to protect.
	IsConvicted bool
	// LogSize is the number of entries in the store while the replica does not serve.
	LogSize uint64
	// IsCompatible says that the logs of a quorum of aggregators each extend those entries or are a prefix of them,
	// and IsConflicting that they each hold another branch. Both are false until they have responded.
	IsCompatible, IsConflicting bool
}

// isSupersededBy reports whether the store of answer, whose Raft log is later, makes this one unnecessary.
// Its size proves that only if it is compatible, because a branch that a restore has abandoned can be the largest.
func (s *AuditState) isSupersededBy(answer recoveryAnswer) bool {
	return s.HoldsSignedEntries && answer.IsCompatible && (answer.LogSize >= s.LogSize || s.IsConflicting)
}

// SetAuditState replaces the state on which the next recovery round decides.
func (c *Core) SetAuditState(state AuditState) { c.recovery.audit = state }

// AnswerRecovery returns the answer to the Data of a peer's Query, or nil if the peer has another log.
func (c *Core) AnswerRecovery(now time.Duration, from protocol.PublicKey, data []byte) ([]byte, error) {
	c.now = now
	var request recoveryRequest
	if err := cbor.Unmarshal(data, &request); err != nil {
		return nil, err
	}
	if c.isOtherLog(request.LogID) {
		return nil, nil
	}
	c.incarnations.merge(incarnations{deriveID(from): request.Incarnation})
	c.reports.add(now, from, storeReport{}) // Its disk may be empty now.
	if request.IsColdStart {
		c.recovery.coldStartCount++
	}
	if c.isLeader() {
		// This makes an idle leader probe the replica's log, which it may believe to be complete.
		c.raft.ReportUnreachable(deriveID(from))
		// An old disk may list the replica as a voter, and a voter takes no append from a distributor.
		c.fanout.excludedUntil[deriveID(from)] = now + fanoutPenalty
	}
	answer := c.makeRecoveryAnswer()
	answer.ContradictsCommit = contradictsPosition(c.config.Log, request.Committed)
	return encodeCBOR(answer), nil
}

func (c *Core) makeRecoveryAnswer() recoveryAnswer {
	answer := recoveryAnswer{
		State: c.state, MembershipIndex: c.applied.MembershipIndex, Voters: c.membership.Voters, Incarnations: c.incarnations,
		ClusterID: c.clusterID, LogID: c.config.LogID, MembershipVersion: c.membership.Version, LogSize: c.recovery.audit.LogSize,
		HasLostState:       c.config.Applied.Index == 0 && (c.recovery.outcome == nil || c.state.Last.IsBefore(c.recovery.outcome.floor)),
		HoldsSignedEntries: c.recovery.audit.HoldsSignedEntries, IsCompatible: c.recovery.audit.IsCompatible,
	}
	if answer.MembershipIndex == 0 {
		answer.Voters = c.configured.Voters
	}
	return answer
}

// findNewestAnswer returns the answer with the latest membership.
func findNewestAnswer(ownKey protocol.PublicKey, answers map[protocol.PublicKey]recoveryAnswer) recoveryAnswer {
	newest := answers[ownKey]
	for _, key := range slices.SortedFunc(maps.Keys(answers), CompareKeys) {
		if answer := answers[key]; answer.MembershipIndex > newest.MembershipIndex {
			newest = answer
		}
	}
	return newest
}

// evaluateAnswers returns nil unless answers, which include the replica's own, suffice for its recovery. No answer of excusedVoters is needed.
func evaluateAnswers(ownKey protocol.PublicKey, answers map[protocol.PublicKey]recoveryAnswer, excusedVoters ...protocol.PublicKey) *recoveryOutcome {
	newest := findNewestAnswer(ownKey, answers)
	outcome, answerCount, recoveredCount := recoveryOutcome{term: answers[ownKey].State.Term}, len(excusedVoters), 0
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
	r := &c.recovery
	if c.state.IsRecovering && c.now >= r.nextTime && r.awaited != nil && evaluateAnswers(c.config.Key, r.answers) == nil {
		c.finishIncompleteRound()
	}
	if c.state.IsRecovering && c.now >= r.nextTime && !r.awaitsMembership {
		c.startRecoveryRound(false, false)
	}
}

func (c *Core) startRecoveryRound(isRepetition, isColdStart bool) {
	r := &c.recovery
	r.round, r.incarnation, r.isRepetition, r.isColdStart, r.nextTime = r.round+1, c.incarnations[c.id], isRepetition, isColdStart, c.now+QueryTimeout
	r.awaited, r.answers = map[protocol.PublicKey]bool{}, map[protocol.PublicKey]recoveryAnswer{c.config.Key: c.makeRecoveryAnswer()}
	r.otherClusterAnswers = map[protocol.PublicKey]recoveryAnswer{}
	for _, key := range c.configured.peers {
		r.awaited[key] = true
		c.effects.Queries = append(c.effects.Queries, Query{key, encodeCBOR(recoveryRequest{r.incarnation, isColdStart, c.config.LogID, r.committed}), r.round})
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
	if cbor.Unmarshal(data, &answer) != nil || c.isOtherLog(answer.LogID) {
		return
	}
	if c.preferClusterOfVoter(query.To, &answer); c.isOfOtherCluster(&answer) {
		r.otherClusterAnswers[query.To] = answer
		return
	}
	if known := answer.Incarnations[c.id]; known > r.incarnation {
		c.incarnations.merge(incarnations{c.id: known + 1}) // The clock was set back.
		r.awaited, r.nextTime = nil, now
		return
	}
	c.incarnations.merge(answer.Incarnations)
	r.answers[query.To] = answer
	c.discardLostMemberships()
	if outcome := evaluateAnswers(c.config.Key, r.answers); outcome != nil {
		c.finishRound(outcome, false)
	}
}

// finishRound takes the outcome of sufficient answers. mayLackEntries says that a committed entry may be beyond its floor.
func (c *Core) finishRound(outcome *recoveryOutcome, mayLackEntries bool) {
	r := &c.recovery
	isColdStart := mayLackEntries || c.hasVoterMajority(func(answer recoveryAnswer) bool { return answer.State.IsRecovering })
	switch r.absence, r.refusal = "", c.findRecoveryRefusal(outcome.floor); {
	case r.refusal != "":
		r.isSuperseded = c.hasFloorAnswer(outcome.floor, r.audit.isSupersededBy)
	case !outcome.hasLeader && !r.isRepetition, isColdStart && !r.isColdStart:
		// The answers are not simultaneous: a leader may have committed between two of them and then crashed.
		// The second round also tells every voter of a cold start before this replica takes part.
		c.startRecoveryRound(true, isColdStart)
	default:
		r.awaited, r.nextTime = nil, c.now+c.config.ElectionTimeout
		r.awaitsFirstVoters = !bootstrapPosition.IsBefore(outcome.floor) &&
			slices.ContainsFunc(findNewestAnswer(c.config.Key, r.answers).Voters, func(key protocol.PublicKey) bool { return r.answers[key].State.Last.Index == 0 })
		if r.awaitsFirstVoters {
			r.nextTime = c.now
		}
		if isColdStart {
			outcome.term = findUnusedTerm(outcome.term, findNewestAnswer(c.config.Key, r.answers).Voters, c.incarnations)
		}
		c.adoptOutcome(outcome)
	}
}

// findUnusedTerm returns the term of a cold start, which is at least knownTerm. All disks may be old, and Raft cannot tell two histories
// of one term apart. So the term is the start time of the last voter, on which the voters agree. Above that time it keeps its low bits.
func findUnusedTerm(knownTerm uint64, voters []protocol.PublicKey, known incarnations) uint64 {
	const lowBitsModulus, maxStartTime = 1 << 20, 1 << 52
	var startTime uint64
	for _, voter := range voters {
		startTime = max(startTime, known[deriveID(voter)]%maxStartTime)
	}
	return max(startTime, knownTerm+(startTime-knownTerm)%lowBitsModulus)
}

// isOtherLog reports whether a peer has another log, as during a key rotation on the same machines. Earlier releases send no logID.
func (c *Core) isOtherLog(logID protocol.Hash) bool {
	return logID != protocol.Hash{} && logID != c.config.LogID
}

// isOfOtherCluster reports whether answer conflicts with this replica's cluster or, before it has one, with an earlier answer of the round.
func (c *Core) isOfOtherCluster(answer *recoveryAnswer) bool {
	expected := findNewestAnswer(c.config.Key, c.recovery.answers)
	if c.recovery.outcome != nil {
		expected = recoveryAnswer{MembershipIndex: bootstrapPosition.Index, ClusterID: c.clusterID}
	}
	return answer.MembershipIndex > 0 && expected.MembershipIndex > 0 && answer.ClusterID != expected.ClusterID
}

// hasVoterMajority reports whether most voters have given an answer that satisfies matches.
func (c *Core) hasVoterMajority(matches func(recoveryAnswer) bool) bool {
	voters, matchCount := findNewestAnswer(c.config.Key, c.recovery.answers).Voters, 0
	for _, key := range voters {
		if answer, found := c.recovery.answers[key]; found && matches(answer) {
			matchCount++
		}
	}
	return matchCount > len(voters)/2
}

// findRecoveryRefusal returns why the sufficient answers of the round may omit a signed entry, or "".
func (c *Core) findRecoveryRefusal(floor Position) string {
	r := &c.recovery
	if findNewestAnswer(c.config.Key, r.answers).MembershipIndex == 0 {
		// After a change of the voters, a peer that has not answered may be one of the previous ones.
		if !r.audit.AllowsBootstrap || !c.isInitialVoter() || (c.configured.Version > 0 && len(r.answers) <= len(c.configured.peers)) {
			return RefusalNoBootstrap
		}
		return ""
	}
	hasEntries := slices.ContainsFunc(slices.Collect(maps.Values(r.answers)), func(answer recoveryAnswer) bool { return bootstrapPosition.IsBefore(answer.State.Last) })
	canLoadEntries := r.audit.HoldsSignedEntries && (bootstrapPosition.IsBefore(floor) || r.audit.AllowsBootstrap || c.applied.Index > 0)
	if hasEntries && !canLoadEntries && !r.audit.IsConvicted && c.hasVoterMajority(func(answer recoveryAnswer) bool {
		return answer.State.IsRecovering && (answer.MembershipIndex == 0 || answer.HasLostState)
	}) {
		return RefusalLostMajority
	}
	if r.outcome == nil && (floor.Index < r.committed.Index || c.hasFloorAnswer(floor, func(answer recoveryAnswer) bool { return answer.ContradictsCommit })) {
		return RefusalAbandoned
	}
	return ""
}

// hasFloorAnswer reports whether a voter whose log ends at floor has given an answer that satisfies matches.
func (c *Core) hasFloorAnswer(floor Position, matches func(recoveryAnswer) bool) bool {
	return slices.ContainsFunc(findNewestAnswer(c.config.Key, c.recovery.answers).Voters, func(key protocol.PublicKey) bool {
		answer, found := c.recovery.answers[key]
		return found && answer.State.Last == floor && matches(answer)
	})
}

// detectConflict reports whether a MsgApp is from a log that lacks an applied entry, which Raft would never replace. Terms grow along a log.
func (c *Core) detectConflict(message *raftpb.Message) bool {
	positions := []Position{{message.GetLogTerm(), message.GetIndex()}}
	for _, entry := range message.GetEntries() {
		if entry.GetIndex() <= c.applied.Index {
			positions = append(positions, Position{entry.GetTerm(), entry.GetIndex()})
		}
	}
	if message.GetTerm() >= c.state.Term && slices.ContainsFunc(positions, func(position Position) bool {
		return (position.Index <= c.applied.Index && position.Term > c.applied.Term) || (position.Index >= c.applied.Index && position.Term < c.applied.Term)
	}) {
		c.recovery.conflict = c.applied.Position
	}
	return c.hasConflict()
}

func (c *Core) hasConflict() bool {
	return c.applied.Index > 0 && c.recovery.conflict == c.applied.Position
}

func (c *Core) getRecoveryRefusal() string {
	if c.hasConflict() {
		return RefusalAbandoned
	}
	return cmp.Or(c.recovery.refusal, c.recovery.absence)
}

func (c *Core) adoptOutcome(outcome *recoveryOutcome) {
	if first := c.recovery.outcome; first != nil {
		// The only copy of the earlier floor may be lost.
		if outcome.floor.IsBefore(first.floor) {
			first.floor = outcome.floor
		}
		c.advance()
		return
	}
	newest := findNewestAnswer(c.config.Key, c.recovery.answers)
	if c.recovery.outcome, c.clusterID = outcome, newest.ClusterID; newest.MembershipIndex == 0 {
		c.clusterID = deriveClusterID(c.config.LogID, newest.Voters)
	}
	if c.applied.Index == 0 && !bootstrapPosition.IsBefore(outcome.floor) && slices.Contains(newest.Voters, c.config.Key) {
		// From now on, recovery answers name these voters whatever the configuration becomes.
		c.setApplied(Applied{bootstrapPosition, bootstrapPosition.Index, Membership{Voters: newest.Voters}, c.clusterID})
		c.effects.Tasks = append(c.effects.Tasks, &Task{applied: c.applied})
	} else {
		c.adoptTerm(Position{})
	}
}

// isInitialVoter reports whether this replica is one of the configured voters, which the round has compared with those of the others.
func (c *Core) isInitialVoter() bool {
	// The configuration may have changed during the round.
	return hasSameKeys(c.recovery.answers[c.config.Key].Voters, c.configured.Voters) && c.isConfiguredVoter()
}

// adoptTerm stores the highest term, with a vote that no candidate can use. Raft starts when that is durable.
func (c *Core) adoptTerm(reset Position) {
	term, commit := max(c.recovery.outcome.term, bootstrapPosition.Term), max(c.config.HardState.GetCommit(), reset.Index)
	c.effects.Appends = append(c.effects.Appends, Append{Reset: reset, HardState: &raftpb.HardState{Term: &term, Vote: &c.id, Commit: &commit}})
}
