package follow

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestUpstreamThatSendsOnlyEmptyPagesCannotWithholdValues(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(20)
	var requestCount atomic.Int64
	h := p.openHolder(crashdisk.New(), p.answerRequest, func(_ context.Context, request wire.Message) (wire.Message, error) {
		if entries, isEntries := request.(*protocol.EntriesRequest); !isEntries || !entries.WithValues {
			return nil, errDown
		}
		requestCount.Add(1)
		return p.store.AnswerEntries(&protocol.EntriesRequest{Start: p.store.Size(), WithValues: true}, p.checkpoint.Load())
	})
	_, peers := h.network.ListSources()
	h.upstream = peers[0]
	if h.startRun().waitForCopy(); requestCount.Load() == 0 {
		t.Error("the upstream was never asked")
	}
}

func TestServerIsAskedOnlyWhileTheUpstreamFails(t *testing.T) {
	const server, upstream, stepMillis = 0, 1, 25
	for name, test := range map[string]struct {
		result *Result
		// expectedMillis is the time of the first request to the server, or 0.
		expectedMillis uint64
	}{
		"values":      {&Result{ByteCount: 1000}, 0},
		"nothing new": {&Result{}, 0},
		"refusal":     {&Result{Outcome: OutcomeFailed}, stepMillis},
		"no answer":   {nil, bulkTiming.HedgeMillis},
	} {
		selector, actualMillis, upstreamCount := NewSelector[int](0, bulkTiming), uint64(0), uint64(0)
		selector.Upstream = upstream
		selector.Select(0, DemandNone, nil, nil)
		for now := uint64(0); now < 5000 && actualMillis == 0; now += stepMillis {
			for _, source := range selector.Select(now, DemandMissing, []int{server}, []int{upstream}) {
				if source == server {
					actualMillis = max(now, 1)
				} else if upstreamCount++; test.result != nil {
					selector.Record(now, source, *test.result)
				}
			}
		}
		if actualMillis != test.expectedMillis || (actualMillis == 0 && upstreamCount != 5000/bulkTiming.PollMillis) {
			t.Errorf("%s: the server is asked at %d ms, after %d requests to the upstream; expected %d ms", name, actualMillis, upstreamCount, test.expectedMillis)
		}
	}
}

func TestLaggingValuesSuspendTheUpstream(t *testing.T) {
	const stallStart, stallEnd = 100, 200
	var monitor lagMonitor
	for sample := range stallEnd + 2*upstreamPenaltySamples {
		valuesSize := sample
		if stallStart < sample && sample <= stallEnd {
			valuesSize = stallStart
		}
		expected := stallStart+upstreamLagSamples < sample && sample < stallEnd+upstreamPenaltySamples
		if monitor.addSample(uint64(sample), uint64(valuesSize)) != expected {
			t.Fatalf("result of sample %d is not %t", sample, expected)
		}
	}
}
