package load

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
)

func TestDispatchersDivideTheReadsAndSessions(t *testing.T) {
	type readerState struct {
		sessionReferences, openCount int32
		abandonsSession              bool
	}
	// The pools are closed and the load is in the past, so each read is counted and shed at once.
	dispatchReads := func(dispatcherCount int) (offeredCount uint64, states []readerState) {
		recorder, err := history.NewRecorder("")
		if err != nil {
			t.Fatal(err)
		}
		s, closed := newSchedule(t, Shard{Count: 1}), newWorkerPool(0, 0)
		s.Readers.AbandonFraction = 0.5
		g := &Generator{scenario: s.Scenario, recorder: recorder}
		for index := range s.Readers.Count {
			g.readers = append(g.readers, &Client{ID: history.ClientID(index)})
		}
		sender := &traffic{Generator: g, schedule: s, start: -s.Duration, sessionEnds: closed, reads: slices.Repeat([]*workerPool{closed}, dispatcherCount)}
		states = make([]readerState, len(g.readers))
		for index := range dispatcherCount {
			for _, reader := range sender.sendReads(t.Context(), index) {
				states[reader.ID].openCount++
			}
		}
		for index, reader := range g.readers {
			states[index].sessionReferences, states[index].abandonsSession = reader.sessionReferences.Load(), reader.abandonsSession.Load()
		}
		return g.counters.offered.Load(), states
	}
	expectedCount, expected := dispatchReads(1)
	if count, states := dispatchReads(3); count != expectedCount || count == 0 || !slices.Equal(states, expected) {
		t.Errorf("3 dispatchers offered %d reads, with equal sessions %t; expected the %d reads and the sessions of one", count, slices.Equal(states, expected), expectedCount)
	}
}
