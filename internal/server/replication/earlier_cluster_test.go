package replication

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// After the backups of voters a and b, n has replaced c. A start from empty disks then gave n the ClusterID of the new voters.
func TestVoterOnABackupOfAnEarlierClusterRecovers(t *testing.T) {
	configured, audit := Membership{Version: 2, Voters: makeKeys("abn")}, AuditState{HoldsSignedEntries: true}
	checkRecovery := func(hasNewClusterID bool) error {
		restored, peer, current := newRestoredCore(t, 'a', 2, 5, configured, audit), newRestoredCore(t, 'b', 2, 5, configured, audit), newRestoredCore(t, 'n', 7, 9, configured, audit)
		for _, c := range []*recoveringCore{restored, peer, current} {
			c.clusterID = deriveClusterID(protocol.Hash{}, makeKeys("abc"))
		}
		if hasNewClusterID {
			current.setApplied(Applied{bootstrapPosition, bootstrapPosition.Index, Membership{Voters: configured.Voters}, deriveClusterID(protocol.Hash{}, configured.Voters)})
		}
		restored.runRounds(peer, current)
		if status := restored.GetStatus(); restored.recovery.outcome == nil && !status.IsSuperseded {
			return fmt.Errorf("every configured voter has answered, and the refusal is %q; expected an outcome or a superseded store", status.RecoveryRefusal)
		}
		return nil
	}
	testutil.RequireNoError(t, checkRecovery(false))
	testutil.ExpectFailure(t, checkRecovery(true))
}
