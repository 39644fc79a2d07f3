package replication

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestMessageOfAnotherClusterIsIgnored(t *testing.T) {
	ids := []ClusterID{{}, deriveClusterID(protocol.Hash{1}, makeKeys("abc")), deriveClusterID(protocol.Hash{1}, makeKeys("def")), deriveClusterID(protocol.Hash{2}, makeKeys("abc"))}
	for _, own := range ids {
		for _, sender := range ids {
			c := startCore(t, bootstrapPosition)
			c.clusterID = own
			heartbeat := &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(getID('b')), To: &c.id, Term: new(uint64(2))}
			c.Receive(0, protocol.PublicKey{'b'}, RouteRaft, sender.AppendTag(encodeRaftMessage(heartbeat)))
			if hasLeader := !c.GetStatus().Leader.IsZero(); hasLeader != (own == sender) {
				t.Errorf("a replica of cluster %x follows a leader of cluster %x: %t", own, sender, hasLeader)
			}
		}
	}
}

func TestMetadataKeepsTheClusterID(t *testing.T) {
	for _, id := range []ClusterID{{}, deriveClusterID(protocol.Hash{1}, makeKeys("abc"))} {
		expected := Applied{bootstrapPosition, 1, Membership{Voters: makeKeys("abc"), ReadReplicas: makeKeys("r")}, id}
		if actual, err := DecodeApplied(expected.encode()); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v with error %v; expected %+v", actual, err, expected)
		}
	}
}

func TestClusterStartsOnlyForANewLog(t *testing.T) {
	for _, test := range []struct {
		version                             uint64
		isLogNew, isPeerSilent, isBootstrap bool
	}{{0, true, true, true}, {0, false, false, false}, {1, true, true, false}, {1, true, false, true}} {
		configured := Membership{Version: test.version, Voters: makeKeys("abc"), ReadReplicas: makeKeys("r")}
		c := New(Config{Key: protocol.PublicKey{'a'}, Configured: configured, Log: raft.NewMemoryStorage()})
		c.SetAuditState(AuditState{AllowsBootstrap: test.isLogNew})
		c.Tick(0, true)
		for len(c.effects.Queries) > 0 {
			query := c.effects.Queries[0]
			if c.effects.Queries = c.effects.Queries[1:]; !test.isPeerSilent || query.To != configured.ReadReplicas[0] {
				c.AddRecoveryAnswer(0, query, encodeCBOR(recoveryAnswer{State: logState{IsRecovering: true}, Voters: configured.Voters}))
			}
		}
		if (len(c.effects.Tasks) > 0) != test.isBootstrap || len(c.effects.Appends) > 0 {
			t.Errorf("%+v: %d tasks and %d appends", test, len(c.effects.Tasks), len(c.effects.Appends))
		}
	}
}

func TestReplicaDoesNotRecoverFromPeersOfAnotherLog(t *testing.T) {
	for peerLogID, isExpected := range map[protocol.Hash]bool{{1}: true, {}: true, {2}: false} {
		c := New(Config{Key: protocol.PublicKey{'a'}, LogID: protocol.Hash{1}, Configured: Membership{Voters: makeKeys("abc")}, Log: raft.NewMemoryStorage()})
		c.Tick(0, true)
		state := logState{Term: 2, Leader: protocol.PublicKey{'b'}, Last: Position{2, 9}}
		for _, query := range c.effects.Queries {
			c.AddRecoveryAnswer(0, query, encodeCBOR(recoveryAnswer{State: state, MembershipIndex: 1, Voters: makeKeys("abc"), LogID: peerLogID}))
		}
		if (c.recovery.outcome != nil) != isExpected {
			t.Errorf("peers of log %s: outcome is %v", peerLogID, c.recovery.outcome)
		}
	}
}

func TestReplicaDoesNotJoinVotersThatLackItsCommittedEntries(t *testing.T) {
	for commitIndex, expected := range map[uint64]string{9: "", 10: RefusalAbandoned} {
		hardState := &raftpb.HardState{Term: new(uint64(2)), Commit: &commitIndex}
		c := New(Config{Key: protocol.PublicKey{'a'}, Configured: Membership{Voters: makeKeys("abc")}, Log: raft.NewMemoryStorage(), HardState: hardState})
		c.Tick(0, true)
		state := logState{Term: 3, Leader: protocol.PublicKey{'b'}, Last: Position{3, 9}}
		for _, query := range c.effects.Queries {
			c.AddRecoveryAnswer(0, query, encodeCBOR(recoveryAnswer{State: state, MembershipIndex: 1, Voters: makeKeys("abc")}))
		}
		if actual := c.GetStatus().RecoveryRefusal; actual != expected || (c.recovery.outcome != nil) != (expected == "") {
			t.Errorf("commit index %d: refusal is %q and outcome is %v; expected refusal %q", commitIndex, actual, c.recovery.outcome, expected)
		}
	}
}
