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
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxQueuedAttestations leaves a quarter of the transport's calls to the other routes.
	maxQueuedAttestations = 48 << 10
	// verificationTimeout bounds that queue in time, so that it drains quickly on few cores too.
	verificationTimeout = 2 * time.Second
	// A relay waits for less than a second, so it would discard a later acknowledgment.
	relayedVerificationTimeout = 600 * time.Millisecond
	// A batch starts batchInterval after the previous one, or as soon as fullBatchSize attestations
	// wait. It shares an fsync and a signature. Only a backlog gives batches of up to maxBatchSize.
	batchInterval = 20 * time.Millisecond
	fullBatchSize = 127
	maxBatchSize  = 1023
	// backlogBatchWeight is the number of cores that count for one batch while the replay has a backlog. The
	// replay gets the others, because no verdict comes without it.
	backlogBatchWeight = 4
	// A node that fetches a busy log is always a few pages behind.
	maxUsualBacklogEntries = 2 * protocol.MaxPageItems
	// A batch counts for one more core for each entriesPerWeight streamed entries that share one replay, because reads wait for those.
	entriesPerWeight = 320
	// Relayed batches that wait are verified together up to maxJoinedBatchSize attestations, which costs less for each.
	maxJoinedBatchSize = 192
	// unknownViewTimeout is how long a view beyond the log waits for the replay.
	unknownViewTimeout = protocol.MaxConfirmationHold - 2*batchInterval
	// maxAwaitedEntries is the distance from the log within which a view waits even if its queue is half full.
	maxAwaitedEntries = 256
)

var errVerificationTimeout = protocol.Errorf(protocol.CodeOverloaded, "the attestation was queued for over %s; retry later", verificationTimeout)

// responder is the part of a transport.Call that intake needs.
type responder interface {
	Respond([]byte)
	Fail(error)
}

type submissionKind uint8

const (
	// kindDirect is decoded by the verification, and kindRelayed before it.
	kindDirect submissionKind = iota
	kindRelayed
	// kindViewQuery has only the Views of an attestation.
	kindViewQuery
)

// submission is one attestation or view query on its way through the intake.
type submission struct {
	kind        submissionKind
	call        responder
	arrivalTime time.Time
	encoded     []byte
	attestation protocol.Attestation
	hash        protocol.Hash
	statuses    []protocol.ViewStatus
	// awaitedSize is the largest view size, and deadline the end of the wait for it.
	awaitedSize uint64
	deadline    time.Time
	// epoch and configurationSequence go into the acknowledgment.
	epoch, configurationSequence uint64
	// hasReceipts says that the view came in a report, whose receipts the core has.
	hasReceipts bool
	// isDurable says that a relayed attestation may be acknowledged.
	isDurable bool
}

func (s *submission) isMatched() bool {
	return !slices.ContainsFunc(s.statuses, func(status protocol.ViewStatus) bool { return status != protocol.ViewMatched })
}

// intake is a pipeline: parallel verification, a wait for the replay if a
// view needs it, one commit at a time, and signing. The two counts bound all stages
// together, so no send between them blocks.
type intake struct {
	*aggregator
	viewAnswers                   *lru.Cache[viewAnswerKey, protocol.ViewAnswer]
	viewCallers                   viewCallers
	peerCosignatures              peerCosignatures
	queuedCount, queuedQueryCount atomic.Int64
	received                      chan *submission
	receivedQueries               chan *submission   // passes received, because a read waits for each query
	batchFilled                   chan struct{}      // signaled when received may hold fullBatchSize submissions
	receivedBatches               chan []*submission // relayed batches that are verified as they are
	waiting, checked              chan []*submission
	// uploadSlots bounds the reports and queries whose receipts are being examined.
	uploadSlots                     chan struct{}
	forwardedCount, heldReportCount atomic.Int64
	// sharedForwardings maps a forwardingKey to the function that returns the peers' acknowledgments.
	sharedForwardings sync.Map
	// awaitedUntil is the uptime until which a view query may wait for the replay.
	awaitedUntil atomic.Int64
	// attestedViews maps the hash of a recent attestation to its unmatched views. A miss costs only a second conviction for one cheat.
	attestedViews *lru.Cache[protocol.Hash, []protocol.Checkpoint]
}

func newIntake(a *aggregator) *intake {
	attestedViews, _ := lru.New[protocol.Hash, []protocol.Checkpoint](maxAttestedViews) // It fails only for a size below 1.
	viewAnswers, _ := lru.New[viewAnswerKey, protocol.ViewAnswer](maxCachedViewAnswers)
	const capacity = maxQueuedAttestations + maxQueuedViewQueries
	return &intake{
		receivedBatches: make(chan []*submission, maxQueuedAttestations/minSeparateBatchSize),
		viewAnswers:     viewAnswers, uploadSlots: make(chan struct{}, maxUploadCalls),
		aggregator: a, received: make(chan *submission, capacity), batchFilled: make(chan struct{}, 1),
		attestedViews: attestedViews, receivedQueries: make(chan *submission, maxQueuedViewQueries),
		waiting: make(chan []*submission, capacity), checked: make(chan []*submission, capacity),
	}
}

func (i *intake) handleAttest(call *inbound.Call) { i.enqueueAttestation(call, call.Request) }

func (i *intake) enqueueAttestation(call responder, encoded []byte) {
	i.enqueueSubmission(&submission{call: call, encoded: encoded})
}

func (i *intake) selectQueue(submitted *submission) (count *atomic.Int64, limit int64) {
	if submitted.kind == kindViewQuery {
		return &i.queuedQueryCount, maxQueuedViewQueries
	}
	return &i.queuedCount, maxQueuedAttestations
}

func (i *intake) enqueueSubmission(submitted *submission) {
	if i.admitSubmission(submitted) {
		i.enqueueAdmitted(submitted)
	}
}

// admitSubmission counts submitted against its queue, or refuses it and returns false.
func (i *intake) admitSubmission(submitted *submission) bool {
	if count, limit := i.selectQueue(submitted); count.Add(1) > limit {
		i.refuseSubmission(submitted, protocol.Errorf(protocol.CodeOverloaded, "%d requests of this route are queued; retry later", limit))
		return false
	}
	submitted.arrivalTime = time.Now()
	return true
}

func (i *intake) enqueueAdmitted(submitted *submission) {
	if submitted.kind == kindViewQuery {
		i.receivedQueries <- submitted
	} else {
		i.received <- submitted
	}
	if i.countReceived() >= fullBatchSize-1 { // collectBatch holds the first
		wait.Notify(i.batchFilled)
	}
}

func (i *intake) countReceived() int { return len(i.received) + len(i.receivedQueries) }

func (i *intake) refuseSubmission(submitted *submission, err error) {
	count, _ := i.selectQueue(submitted)
	if count.Add(-1); submitted.kind != kindViewQuery {
		i.metrics.refusedAttestations.Inc()
	}
	submitted.call.Fail(err)
}

// runVerification forms batches on one goroutine, because idle workers that
// took one attestation each would lose the gain of batch verification.
func (i *intake) runVerification() error {
	batches := make(chan []*submission)
	var workers sync.WaitGroup
	// Every confirmed response waits for the replay, which therefore keeps half of the cores.
	coreCount := int64(max(1, runtime.GOMAXPROCS(0)/2))
	cores := semaphore.NewWeighted(coreCount)
	for range coreCount {
		workers.Go(func() {
			var signatures protocol.SignatureBatch
			for batch := i.takeBatch(batches); batch != nil; batch = i.takeBatch(batches) {
				weight := min(i.getBatchWeight(), coreCount)
				if cores.Acquire(i.ctx, weight) == nil {
					i.node.PublicServer.RecordQueueDelay(time.Since(batch[0].arrivalTime))
					i.routeBatch(i.verifyBatch(batch, &signatures))
					cores.Release(weight)
				}
			}
		})
	}
	defer workers.Wait()
	defer close(batches)
	for interval := time.NewTimer(0); ; interval.Reset(batchInterval) {
		select {
		case <-i.ctx.Done():
			return nil
		case first := <-i.receivedQueries:
			batches <- i.collectBatch(first, interval.C)
		case first := <-i.received:
			batches <- i.collectBatch(first, interval.C)
		}
	}
}

// getBatchWeight returns the number of cores that count for one batch, which leaves the others to the replay.
func (i *intake) getBatchWeight() int64 {
	weight := 1 + int64(i.log.follower.GetStreamLoad())/entriesPerWeight
	if i.log.isFarBehind.Load() {
		return max(weight, backlogBatchWeight)
	}
	return weight
}

// takeBatch returns the next batch to verify, or nil once collected is closed.
func (i *intake) takeBatch(collected <-chan []*submission) (batch []*submission) {
	select {
	case batch = <-collected:
	case batch = <-i.receivedBatches:
	}
	for batch != nil && len(batch) < maxJoinedBatchSize {
		select {
		case next := <-i.receivedBatches:
			batch = append(batch, next...)
		default:
			return batch
		}
	}
	return batch
}

// collectBatch returns first and the submissions that arrive until the batch is full or timeout fires.
func (i *intake) collectBatch(first *submission, timeout <-chan time.Time) []*submission {
	for isDue := false; !isDue && 1+i.countReceived() < fullBatchSize; {
		select {
		case <-i.batchFilled:
		case <-timeout:
			isDue = true
		}
	}
	batch := append(make([]*submission, 0, min(1+i.countReceived(), maxBatchSize)), first)
	for len(batch) < min(cap(batch), maxBatchSize/2) && len(i.receivedQueries) > 0 {
		batch = append(batch, <-i.receivedQueries)
	}
	for len(batch) < cap(batch) && len(i.received) > 0 {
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
		if submitted.kind == kindViewQuery {
			return nil
		}
		if age := time.Since(submitted.arrivalTime); age > verificationTimeout || (age > relayedVerificationTimeout && submitted.kind == kindRelayed) {
			return errVerificationTimeout
		}
		if submitted.kind == kindDirect {
			if err := protocol.DecodeRequest(submitted.encoded, attestation); err != nil {
				return err
			}
		}
		if attestation.Log != i.identity.ID {
			return protocol.Errorf(protocol.CodeInvalid, "attestation is for log %s; this aggregator audits log %s", attestation.Log, i.identity.ID)
		}
		signatures.Add(attestation.Client, attestation.Statement(), attestation.Signature)
		return nil
	})
	results := signatures.Verify()
	return i.filterBatch(batch, func(submitted *submission) error {
		for _, view := range submitted.attestation.Views {
			submitted.awaitedSize = max(submitted.awaitedSize, view.Size)
		}
		if submitted.kind == kindViewQuery {
			return nil
		}
		isValid := results[0]
		if results = results[1:]; !isValid {
			return protocol.Errorf(protocol.CodeInvalid, "attestation has an invalid signature for client %s", submitted.attestation.Client)
		}
		submitted.hash = protocol.HashLeaf(submitted.encoded)
		return nil
	})
}

// routeBatch holds back the submissions with a view beyond the log, unless the replay
// has a backlog. Their wait would then time out, and only slow the clients.
func (i *intake) routeBatch(batch []*submission) {
	if i.log.isFarBehind.Load() {
		i.compareBatch(batch)
		return
	}
	var waiting []*submission
	size, deadline := i.log.Size(), time.Now().Add(unknownViewTimeout)
	batch = slices.DeleteFunc(batch, func(submitted *submission) bool {
		// Forged views cost nothing, so those far beyond the log may take only half of the attestations' queue.
		count, limit := i.selectQueue(submitted)
		mustWait := submitted.awaitedSize > size && (count.Load() <= limit/2 || submitted.awaitedSize <= size+maxAwaitedEntries)
		// A report is forwarded only after its hold.
		mustWait = mustWait && (submitted.kind != kindViewQuery || !i.isBeyondReplay(submitted.awaitedSize))
		if mustWait {
			submitted.deadline, waiting = deadline, append(waiting, submitted)
		}
		return mustWait
	})
	if len(waiting) > 0 {
		i.waiting <- waiting
	}
	i.compareBatch(batch)
}

// isBeyondReplay reports whether no replay reaches size during one hold.
func (i *intake) isBeyondReplay(size uint64) bool { return size > i.log.Size()+2*protocol.MaxPageItems }

// compareBatch checks the server's signature only on views that the log does not
// contain. That also caches the result for the core, which runs on one goroutine.
func (i *intake) compareBatch(batch []*submission) {
	batch = i.filterBatch(batch, func(submitted *submission) error {
		for _, view := range submitted.attestation.Views {
			status, err := audit.CompareView(i.log, view.TreeHead)
			if err != nil {
				if !audit.IsArchived(err) {
					i.stop(err)
				}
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
