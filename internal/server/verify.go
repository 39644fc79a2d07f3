package server

import (
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxQueuedChecks steps may wait for a signatureStage. A further one blocks its round.
const maxQueuedChecks = 64

// signatureStage runs one of the two signature checks beside the rounds, so that no read waits for it.
type signatureStage chan func()

// startCheck runs check on this goroutine if it is short, which saves a thread wake-up and a round.
func (s signatureStage) startCheck(ctx context.Context, writeCount int, check func()) {
	if writeCount <= sequencing.MaxInlineWrites {
		check()
		return
	}
	select {
	case s <- check:
	case <-ctx.Done():
	}
}

func (s signatureStage) run(ctx context.Context) error {
	for {
		select {
		case check := <-s:
			check()
		case <-ctx.Done():
			return nil
		}
	}
}

// startFirstCheck verifies and submits the admitted writes, and submits the delayed ones that are due.
func (r *replica) startFirstCheck(ctx context.Context) {
	calls := slices.Clone(r.writes.Take())
	var writes []*protocol.Write
	for _, call := range calls {
		call.isValid = make([]bool, r.countEarlyChecks(call))
		for index := range call.isValid {
			writes = append(writes, &call.request.Writes[index].Write)
		}
	}
	r.firstChecks.startCheck(ctx, len(writes), func() {
		isValid := r.verifySignatures(writes)
		for _, call := range calls {
			isValid = isValid[copy(call.isValid, isValid):]
		}
		r.writeShareMutex.Lock()
		r.submitWrites(calls)
		r.writeShareMutex.Unlock()
		if len(writes) > sequencing.MaxInlineWrites {
			r.node.FlushPeers()
			if r.hasDelayedWrites() {
				wait.Notify(r.sequencer.isStepDue)
			}
		}
	})
}

// completeFirstCheck verifies the writes of call's current part that startFirstCheck has left.
func (r *replica) completeFirstCheck(call *writeCall) {
	var writes []*protocol.Write
	for index := len(call.isValid); index < call.partEnd; index++ {
		writes = append(writes, &call.request.Writes[index].Write)
	}
	if len(writes) > 0 {
		call.isValid = append(call.isValid, r.verifySignatures(writes)...)
	}
}

// startSecondCheck verifies the submissions of other replicas, and passes the valid ones to the leader.
func (r *replica) startSecondCheck(ctx context.Context, unverified [][]byte) {
	writeCount := 0
	for _, encoded := range unverified {
		writeCount += sequencing.CountWrites(encoded)
	}
	r.secondChecks.startCheck(ctx, writeCount, func() {
		valid, errs := sequencing.VerifySubmissions(unverified, r.verifySignatures)
		for _, err := range errs {
			r.node.Logger.Error("a replica submitted corrupt data or an invalid signature", "error", err)
		}
		r.sequencer.update(func(core *sequencingCore, _ time.Duration) { core.AddVerified(valid) })
		if writeCount > sequencing.MaxInlineWrites {
			r.node.FlushPeers()
		}
	})
}

func (r *replica) verifySignatures(writes []*protocol.Write) []bool {
	return directory.VerifySignatures(r.log, writes)
}

func (r *replica) hasDelayedWrites() bool {
	r.writeShareMutex.Lock()
	defer r.writeShareMutex.Unlock()
	return !r.writeShares.IsEmpty()
}
