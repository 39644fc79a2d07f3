package server

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// claimedSubmission is a submission of this replica and its position in a committed batch.
type claimedSubmission struct {
	*pendingSubmission
	firstWrite, readsRootIndex int
}

// Apply implements cluster.StateMachine. It appends a committed batch and builds the proofs of this
// replica's reads. Those of a large batch overlap the next one, until that changes the state.
func (r *replica) Apply(index uint64, proposal, metadata []byte) error {
	var committed batch
	if err := wire.DecodeShared(proposal, &committed); err != nil {
		return err
	}
	r.sequencer.window.release(committed.TimestampMillis)
	input, readsTree, claimed := r.mergeSubmissions(&committed)
	input.BeforeUpdate = r.waitForProofs
	sequenced, err := r.store.Sequence(input, directory.Commit{Metadata: metadata})
	if err != nil {
		return err
	}
	tick := &appliedTick{rootReport: rootReport{index, sequenced.Head}, deadline: time.Now().Add(getRequestTimeout(len(proposal)))}
	r.signer.report(tick.rootReport)
	if len(sequenced.Results) < directory.MinPipelinedWrites {
		return r.completeTick(tick, claimed, readsTree, sequenced)
	}
	r.proofs = make(chan error, 1)
	go func(result chan<- error) { result <- r.completeTick(tick, claimed, readsTree, sequenced) }(r.proofs)
	return nil
}

// waitForProofs returns the result of the previous batch's completeTick.
func (r *replica) waitForProofs() (err error) {
	if r.proofs != nil {
		err, r.proofs = <-r.proofs, nil
	}
	return err
}

// completeTick prepares the responses of the claimed submissions and hands them to the signer.
func (r *replica) completeTick(tick *appliedTick, claimed []claimedSubmission, readsTree protocol.BatchTree, sequenced *directory.Sequenced) error {
	for _, own := range claimed {
		results := sequenced.Results[own.firstWrite:]
		for _, write := range own.writes {
			results = write.takeResults(results)
		}
		if err := r.proveReads(own, readsTree, sequenced); err != nil {
			return err
		}
		tick.submissions = append(tick.submissions, own.pendingSubmission)
	}
	r.metrics.batches.Inc()
	tick.isLarge = len(sequenced.Results) >= directory.MinPipelinedWrites || r.responseBytes.Load() >= largeTickBytes
	r.signer.addEvent(signerEvent{tick: tick})
	return nil
}

func (r *replica) mergeSubmissions(committed *batch) (input directory.Batch, readsTree protocol.BatchTree, claimed []claimedSubmission) {
	input.TimestampMillis, input.IsPipelined = committed.TimestampMillis, true
	submissions, writeCount := make([]submission, len(committed.Submissions)), 0
	for index, encoded := range committed.Submissions {
		if err := submissions[index].decode(encoded); err != nil {
			// If the leader damaged it, every replica skips it and its origin resends it. Otherwise this replica is outvoted.
			r.node.Logger.Error("skipped a corrupt submission", "error", err)
			submissions[index] = submission{}
		}
		writeCount += len(submissions[index].Writes)
	}
	input.Writes = make([]protocol.WriteWithValue, 0, writeCount)
	var readsRoots []protocol.Hash
	for _, next := range submissions {
		if pending := r.sequencer.claim(next.submissionHeader); pending != nil {
			claimed = append(claimed, claimedSubmission{pending, len(input.Writes), len(readsRoots)})
		}
		if input.Writes = append(input.Writes, next.Writes...); next.ReadsRoot != (protocol.Hash{}) {
			readsRoots = append(readsRoots, next.ReadsRoot)
		}
	}
	if len(readsRoots) > 0 {
		readsTree = protocol.NewBatchTree(readsRoots)
		input.ReadsRoot = readsTree.Root()
	}
	return input, readsTree, claimed
}

// checkViews returns an error unless a checkpoint of the given size is newer
// than every view. A tick follows its request, so it is for all views of this log.
func checkViews(views *protocol.ViewList, size uint64) error {
	for _, viewSize := range views.Sizes {
		if viewSize >= size {
			return protocol.Errorf(protocol.CodeUnavailable, "the request has a view of size %d, but the log has size %d", viewSize, size)
		}
	}
	return nil
}
