package admission

import (
	"slices"
	"testing"
	"time"
)

const testTickInterval = 6 * time.Millisecond

func newTestQueue() *ShareQueue[int] {
	return NewShareQueue[int](NewShareController(0, testTickInterval))
}

func TestGreedyFlowGetsItsShareAndDelaysNobody(t *testing.T) {
	const seconds, lightRequest = 10, -1
	for name, test := range map[string]struct {
		demand        Demand
		factor        float64
		expectedCount int
	}{
		"reads, congested":        {Demand{Cost: 1000}, 0.2, 401},
		"small writes":            {Demand{Cost: 800, IsLarge: true}, 1, 501},
		"small writes, congested": {Demand{Cost: 800, IsLarge: true}, 0.2, 101},
		"large values":            {Demand{Cost: 8000, IsLarge: true}, 1, 51},
		"large values, idle":      {Demand{Cost: 8000, IsLarge: true}, 10, 500},
		"largest values":          {Demand{Cost: 128 << 10, IsLarge: true}, minShareFactor, 4},
	} {
		q := newTestQueue()
		q.controller.factor = test.factor
		var submitted []int
		var addedCount, refusedCount int
		for now := time.Duration(0); now < seconds*time.Second; addedCount, now = addedCount+1, now+testTickInterval {
			due, refused := q.Advance(now, true, []int{addedCount, lightRequest}, []Demand{test.demand, {Flow: 2, Cost: 10}})
			if len(due) == 0 || len(due) > 2 || due[len(due)-1] != lightRequest {
				t.Fatalf("%s: requests %v are due at %s; expected the light one and at most one more", name, due, now)
			}
			if len(q.waiting) > 0 && now-q.waiting[0].arrivalTime > MaxShareWait {
				t.Fatalf("%s: a request waits from %s to %s", name, q.waiting[0].arrivalTime, now)
			}
			submitted, refusedCount = append(submitted, due[:len(due)-1]...), refusedCount+len(refused)
		}
		if count := len(submitted); count != test.expectedCount || !slices.IsSorted(submitted) {
			t.Errorf("%s: %d requests in %d s; expected %d, in order", name, count, seconds, test.expectedCount)
		}
		due, _ := q.Advance(seconds*time.Second, false, nil, nil)
		if expected := addedCount - len(submitted) - refusedCount; len(due) != expected || expected == 0 {
			t.Errorf("%s: without light clients, %d requests are due; expected the remaining %d", name, len(due), expected)
		}
		if q.Advance(seconds*time.Second+maxShareDeficit, true, nil, nil); len(q.deficits) > 0 {
			t.Errorf("%s: idle flows remain: %v", name, q.deficits)
		}
	}
}

func TestObsoleteRequestTakesNoShare(t *testing.T) {
	q := newTestQueue()
	q.IsObsolete = func(request int) bool { return request < 2 }
	first, _ := q.Advance(0, true, []int{0, 1, 2}, slices.Repeat([]Demand{{Cost: DefaultShareRate}}, 3))
	second, refused := q.Advance(time.Second, true, nil, nil)
	if !slices.Equal(append(first, second...), []int{0, 2}) || !slices.Equal(refused, []int{1}) {
		t.Errorf("%v and %v are due, and %v refused; expected only the obsolete request that has waited to be refused", first, second, refused)
	}
}

func TestLateStepDoesNotDelayAFlowWithinItsShare(t *testing.T) {
	const count = DefaultShareRate / 10
	q := newTestQueue()
	q.Advance(time.Second, true, nil, nil)
	if due, _ := q.Advance(1100*time.Millisecond, true, make([]int, count), slices.Repeat([]Demand{{Cost: 1}}, count)); len(due) != count {
		t.Errorf("%d of %d requests are due", len(due), count)
	}
}

// The cluster works off its backlog at capacity units a second, and each tick waits for that backlog.
func TestGreedyFlowGetsTheSpareCapacityOfAnyCluster(t *testing.T) {
	const requestCost, phaseDuration = 64, time.Minute
	for _, capacity := range []int{DefaultShareRate / 4, DefaultShareRate, 10 * DefaultShareRate} {
		q, now := newTestQueue(), time.Duration(0)
		for _, distance := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond, 10 * time.Millisecond} {
			var backlog, maxBacklog time.Duration
			totalCost, expectedRate := 0, capacity
			if distance > 10*time.Millisecond { // A flow that never pauses cannot be told from the cause of the greater latency.
				expectedRate = min(capacity, DefaultShareRate)
			}
			for end := now + phaseDuration; now < end; now += testTickInterval {
				q.controller.RecordLatency(now, KindReads, distance+backlog)
				count := 200 - len(q.waiting)
				due, _ := q.Advance(now, true, make([]int, count), slices.Repeat([]Demand{NewReadDemand(1, requestCost)}, count))
				backlog = max(0, backlog-testTickInterval+time.Duration(len(due)*requestCost)*time.Second/time.Duration(capacity))
				if now >= end-phaseDuration/2 {
					totalCost, maxBacklog = totalCost+len(due)*requestCost, max(maxBacklog, backlog)
				}
			}
			if rate := totalCost / int(phaseDuration/2/time.Second); rate < expectedRate*2/3 || maxBacklog > 2*distance+4*testTickInterval {
				t.Errorf("capacity %d at distance %s: the flow gets %d a second and delays others by %s", capacity, distance, rate, maxBacklog)
			}
		}
	}
}
