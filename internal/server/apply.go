package server

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// A backlog of at least minMergedBatches is appended in changes of about maxMergedWrites.
const (
	minMergedBatches = 4
	maxMergedWrites  = 4096
)

// Apply implements cluster.StateMachine. A batch with a submission of this replica ends a change, because its reads need the state at its tick.
func (r *replica) Apply(proposals []replication.Proposal) error {
	var batches []*sequencing.Batch
	writeCount := 0
	for index, proposal := range proposals {
		if recovery.IsLoad(proposal.Data) {
			if err := r.applyLoad(proposal); err != nil {
				return err
			}
			continue
		}
		batch, err := sequencing.DecodeBatch(proposal.Data)
		if err != nil {
			return err
		}
		batches, writeCount = append(batches, batch), writeCount+len(batch.Writes)
		isLast := index == len(proposals)-1 || recovery.IsLoad(proposals[index+1].Data)
		if len(proposals) < minMergedBatches || isLast || writeCount >= maxMergedWrites || batch.HasOrigin(r.key) {
			if err := r.appendBatches(proposals[index+1-len(batches):index+1], batches); err != nil {
				return err
			}
			batches, writeCount = nil, 0
		}
	}
	return nil
}

// appendBatches makes one change of the store from batches, which are the decoded proposals.
func (r *replica) appendBatches(proposals []replication.Proposal, batches []*sequencing.Batch) error {
	inputs := make([]directory.Batch, len(batches))
	for index, batch := range batches {
		for _, err := range batch.Skipped {
			r.node.Logger.Error("skipped a corrupt submission", "error", err)
		}
		inputs[index] = r.makeStoreBatch(proposals[index].Index, batch)
		inputs[index].BeforeUpdate = r.proofs.waitForStateRead
	}
	results, err := r.store.SequenceAll(inputs, directory.Commit{Metadata: proposals[len(proposals)-1].Metadata})
	for index := 0; index < len(batches) && err == nil; index++ {
		err = r.startResponses(proposals[index].Index, batches[index], &results[index])
	}
	return err
}

// startResponses records the batch at a Raft index and builds the proofs of this replica's
// reads. Those of a large batch overlap the next ones, which wait only for their lookups.
func (r *replica) startResponses(index uint64, batch *sequencing.Batch, sequenced *directory.Sequenced) error {
	var tick *sequencing.AppliedTick[requestGroup]
	r.sequencer.update(func(core *sequencingCore, now time.Duration) {
		tick = core.RecordBatch(now, index, batch, sequenced.Head)
	})
	if tick == nil { // The sequencer has failed, and stops the replica.
		return nil
	}
	r.reservations.recordResults(batch.Writes, sequenced.Results, r.writes.Add)
	r.resumeChainedCalls(batch.Writes, sequenced.Results)
	previous, keyCount := r.proofs, 0
	for _, pending := range tick.Submissions {
		keyCount += pending.Requests.countKeys()
	}
	if len(sequenced.Results) < directory.MinPipelinedWrites && keyCount < readsPerWorker {
		r.node.FlushPeers()
		if err := cmp.Or(r.readState(tick, batch.ReadsTree, sequenced), previous.waitForCompletion()); err != nil {
			return err
		}
		return r.completeTick(tick, sequenced.Head.Size)
	}
	stateRead, completed := make(chan error, 1), make(chan error, 1)
	r.proofs = tickProofs{sync.OnceValue(func() error { return <-stateRead }), sync.OnceValue(func() error { return <-completed })}
	go func() {
		err := r.readState(tick, batch.ReadsTree, sequenced)
		stateRead <- err
		if err = cmp.Or(err, previous.waitForCompletion()); err == nil {
			err = r.completeTick(tick, sequenced.Head.Size)
		}
		if err != nil {
			r.stop(err)
		}
		completed <- err
	}()
	r.node.FlushPeers()
	return nil
}

// tickProofs waits for the two stages of a tick's responses, and returns the error of each.
type tickProofs struct{ waitForStateRead, waitForCompletion func() error }

var completedProofs = tickProofs{func() error { return nil }, func() error { return nil }}

// readState is the part of tick's responses that needs the state at that tick.
func (r *replica) readState(tick *sequencing.AppliedTick[requestGroup], readsTree protocol.BatchTree, sequenced *directory.Sequenced) error {
	for _, pending := range tick.Submissions {
		results := sequenced.Results[pending.FirstWrite:]
		for _, write := range pending.Requests.writes {
			results = write.takeResults(r.store, results)
		}
		if err := r.proveReads(pending, readsTree, sequenced); err != nil {
			return err
		}
	}
	return nil
}

// completeTick prepares the rest of the responses of tick, which ends at size and then waits for its signature.
func (r *replica) completeTick(tick *sequencing.AppliedTick[requestGroup], size uint64) error {
	r.tickSizes.addSize(size)
	for _, pending := range tick.Submissions {
		if err := r.encodeBatches(&pending.Requests); err != nil {
			return err
		}
	}
	r.metrics.batches.Inc()
	r.sequencer.update(func(core *sequencingCore, now time.Duration) { core.AddTick(now, tick) })
	return nil
}

// GetSequencingStatus implements cluster.StateMachine.
func (r *replica) GetSequencingStatus() *sequencing.Status { return r.sequencer.getStatus() }

// DecodeBatch implements cluster.StateMachine.
func (r *replica) DecodeBatch(proposal replication.Proposal) (directory.Batch, error) {
	batch, err := sequencing.DecodeBatch(proposal.Data)
	if err != nil {
		return directory.Batch{}, err
	}
	return r.makeStoreBatch(proposal.Index, batch), nil
}

func (r *replica) makeStoreBatch(raftIndex uint64, batch *sequencing.Batch) directory.Batch {
	return directory.Batch{
		TimestampMillis: batch.TimestampMillis, Writes: batch.Writes, ReadsRoot: batch.ReadsRoot,
		References: batch.References, IgnoresQuota: r.quotaStart.exemptsBatch(raftIndex, batch),
	}
}
