package replication

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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
	testutil.ExpectFailure(t, checkRecovery("mn"))
}
