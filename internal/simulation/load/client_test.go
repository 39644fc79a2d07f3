package load

import (
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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
