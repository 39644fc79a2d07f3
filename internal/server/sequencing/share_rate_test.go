package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// checkWriteRate offers writes at 40% of the configured rate, beside light clients. The publisher of one key has one request in flight,
// which takes its backlog. Every eighth tick is late, whatever the flow sends.
func checkWriteRate(initialBacklog int) error {
	const duration, maxRequestWrites, writeBytes, latency, lateInterval = 30 * time.Second, 128, 300, 5 * time.Millisecond, 8
	offeredRate := admission.DefaultShareRate / GetWriteCost(1, writeBytes) * 2 / 5
	controller := admission.NewShareController(0, testTickInterval)
	queue, sentCount, submittedCount := admission.NewShareQueue[int](controller), 0, 0
	for tick := range int(duration / testTickInterval) {
		now, tickLatency := time.Duration(tick)*testTickInterval, latency
		if tick%lateInterval == lateInterval-1 {
			tickLatency = 8 * latency
		}
		controller.RecordLatency(now, admission.KindReads, tickLatency)
		var requests []int
		var demands []admission.Demand
		if count := min(initialBacklog+int(now.Seconds()*float64(offeredRate))-sentCount, maxRequestWrites); count > 0 && queue.IsEmpty() {
			requests, sentCount = []int{count}, sentCount+count
			demands = []admission.Demand{{Flow: 1, Cost: GetWriteCost(count, count*writeBytes), IsLarge: IsLargeRequest(count, count*writeBytes)}}
		}
		due, _ := queue.Advance(now, true, requests, demands)
		for _, count := range due {
			submittedCount += count
		}
	}
	if rate := submittedCount / int(duration/time.Second); rate < offeredRate*9/10 {
		return fmt.Errorf("the flow got %d of %d writes a second at a factor of %.3f; expected at least 90%%", rate, offeredRate, controller.GetFactor())
	}
	return nil
}

func TestFlowBelowItsConfiguredRateRecoversFromABacklog(t *testing.T) {
	testutil.RequireNoError(t, checkWriteRate(0))
	testutil.RequireNoError(t, checkWriteRate(2000))
}
