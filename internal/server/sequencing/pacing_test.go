package sequencing

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// greedyWriter offers submissions without limit, to aggregators that take capacity each second.
type greedyWriter struct {
	submission, capacity writeVolume
	initialLag           int
	isUnreachable        bool
	// The aggregators report their progress every reportInterval, or at once.
	reportInterval time.Duration
	roundTrip      time.Duration
}

type greedyResult struct {
	admitted, maxBacklog     writeVolume
	finalLag, maxRoundWrites int
}

// run lasts 10 s.
func (g greedyWriter) run() (result greedyResult) {
	const step = 5 * time.Millisecond
	const stepCount = int(time.Second / step)
	c := &Core[string]{pacer: newPacer(Config{TickInterval: step})}
	total, taken := writeVolume{writeCount: g.initialLag}, writeVolume{}
	sentBytes, reports := 0, make([]uint64, 1+g.roundTrip/step)
	for range 20 { // Earlier reads have shown the round trip.
		c.pacer.roundTime = -g.roundTrip
		c.pacer.addBatch(0, 100)
		c.pacer.roundTime = 0
		c.SetAggregatorProgress(AggregatorProgress{})
	}
	c.pacer.addBatch(uint64(g.initialLag), 0)
	for now := time.Duration(0); now < 10*time.Second; now += step {
		previousCount := total.writeCount
		for c.pacer.startRound(now, writeVolume{}); c.pacer.admit(g.submission); {
			total.add(g.submission)
			result.admitted.add(g.submission)
			c.pacer.addBatch(uint64(total.writeCount), g.submission.byteCount)
		}
		result.maxRoundWrites = max(result.maxRoundWrites, total.writeCount-previousCount)
		result.maxBacklog = writeVolume{max(result.maxBacklog.writeCount, total.writeCount-taken.writeCount), max(result.maxBacklog.byteCount, total.byteCount-taken.byteCount)}
		// The link takes bytes, and the replay the entries that have arrived.
		sentBytes = min(total.byteCount, sentBytes+g.capacity.byteCount/stepCount)
		takenCount := min(taken.writeCount+g.capacity.writeCount/stepCount, g.initialLag+sentBytes*g.submission.writeCount/g.submission.byteCount)
		taken = writeVolume{takenCount, max(0, takenCount-g.initialLag) * g.submission.byteCount / g.submission.writeCount}
		if reports = append(reports[1:], uint64(takenCount)); now%max(g.reportInterval, step) == 0 {
			c.SetAggregatorProgress(AggregatorProgress{ReplayedSize: reports[0], IsUnreachable: g.isUnreachable})
		}
		if now%TimerInterval == 0 {
			c.pacer.sampleReplay()
		}
	}
	result.finalLag = total.writeCount - taken.writeCount
	return result
}

var pacedSubmissions = []writeVolume{{1, 400}, {100, 40 << 10}, {MaxSubmissionWrites, 200 << 10}}

func TestWritesFollowTheAggregators(t *testing.T) {
	for _, submission := range pacedSubmissions {
		for _, rate := range []int{1000, 30_000, 200_000} {
			result := greedyWriter{submission: submission, capacity: writeVolume{rate, 1 << 30}}.run()
			if maxBacklog := baseUnreplayedEntries + rate/20 + 2*submission.writeCount + 10; result.admitted.writeCount < rate*10*95/100 || result.maxBacklog.writeCount > maxBacklog {
				t.Errorf("submissions of %+v at %d writes a second: %+v; expected that rate and a backlog of at most %d", submission, rate, result, maxBacklog)
			}
		}
	}
	if result := (greedyWriter{submission: writeVolume{1, 1 << 20}, capacity: writeVolume{30_000, 20 << 20}}).run(); result.admitted.byteCount < 190<<20 || result.maxBacklog.byteCount > 5<<20 {
		t.Errorf("at 20 MiB a second: %+v", result)
	}
}

// A read waits for the backlog.
func TestBulkWritesFillASlowLinkWithoutQueuingOnIt(t *testing.T) {
	const bytesPerSecond = 5_000_000 / 8
	for _, submission := range []writeVolume{{1, 400}, {100, 40 << 10}, {1, 32 << 10}, {MaxSubmissionWrites, 200 << 10}} {
		result := greedyWriter{submission: submission, capacity: writeVolume{30_000, bytesPerSecond}, roundTrip: 20 * time.Millisecond}.run()
		if maxBytes := bytesPerSecond*3/10 + submission.byteCount*2; result.admitted.byteCount < 9*bytesPerSecond || result.maxBacklog.byteCount > maxBytes {
			t.Errorf("submissions of %+v: %+v; expected 90%% of the link's rate and a backlog of at most %d bytes", submission, result, maxBytes)
		}
	}
}

func TestDistantAggregatorsDoNotLimitTheBytes(t *testing.T) {
	result := greedyWriter{submission: writeVolume{1, 4 << 10}, capacity: writeVolume{30_000, 10 << 20}, roundTrip: 300 * time.Millisecond}.run()
	if result.admitted.byteCount < 70<<20 {
		t.Errorf("%+v; expected 70%% of 10 MiB a second, including the start", result)
	}
}

func TestStalledAndUnreachableAggregatorsLeaveAMinimumRate(t *testing.T) {
	for _, submission := range pacedSubmissions {
		for isUnreachable, rate := range map[bool]int{false: DefaultMinWriteRate, true: outageWriteRate} {
			actual, expected := greedyWriter{submission: submission, isUnreachable: isUnreachable}.run().admitted.writeCount, 10*rate+baseUnreplayedBytes/400
			if actual < expected-int(float64(rate)*windowSpan.Seconds()) || actual > expected+2*submission.writeCount+rate/10 {
				t.Errorf("%d writes are admitted in submissions of %+v with isUnreachable %t; expected %d", actual, submission, isUnreachable, expected)
			}
		}
	}
}

func TestLaggingAggregatorsCatchUpWhileWritesContinue(t *testing.T) {
	for _, submission := range pacedSubmissions {
		result := greedyWriter{submission: submission, capacity: writeVolume{10_000, 1 << 30}, initialLag: 100_000}.run()
		if result.admitted.writeCount < 49_000 || result.finalLag > 51_000 {
			t.Errorf("submissions of %+v: %+v; expected half of the replay for new writes, and half for the lag", submission, result)
		}
	}
}

func TestBurstsOfProgressDoNotBecomeLargeBatches(t *testing.T) {
	for _, submission := range pacedSubmissions {
		result := greedyWriter{submission: submission, capacity: writeVolume{40_000, 1 << 30}, reportInterval: 75 * time.Millisecond}.run()
		if result.admitted.writeCount < 300_000 || result.maxRoundWrites > 1600 {
			t.Errorf("submissions of %+v: %+v; expected 300,000 writes, in rounds far below the 3,000 of one report", submission, result)
		}
	}
}

func TestPacedLeaderProposesReadsAtOnceAndReportsQueuedWrites(t *testing.T) {
	c := newTestCore(t, 1, 0)
	c.pacer = newPacer(Config{MinWriteRate: 1})
	c.pacer.addBatch(2*baseUnreplayedEntries, 0)
	// runRound returns the number of writes that a round proposes with a read.
	runRound := func() int {
		c.Submit(c.now, "read", &Submission{ReadsRoot: protocol.Hash{1}})
		for now := c.now; ; now += time.Millisecond {
			c.NextStep(now, 0, true)
			if proposals := c.takeEffects().Proposals; len(proposals) > 0 {
				batch, err := DecodeBatch(proposals[0])
				testutil.RequireNoError(t, err)
				return len(batch.Writes)
			}
		}
	}
	for range 3 {
		content := makeWrites(1)
		c.Submit(0, "write", content)
		c.AddVerified([][]byte{content.Encode()})
	}
	if first, second := runRound(), runRound(); first != 1 || second != 0 || c.now > 3*testTickInterval {
		t.Fatalf("two rounds propose %d and %d writes by %s; expected 1 and 0", first, second, c.now)
	}
	if c.Tick(RequestTimeout / 3); !c.GetStatus().AreWritesQueued {
		t.Error("the status does not report the queued writes")
	}
	c.SetAggregatorProgress(AggregatorProgress{ReplayedSize: 2 * baseUnreplayedEntries})
	if count := runRound(); count != 2 {
		t.Errorf("%d writes are proposed after the aggregators caught up; expected 2", count)
	}
}
