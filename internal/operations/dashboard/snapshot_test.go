package dashboard

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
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
