package diagnosis

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestProblemHasTheWholeRemedyOfAServer(t *testing.T) {
	withKeys := replication.RefusalNoBootstrap + strings.Repeat(" "+protocol.PublicKey{}.String(), 4)
	for _, reason := range []string{replication.RefusalNoBootstrap, replication.RefusalLostMajority, replication.RefusalAbandoned, recovery.RefusalSplit, recovery.RefusalPruned, withKeys} {
		var d Diagnosis
		d.checkServers(&Observation{Servers: []Report[server.Status]{{Status: &server.Status{Reason: reason}}}})
		if !strings.Contains(d.Problems[0].Detail, reason) {
			t.Errorf("the detail is %q; expected it to contain %q", d.Problems[0].Detail, reason)
		}
	}
}
