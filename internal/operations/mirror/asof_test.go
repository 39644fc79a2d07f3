package mirror

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// getLeadingHeader returns a final block whose slot leads the clock, as after a clock step.
func getLeadingHeader(context.Context) (protocol.Header, error) {
	return protocol.Header{Slot: 1 << 40}, nil
}

// markSaved tells m that all of log is saved.
func markSaved(t *testing.T, m *Mirror, log *protocoltest.Log) {
	remote := newRemote(newLogState(log, 0))
	remote.Genesis.StartTime = time.UnixMilli(0)
	expectNoError(t, newFetcher(m, remote).advanceAsOf(t.Context(), func(context.Context) (protocol.Header, error) {
		return protocol.Header{Slot: log.Size()}, nil
	}))
	if m.GetAsOf().IsZero() {
		t.Fatal("a mirror with the saved log has no as_of")
	}
}

func TestMissingPageVoidsAsOf(t *testing.T) {
	for missingIndex := range 4 {
		log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
		m := openMirror(t, options)
		for range 3 {
			appendValues(log, "key", "value")
			expectNoError(t, fetchLog(m, log))
			markSaved(t, m, log)
		}
		isComplete := missingIndex == len(m.pending.chain)
		if expectNoError(t, m.Close()); !isComplete {
			expectNoError(t, os.Remove(m.pending.chain[missingIndex].path))
		}
		if m = openMirror(t, options); m.GetAsOf().IsZero() == isComplete || errors.Is(m.CheckComplete(), ErrIncomplete) == isComplete {
			t.Errorf("without page %d of 3, as_of is %v and the error %v", missingIndex, m.GetAsOf(), m.CheckComplete())
		}
	}
}

func TestAbandonedPageKeepsItsSavedEntries(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
	appendValues(log, "key", "saved")
	saved, fork := log.Fork(), log.Fork()
	appendValues(fork, "key", "forked")
	appendValues(log, "key", "other", "longer")
	m := openMirror(t, options)
	expectNoError(t, fetchLog(m, fork))
	markSaved(t, m, saved)
	expectNoError(t, m.Close())
	if m = openMirror(t, options); !errors.Is(fetchLog(m, log), errAbandoned) {
		t.Fatal("the fork was not abandoned")
	}
	expectNoError(t, m.Close())
	if m = openMirror(t, options); m.GetHead() != saved.Checkpoint().TreeHead || m.GetAsOf().IsZero() {
		t.Errorf("the mirror has %d entries as of %v; expected the %d saved ones", m.GetHead().Size, m.GetAsOf(), saved.Size())
	}
}

func TestAsOfPrecedesTheQueryOfTheLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remote, start := newRemote(newLogState(protocoltest.NewLog(), 0)), time.Now()
		remote.Genesis.StartTime = start.Add(-time.Hour)
		_, mark, err := remote.fetchSavedMark(t.Context(), func(ctx context.Context) (protocol.Header, error) {
			time.Sleep(20 * time.Second) // The process is paused while the answer is on its way.
			return getLeadingHeader(ctx)
		})
		if err != nil || !mark.asOf.Before(start) {
			t.Errorf("as_of is %v, error %v; expected a time before %v", mark.asOf, err, start)
		}
	})
}

func TestUnloadedSuccessorLeavesThePredecessorAsItIs(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
	appendValues(log, "key", "value")
	m, remote, successor := openMirror(t, options), newRemote(newLogState(log, 0)), log.LogDescriptor
	successor.Generation, successor.InitialStateRoot = 1, protocol.Hash{1}
	final := remote.GetFinalState()
	final.Logs = append(final.Logs, contract.LogState{ID: successor.ComputeID()})
	expectNoError(t, errors.Join(fetchLog(m, log), newFetcher(m, remote).advanceAsOf(t.Context(), getLeadingHeader)))
	if !m.GetAsOf().IsZero() {
		t.Errorf("as_of is %v, although the successor may have saved writes", m.GetAsOf())
	}
	unloaded, err := Open(options, successor)
	expectNoError(t, err)
	expectNoError(t, unloaded.Close())
	if descriptor, err := ReadDescriptor(options.Path); err != nil || descriptor != log.LogDescriptor {
		t.Errorf("an export would open generation %d, error %v; expected the one that has records", descriptor.Generation, err)
	}
}

func TestMirrorThatNeverCaughtUpIsIncomplete(t *testing.T) {
	log, options := protocoltest.NewLog(), Options{Path: t.TempDir()}
	appendValues(log, "key", "revoked")
	prefix := log.Fork()
	appendValues(log, "key", "current")
	// runMirror returns the result of CheckComplete after a run in which all of log is saved.
	runMirror := func(run func(*Mirror)) error {
		m, err := newRemote(newLogState(log, 0)).OpenMirror(t.Context(), options, log.LogDescriptor)
		expectNoError(t, err)
		run(m)
		expectNoError(t, m.Close())
		m = openMirror(t, options)
		return errors.Join(m.CheckComplete(), m.Close())
	}
	if err := runMirror(func(m *Mirror) { expectNoError(t, fetchLog(m, prefix)) }); !errors.Is(err, ErrIncomplete) {
		t.Errorf("the error for a prefix of the saved log is %v; expected ErrIncomplete", err)
	}
	expectNoError(t, runMirror(func(m *Mirror) { expectNoError(t, fetchLog(m, log)) }))
	expectNoError(t, runMirror(func(m *Mirror) { markSaved(t, m, log) }))
	appendValues(log, "key", "after as_of")
	expectNoError(t, runMirror(func(*Mirror) {}))
}
