package contract

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	firstRulesState := formattest.NewSample[State]()
	firstRulesState.Logs[0].extension = logExtension{}
	secondRulesState := formattest.NewSample[State]()
	secondRulesState.Logs[0].extension.startVotes, secondRulesState.Logs[0].extension.proposal = nil, nil
	thirdRulesState := formattest.NewSample[State]()
	thirdRulesState.Logs[0].extension.proposal = nil
	formattest.CompareWithFixture(t, map[string]any{
		"state": firstRulesState, "upgraded state": secondRulesState, "state with start votes": thirdRulesState, "state with a proposal": formattest.NewSample[State](),
		"upgrade": formattest.NewSample[api.Upgrade]().EncodeTransaction(), "upgrade statement": api.UpgradeStatement(protocol.Hash{1}, 2),
		"log status proof": formattest.NewSample[protocol.LogStatusProof](), "log status statement": formattest.NewSample[protocol.LogStatus]().Statement(protocol.Hash{1}),
	})
	formattest.RequireLeadingVersion(t, new(State))
}
