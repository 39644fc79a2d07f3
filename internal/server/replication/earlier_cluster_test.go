package replication

import (
	"testing"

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
		"own cluster has the new voters": {ownVoters: "abn", otherVoters: "abn", otherLogSize: 50},
	} {
		audit := AuditState{HoldsSignedEntries: !test.signsUnconfirmed, LogSize: 50}
		restored, peer := newRestoredCore(t, 'a', 2, 5, configured, audit), newRestoredCore(t, 'b', 2, 5, configured, audit)
		for _, c := range []*recoveringCore{restored, peer} {
			c.setApplied(Applied{bootstrapPosition, bootstrapPosition.Index + 1, Membership{Version: 1, Voters: makeKeys(test.ownVoters)}, deriveClusterID(protocol.Hash{}, makeKeys("abc"))})
		}
		other, otherVoters := newRestoredCore(t, 'n', 7, 9, configured, AuditState{LogSize: test.otherLogSize}), makeKeys(test.otherVoters)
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
