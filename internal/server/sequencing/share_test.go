package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestGreedyFlowGetsItsShareAndDelaysNobody(t *testing.T) {
	const seconds, lightRequest = 10, -1
	for name, test := range map[string]struct {
		demand                    Demand
		congestion, expectedCount int
	}{
		"reads, congested":        {Demand{Cost: 1000}, 4, 401},
		"small writes":            {Demand{Cost: GetWriteCost(100, 30<<10), IsLarge: true}, 0, 501},
		"small writes, congested": {Demand{Cost: GetWriteCost(100, 30<<10), IsLarge: true}, 4, 101},
		"large values":            {Demand{Cost: GetWriteCost(1, 1000<<10), IsLarge: true}, 0, 51},
		"largest values":          {Demand{Cost: GetWriteCost(1, 16<<20), IsLarge: true}, maxCongestion, 4},
	} {
		q, status := NewShareQueue[int](0), &Status{HasLightClients: true, Congestion: test.congestion}
		var submitted []int
		var addedCount, refusedCount int
		for now := time.Duration(0); now < seconds*time.Second; addedCount, now = addedCount+1, now+testTickInterval {
			due, refused := q.Advance(now, status, []int{addedCount, lightRequest}, []Demand{test.demand, {Flow: 2, Cost: 10}})
			if len(due) == 0 || len(due) > 2 || due[len(due)-1] != lightRequest {
				t.Fatalf("%s: requests %v are due at %s; expected the light one and at most one more", name, due, now)
			}
			if len(q.waiting) > 0 && now-q.waiting[0].arrivalTime > maxShareWait {
				t.Fatalf("%s: a request waits from %s to %s", name, q.waiting[0].arrivalTime, now)
			}
			submitted, refusedCount = append(submitted, due[:len(due)-1]...), refusedCount+len(refused)
		}
		if count := len(submitted); count != test.expectedCount || !slices.IsSorted(submitted) {
			t.Errorf("%s: %d requests in %d s; expected %d, in order", name, count, seconds, test.expectedCount)
		}
		due, _ := q.Advance(seconds*time.Second, new(Status), nil, nil)
		if expected := addedCount - len(submitted) - refusedCount; len(due) != expected || expected == 0 {
			t.Errorf("%s: without light clients, %d requests are due; expected the remaining %d", name, len(due), expected)
		}
		if q.Advance((seconds+1)*time.Second, status, nil, nil); len(q.nextTimes) > 0 {
			t.Errorf("%s: idle flows remain: %v", name, q.nextTimes)
		}
	}
}

func TestLateStepDoesNotDelayAFlowWithinItsShare(t *testing.T) {
	const count = DefaultShareRate / 10
	q, status := NewShareQueue[int](0), &Status{HasLightClients: true}
	q.Advance(time.Second, status, nil, nil)
	if due, _ := q.Advance(1100*time.Millisecond, status, make([]int, count), slices.Repeat([]Demand{{Cost: 1}}, count)); len(due) != count {
		t.Errorf("%d of %d requests are due", len(due), count)
	}
}

func TestCongestionFollowsDelayAndNotDistance(t *testing.T) {
	c := newTestCore(t, 2, 0)
	for _, phase := range []struct {
		latency, duration time.Duration
		expected          int
	}{
		{50 * time.Millisecond, time.Second, 0},
		{200 * time.Millisecond, time.Second, maxCongestion},
		{50 * time.Millisecond, 2 * time.Second, 0},
		{200 * time.Millisecond, 3 * latencyWindow, 0},
	} {
		for end := c.now + phase.duration; c.now < end; c.Tick(c.now) {
			content := new(Submission)
			c.Submit(c.now, "read", content)
			c.now += phase.latency
			c.receiveRoot(2, c.apply(content, nil))
		}
		if actual := c.GetStatus().Congestion; actual != phase.expected {
			t.Fatalf("congestion is %d after %s at a latency of %s; expected %d", actual, phase.duration, phase.latency, phase.expected)
		}
	}
}

func TestOnlyLightConnectionsEnableSharesOnEveryReplica(t *testing.T) {
	c, peer := newTestCore(t, 2, 0), newTestCore(t, 2, 0)
	heavy := []Demand{{Connection: 2, Flow: 9, Cost: GetWriteCost(1, 1<<20)}}
	NewShareQueue[int](0).Advance(0, new(Status), []int{0}, heavy)
	c.ClassifyClients(0, heavy)
	if c.ClassifyClients(time.Second, []Demand{{Connection: 2, Flow: 2, Cost: 1}, {Connection: 4, Flow: 4, Cost: 64}}); c.GetStatus().HasLightClients {
		t.Fatal("the reads of a heavy publisher count as a light client")
	}
	for range 3 {
		c.ClassifyClients(time.Second, []Demand{{Connection: 3, Flow: 3, Cost: 1}})
	}
	messages := c.takeEffects().Messages
	if len(messages) != 2 {
		t.Fatalf("%d messages; expected one for each of 2 peers", len(messages))
	}
	peer.Receive(time.Second, protocol.PublicKey{3}, messages[0].Route, messages[0].Data)
	for _, core := range []*testCore{c, peer} {
		if core.Tick(time.Second + lightReportInterval); !core.GetStatus().HasLightClients {
			t.Error("a replica does not know of the light client")
		}
		if core.Tick(heavyDuration); core.GetStatus().HasLightClients || len(core.clients.heavyExpiries) > 0 {
			t.Errorf("an idle replica retains %+v", core.clients)
		}
	}
}

func TestSmallSubmissionsPassPacedLargeOnes(t *testing.T) {
	const seconds, largeBytes, minRate = 6, 500 << 10, 5000
	var w proposalWindow
	pacer, pacedCount := newPacer(Config{MinWriteRate: minRate}), 0
	pacer.addBatch(2*baseUnreplayedEntries, 0)
	for now := time.Duration(0); now < seconds*time.Second; now += 50 * time.Millisecond {
		small := encodeTestSubmission(uint64(now), 1)
		admitted, _ := w.admit(now, 0, [][]byte{encodeTestSubmission(uint64(now), largeBytes), small}, &pacer)
		if w.release(0); len(admitted) == 0 || !slices.Equal(admitted[0], small) {
			t.Fatalf("the small submission waits at %s", now)
		}
		pacedCount += 1 + (len(admitted)-1)*largeBytes/pacedWriteBytes
	}
	if rate := pacedCount / seconds; rate < minRate-100 || rate > minRate+100 {
		t.Errorf("%d writes or KiB a second are proposed; expected %d", rate, minRate)
	}
}
