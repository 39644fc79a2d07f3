package admission

import (
	"math/rand/v2"
	"testing"
	"time"
)

// nodeModel reads its calls in arrival order with one core. Its clients send nothing during a retry time.
type nodeModel struct {
	limiter *Limiter
	// busyUntil is the end of the work so far.
	now, busyUntil time.Duration
	random         *rand.Rand
	clients        []modelClient
	queue          []modelCall
}

type modelClient struct {
	usage      Usage
	pauseUntil time.Duration
	callCount  int
}

type modelCall struct {
	client      *modelClient
	arrivalTime time.Duration
}

const (
	modelCapacity, modelClientCount = 10_000, 2000
	modelPipelineLength             = 8
	modelCallCost                   = time.Second / modelCapacity
	modelRefusalCost                = modelCallCost / 2
)

func newNodeModel() *nodeModel {
	return &nodeModel{limiter: NewLimiter(1, 1), random: rand.New(rand.NewPCG(1, 2)), clients: make([]modelClient, modelClientCount)}
}

func (m *nodeModel) sendCall(usage *Usage, priority Priority) (retryTime time.Duration) {
	m.limiter.Advance(m.now)
	cost := modelCallCost
	if retryTime = m.limiter.Admit(m.now, usage, priority); retryTime > 0 {
		cost = modelRefusalCost
	}
	m.busyUntil = max(m.busyUntil, m.now) + cost
	return retryTime
}

// runLoad calls onMillisecond, which may be nil, and returns the admitted calls a second and the longest queue delay.
func (m *nodeModel) runLoad(rate int, duration time.Duration, onMillisecond func()) (goodput float64, maxDelay time.Duration) {
	for end := m.now + duration; m.now < end; m.now += time.Millisecond {
		for range rate / 1000 {
			if client := &m.clients[m.random.IntN(len(m.clients))]; m.now >= client.pauseUntil && client.callCount < modelPipelineLength {
				client.callCount++
				m.queue = append(m.queue, modelCall{client, m.now})
			}
		}
		if onMillisecond != nil {
			onMillisecond()
		}
		for ; len(m.queue) > 0 && m.busyUntil < m.now+time.Millisecond; m.queue = m.queue[1:] {
			client, delay := m.queue[0].client, m.now-m.queue[0].arrivalTime
			client.callCount--
			m.limiter.RecordDelay(delay)
			maxDelay = max(maxDelay, delay)
			if retryTime := m.sendCall(&client.usage, PriorityNormal); retryTime > 0 {
				client.pauseUntil = m.now + retryTime + time.Duration(m.random.Int64N(int64(retryTime/2)))
			} else {
				goodput += 1 / duration.Seconds()
			}
		}
	}
	return goodput, maxDelay
}

func TestLimiterKeepsGoodputAtFiveTimesTheCapacity(t *testing.T) {
	model := newNodeModel()
	if goodput, _ := model.runLoad(modelCapacity*9/10, 5*time.Second, nil); goodput < modelCapacity*9/10-1 {
		t.Fatalf("goodput below the capacity is %.0f/s", goodput)
	}
	model.runLoad(5*modelCapacity, 6*time.Second, nil)
	goodput, maxDelay := model.runLoad(5*modelCapacity, 20*time.Second, nil)
	if t.Log(goodput, maxDelay); goodput < 0.8*modelCapacity || maxDelay > time.Second {
		t.Errorf("goodput is %.0f/s of %d, with a delay of up to %s", goodput, modelCapacity, maxDelay)
	}
	model.runLoad(modelCapacity/2, 3*time.Second, nil)
	if goodput, maxDelay = model.runLoad(modelCapacity/2, 5*time.Second, nil); goodput < modelCapacity/2-1 || maxDelay > 0 {
		t.Errorf("3 s after the overload, goodput is %.0f/s and the delay %s", goodput, maxDelay)
	}
}

func TestLimiterRefusesInTheOrderOfPriorities(t *testing.T) {
	model := newNodeModel()
	model.runLoad(5*modelCapacity, 3*time.Second, nil)
	var usage Usage
	var refusedCounts [priorityCount]int
	model.runLoad(5*modelCapacity, 10*time.Second, func() {
		for priority, interval := range [priorityCount]time.Duration{PriorityLow: 200, PriorityNormal: 200, PriorityHigh: 200, PriorityUrgent: 20} {
			if model.now/time.Millisecond%interval == 0 && model.sendCall(&usage, Priority(priority)) > 0 {
				refusedCounts[priority]++
			}
		}
	})
	if refusedCounts[PriorityUrgent]+refusedCounts[PriorityHigh] > 0 || refusedCounts[PriorityNormal] == 0 || refusedCounts[PriorityLow] <= refusedCounts[PriorityNormal] {
		t.Errorf("refusals by priority are %v", refusedCounts)
	}
}

func TestLimiterRefusesAFloodAndNotTheOtherClients(t *testing.T) {
	limiter, flooder, others := NewLimiter(1, 1), new(Usage), make([]Usage, 1000)
	floodRefusalCount, otherRefusalCount := 0, 0
	for index := range 10_000 {
		now := time.Duration(index) * time.Millisecond
		limiter.RecordDelay(time.Second)
		limiter.Advance(now)
		for range 20 {
			floodRefusalCount += min(int(limiter.Admit(now, flooder, PriorityNormal)), 1)
		}
		otherRefusalCount += min(int(limiter.Admit(now, &others[index%len(others)], PriorityNormal)), 1)
	}
	if floodRefusalCount < 90_000 || otherRefusalCount > 5 {
		t.Errorf("%d of 200,000 calls of the flood were refused, and %d of 10,000 others", floodRefusalCount, otherRefusalCount)
	}
}

// Other processes, or a pause, cause a delay that no refusal removes.
func TestLimiterAdmitsALightLoadAtAnyDelay(t *testing.T) {
	limiter, usage := NewLimiter(1, 1), new(Usage)
	for now := time.Duration(0); now < time.Minute; now += 2 * sampleInterval / minCallsPerCore {
		limiter.RecordDelay(time.Second)
		if limiter.Advance(now); limiter.Admit(now, usage, PriorityNormal) > 0 {
			t.Fatalf("a call was refused after %s", now)
		}
	}
}
