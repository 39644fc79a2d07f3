package load

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

const scheduleFile = `duration: 10s
keys: {count: 1003, value_bytes: [{size: 64, weight: 9}, {size: 1200, weight: 1}]}
publishers: {count: 10, writes_per_second: 2000, delete_fraction: 0.1, zipf: 0.8}
readers: {count: 1000, online_fraction: 0.4, reads_per_second: 6000, missing_key_fraction: 0.05, session_duration: 2s}
bursts: [{at: 4s, duration: 2s, read_multiplier: 2, hot_keys: 3, hot_fraction: 1, delete_fraction: 0.5}]
`

func newSchedule(t *testing.T, shard Shard) schedule {
	t.Helper()
	s, err := scenario.Parse([]byte(scheduleFile))
	if err != nil {
		t.Fatal(err)
	}
	return schedule{Scenario: s, keys: keySpace{keyCount: s.Keys.Count, publisherCount: s.Publishers.Count}, shard: shard}
}

func isInBurst(at time.Duration) bool { return at >= 4*time.Second && at < 6*time.Second }

// checkShare fails unless count is within five standard deviations of its binomial mean.
func checkShare(t *testing.T, name string, count, totalCount int, probability float64) {
	t.Helper()
	mean := float64(totalCount) * probability
	if math.Abs(float64(count)-mean) > 5*math.Sqrt(mean*(1-probability)) {
		t.Errorf("%s: %d of %d; expected about %.0f", name, count, totalCount, mean)
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const drawCount = 200_000
	for _, exponent := range []float64{0, 0.5, 0.99, 1, 1.000001, 1.5, 2} {
		for _, rankCount := range []int{1, 2, 50} {
			random, distribution, counts := newRandom(1, streamReads, rankCount), newZipf(exponent, rankCount), make([]int, rankCount)
			for range drawCount {
				counts[distribution.drawRank(random)]++
			}
			var totalWeight float64
			for rank := range rankCount {
				totalWeight += math.Pow(float64(rank+1), -exponent)
			}
			for rank, count := range counts {
				checkShare(t, "rank", count, drawCount, math.Pow(float64(rank+1), -exponent)/totalWeight)
			}
		}
	}
}

func TestReadsFollowRateBurstAndMissingFraction(t *testing.T) {
	s := newSchedule(t, Shard{Index: 1, Count: 2})
	reads := slices.Collect(s.generateReads())
	var burstCount, missingCount int
	for index, read := range reads {
		if read.at >= s.Duration || index > 0 && read.at < reads[index-1].at || isInBurst(read.at) && read.keyIndex >= 3 {
			t.Fatalf("read %d is %+v", index, read)
		}
		if isInBurst(read.at) {
			burstCount++
		} else if read.keyIndex >= s.Keys.Count {
			missingCount++
		}
	}
	if len(reads) != 36_000 || burstCount != 12_000 {
		t.Errorf("%d reads, %d in the burst; expected 36000 and 12000", len(reads), burstCount)
	}
	checkShare(t, "missing keys", missingCount, len(reads)-burstCount, 0.05)
	if !slices.Equal(reads, slices.Collect(s.generateReads())) {
		t.Error("the same seed gave other reads")
	}
	if s.Seed++; slices.Equal(reads, slices.Collect(s.generateReads())) {
		t.Error("another seed gave the same reads")
	}
}

func TestShardsDivideTheWrites(t *testing.T) {
	whole := slices.Collect(newSchedule(t, Shard{Count: 1}).generateWrites())
	var merged []scheduledWrite
	for index := range 3 {
		merged = slices.AppendSeq(merged, newSchedule(t, Shard{Index: index, Count: 3}).generateWrites())
	}
	slices.SortFunc(merged, func(left, right scheduledWrite) int { return cmp.Compare(left.at, right.at) })
	if len(whole) != 20_000 || !slices.Equal(whole, merged) {
		t.Fatalf("one shard has %d writes and three have %d; expected the same 20000", len(whole), len(merged))
	}
	deleteCounts, largeCount := map[bool]int{}, 0
	for _, write := range whole {
		if write.keyIndex >= 1003 {
			t.Fatalf("write %+v is outside the preloaded keys", write)
		}
		if write.isDelete {
			deleteCounts[isInBurst(write.at)]++
		}
		if write.valueSize == 1200 {
			largeCount++
		}
	}
	checkShare(t, "deletes", deleteCounts[false], 16_000, 0.1)
	checkShare(t, "deletes in the burst", deleteCounts[true], 4_000, 0.5)
	checkShare(t, "large values", largeCount, len(whole), 0.1)
}

func TestShardsPreloadEachKeyOnce(t *testing.T) {
	preloadCounts := map[string]int{}
	var s schedule
	for index := range 3 {
		s = newSchedule(t, Shard{Index: index, Count: 3})
		g := &Generator{trafficShard: s.shard, scenario: s.Scenario, keys: s.keys, publishers: make([]*Client, s.shard.countOwned(10))}
		batches, _ := g.listKeyBatches(32)
		for _, batch := range batches {
			for _, key := range g.listKeys(batch) {
				preloadCounts[key]++
			}
		}
	}
	for index := range s.Keys.Count {
		if key := s.keys.formatKey(index); preloadCounts[key] != 1 || len(preloadCounts) != s.Keys.Count {
			t.Fatalf("key %q is preloaded %d times among %d keys", key, preloadCounts[key], len(preloadCounts))
		}
	}
}

func TestSessionsKeepTheOnlineShareAndDuration(t *testing.T) {
	s := newSchedule(t, Shard{Count: 1})
	window, openedAt, endedCount := s.newSessionWindow(), map[int]time.Duration{}, 0
	for read := range s.generateReads() {
		window.advance(read.at, func(session int) {
			opened, isOpen := openedAt[session]
			// The first 400 sessions were under way at time 0, and their first reads delay those of the next.
			if length := read.at - opened; !isOpen || session >= 500 && (length-2*time.Second).Abs() > 10*time.Millisecond {
				t.Fatalf("session %d ended after %s, open %t", session, length, isOpen)
			}
			delete(openedAt, session)
			endedCount++
		})
		session, isFirstRead := window.selectSession()
		if _, isOpen := openedAt[session]; isOpen == isFirstRead {
			t.Fatalf("session %d: open is %t and first read is %t", session, isOpen, isFirstRead)
		}
		if isFirstRead {
			openedAt[session] = read.at
		}
		if read.at > time.Second && len(openedAt) != 400 {
			t.Fatalf("%d sessions are open at %s; expected 400", len(openedAt), read.at)
		}
	}
	if endedCount != 1999 {
		t.Errorf("%d sessions ended; expected 1999", endedCount)
	}
}

func TestWorkerPoolQueuesAndThenRefusesJobs(t *testing.T) {
	pool, release, started := newWorkerPool(2, 3), make(chan struct{}), make(chan struct{}, 6)
	for index := range 6 {
		if isAccepted := pool.trySubmit(func() { started <- struct{}{}; <-release }); isAccepted != (index < 5) {
			t.Errorf("job %d: accepted is %t with 2 workers and a queue of 3", index, isAccepted)
		}
		if index < 2 {
			<-started
		}
	}
	close(release)
	if pool.close(t.Context()); len(started) != 3 || pool.pendingCount.Load() != 0 {
		t.Errorf("%d queued jobs had run when close returned; expected 3", len(started))
	}
}
