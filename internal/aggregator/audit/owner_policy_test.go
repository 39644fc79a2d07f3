package audit_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// The member's ledger state precedes the policy in its log, as after a restart with a relayed state.
func TestReplacedKeyCannotRetireAMemberWithAnOldLedgerState(t *testing.T) {
	c := newCluster(t, 0)
	m, state := c.members[0], c.getState(c.getHeight())
	write := protocol.NewPolicyWrite(protocoltest.NewPolicy(c.genesis.ID(), c.identity, 1))
	write.Binding = c.identity.NewActivation(c.genesis.ID()).Binding
	c.server.AppendWrite(write)
	c.appendTicks(1)

	sealed := c.sealRetirement("owner")
	if _, err := m.core.Retire(sealed); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Fatalf("a retirement by the first key returned %v; expected CodeUnavailable", err)
	}
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), Tip: state, Final: c.getState(0), Transactions: [][]byte{sealed}})
	c.requireCosignature(m, 0)

	retired := *state
	retired.Retired = true // The ledger has accepted that key, so it never had the log's policy.
	m.core.UpdateLedger(audit.LedgerUpdate{TipHeight: c.getHeight(), Tip: &retired, Final: c.getState(0)})
	_, err := m.core.Retire(sealed)
	c.requireNoError(err)
}
