package aggregator

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxQueuedAttestations leaves a quarter of the transport's calls to the other routes.
	maxQueuedAttestations = 48 << 10
	// A batch starts batchInterval after the previous one, or as soon as fullBatchSize attestations
	// wait. It shares an fsync and a signature. Only a backlog gives batches of up to maxBatchSize.
	batchInterval = 20 * time.Millisecond
	fullBatchSize = 127
	maxBatchSize  = 1023
	// Between bursts, a busy transport reads its sockets only shortly before each batch. A
	// burst lasts until burstTimeout after the last full batch.
	pollingDeferral = batchInterval - 3*time.Millisecond
	burstTimeout    = time.Second
	// backlogBatchWeight is the number of cores that count for one batch while the replay has a backlog. The
	// replay gets the others, because no verdict comes without it.
	backlogBatchWeight = 4
	// maxCommitSize bounds the time for which a commit holds the core.
	maxCommitSize = 4096
	// unknownViewTimeout is how long a view beyond the log waits for the replay.
	unknownViewTimeout = 250 * time.Millisecond
)

// responder is the part of a transport.Call that intake needs.
type responder interface {
	Respond([]byte)
	Fail(error)
}

// submission is one attestation on its way through the intake.
type submission struct {
	call        responder
	encoded     []byte
	attestation protocol.Attestation
	hash        protocol.Hash
	statuses    []protocol.ViewStatus
	// awaitedSize is the largest view size, and deadline the end of the wait for it.
	awaitedSize uint64
	deadline    time.Time
	// epoch and configurationSequence go into the acknowledgment.
	epoch, configurationSequence uint64
}

func (s *submission) isMatched() bool {
	return !slices.ContainsFunc(s.statuses, func(status protocol.ViewStatus) bool { return status != protocol.ViewMatched })
}

// intake is a pipeline: verification on all cores, a wait for the replay if a
// view needs it, one commit at a time, and signing. queuedCount bounds all stages
// together, so no send between them blocks.
type intake struct {
	*aggregator
	queuedCount      atomic.Int64
	received         chan *submission
	batchFilled      chan struct{} // signaled when received may hold fullBatchSize submissions
	waiting, checked chan []*submission
	// attestedViews maps the hash of a recent attestation to its unmatched views. A miss costs only a second conviction for one cheat.
	attestedViews *lru.Cache[protocol.Hash, []protocol.Checkpoint]
}

func newIntake(a *aggregator) *intake {
	attestedViews, _ := lru.New[protocol.Hash, []protocol.Checkpoint](maxAttestedViews) // It fails only for a size below 1.
	return &intake{
		aggregator: a, received: make(chan *submission, maxQueuedAttestations), batchFilled: make(chan struct{}, 1),
		attestedViews: attestedViews,
		waiting:       make(chan []*submission, maxQueuedAttestations), checked: make(chan []*submission, maxQueuedAttestations),
	}
}

func (i *intake) handleAttest(call *transport.Call) { i.enqueueAttestation(call, call.Request) }

func (i *intake) enqueueAttestation(call responder, encoded []byte) {
	submitted := &submission{call: call, encoded: encoded}
	if i.queuedCount.Add(1) > maxQueuedAttestations {
		i.refuseSubmission(submitted, protocol.Errorf(protocol.CodeOverloaded, "%d attestations are queued; retry later", maxQueuedAttestations))
		return
	}
	if i.received <- submitted; len(i.received) >= fullBatchSize-1 { // collectBatch holds the first
		wait.Notify(i.batchFilled)
	}
}

func (i *intake) refuseSubmission(submitted *submission, err error) {
	i.queuedCount.Add(-1)
	i.metrics.refusedAttestations.Inc()
	submitted.call.Fail(err)
}

// runVerification forms batches on one goroutine, because idle workers that
// took one attestation each would lose the gain of batch verification.
func (i *intake) runVerification() error {
	batches := make(chan []*submission)
	var workers sync.WaitGroup
	coreCount := int64(runtime.GOMAXPROCS(0))
	cores := semaphore.NewWeighted(coreCount)
	for range coreCount {
		workers.Go(func() {
			var signatures protocol.SignatureBatch
			for batch := range batches {
				weight := int64(1)
				if i.log.hasBacklog.Load() {
					weight = min(backlogBatchWeight, coreCount)
				}
				if cores.Acquire(i.ctx, weight) == nil {
					i.routeBatch(i.verifyBatch(batch, &signatures))
					cores.Release(weight)
				}
			}
		})
	}
	defer workers.Wait()
	defer close(batches)
	var fullBatchTime time.Time
	for interval := time.NewTimer(0); ; interval.Reset(batchInterval) {
		select {
		case <-i.ctx.Done():
			return nil
		case first := <-i.received:
			batch := i.collectBatch(first, interval.C)
			if now := time.Now(); len(batch) >= fullBatchSize {
				fullBatchTime = now
			} else if now.Sub(fullBatchTime) > burstTimeout {
				i.node.PublicServer.DeferPolling(now.Add(pollingDeferral))
			}
			batches <- batch
		}
	}
}

// collectBatch returns first and the submissions that arrive until the batch is full or timeout fires.
func (i *intake) collectBatch(first *submission, timeout <-chan time.Time) []*submission {
	for isDue := false; !isDue && 1+len(i.received) < fullBatchSize; {
		select {
		case <-i.batchFilled:
		case <-timeout:
			isDue = true
		}
	}
	batch := append(make([]*submission, 0, min(1+len(i.received), maxBatchSize)), first)
	for len(batch) < cap(batch) {
		batch = append(batch, <-i.received)
	}
	return batch
}

// filterBatch refuses the submissions for which check fails, and returns the others.
func (i *intake) filterBatch(batch []*submission, check func(*submission) error) []*submission {
	return slices.DeleteFunc(batch, func(submitted *submission) bool {
		err := check(submitted)
		if err != nil {
			i.refuseSubmission(submitted, err)
		}
		return err != nil
	})
}

func (i *intake) verifyBatch(batch []*submission, signatures *protocol.SignatureBatch) []*submission {
	batch = i.filterBatch(batch, func(submitted *submission) error {
		attestation := &submitted.attestation
		if err := wire.Decode(submitted.encoded, attestation); err != nil {
			return protocol.Errorf(protocol.CodeInvalid, "%v", err)
		}
		if attestation.Log != i.identity.ID {
			return protocol.Errorf(protocol.CodeInvalid, "attestation is for log %s; this aggregator audits log %s", attestation.Log, i.identity.ID)
		}
		signatures.Add(attestation.Client, attestation.Statement(), attestation.Signature)
		return nil
	})
	results := signatures.Verify()
	return i.filterBatch(batch, func(submitted *submission) error {
		isValid := results[0]
		if results = results[1:]; !isValid {
			return protocol.Errorf(protocol.CodeInvalid, "attestation has an invalid signature for client %s", submitted.attestation.Client)
		}
		submitted.hash = protocol.HashLeaf(submitted.encoded)
		for _, view := range submitted.attestation.Views {
			submitted.awaitedSize = max(submitted.awaitedSize, view.Size)
		}
		return nil
	})
}

// routeBatch holds back the submissions with a view beyond the log, unless the replay
// has a backlog. Their wait would then time out, and only slow the clients.
func (i *intake) routeBatch(batch []*submission) {
	if i.log.hasBacklog.Load() {
		i.compareBatch(batch)
		return
	}
	var waiting []*submission
	size, deadline := i.log.Size(), time.Now().Add(unknownViewTimeout)
	batch = slices.DeleteFunc(batch, func(submitted *submission) bool {
		if submitted.awaitedSize > size {
			submitted.deadline, waiting = deadline, append(waiting, submitted)
		}
		return submitted.awaitedSize > size
	})
	if len(waiting) > 0 {
		i.waiting <- waiting
	}
	i.compareBatch(batch)
}

// compareBatch checks the server's signature only on views that the log does not
// contain. That also caches the result for the core, which runs on one goroutine.
func (i *intake) compareBatch(batch []*submission) {
	batch = i.filterBatch(batch, func(submitted *submission) error {
		for _, view := range submitted.attestation.Views {
			status, err := audit.CompareView(i.log, view.TreeHead)
			if err != nil {
				i.stop(err)
				return err
			}
			if status != protocol.ViewMatched {
				if err := i.identity.VerifyCheckpoint(view); err != nil {
					return protocol.Errorf(protocol.CodeInvalid, "%v", err)
				}
			}
			submitted.statuses = append(submitted.statuses, status)
		}
		return nil
	})
	if len(batch) > 0 {
		i.checked <- batch
	}
}

// runWaiting releases each waiting submission when the log reaches its views or its deadline passes.
func (i *intake) runWaiting() error {
	var waiting []*submission
	var timeout <-chan time.Time
	_, replayed := i.log.size.Watch()
	for {
		if timeout == nil && len(waiting) > 0 {
			timeout = time.After(max(batchInterval, time.Until(waiting[0].deadline)))
		}
		select {
		case <-i.ctx.Done():
			return nil
		case added := <-i.waiting:
			waiting = append(waiting, i.releaseWaiting(added)...)
			continue
		case <-replayed:
			_, replayed = i.log.size.Watch()
		case <-timeout:
		}
		waiting, timeout = i.releaseWaiting(waiting), nil
	}
}

// releaseWaiting passes on the submissions whose wait is over, and returns the others in order.
func (i *intake) releaseWaiting(waiting []*submission) []*submission {
	var released []*submission
	size, now := i.log.Size(), time.Now()
	waiting = slices.DeleteFunc(waiting, func(submitted *submission) bool {
		isReleased := submitted.awaitedSize <= size || !now.Before(submitted.deadline)
		if isReleased {
			released = append(released, submitted)
		}
		return isReleased
	})
	for batch := range slices.Chunk(released, maxBatchSize) {
		i.goroutines.Go(func() { i.compareBatch(batch) })
	}
	return waiting
}

// runCommits stores everything that was checked during the previous commit with one fsync.
func (i *intake) runCommits() error {
	for {
		var batch []*submission
		select {
		case <-i.ctx.Done():
			return nil
		case batch = <-i.checked:
		}
		for len(batch) < maxCommitSize && len(i.checked) > 0 {
			batch = append(batch, <-i.checked...)
		}
		start := time.Now()
		isDurable := i.step(func(core *audit.Core) {
			batch = i.filterBatch(batch, func(submitted *submission) error { return i.acceptSubmission(core, submitted) })
		})
		if !isDurable {
			return nil
		}
		i.metrics.commitDuration.Observe(time.Since(start).Seconds())
		i.goroutines.Go(func() { i.acknowledgeBatch(batch) })
	}
}

func (i *intake) acceptSubmission(core *audit.Core, submitted *submission) error {
	epoch, err := core.CheckClient(submitted.attestation.Client)
	if err == nil && !submitted.isMatched() {
		submitted.statuses, err = core.AcceptViews(submitted.attestation.Views)
	}
	if err != nil {
		return err
	}
	var isNew bool
	submitted.configurationSequence = core.GetConfigurationSequence()
	if submitted.epoch, isNew, err = i.archive.addAttestation(epoch, submitted); isNew {
		i.metrics.attestations.Inc()
	}
	return err
}

// acknowledgeBatch signs once for each epoch in batch. Only duplicates have an earlier one.
func (i *intake) acknowledgeBatch(batch []*submission) {
	byEpoch := map[uint64][]*submission{}
	for _, submitted := range batch {
		byEpoch[submitted.epoch] = append(byEpoch[submitted.epoch], submitted)
	}
	var buffer []byte
	for epoch, members := range byEpoch {
		leaves := make([]protocol.Hash, len(members))
		for index, submitted := range members {
			leaves[index] = protocol.HashAcknowledgmentLeaf(submitted.hash, submitted.statuses)
		}
		tree := protocol.NewBatchTree(leaves)
		acknowledgment := protocol.Acknowledgment{Epoch: epoch, Signature: i.node.Key.Sign(i.identity.AcknowledgmentStatement(epoch, tree.Root()))}
		for index, submitted := range members {
			acknowledgment.Statuses, acknowledgment.Path = submitted.statuses, protocol.BatchPath{Siblings: acknowledgment.Path.Siblings[:0]}
			acknowledgment.RequestsReceipts = i.requestReceipts(submitted)
			acknowledgment.ConfigurationSequence = submitted.configurationSequence
			tree.ExtendPath(&acknowledgment.Path, index)
			buffer = wire.Append(buffer[:0], &acknowledgment)
			submitted.call.Respond(buffer)
		}
	}
	i.queuedCount.Add(-int64(len(batch)))
}
