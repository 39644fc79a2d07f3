package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// largeTickBytes is the size of the unsent responses from which their sending is left to runLargeAnswers.
const largeTickBytes = 1 << 20

// requestGroup is the requests of one submission.
type requestGroup struct {
	reads     []*readCall
	readsTree protocol.BatchTree
	writes    []*writeCall
	// buffers hold the responses of reads.
	buffers []*responseBuffer
}

// responseFrame is what surrounds the receipts of one tick.
type responseFrame struct {
	checkpoint protocol.Checkpoint
	// suffix is the encoded optional confirmation. It is nil for the calls that take none.
	suffix []byte
}

var errUnconfirmed = protocol.Errorf(protocol.CodeUnavailable, "2f+1 aggregators did not cosign the log in time; a write may still be applied")

// dispatchTick proposes the head of tick, and holds its calls, whose proofs are built, until that is signed.
func (r *replica) dispatchTick(tick agreedTick) {
	agreementTime := time.Now()
	r.confirmer.update(func(core *cosigningCore, now time.Duration) {
		r.confirmer.signing.recordHead(tick.Head.Size)
		core.AddHead(now, tick.Head)
	})
	if len(tick.Submissions) == 0 {
		return
	}
	r.heldTickCount.Add(1)
	for _, pending := range tick.Submissions {
		r.submitNextParts(&pending.Requests)
		r.releaseKeys(&pending.Requests)
		r.metrics.latency.Observe((agreementTime.Sub(r.sequencer.startTime) - pending.SubmitTime).Seconds())
	}
	release := func(checkpoint protocol.Checkpoint, cosignatures []protocol.Cosignature) {
		r.metrics.holdDuration.Observe(time.Since(agreementTime).Seconds())
		r.runAnswer(tick, func() { r.answerTick(tick, checkpoint, cosignatures) })
	}
	r.confirmer.update(func(core *cosigningCore, now time.Duration) {
		core.HoldForCheckpoint(now, tick.Head, tick.Timeout, release)
	})
}

// answerTick refuses the calls of tick if checkpoint is zero. If that was signed without cosignatures, the calls that take a confirmation wait for it.
func (r *replica) answerTick(tick agreedTick, checkpoint protocol.Checkpoint, cosignatures []protocol.Cosignature) {
	if checkpoint.Size == 0 {
		for _, pending := range tick.Submissions {
			for _, read := range pending.Requests.reads {
				if err := r.confirmer.signing.checkStall(read.call); err != nil {
					read.call.Fail(err)
				}
			}
			r.failCalls(&pending.Requests, errUnconfirmed)
		}
		r.releaseTick(tick)
		return
	}
	switch heldCount := r.answerCalls(tick, responseFrame{checkpoint: checkpoint}); {
	case heldCount == 0:
		r.releaseTick(tick)
	case cosignatures != nil:
		r.answerHeldCalls(tick, heldCount, checkpoint, cosignatures)
	default:
		r.confirmer.hold(checkpoint.Size, func(cosignatures []protocol.Cosignature) {
			r.runAnswer(tick, func() { r.answerHeldCalls(tick, heldCount, checkpoint, cosignatures) })
		})
	}
}

func (r *replica) answerHeldCalls(tick agreedTick, heldCount int, checkpoint protocol.Checkpoint, cosignatures []protocol.Cosignature) {
	var confirmation *protocol.Confirmation
	if cosignatures != nil {
		confirmation, _ = protocol.NewConfirmation(checkpoint.Size, cosignatures, r.store.ReadNode) // A snapshot may have replaced the log.
	}
	if confirmation != nil {
		r.metrics.confirmed.Add(float64(heldCount))
	} else {
		r.metrics.unconfirmed.Add(float64(heldCount))
	}
	r.answerCalls(tick, responseFrame{checkpoint, receipt.EncodeSuffix(confirmation)})
	r.releaseTick(tick)
}

// runAnswer calls answer on this goroutine, which saves a thread wake-up, unless answering tick would take long.
func (r *replica) runAnswer(tick agreedTick, answer func()) {
	writeCount := 0
	for _, pending := range tick.Submissions {
		for _, call := range pending.Requests.writes {
			writeCount += len(call.results)
		}
	}
	if writeCount >= directory.MinPipelinedWrites || r.responseBytes.Load() >= largeTickBytes {
		r.largeAnswers.Add(answer)
	} else {
		answer()
	}
}

func (r *replica) runLargeAnswers(ctx context.Context) error {
	return r.largeAnswers.Consume(ctx, func(answers []func()) error {
		for _, answer := range answers {
			answer()
		}
		return nil
	})
}

// answerCalls answers the calls of tick that frame is for, and returns the number of the others.
func (r *replica) answerCalls(tick agreedTick, frame responseFrame) (skippedCount int) {
	for _, pending := range tick.Submissions {
		skippedCount += r.answerReads(pending.Requests.reads, frame) + r.answerWrites(pending.Requests.writes, frame)
	}
	return skippedCount
}

func (r *replica) failRequests(requests *requestGroup, err error) {
	r.failCalls(requests, err)
	r.releaseKeys(requests)
	r.releaseMemory(requests)
}

func (r *replica) failCalls(requests *requestGroup, err error) {
	for _, read := range requests.reads {
		read.call.Fail(err)
	}
	for _, write := range requests.writes {
		write.call.Fail(err)
	}
	counter := r.metrics.unavailable
	if protocol.HasCode(err, protocol.CodeOverloaded) {
		counter = r.metrics.overloaded
	}
	counter.Add(float64(len(requests.reads) + len(requests.writes)))
}

// releaseKeys ends the count of requests against the limit of unanswered keys. A held response counts only as memory.
func (r *replica) releaseKeys(requests *requestGroup) {
	for _, read := range requests.reads {
		r.pendingKeys.Release(read.call.GetConnectionID(), int64(read.keyCount))
	}
}

func (g *requestGroup) countKeys() (keyCount int) {
	for _, read := range g.reads {
		keyCount += read.keyCount
	}
	return keyCount
}

func (r *replica) releaseTick(tick agreedTick) {
	defer r.heldTickCount.Add(-1)
	r.recordLatency(tick)
	for _, pending := range tick.Submissions {
		r.releaseMemory(&pending.Requests)
	}
}

func (r *replica) releaseMemory(requests *requestGroup) {
	for _, write := range requests.writes {
		r.pendingWriteBytes.Release(write.call.GetConnectionID(), write.cost)
	}
	for _, buffer := range requests.buffers {
		r.releaseBuffer(buffer)
	}
}
