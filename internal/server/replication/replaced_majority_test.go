package replication

import (
	"fmt"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The backup of voter a has the voters a, b and c. Each new voter starts from an empty disk.
func TestVoterRecoversAfterMostVotersOfItsBackupWereReplaced(t *testing.T) {
	checkRecovery := func(peerNames string) error {
		configured, audit := Membership{Version: 2, Voters: makeKeys("a" + peerNames)}, AuditState{HoldsSignedEntries: true}
		var peers []*recoveringCore
		for _, name := range []byte(peerNames) {
			peers = append(peers, newRestoredCore(t, name, 2, map[byte]uint64{'b': 5}[name], configured, audit))
		}
		restored := newRestoredCore(t, 'a', 2, 5, configured, audit)
		if restored.runRounds(peers...); restored.recovery.outcome == nil {
			return fmt.Errorf("every configured voter has answered, and the refusal is %q; expected an outcome", restored.GetStatus().RecoveryRefusal)
		}
		return nil
	}
	testutil.RequireNoError(t, checkRecovery("bn"))
	testutil.RequireNoError(t, checkRecovery("mn"))
}

// The disk of voter a has the voters a, b and c, and the configuration has a, m and n.
func TestOnlyOneStoreStartsAClusterAndOnlyWithoutRisk(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(restored, peer *recoveringCore)
		isStarted bool
	}{
		"empty peers":       {func(_, _ *recoveringCore) {}, true},
		"signs unconfirmed": {func(restored, _ *recoveringCore) { restored.recovery.audit.HoldsSignedEntries = false }, false},
		"replaced voter is a peer": {func(restored, _ *recoveringCore) {
			restored.Configure(Membership{Version: 2, Voters: makeKeys("amn"), ReadReplicas: makeKeys("b")})
		}, false},
		"outdated file":         {func(restored, _ *recoveringCore) { restored.Configure(Membership{Voters: makeKeys("amn")}) }, false},
		"peer has other voters": {func(_, peer *recoveringCore) { peer.Configure(Membership{Version: 2, Voters: makeKeys("mxy")}) }, false},
		"peer is silent":        {func(_, peer *recoveringCore) { peer.config.Key = protocol.PublicKey{} }, false},
		"peer has a smaller store": {func(restored, peer *recoveringCore) {
			peer.setApplied(restored.applied)
			peer.recovery.audit.LogSize--
		}, true},
		"peer has a larger store": {func(restored, peer *recoveringCore) {
			peer.setApplied(restored.applied)
			peer.recovery.audit.LogSize++
		}, false},
		"peer has no AuditState yet": {func(restored, peer *recoveringCore) {
			peer.setApplied(restored.applied)
			peer.SetAuditState(AuditState{})
		}, false},
		"peer is running": {func(restored, peer *recoveringCore) {
			peer.setApplied(restored.applied)
			peer.recovery.audit.LogSize, peer.state.IsRecovering = 0, false
		}, false},
		"unapplied change": {func(restored, _ *recoveringCore) { restored.appendMembershipChange() }, false},
	} {
		configured, audit := Membership{Version: 2, Voters: makeKeys("amn")}, AuditState{HoldsSignedEntries: true, LogSize: 50}
		restored, peer := newRestoredCore(t, 'a', 2, 5, configured, audit), newRestoredCore(t, 'm', 2, 0, configured, audit)
		test.change(restored, peer)
		restored.runRounds(peer, newRestoredCore(t, 'n', 2, 0, configured, audit))
		status := restored.GetStatus()
		if isStarted := status.ClusterID == deriveClusterID(protocol.Hash{}, configured.Voters); isStarted != test.isStarted || hasSameKeys(status.Membership.Voters, configured.Voters) != isStarted {
			t.Errorf("%s: the ClusterID is %x, the voters are %s and the refusal is %q", name, status.ClusterID, status.Membership.Voters, status.RecoveryRefusal)
		}
	}
}

func (c *recoveringCore) appendMembershipChange() {
	last := &c.state.Last
	last.Index++
	storeAppend(c.t, c.config.Log, Append{Entries: []*raftpb.Entry{{Term: new(last.Term), Index: new(last.Index), Type: raftpb.EntryConfChange.Enum()}}})
}

func TestBackupFromDuringAReplacementRecoversWithoutItsVoters(t *testing.T) {
	configured, audit := Membership{Version: 2, Voters: makeKeys("amn")}, AuditState{HoldsSignedEntries: true}
	restored := newRestoredCore(t, 'a', 2, 5, configured, audit)
	restored.appendMembershipChange()
	var err error
	if restored.runRounds(newRestoredCore(t, 'm', 2, 0, configured, audit), newRestoredCore(t, 'n', 2, 0, configured, audit)); restored.recovery.outcome == nil {
		err = fmt.Errorf("every configured voter has answered, and the refusal is %q; expected an outcome", restored.GetStatus().RecoveryRefusal)
	}
	testutil.ExpectFailure(t, err)
}

// Read replica r has kept its disk, which has the changes from the voters a, b and c of a's backup.
func TestReadReplicaDoesNotBlockARestoreFromReplacedVoters(t *testing.T) {
	for name, test := range map[string]struct {
		replicaVoters  string
		replicaVersion uint64
		isStarted      bool
	}{
		"configured voters": {"amn", 2, true},
		"one change":        {"amc", 2, true},
		"later version":     {"amx", 3, false},
	} {
		for _, answersFirst := range []bool{false, true} {
			configured, audit := Membership{Version: 2, Voters: makeKeys("amn"), ReadReplicas: makeKeys("r")}, AuditState{HoldsSignedEntries: true, LogSize: 50}
			cores := []*recoveringCore{newRestoredCore(t, 'r', 2, 20, configured, audit)}
			cores[0].setApplied(Applied{Position: Position{2, 20}, MembershipIndex: 15, Membership: Membership{Version: test.replicaVersion, Voters: makeKeys(test.replicaVoters)}})
			for _, key := range configured.Voters {
				c := newRestoredCore(t, key[0], 2, map[byte]uint64{'a': 5}[key[0]], configured, audit)
				if cores = append(cores, c); answersFirst {
					slices.Reverse(c.configured.peers)
				}
			}
			// The empty voter m runs its rounds before and after a has started the cluster.
			restored, empty := cores[1], cores[2]
			for _, c := range []*recoveringCore{empty, restored, empty} {
				c.runRounds(cores...)
			}
			for _, c := range []*recoveringCore{restored, empty} {
				if isStarted := c.clusterID == deriveClusterID(protocol.Hash{}, configured.Voters) && c.recovery.outcome != nil; isStarted != test.isStarted {
					t.Errorf("%s, answersFirst %t: voter %c has the ClusterID %x and the outcome %v", name, answersFirst, c.config.Key[0], c.clusterID, c.recovery.outcome)
				}
			}
		}
	}
}
