package mirror

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
)

func newRemote(log *contract.LogState) *Remote {
	remote := &Remote{Genesis: protocoltest.NewGenesis(1)}
	remote.view.Store(&LedgerView{Final: &contract.State{Logs: []contract.LogState{*log}}})
	return remote
}

func TestRecreatedClusterIsRefused(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
	recreated := log.Fork()
	appendValues(log, "key", "kept")
	appendValues(recreated, "key", "unrelated")
	m := openMirror(t, options) // without a ledger file, as in format version 1
	expectNoError(t, errors.Join(fetchLog(m, log), m.applyAudited(t.Context(), new(Remote), newLogState(log, log.Size())), m.Close()))

	newServerKey, emptyLog := newLogState(recreated, 0), newLogState(recreated, 0)
	newServerKey.Configurations[0].Descriptor.ServerKey = protocoltest.NewKey("other").Public()
	newServerKey.ID, emptyLog.Progress.Saved.Size = newServerKey.Configurations[0].Descriptor.ComputeID(), 0
	for _, hasLedgerFile := range []bool{false, true} {
		for name, state := range map[string]*contract.LogState{"new server key": newServerKey, "same keys": newLogState(recreated, 0), "empty log": emptyLog} {
			remote := newRemote(state)
			remote.Genesis.StartTime = remote.Genesis.StartTime.Add(time.Hour)
			if _, err := remote.OpenMirror(t.Context(), options, state.Descriptor()); !errors.Is(err, ErrOtherLedger) {
				t.Fatalf("%s, ledger file %t: error is %v; expected ErrOtherLedger", name, hasLedgerFile, err)
			}
		}
		if descriptor, err := ReadDescriptor(options.Path); err != nil || descriptor != log.LogDescriptor {
			t.Fatalf("the mirror follows %+v, error %v; expected its original log", descriptor, err)
		}
		m, err := newRemote(newLogState(log, 0)).OpenMirror(t.Context(), options, log.LogDescriptor)
		if expectNoError(t, err); m.Store.Size() != log.Size() {
			t.Fatalf("the mirror has %d entries; expected %d", m.Store.Size(), log.Size())
		}
		expectNoError(t, m.Close())
	}
}
