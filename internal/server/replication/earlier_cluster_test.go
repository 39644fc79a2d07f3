package replication

import (
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/protocol"
)

// After the backups of voters a and b, n has replaced c. A start from empty disks then gave n the ClusterID of the new voters.
func TestVoterOnABackupOfAnEarlierClusterRecovers(t *testing.T) {
	configured := Membership{Version: 2, Voters: makeKeys("abn")}
	for name, test := range map[string]struct {
		ownVoters, otherVoters    string
		otherLogSize              uint64
		signsUnconfirmed          bool
		isPeerSilent, isLeading   bool
		isAbandoned, isSuperseded bool
	}{
		"later cluster":                  {ownVoters: "abc", otherVoters: "abn", otherLogSize: 50, isAbandoned: true, isSuperseded: true},
		"smaller store":                  {ownVoters: "abc", otherVoters: "abn", otherLogSize: 49, isAbandoned: true},
		"signs without a quorum":         {ownVoters: "abc", otherVoters: "abn", otherLogSize: 50, signsUnconfirmed: true},
		"it signs so, and has a leader":  {ownVoters: "abc", otherVoters: "abn", otherLogSize: 50, signsUnconfirmed: true, isLeading: true, isAbandoned: true},
		"a configured voter is silent":   {ownVoters: "abc", otherVoters: "abn", otherLogSize: 50, isPeerSilent: true},
		"other cluster has other voters": {ownVoters: "abc", otherVoters: "xyn", otherLogSize: 50},
		"own cluster has the new voters": {ownVoters: "abn", otherVoters: "abn", otherLogSize: 50, isAbandoned: true, isSuperseded: true},
	} {
		audit := AuditState{HoldsSignedEntries: !test.signsUnconfirmed, LogSize: 50}
		restored, peer := newRestoredCore(t, 'a', 2, 5, configured, audit), newRestoredCore(t, 'b', 2, 5, configured, audit)
		for _, c := range []*recoveringCore{restored, peer} {
			c.setApplied(Applied{bootstrapPosition, bootstrapPosition.Index + 1, Membership{Version: 1, Voters: makeKeys(test.ownVoters)}, deriveClusterID(protocol.Hash{}, makeKeys("abc"))})
		}
		other, otherVoters := newRestoredCore(t, 'n', 7, 9, configured, AuditState{LogSize: test.otherLogSize, IsCompatible: true}), makeKeys(test.otherVoters)
		other.setApplied(Applied{bootstrapPosition, bootstrapPosition.Index + 1, Membership{Voters: otherVoters}, deriveClusterID(protocol.Hash{}, otherVoters)})
		if test.isLeading {
			other.startRaft(other.config.HardState)
			other.state.Leader, other.state.IsRecovering = other.config.Key, false
		}
		if test.isPeerSilent {
			restored.runRounds(other)
		} else {
			restored.runRounds(peer, other)
		}
		if status := restored.GetStatus(); status.IsAbandoned != test.isAbandoned || status.IsSuperseded != test.isSuperseded || restored.recovery.outcome != nil {
			t.Errorf("%s: IsAbandoned is %t, IsSuperseded is %t, the refusal is %q and the outcome is %v", name, status.IsAbandoned, status.IsSuperseded, status.RecoveryRefusal, restored.recovery.outcome)
		} else if test.signsUnconfirmed && !test.isAbandoned && status.RecoveryRefusal != refusalEarlierCluster {
			t.Errorf("%s: the refusal is %q; expected %q", name, status.RecoveryRefusal, refusalEarlierCluster)
		}
	}
}

// newCoreOfCluster returns a core whose disk has the voters a, b and n at Raft index 2, in the cluster that firstVoters have started.
func newCoreOfCluster(t *testing.T, name byte, firstVoters string, term uint64, audit AuditState) *recoveringCore {
	configured := Membership{Version: 2, Voters: makeKeys("abn"), ReadReplicas: makeKeys("r")}
	c := newRestoredCore(t, name, term, 5, configured, audit)
	c.setApplied(Applied{Position{term, 2}, 2, configured, deriveClusterID(protocol.Hash{}, makeKeys(firstVoters))})
	return c
}

// Both clusters have the configured voters. The own log has term 5 and 50 entries.
func TestDiskOfAnotherClusterWithTheSameVotersYieldsOnlyToALaterOne(t *testing.T) {
	for name, test := range map[string]struct {
		own                         byte
		ownPeers, otherPeers        string
		otherTerm, otherLogSize     uint64
		isLeading, signsUnconfirmed bool
		expectedRefusal             string
		isSuperseded                bool
	}{
		"other has a leader":               {own: 'a', otherPeers: "bn", otherTerm: 7, isLeading: true, expectedRefusal: RefusalAbandoned},
		"leader with a lower term":         {own: 'a', otherPeers: "bn", otherTerm: 3, isLeading: true, expectedRefusal: RefusalAbandoned},
		"leader that signs unconfirmed":    {own: 'a', otherPeers: "bn", otherTerm: 7, otherLogSize: 50, isLeading: true, signsUnconfirmed: true, expectedRefusal: RefusalAbandoned},
		"read replica":                     {own: 'r', otherPeers: "abn", otherTerm: 7, isLeading: true, expectedRefusal: RefusalAbandoned},
		"read replica, one voter silent":   {own: 'r', otherPeers: "bn", otherTerm: 7, isLeading: true, expectedRefusal: RefusalAbandoned},
		"later log, equal size":            {own: 'a', ownPeers: "b", otherPeers: "n", otherTerm: 7, otherLogSize: 50, expectedRefusal: RefusalAbandoned, isSuperseded: true},
		"later log, smaller store":         {own: 'a', ownPeers: "b", otherPeers: "n", otherTerm: 7, otherLogSize: 49, expectedRefusal: RefusalAbandoned},
		"later log that signs unconfirmed": {own: 'a', ownPeers: "b", otherPeers: "n", otherTerm: 7, otherLogSize: 50, signsUnconfirmed: true, expectedRefusal: refusalEarlierCluster},
		"earlier log, larger store":        {own: 'a', otherPeers: "bn", otherTerm: 3, otherLogSize: 60, expectedRefusal: refusalTwoClusters},
		"equal log":                        {own: 'a', otherPeers: "bn", otherTerm: 5, otherLogSize: 50, expectedRefusal: refusalTwoClusters},
		"leader without a majority":        {own: 'a', otherPeers: "n", otherTerm: 7, otherLogSize: 50, isLeading: true, expectedRefusal: fmt.Sprintf("start each, or have the owner run `tallyrod migrate`; no answer from %s", makeKeys("b"))},
	} {
		audit := AuditState{HoldsSignedEntries: !test.signsUnconfirmed, LogSize: 50}
		var peers []*recoveringCore
		for _, peerName := range []byte(test.ownPeers) {
			peers = append(peers, newCoreOfCluster(t, peerName, "abc", 5, audit))
		}
		for _, peerName := range []byte(test.otherPeers) {
			peer := newCoreOfCluster(t, peerName, "abn", test.otherTerm, AuditState{HoldsSignedEntries: audit.HoldsSignedEntries, LogSize: test.otherLogSize, IsCompatible: true})
			if peers = append(peers, peer); test.isLeading && peerName == 'n' {
				peer.startRaft(peer.config.HardState)
				peer.state.Leader, peer.state.IsRecovering = peer.config.Key, false
			}
		}
		c := newCoreOfCluster(t, test.own, "abc", 5, audit)
		c.runRounds(peers...)
		if status := c.GetStatus(); !strings.HasSuffix(status.RecoveryRefusal, test.expectedRefusal) || status.IsSuperseded != test.isSuperseded || c.recovery.outcome != nil {
			t.Errorf("%s: the refusal is %q, IsSuperseded is %t and the outcome is %v; expected %q", name, status.RecoveryRefusal, status.IsSuperseded, c.recovery.outcome, test.expectedRefusal)
		}
	}
}

// Voters a and b have stores of 50 entries, and voter n has the later Raft log.
func TestOnlyAStoreThatTheAggregatorsContinueSupersedesAnother(t *testing.T) {
	for name, test := range map[string]struct {
		own, other   AuditState
		isSuperseded bool
	}{
		"larger compatible store":     {own: AuditState{IsCompatible: true}, other: AuditState{LogSize: 60, IsCompatible: true}, isSuperseded: true},
		"larger abandoned branch":     {own: AuditState{IsCompatible: true}, other: AuditState{LogSize: 60, IsConflicting: true}},
		"larger store, not compared":  {other: AuditState{LogSize: 60}},
		"smaller compatible store":    {own: AuditState{IsCompatible: true}, other: AuditState{LogSize: 40, IsCompatible: true}},
		"own branch is abandoned":     {own: AuditState{IsConflicting: true}, other: AuditState{LogSize: 40, IsCompatible: true}, isSuperseded: true},
		"both branches are abandoned": {own: AuditState{IsConflicting: true}, other: AuditState{LogSize: 60, IsConflicting: true}},
	} {
		test.own.HoldsSignedEntries, test.other.HoldsSignedEntries, test.own.LogSize = true, true, 50
		for _, firstVoters := range []string{"abc", "abn"} {
			c, other := newCoreOfCluster(t, 'a', "abc", 5, test.own), newCoreOfCluster(t, 'n', firstVoters, 7, test.other)
			peer := newCoreOfCluster(t, 'b', "abc", 5, test.own)
			c.runRounds(peer, other)
			if status := c.GetStatus(); !status.IsAbandoned || status.IsSuperseded != test.isSuperseded {
				t.Errorf("%s, first voters %s: IsSuperseded is %t and the refusal is %q", name, firstVoters, status.IsSuperseded, status.RecoveryRefusal)
			}
			// A recovering voter compares its store only if HasOtherCluster or IsAbandoned is set.
			other.runRounds(c, peer)
			if status := other.GetStatus(); status.IsAbandoned || status.HasOtherCluster != (firstVoters == "abn") {
				t.Errorf("%s, first voters %s: voter n has HasOtherCluster %t and the refusal %q", name, firstVoters, status.HasOtherCluster, status.RecoveryRefusal)
			}
		}
	}
}

func TestRunningReadReplicaDetectsALaterCluster(t *testing.T) {
	for name, test := range map[string]struct {
		own, sender byte
		term        uint64
		isAbandoned bool
	}{
		"later term":         {'r', 'n', 7, true},
		"earlier term":       {'r', 'n', 3, false},
		"sender is no voter": {'r', 'c', 7, false},
		"receiver votes":     {'a', 'n', 7, false},
	} {
		c := newCoreOfCluster(t, test.own, "abc", 5, AuditState{HoldsSignedEntries: true})
		c.startRaft(c.config.HardState)
		heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(getID(test.sender)), To: &c.id, Term: &test.term}
		c.Receive(0, protocol.PublicKey{test.sender}, RouteRaft, deriveClusterID(protocol.Hash{}, makeKeys("abn")).AppendTag(encodeRaftMessage(heartbeat)))
		if status := c.GetStatus(); status.IsAbandoned != test.isAbandoned || status.IsSuperseded || status.Term != 5 {
			t.Errorf("%s: IsAbandoned is %t, IsSuperseded is %t and Term is %d", name, status.IsAbandoned, status.IsSuperseded, status.Term)
		}
	}
}
