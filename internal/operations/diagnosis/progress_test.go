package diagnosis

import (
	"strings"
	"testing"
)

func TestLaggingValidatorIsDown(t *testing.T) {
	o := newObservation(40, 3)
	editValidators(6, func(status *ValidatorStatus) { status.Final.Height = 500 })(o)
	o.Validators[0].Status.Final.Height = 1 << 40
	if d := Diagnose(o); len(d.Problems) != 1 || !d.HasProblem(validatorDown) || !strings.HasSuffix(d.Problems[0].Detail, ": "+o.Validators[6].URL) {
		t.Errorf("problems are %+v; expected only that validator 6 is down", d.Problems)
	}
}

func TestNodesOfTheGenesisFileAreNotBlamedWithoutTheLedger(t *testing.T) {
	o := newObservation(40, 3)
	o.Audit = nil
	stopNodes(o.Validators)
	stopNodes(o.Servers[:1])
	stopNodes(o.AggregatorGroups[0][:2])
	if d := Diagnose(o); len(d.Problems) != 1 || d.IsLedgerReachable() || d.IsRestartSafe || !strings.HasPrefix(d.Restart, "unknown") {
		t.Errorf("the diagnosis is %+v; expected only unreachable validators", d)
	}
}
