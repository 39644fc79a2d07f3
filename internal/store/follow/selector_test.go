package follow

import (
	"testing"
)

const modelPageEntries = 8192

// modelSource answers after delayMillis with at most entryCount entries. It fails if that is 0.
type modelSource struct{ delayMillis, entryCount uint64 }

// runModel follows a log that has backlog entries and grows by 4 per millisecond, in virtual time. The first source
// is the server. It returns the largest lag in entries after settleMillis, and the number of requests to each source.
func runModel(sources []modelSource, backlog, settleMillis uint64, demand Demand) (maxLag uint64, requestCounts []int) {
	type request struct{ start, dueMillis uint64 }
	selector, requests, size := NewSelector[int](0, EntryTiming), make([]*request, len(sources)), uint64(0)
	requestCounts = make([]int, len(sources))
	for now := range settleMillis + 10_000 {
		logSize := backlog + 4*now
		for index, pending := range requests {
			if pending == nil || now < pending.dueMillis {
				continue
			}
			entryCount := min(sources[index].entryCount, logSize-pending.start)
			result := Result{ByteCount: 200 * entryCount, DurationMillis: sources[index].delayMillis}
			if sources[index].entryCount == 0 {
				result.Outcome = OutcomeFailed
			} else if entryCount >= fullPageEntries && pending.start+entryCount < logSize {
				result.Outcome = OutcomeFull
			}
			selector.Record(now, index, result)
			requests[index], size = nil, max(size, pending.start+entryCount)
		}
		for _, index := range selector.Select(now, demand, []int{0}, []int{1, 2}) {
			requests[index] = &request{size, now + sources[index].delayMillis}
			requestCounts[index]++
		}
		if now >= settleMillis {
			maxLag = max(maxLag, logSize-size)
		}
	}
	return maxLag, requestCounts
}

func TestFaultySourceCannotKeepFollowerBehind(t *testing.T) {
	const oneSecondOfEntries = 4000
	honest := modelSource{40, modelPageEntries}
	for name, faulty := range map[string]modelSource{
		"one entry at once": {1, 1}, "one entry before the hedge": {99, 1}, "smallest full page, slowly": {490, fullPageEntries},
		"slightly too little": {1, 190}, "no answer": {20_000, 0}, "refusal": {1, 0},
	} {
		for _, backlog := range []uint64{0, 200_000} {
			for _, demand := range []Demand{DemandPoll, DemandMissing, DemandAwaited} {
				if lag, _ := runModel([]modelSource{{150, modelPageEntries}, faulty, faulty}, backlog, 8000, demand); lag > oneSecondOfEntries {
					t.Errorf("peers with %s, backlog %d, demand %d: lag is %d entries", name, backlog, demand, lag)
				}
			}
			if lag, _ := runModel([]modelSource{faulty, faulty, honest}, backlog, 8000, DemandMissing); lag > 2*oneSecondOfEntries {
				t.Errorf("server with %s, backlog %d: lag is %d entries", name, backlog, lag)
			}
		}
	}
}

func TestHealthyServerIsPolledAlone(t *testing.T) {
	honest := modelSource{30, modelPageEntries}
	if _, counts := runModel([]modelSource{honest, honest, honest}, 0, 0, DemandPoll); counts[0] != 200 || counts[1]+counts[2] > 0 {
		t.Fatalf("request counts in 10 s are %v; expected 200 to the server and none to its peers", counts)
	}
}

func TestPeerAloneCannotClaimThatEntriesArePruned(t *testing.T) {
	selector := NewSelector[int](0, EntryTiming)
	for round, serverOutcome := range []Outcome{OutcomeDrained, OutcomeFailed} {
		now := uint64(round) * 10_000
		selector.Select(now, DemandMissing, []int{0}, []int{1})
		selector.Record(now, 0, Result{Outcome: serverOutcome})
		selector.Record(now, 1, Result{Outcome: OutcomePruned})
		if isPruned := selector.IsPruned(now + 1000); isPruned != (serverOutcome == OutcomeFailed) {
			t.Errorf("IsPruned is %t after server outcome %d", isPruned, serverOutcome)
		}
	}
}

func TestAwaitedEntriesComeFromAServerAtOnce(t *testing.T) {
	const entriesOf30Millis = 120
	lag, requestCounts := runModel([]modelSource{{5, modelPageEntries}, {1, 190}, {1, 190}}, 0, 8000, DemandAwaited)
	if lag > entriesOf30Millis || requestCounts[0] > 18_000/15 {
		t.Errorf("lag is %d entries after %d requests to the server; expected at most %d, and one request per 15 ms", lag, requestCounts[0], entriesOf30Millis)
	}
}
