package diagnosis

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// newObservation returns healthy nodes, with epoch 0 undecided at tipHeight. Its window ends at height 76.
func newObservation(tipHeight uint64, voterCount int) *Observation {
	genesis := ledgertest.NewGenesis(7, protocol.FinalityQuorum)
	log := &contract.LogState{Configurations: []protocol.LogConfiguration{genesis.Log}}
	o := &Observation{Genesis: genesis, Audit: &Audit{tipHeight, tipHeight - 12, log, log}, AggregatorGroups: make([][]Report[aggregator.Status], 1)}
	for _, endpoint := range genesis.Validators {
		o.Validators = append(o.Validators, Report[ValidatorStatus]{endpoint, new(ValidatorStatus)})
	}
	for _, endpoint := range genesis.Log.AggregatorGroups[0] {
		o.AggregatorGroups[0] = append(o.AggregatorGroups[0], Report[aggregator.Status]{endpoint, &aggregator.Status{TipHeight: tipHeight}})
	}
	voters := make([]protocol.PublicKey, voterCount)
	for index := range voters {
		voters[index] = protocol.PublicKey{byte(index + 1)}
		o.Servers = append(o.Servers, Report[server.Status]{Status: &server.Status{PublicKey: voters[index], Voters: voters}})
	}
	return o
}

func stopNodes[Status any](reports []Report[Status]) {
	for index := range reports {
		reports[index].Status = nil
	}
}

func editValidators(validatorCount int, edit func(*ValidatorStatus)) func(*Observation) {
	return func(o *Observation) {
		for _, report := range o.Validators[:validatorCount] {
			edit(report.Status)
		}
	}
}

func TestDiagnosisNamesTheCause(t *testing.T) {
	const onTime, late = 40, 196
	refuseWrites := func(status *ValidatorStatus) { status.RefusesWrites = true }
	resetClock := func(status *ValidatorStatus) {
		status.Slot, status.Tip.Slot, status.RulesVersion = 40, 40, clockSlotRulesVersion
	}
	for name, test := range map[string]struct {
		tipHeight             uint64
		change                func(*Observation)
		headline, nextVerdict string
	}{
		"healthy":            {onTime, func(*Observation) {}, "", "still taking attestations"},
		"outage":             {late, editValidators(7, refuseWrites), "The ledger takes no writes: no verdict for 60 s", "the validators"},
		"start of an outage": {onTime, editValidators(7, refuseWrites), "The ledger takes no writes", "the validators"},
		"two lying validators": {
			onTime, editValidators(2, func(status *ValidatorStatus) { status.RefusesWrites, status.Slot = true, 1000 }), "", "still taking attestations",
		},
		"dropped writes": {
			late, editValidators(7, func(status *ValidatorStatus) { status.WriteAgeSlots = 130 }), "The ledger takes no writes: no verdict for 60 s", "the validators",
		},
		"no quorum of validators": {onTime, func(o *Observation) {
			stopNodes(o.Validators[:3])
			o.Audit.TipHeight += 2
		}, "The ledger has stalled", "the validators"},
		"validators that only the observer cannot reach": {onTime, func(o *Observation) { stopNodes(o.Validators[:3]) }, "A validator is down", "still taking attestations"},
		"three clocks before the start":                  {onTime, editValidators(3, resetClock), "The ledger has stalled", "the validators"},
		"two clocks before the start":                    {onTime, editValidators(2, resetClock), "The ledger is ahead of a validator's clock", "still taking attestations"},
		"no blocks":                                      {onTime, editValidators(7, func(status *ValidatorStatus) { status.Slot = 156 }), "The ledger has stalled: no verdict for 60 s", "the validators"},
		"two aggregators down": {
			late, func(o *Observation) { stopNodes(o.AggregatorGroups[0][:2]) }, "Too few aggregators run: no verdict for 60 s", "60 s for bundles",
		},
		"one aggregator down": {onTime, func(o *Observation) { stopNodes(o.AggregatorGroups[0][:1]) }, "An aggregator is down", "still taking attestations"},
		"low disk":            {onTime, func(o *Observation) { o.AggregatorGroups[0][0].Status.IsDiskLow = true }, "An aggregator is low on disk space", "still taking attestations"},
		"full disk":           {onTime, func(o *Observation) { o.AggregatorGroups[0][0].Status.IsDiskFull = true }, "An aggregator is down", "still taking attestations"},
		"all servers down": {onTime, func(o *Observation) {
			stopNodes(o.Servers)
			o.Audit.Tip.Commitments = []contract.AcceptedCommitment{{Height: 10}}
		}, "No server serves requests: no commitment for 15 s", "epoch 0"},
		"servers of a new log down": {onTime, func(o *Observation) { stopNodes(o.Servers) }, "No server serves requests: no commitment yet", "epoch 0"},
		"no validator ever":         {onTime, func(o *Observation) { o.Audit = nil; stopNodes(o.Validators) }, "The validators are unreachable", "the validators"},
		"validators down after a conviction": {
			onTime, func(o *Observation) { o.Audit.Final.ConvictionCount = 1; stopNodes(o.Validators) }, "The server is convicted", "unreachable",
		},
	} {
		observation := newObservation(test.tipHeight, 3)
		test.change(observation)
		if d := Diagnose(observation); d.Headline != test.headline || !strings.Contains(d.NextVerdict, test.nextVerdict) {
			t.Errorf("%s: the diagnosis is %+v; expected headline %q and %q in the next verdict", name, d, test.headline, test.nextVerdict)
		}
	}
}

func TestRestartIsSafeOnlyWithASpareVoter(t *testing.T) {
	for _, test := range []struct {
		voterCount, downCount, copyingCount int
		expected                            bool
	}{{3, 0, 0, true}, {3, 1, 0, false}, {3, 0, 1, false}, {5, 1, 0, true}, {5, 1, 1, false}, {3, 3, 0, false}} {
		o := newObservation(40, test.voterCount)
		stopNodes(o.Servers[:test.downCount])
		for _, report := range o.Servers[test.downCount:][:test.copyingCount] {
			report.Status.MissingEntries = 1
		}
		o.Servers = append(o.Servers, Report[server.Status]{Status: &server.Status{Role: server.RoleReadReplica}})
		if d := Diagnose(o); d.IsRestartSafe != test.expected {
			t.Errorf("%+v: %s", test, d.Restart)
		}
	}
}

func TestEveryKindHasARunbookSection(t *testing.T) {
	content, err := os.ReadFile("../../../docs/runbook.md")
	testutil.RequireNoError(t, err)
	for _, kind := range Kinds {
		if !slices.Contains(strings.Split(string(content), "\n"), "### "+kind.Runbook) {
			t.Errorf("docs/runbook.md lacks section %q for %s", kind.Runbook, kind.Code)
		}
	}
}

func TestAggregatorThatAwaitsEveryPeerIsNamed(t *testing.T) {
	o := newObservation(40, 3)
	o.AggregatorGroups[0][0].Status.AwaitsEveryPeer = true
	if problems := Diagnose(o).Problems; len(problems) != 1 || !strings.Contains(problems[0].Detail, "answer no fallback reads") {
		t.Errorf("the problems are %v; expected one about fallback reads", problems)
	}
}
