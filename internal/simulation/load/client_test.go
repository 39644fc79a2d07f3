package load

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLateAttestationOfFailedCallsEndsItsSession(t *testing.T) {
	for _, isScheduled := range []bool{false, true} {
		recorder, err := history.NewRecorder("")
		testutil.RequireNoError(t, err)
		c := &Client{ID: 1, generator: &Generator{scenario: new(scenario.Scenario), recorder: recorder}}
		c.recordAttestation(client.AttestationResult{Covered: true, Scheduled: isScheduled, FirstOperation: 1, OperationCount: 2}, false)
		recorded, err := recorder.Close()
		testutil.RequireNoError(t, err)
		if actual := recorded.Attestations[0].EndsSession; actual == isScheduled {
			t.Errorf("EndsSession is %t with Scheduled %t", actual, isScheduled)
		}
	}
}

func TestRedeliveryByALaterSessionIsNoSecondAttestation(t *testing.T) {
	for name, test := range map[string]struct {
		hashes        []protocol.Hash
		expectedCount int
	}{
		"one redelivery":      {[]protocol.Hash{{1}, {1}}, 1},
		"two redeliveries":    {[]protocol.Hash{{1}, {1}, {1}}, 2},
		"another attestation": {[]protocol.Hash{{1}, {2}}, 2},
	} {
		recorder, err := history.NewRecorder("")
		testutil.RequireNoError(t, err)
		c := &Client{ID: 1, generator: &Generator{scenario: new(scenario.Scenario), recorder: recorder}}
		c.device = &device{options: client.Options{Store: client.NewMemoryStore()}}
		for index, hash := range test.hashes {
			c.recordAttestation(client.AttestationResult{Hash: hash, Covered: true, FirstOperation: 1, OperationCount: 2}, index > 0)
		}
		recorded, err := recorder.Close()
		testutil.RequireNoError(t, err)
		if actual := len(recorded.Attestations); actual != test.expectedCount {
			t.Errorf("%s: the history has %d attestations; expected %d", name, actual, test.expectedCount)
		}
	}
}
