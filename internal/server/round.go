package server

import (
	"context"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
)

// maxDeferredRounds is for how many tick intervals the transport leaves requests to a round that is late.
const maxDeferredRounds = 4

// runRounds performs the steps of the sequencing core.
func (r *replica) runRounds(ctx context.Context) error {
	timer, err := wait.NewPreciseTimer(ctx)
	if err != nil {
		return err
	}
	defer timer.Close()
	for ctx.Err() == nil && err == nil {
		step, progress := sequencing.Step{Wait: sequencing.WaitForWork}, r.confirmer.getStatus()
		r.sequencer.update(func(core *sequencingCore, now time.Duration) {
			core.SetAggregatorProgress(sequencing.AggregatorProgress{ReplayedSize: progress.ReplayedSize, IsUnreachable: progress.IsUnreachable})
			step = core.NextStep(now, uint64(max(0, time.Now().UnixMilli())), !r.reads.IsEmpty() || !r.writes.IsEmpty())
		})
		if r.performStep(ctx, &step); step.Wait != sequencing.WaitNone {
			r.node.FlushPeers()
		}
		switch remaining := step.Deadline - time.Since(r.sequencer.startTime); step.Wait {
		case sequencing.WaitNone:
		case sequencing.WaitForDeadline:
			err = timer.Sleep(remaining)
		case sequencing.WaitForPeers:
			select {
			case <-r.sequencer.isStepDue:
			case <-time.After(remaining):
			}
		case sequencing.WaitForWork:
			r.node.PublicServer.ResumePolling()
			var nextShare <-chan time.Time
			if !r.readShares.IsEmpty() || r.hasDelayedWrites() {
				nextShare = time.After(r.config.TickInterval)
			}
			select {
			case <-nextShare:
				r.performStep(ctx, &sequencing.Step{SubmitsWrites: true, SubmitsReads: true})
			case <-ctx.Done():
			case <-r.sequencer.isStepDue:
			case <-r.reads.Ready():
			case <-r.writes.Ready():
			}
		}
	}
	return err
}

func (r *replica) performStep(ctx context.Context, step *sequencing.Step) {
	if step.IsRoundStart {
		r.node.FlushPeers() // The previous round may have ended without a pause.
		// Requests stay in their sockets until a round polls for them.
		r.node.PublicServer.DeferPolling(time.Now().Add(maxDeferredRounds * r.config.TickInterval))
	}
	if len(step.Unverified) > 0 {
		// The check overlaps the poll, because every read of the round waits for both.
		var check sync.WaitGroup
		check.Go(func() { r.startSecondCheck(ctx, step.Unverified) })
		defer check.Wait()
	}
	if step.SubmitsWrites || step.SubmitsReads {
		r.node.PublicServer.PollRequests()
	}
	if step.SubmitsWrites {
		r.startFirstCheck(ctx)
	}
	if step.SubmitsReads {
		r.submitReads(r.reads.Take())
	}
}

func (r *replica) submit(requests requestGroup, content *sequencing.Submission) {
	r.sequencer.update(func(core *sequencingCore, now time.Duration) { core.Submit(now, requests, content) })
}
