package replication

import (
	"fmt"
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
