package sequencing

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// runGreedyWriter offers submissions without limit for 10 s, to aggregators that take the given volume each second.
func runGreedyWriter(submission, capacity writeVolume) (admitted, maxBacklog writeVolume) {
	const step = 5 * time.Millisecond
	c := &Core[string]{pacer: newPacer(0)}
	var taken writeVolume
	for now := time.Duration(0); now < 10*time.Second; now += step {
		for c.pacer.startRound(writeVolume{}); c.pacer.admit(now, submission); {
			admitted.add(submission)
			c.pacer.addBatch(uint64(admitted.writeCount), submission.byteCount)
		}
		maxBacklog = writeVolume{max(maxBacklog.writeCount, admitted.writeCount-taken.writeCount), max(maxBacklog.byteCount, admitted.byteCount-taken.byteCount)}
		const stepCount = int(time.Second / step)
		taken = writeVolume{min(admitted.writeCount, taken.writeCount+capacity.writeCount/stepCount), min(admitted.byteCount, taken.byteCount+capacity.byteCount/stepCount)}
		c.SetAggregatorProgress(uint64(taken.writeCount), uint64(taken.byteCount/submission.byteCount*submission.writeCount))
		if now%TimerInterval == 0 {
			c.pacer.sampleReplay()
		}
	}
	return admitted, maxBacklog
}

func TestWritesFollowTheAggregatorsDownToTheMinimumRate(t *testing.T) {
	small, large := writeVolume{100, 40 << 10}, writeVolume{1, 1 << 20}
	if admitted, backlog := runGreedyWriter(small, writeVolume{30_000, 1 << 30}); admitted.writeCount < 300_000 || backlog.writeCount > 30_000/5 {
		t.Errorf("at 30,000 writes a second, %+v is admitted with a backlog of %+v; expected that rate and under 200 ms", admitted, backlog)
	}
	if admitted, backlog := runGreedyWriter(large, writeVolume{30_000, 20 << 20}); admitted.byteCount < 200<<20 || backlog.byteCount > maxUnreceivedBytes+4<<20 {
		t.Errorf("at 20 MiB a second, %+v is admitted with a backlog of %+v", admitted, backlog)
	}
	admitted, _ := runGreedyWriter(small, writeVolume{})
	if expected := 10*DefaultMinWriteRate + baseUnreplayedEntries; admitted.writeCount < expected-100 || admitted.writeCount > expected+100 {
		t.Errorf("without aggregators, %d writes are admitted; expected %d", admitted.writeCount, expected)
	}
}

func TestPacedLeaderProposesReadsAtOnceAndReportsQueuedWrites(t *testing.T) {
	c := newTestCore(t, 1, 0)
	c.pacer = newPacer(1)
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
	c.SetAggregatorProgress(2*baseUnreplayedEntries, 2*baseUnreplayedEntries)
	if count := runRound(); count != 2 {
		t.Errorf("%d writes are proposed after the aggregators caught up; expected 2", count)
	}
}
