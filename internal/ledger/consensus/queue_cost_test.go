package consensus

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

type countingApplication struct {
	api.Application
	applyCount *int
}

func (a countingApplication) BeginBlock(parent api.State, height uint64) api.Execution {
	return countingExecution{a.Application.BeginBlock(parent, height), a.applyCount}
}

type countingExecution struct {
	api.Execution
	applyCount *int
}

func (e countingExecution) Apply(transaction []byte) error {
	*e.applyCount++
	return e.Execution.Apply(transaction)
}

func TestWaitingAttestationsAreNotExecutedInEverySlot(t *testing.T) {
	t.Parallel()
	const attestationCount, slotCount = 800, 16
	c, log, applyCount := newContractCluster(t, protocol.FinalityQuorum, 7), protocoltest.NewLog(), 0
	validator := c.members[0]
	validator.application = countingApplication{validator.application, &applyCount}
	c.start(validator)
	c.runSlots(8)
	for number := range attestationCount {
		_, err := c.submitDirectAttestation(validator, log, fmt.Sprint("client", number), 0, log.AppendTick(protocol.Hash{}))
		testutil.RequireNoError(t, err)
	}
	applyCount = 0
	if c.runSlots(slotCount); applyCount >= attestationCount*slotCount {
		t.Errorf("%d executions in %d slots; expected fewer than one per slot for each of %d attestations", applyCount, slotCount, attestationCount)
	}
}
