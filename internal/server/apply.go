package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// Apply implements cluster.StateMachine. It appends a committed batch and builds the proofs of this
// replica's reads. Those of a large batch overlap the next one, until that changes the state.
func (r *replica) Apply(index uint64, proposal, metadata []byte) error {
	batch, err := sequencing.DecodeBatch(proposal)
	if err != nil {
		return err
	}
	for _, err := range batch.Skipped {
		r.node.Logger.Error("skipped a corrupt submission", "error", err)
	}
	sequenced, err := r.store.Sequence(directory.Batch{
		TimestampMillis: batch.TimestampMillis, Writes: batch.Writes, ReadsRoot: batch.ReadsRoot, BeforeUpdate: r.waitForProofs,
		References: batch.References, FetchValue: r.fetchValue,
	}, directory.Commit{Metadata: metadata})
	if err != nil {
		return err
	}
	var tick *sequencing.AppliedTick[requestGroup]
	r.sequencer.update(func(core *sequencingCore, now time.Duration) {
		tick = core.RecordBatch(now, index, batch, sequenced.Head)
	})
	r.node.FlushPeers()
	switch {
	case tick == nil: // The sequencer has failed, and stops the replica.
	case len(sequenced.Results) < directory.MinPipelinedWrites:
		return r.completeTick(tick, batch.ReadsTree, sequenced)
	default:
		r.proofs = make(chan error, 1)
		go func(result chan<- error) { result <- r.completeTick(tick, batch.ReadsTree, sequenced) }(r.proofs)
	}
	return nil
}

// waitForProofs returns the result of the previous batch's completeTick.
func (r *replica) waitForProofs() (err error) {
	if r.proofs != nil {
		err, r.proofs = <-r.proofs, nil
	}
	return err
}

// completeTick prepares the responses of tick, which then waits for its signature.
func (r *replica) completeTick(tick *sequencing.AppliedTick[requestGroup], readsTree protocol.BatchTree, sequenced *directory.Sequenced) error {
	r.tickSizes.addSize(sequenced.Head.Size)
	for _, pending := range tick.Submissions {
		results := sequenced.Results[pending.FirstWrite:]
		for _, write := range pending.Requests.writes {
			results = write.takeResults(results)
		}
		if err := r.proveReads(pending, readsTree, sequenced); err != nil {
			return err
		}
	}
	r.metrics.batches.Inc()
	r.sequencer.update(func(core *sequencingCore, now time.Duration) { core.AddTick(now, tick) })
	return nil
}

// CheckExport implements cluster.StateMachine.
func (r *replica) CheckExport(ctx context.Context, size uint64) error {
	start := time.Now()
	return wait.Until(ctx, sequencing.TimerInterval, func() (bool, error) { return r.sequencer.getStatus().CheckExport(size, time.Since(start)) })
}
