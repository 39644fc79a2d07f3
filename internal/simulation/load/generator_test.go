package load

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

func TestShardThatServesCheatsHasNoTraffic(t *testing.T) {
	const readerCount = 10
	cheats := []scenario.Cheat{{Kind: scenario.CheatStaleRead}}
	for name, test := range map[string]struct {
		cheats               []scenario.Cheat
		expectedReaderCounts []int
	}{
		"no cheat":     {nil, []int{4, 3, 3}},
		"cheat":        {cheats, []int{0, 5, 5}},
		"single shard": {cheats, []int{10}},
	} {
		readerCounts := make([]int, len(test.expectedReaderCounts))
		for index := range readerCounts {
			config := Config{Scenario: new(scenario.Scenario), Shard: Shard{Index: index, Count: len(readerCounts)}, RemoteCheats: test.cheats}
			if index == 0 {
				config.Scenario.Cheats, config.RemoteCheats = test.cheats, nil
			}
			if share, hasTraffic := selectTrafficShard(config); hasTraffic {
				readerCounts[index] = share.countOwned(readerCount)
			}
		}
		if !slices.Equal(readerCounts, test.expectedReaderCounts) {
			t.Errorf("%s: the shards have %v readers; expected %v", name, readerCounts, test.expectedReaderCounts)
		}
	}
}

func TestBlockedSessionEndsOfIndependentClientsDelayNoOther(t *testing.T) {
	g := &Generator{scenario: &scenario.Scenario{Readers: scenario.Readers{Connections: scenario.ConnectionsIndependent}}, readers: make([]*Client, 2*attestationWorkers)}
	pool, started := g.newSessionEndPool(), make(chan struct{}, len(g.readers))
	var outage sync.WaitGroup
	outage.Add(1)
	defer pool.close(t.Context())
	defer outage.Done()
	for range g.readers {
		pool.trySubmit(func() { started <- struct{}{}; outage.Wait() })
	}
	timeout := time.After(time.Minute)
	for startedCount := range g.readers {
		select {
		case <-started:
		case <-timeout:
			t.Fatalf("%d of %d sessions started to end", startedCount, len(g.readers))
		}
	}
}

func TestIndependentClientsQueueNoCallBeforeItsTimeout(t *testing.T) {
	const perSecond = 10_000
	g := &Generator{scenario: &scenario.Scenario{Readers: scenario.Readers{Connections: scenario.ConnectionsIndependent}}, trafficShard: Shard{Count: 1}}
	if actual, expected := g.newPoolForRate(perSecond, readSpan, minReadsInFlight).maxWorkers, int(perSecond*client.DefaultTimeout.Seconds()); actual < expected {
		t.Errorf("the pool has %d workers; expected at least %d", actual, expected)
	}
}

func TestClientsThatFailClosedRepeatNoOperationAfterACheat(t *testing.T) {
	for failsClosed, expectedCount := range map[bool]int{false: 2, true: 1} {
		g := &Generator{scenario: &scenario.Scenario{Readers: scenario.Readers{FailsClosed: failsClosed, Confirmation: client.ConfirmationRequire}}}
		callCount := 0
		_ = (&traffic{Generator: g, callCtx: t.Context()}).runOperation(func(context.Context) error {
			callCount++
			g.RecordServerCheat()
			return client.ErrViolation
		})
		if callCount != expectedCount {
			t.Errorf("the operation ran %d times with FailsClosed %t; expected %d", callCount, failsClosed, expectedCount)
		}
	}
}
