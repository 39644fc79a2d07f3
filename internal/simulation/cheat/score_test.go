package cheat

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

func newFinalView(outcome protocol.Outcome, evidence ...*protocol.Evidence) ledgerView {
	view := ledgerView{
		audit:    new(contract.LogState),
		verdicts: []protocol.Verdict{{Outcome: outcome}, {Epoch: 1, Outcome: outcome}}, verdictTimes: make([]time.Time, 2),
	}
	for number, element := range evidence {
		view.convictions = append(view.convictions, finalConviction{Conviction: &protocol.Conviction{Number: uint64(number), Evidence: *element}})
	}
	return view
}

func TestScoreAcceptsOnlyTheCheatsOwnOutcome(t *testing.T) {
	log := protocoltest.NewLog()
	log.AppendWrite(log.NewWrite("owner", "key", []byte("value")))
	served, othersView := log.Fork().Observe("key", protocol.Hash{1}), log.Fork().AppendTick(protocol.Hash{2})
	log.AppendWrite(log.NewWrite("owner", "key", nil))
	current := log.Observe("key", protocol.Hash{3})
	unnamed, others, named := log.ProveEquivocation(served.Checkpoint), log.ProveEquivocation(othersView), log.ProveEquivocation(served.Checkpoint)
	named.Equivocation.Served, named.Equivocation.Current = served, current

	for _, test := range []struct {
		name          string
		kind          scenario.CheatKind
		view          ledgerView
		expectedError string
	}{
		{"named conviction", scenario.CheatStaleRead, newFinalView(protocol.Convicted, others, unnamed, named), ""},
		{"conviction of another cheat", scenario.CheatStaleRead, newFinalView(protocol.Convicted, others), "no final conviction"},
		{"conviction without the key", scenario.CheatStaleRead, newFinalView(protocol.Convicted, unnamed), "no conviction names"},
		{"conviction after a consistent epoch", scenario.CheatStaleRead, newFinalView(protocol.Consistent, named), "epoch 0 is consistent"},
		{"withholding noticed", scenario.CheatWithholdLog, newFinalView(protocol.Unverified), ""},
		{"withholding missed", scenario.CheatWithholdLog, newFinalView(protocol.Consistent), "epoch 0 is consistent"},
		{"false evidence ignored", scenario.CheatFalseEvidence, newFinalView(protocol.Consistent), ""},
		{"false evidence accepted", scenario.CheatFalseEvidence, newFinalView(protocol.Convicted, others), "epoch 0 is convicted"},
	} {
		t.Run(test.name, func(t *testing.T) {
			injector := &Injector{monitor: &monitor{}, options: Options{Generator: new(load.Generator), OnResult: func(report.Cheat) {}}}
			injector.monitor.view.Store(test.view)
			scored := injector.addTrials([]scenario.Cheat{{Kind: test.kind}})[0]
			scored.namedKeys = []string{"key"}
			scored.recordCheckpoint(served.Checkpoint)
			err := scored.scoreOutcome(t.Context())
			if (err == nil) != (test.expectedError == "") || (err != nil && !strings.Contains(err.Error(), test.expectedError)) {
				t.Fatalf("the error is %v; expected %q", err, test.expectedError)
			}
			hasOthers := len(test.view.convictions) > 0 && test.view.convictions[0].Evidence == *others
			if err := injector.findUnexplainedConviction(test.view); (err != nil) != hasOthers {
				t.Fatalf("findUnexplainedConviction returned %v; a conviction on another checkpoint is present: %t", err, hasOthers)
			}
		})
	}
}
