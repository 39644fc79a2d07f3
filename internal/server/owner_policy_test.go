package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyTheReplacedKeyWaitsForAPendingPolicy(t *testing.T) {
	t.Parallel()
	log, ledgerID := protocoltest.NewLog(), protocoltest.NewGenesis(1).ID()
	policy := protocoltest.NewPolicy(ledgerID, log.Log, 1)
	replaced := &protocol.Write{Signer: protocoltest.NewKey("owner").Public()}
	testutil.RequireNoError(t, checkPendingPolicy(log.Log, policy, replaced)) // Entry format 1 stores no policy.

	active := log.Activate(log.NewActivation(ledgerID))
	requireCode(t, checkPendingPolicy(active, policy, replaced), protocol.CodeUnavailable)
	testutil.RequireNoError(t, checkPendingPolicy(active, nil, replaced))
	testutil.RequireNoError(t, checkPendingPolicy(active, policy, &protocol.Write{Signer: policy.OnlineKey}))
	testutil.RequireNoError(t, checkPendingPolicy(active, policy, &protocol.Write{Signer: replaced.Signer, RegistrationVersion: 1}))
}
