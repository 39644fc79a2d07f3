package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/server/chaining"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// serve implements endpoint.
func (r *serverReplica) serve(request *serverRequest) {
	switch refusal := r.sequencing.GetStatus().Refusal; {
	case refusal != "":
		request.respond(nil, protocol.Errorf(protocol.CodeUnavailable, "%s", refusal))
	case request.read != nil:
		r.reads = append(r.reads, request)
		r.scheduleRound(r.world.nowMillis + 1)
	default:
		r.stageWrites(request, 0)
	}
}

// admitWrite queues request for the next round, unless it waits for a predecessor.
func (r *serverReplica) admitWrite(request *serverRequest) {
	requests := []chaining.Request[*serverRequest]{{Call: request, Writes: request.write.Writes}}
	due := r.chains.Admit(r.getNow(), requests, func(string) uint64 { return r.store.getRecord().GetVersion() })
	if r.writes = append(r.writes, due...); len(due) == 0 {
		r.world.countEvent("chained write held for its predecessor")
		r.world.scheduleOn(r.process, uint64(chaining.MaxHoldTime.Milliseconds())+1, func() { r.resumeWrites(r.chains.Expire(r.getNow())) })
	}
}

func (r *serverReplica) resumeWrites(due []*serverRequest) {
	if r.writes = append(r.writes, due...); len(due) > 0 {
		r.scheduleRound(r.world.nowMillis + 1)
	}
}

func (r *serverReplica) performStep(step *sequencing.Step) {
	valid, _ := sequencing.VerifySubmissions(step.Unverified, func(writes []*protocol.Write) (isValid []bool) { // The origin's request times out.
		for _, write := range writes {
			isValid = append(isValid, r.world.identity.VerifyWriteSignature(write) == nil)
		}
		return isValid
	})
	r.sequencing.AddVerified(valid)
	if step.SubmitsWrites && len(r.writes) > 0 {
		var submission sequencing.Submission
		for _, request := range r.writes {
			addWrites(&submission, request)
		}
		r.sequencing.Submit(r.getNow(), r.writes, &submission)
		r.writes = nil
	}
	if step.SubmitsReads && len(r.reads) > 0 {
		r.sequencing.Submit(r.getNow(), r.reads, &sequencing.Submission{ReadsRoot: hashReads(r.reads)})
		r.reads = nil
	}
}

// Commit implements replication.Store.
func (r *serverReplica) Commit(index uint64, proposal, metadata []byte) error {
	if r.metadata = metadata; proposal == nil {
		return nil
	}
	if recovery.IsLoad(proposal) {
		r.applyLoad(index, proposal)
		return nil
	}
	batch, err := sequencing.DecodeBatch(proposal)
	if err != nil {
		return err
	}
	entryCount := len(r.store.entries)
	r.applyBatchWrites(batch)
	for _, entry := range r.store.entries[entryCount:] {
		r.resumeWrites(r.chains.RecordApplied(entry.Write))
	}
	r.store.appendEntry(r.corruptTick(protocol.Entry{TimestampMillis: batch.TimestampMillis, ReadsRoot: batch.ReadsRoot}), r.store.getRecord())
	r.update(func() {
		tick := r.sequencing.RecordBatch(r.getNow(), index, batch, r.corruptHead(r.store.getHead(r.Size())))
		for _, pending := range tick.Submissions {
			for _, request := range pending.Requests {
				if request.read != nil {
					batch.ReadsTree.ExtendPath(&request.path, pending.ReadsRootIndex)
				}
			}
		}
		r.sequencing.AddTick(r.getNow(), tick)
	})
	return nil
}

// getSource implements logSource. checkAgreedHead has shown that the proposal is on the main log.
func (r *serverReplica) getSource(int) (source logCopy, isServed bool) {
	main, proposal := r.world.main, r.cosigning.GetProposal()
	return logCopy{branch: main, size: proposal.Head.Size, checkpoint: r.cosigning.GetStatus().Checkpoint, proposal: proposal}, main.contains(proposal.Head, main.getSize())
}

// getCommitment implements endpoint.
func (r *serverReplica) getCommitment() (*protocol.Commitment, bool) {
	status := r.cosigning.GetStatus()
	if r.sequencing.GetStatus().Refusal != "" || status.Checkpoint.Size == 0 {
		return nil, false
	}
	return r.world.signCommitment(r.follower, status.Checkpoint)
}
