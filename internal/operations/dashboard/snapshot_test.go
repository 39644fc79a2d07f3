package dashboard

import (
	"context"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestSnapshotDescribesTheLogOfItsDiagnosis(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	genesis.Validators = nil
	newAudit := func(logID protocol.Hash) *diagnosis.Audit {
		log := &contract.LogState{ID: logID, Configurations: []protocol.LogConfiguration{genesis.Log}}
		return &diagnosis.Audit{Tip: log, Final: log}
	}
	previous, successor := newAudit(protocol.Hash{1}), newAudit(protocol.Hash{2})
	d := &dashboard{genesis: genesis, records: newRecordStore(genesis, nil)}
	d.state = state{audit: successor, observation: &diagnosis.Observation{Audit: previous}, diagnosis: new(diagnosis.Diagnosis)}
	result, err := d.buildSnapshot(t.Context())
	testutil.RequireNoError(t, err)
	if result.Log != previous.Final.ID {
		t.Errorf("the snapshot has log %s with the diagnosis of log %s", result.Log, previous.Final.ID)
	}
}

func TestLoadIsUnknownWithoutAnyServer(t *testing.T) {
	if sample := computeSample(nil, make([]diagnosis.Report[server.Status], 3), 1); !sample.IsUnknown {
		t.Errorf("sample is %+v; expected that it is unknown", sample)
	}
}

func TestLedgerRateIsUnknownWhileTheValidatorsAreUnreachable(t *testing.T) {
	before, after := &state{diagnosis: new(diagnosis.Diagnosis), ledgerWrites: 4}, &state{diagnosis: new(diagnosis.Diagnosis), ledgerWrites: 10}
	unreachable := &state{diagnosis: diagnosis.Diagnose(&diagnosis.Observation{Genesis: protocoltest.NewGenesis(1)}), ledgerWrites: 4}
	if rate := computeLedgerRate(before, after, 2); rate == nil || *rate != 3 {
		t.Errorf("rate is %v; expected 3", rate)
	}
	if computeLedgerRate(before, unreachable, 1) != nil || computeLedgerRate(unreachable, after, 1) != nil {
		t.Error("an interval with unreachable validators has a rate")
	}
}

func TestLogIndexTakesEntriesInAnyOrder(t *testing.T) {
	index, first, second := &newRecordStore(protocoltest.NewGenesis(1), nil).logs, protocol.Hash{1}, protocol.Hash{2}
	for recordIndex, record := range map[uint64]protocol.Record{
		0: {Log: first, Verdict: &protocol.Verdict{Epoch: 3}}, 1: {Log: first, Verdict: &protocol.Verdict{Epoch: 4}},
		2: {Log: second, Verdict: &protocol.Verdict{Epoch: 4}}, 3: {Log: first, Conviction: &protocol.Conviction{}},
	} {
		index.addEntry(&verdicts.Entry{Index: recordIndex, Record: record})
	}
	expected := []logSummary{{first, "-01000000", 3, 5, 1, 0}, {second, "-02000000", 4, 5, 0, 2}}
	if logs, isComplete := index.listLogs(); isComplete || !slices.Equal(logs, expected) {
		t.Fatalf("logs are %+v, complete: %t; expected %+v, incomplete", logs, isComplete, expected)
	}
}

func TestLogIndexIsCompleteAfterTheEarlierEntries(t *testing.T) {
	index := &newRecordStore(protocoltest.NewGenesis(1), nil).logs
	err := index.loadEarlierEntries(t.Context(), func(_ context.Context, next uint64, handle func(*verdicts.Entry) error) (err error) {
		for ; err == nil && next < 100; next++ {
			err = handle(&verdicts.Entry{Index: next, Record: protocol.Record{Verdict: &protocol.Verdict{Epoch: next}}})
		}
		return err
	}, 7)
	if logs, isComplete := index.listLogs(); err != nil || !isComplete || len(logs) != 1 || logs[0].FirstEpoch != 0 || logs[0].EndEpoch != 8 {
		t.Fatalf("logs are %+v, complete: %t, error %v; expected epochs 0 to 7", logs, isComplete, err)
	}
}
