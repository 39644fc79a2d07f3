package replication

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// newRestoredCore returns a core whose disk has the voters a, b and c at version 1, and entryCount committed entries of term.
func newRestoredCore(t *testing.T, name byte, term, entryCount uint64, configured Membership, audit AuditState) *recoveringCore {
	log := raft.NewMemoryStorage()
	storeAppend(t, log, Append{Reset: bootstrapPosition, Entries: makeEntriesOfTerm(term, entryCount)})
	applied := Applied{Position: bootstrapPosition, MembershipIndex: 1, Membership: Membership{Version: 1, Voters: makeKeys("abc")}}
	if entryCount == 0 {
		applied = Applied{}
	}
	c := &recoveringCore{New(Config{
		Key: protocol.PublicKey{name}, Configured: configured, ElectionTimeout: testElectionTimeout, Log: log, Applied: applied,
		HardState: &raftpb.HardState{Term: &term, Commit: new(bootstrapPosition.Index + entryCount)}, Incarnation: 1000,
	}), t, NewApplier(discardingStore{}, applied)}
	c.SetAuditState(audit)
	return c
}

// runRounds lets peers answer several rounds of queries.
func (c *recoveringCore) runRounds(peers ...*recoveringCore) {
	for range 4 {
		if c.Tick(c.now+QueryTimeout, true); c.recovery.awaitsMembership {
			c.finishStorage()
		}
		for len(c.effects.Queries) > 0 {
			query := c.effects.Queries[0]
			c.effects.Queries = c.effects.Queries[1:]
			for _, peer := range peers {
				if peer.config.Key == query.To {
					answer, err := peer.AnswerRecovery(c.now, c.config.Key, query.Data)
					testutil.RequireNoError(c.t, err)
					c.AddRecoveryAnswer(c.now, query, answer)
				}
			}
		}
	}
}

func TestReplicaFindsItsHistoryAbandonedBeforeItAppliesAnEntry(t *testing.T) {
	configured := Membership{Voters: makeKeys("abc")}
	for name, test := range map[string]struct {
		peerTerm, peerEntryCount, peerLogSize uint64
		signsUnconfirmed                      bool
		isAbandoned, isSuperseded             bool
	}{
		"same history":           {peerTerm: 2, peerEntryCount: 9, peerLogSize: 50},
		"longer other history":   {peerTerm: 7, peerEntryCount: 9, peerLogSize: 50, isAbandoned: true, isSuperseded: true},
		"shorter other history":  {peerTerm: 7, peerEntryCount: 2, peerLogSize: 50, isAbandoned: true, isSuperseded: true},
		"smaller store":          {peerTerm: 7, peerEntryCount: 2, peerLogSize: 49, isAbandoned: true},
		"signs without a quorum": {peerTerm: 7, peerEntryCount: 2, peerLogSize: 50, signsUnconfirmed: true, isAbandoned: true},
	} {
		audit := AuditState{HoldsSignedEntries: !test.signsUnconfirmed, LogSize: 50}
		c := newRestoredCore(t, 'a', 2, 5, configured, audit)
		c.runRounds(newRestoredCore(t, 'b', 2, 5, configured, audit), newRestoredCore(t, 'c', test.peerTerm, test.peerEntryCount, configured, AuditState{LogSize: test.peerLogSize, IsCompatible: true}))
		if status := c.GetStatus(); status.IsAbandoned != test.isAbandoned || status.IsSuperseded != test.isSuperseded || (c.recovery.outcome == nil) != test.isAbandoned {
			t.Errorf("%s: IsAbandoned is %t, IsSuperseded is %t and the outcome is %v", name, status.IsAbandoned, status.IsSuperseded, c.recovery.outcome)
		}
	}
}

func TestColdStartDoesNotWaitForAReplacedVoter(t *testing.T) {
	for name, test := range map[string]struct {
		voters, peers    string
		readReplicas     string
		version          uint64
		signsUnconfirmed bool
		refusal          string
	}{
		"replaced":             {voters: "abn", peers: "bn", version: 2},
		"during its removal":   {voters: "abn", peers: "bn", version: 1},
		"still configured":     {voters: "abc", peers: "b", version: 2, refusal: "replace it in `voters`"},
		"outdated file":        {voters: "abn", peers: "bn", refusal: "every voter"},
		"new voter is silent":  {voters: "abn", peers: "b", version: 2, refusal: "every voter"},
		"majority is replaced": {voters: "amn", peers: "mn", readReplicas: "c", version: 2, refusal: "tallyrod migrate"},
		"signs unconfirmed":    {voters: "abn", peers: "bn", version: 2, signsUnconfirmed: true, refusal: "tallyrod migrate"},
	} {
		configured, audit := Membership{Version: test.version, Voters: makeKeys(test.voters), ReadReplicas: makeKeys(test.readReplicas)}, AuditState{HoldsSignedEntries: !test.signsUnconfirmed}
		var peers []*recoveringCore
		for _, peerName := range []byte(test.peers) {
			peer := newRestoredCore(t, peerName, 2, map[byte]uint64{'b': 5}[peerName], configured, audit)
			peer.state.IsRecovering, peers = peerName != 'b', append(peers, peer)
		}
		c := newRestoredCore(t, 'a', 2, 5, configured, audit)
		c.runRounds(peers...)
		refusal := c.GetStatus().RecoveryRefusal
		if test.refusal != "" {
			if !strings.Contains(refusal, test.refusal) || !strings.Contains(refusal, protocol.PublicKey{'c'}.String()) || c.recovery.outcome != nil {
				t.Errorf("%s: refusal is %q and outcome is %v; expected %q and the key of voter c", name, refusal, c.recovery.outcome, test.refusal)
			}
			continue
		}
		// Voter b has kept running, and the replaced one may have committed entries that it lacks.
		if outcome := c.recovery.outcome; outcome == nil || refusal != "" || outcome.term < 1000 || peers[0].GetStatus().ColdStartCount != 1 {
			t.Errorf("%s: outcome is %v, refusal is %q, and voter b knows %d cold starts", name, outcome, refusal, peers[0].GetStatus().ColdStartCount)
		}
	}
}
