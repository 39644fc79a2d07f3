package audit

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// differenceTimeoutMillis is the least time for which receipts wait for the log to show a record that differs
	// from theirs, and the most for which that wait may delay the log's first conviction.
	differenceTimeoutMillis = 400
	// awaitedSizeMillis is how long after an upload a newly seen checkpoint still raises its awaitedSize.
	awaitedSizeMillis = differenceTimeoutMillis / 2
)

// Receipts is a client's upload, with the views of its attestation that were not matched.
type Receipts struct {
	protocol.ReceiptUpload
	Views []protocol.Checkpoint
}

// Code implements wire.Message.
func (r *Receipts) Code(c *wire.Codec) {
	r.ReceiptUpload.Code(c)
	wire.List(c, &r.Views, protocol.MaxViews)
}

// DecodeReportedReceipts returns the unverified receipts of report, or CodeInvalid.
func DecodeReportedReceipts(report *protocol.ViewReport) (*Receipts, error) {
	receipts := &Receipts{Views: []protocol.Checkpoint{report.View}}
	receipts.Observations = make([]protocol.Observation, len(report.Receipts))
	for index, encoded := range report.Receipts {
		if err := wire.Decode(encoded, &receipts.Observations[index]); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "receipt %d: %v", index, err)
		}
	}
	return receipts, nil
}

// ListViewsNeedingReceipts returns the views for which a client is asked to upload its receipts.
// No budget applies, because the server could use it up before its victim attests.
func ListViewsNeedingReceipts(views []protocol.Checkpoint, statuses []protocol.ViewStatus) (needing []protocol.Checkpoint) {
	for index, status := range statuses {
		if status != protocol.ViewMatched {
			needing = append(needing, views[index])
		}
	}
	return needing
}

// RemoveMatched removes the observations whose checkpoints log contains. It uses nothing
// but their tree heads, so it may precede Verify. It may run on any goroutine.
func (r *Receipts) RemoveMatched(log Log) error {
	reader := Core{config: Config{Log: log}, log: log.GetStatus()}
	r.Observations = slices.DeleteFunc(r.Observations, func(observation protocol.Observation) bool {
		return reader.compareView(observation.Checkpoint.TreeHead) == protocol.ViewMatched
	})
	return reader.err
}

// CompareWithLog reports whether one of the observations, which have passed Verify, convicts. It may run on any goroutine.
func (r *Receipts) CompareWithLog(log Log) (convicts bool, err error) {
	reader := Core{config: Config{Log: log}, log: log.GetStatus()}
	selected := reader.selectReceipt(r.Observations)
	return selected.best != nil, reader.err
}

// Verify checks every observation and narrows its proof. It is the costly part
// of handling receipts, so the owner of a Core calls it, on any goroutine.
func (r *Receipts) Verify(identity *protocol.Log) error {
	for index := range r.Observations {
		narrowed, err := identity.VerifyObservation(&r.Observations[index])
		if err != nil {
			return fmt.Errorf("observation %d: %w", index, err)
		}
		r.Observations[index] = *narrowed
	}
	return nil
}

// pendingReceipts waits for the log. Its largest checkpoint has size dueSize.
type pendingReceipts struct {
	*Receipts
	dueSize, addedMillis uint64
	// awaitedSize is the size of the server's log at the upload, as far as this node knows. A write
	// that one of the receipts missed is below it.
	awaitedSize uint64
	// examinedSize and examinedStage are those of the latest examination.
	examinedSize  uint64
	examinedStage waitStage
	isConflicting bool
	// isLookupPending says that the latest examination ended with ErrLookupPending.
	isLookupPending bool
}

// waitStage is how far the wait of an upload for a differing record has come.
type waitStage int

const (
	stageUnexamined waitStage = iota
	stageWaiting
	// stageTimedOut: differenceTimeoutMillis have passed, but the replay is behind the time of the upload.
	stageTimedOut
	// stageEnded: the replay has caught up, or has had Limits.DeferralEpochs to do so.
	stageEnded
)

// receiptIndex holds the pending receipts in memory, oldest first.
type receiptIndex struct {
	uploads          []*pendingReceipts
	byKey            map[string][]*protocol.Observation
	observationCount int
	// budgetMicros is the time at which the budget of Limits.ObservationsPerSecond is whole again.
	budgetMicros uint64
}

func (r *receiptIndex) addUpload(upload *pendingReceipts) {
	if r.byKey == nil {
		r.byKey = map[string][]*protocol.Observation{}
	}
	r.uploads, r.observationCount = append(r.uploads, upload), r.observationCount+len(upload.Observations)
	for index := range upload.Observations {
		observation := &upload.Observations[index]
		r.byKey[observation.Key] = append(r.byKey[observation.Key], observation)
	}
}

func (r *receiptIndex) removeUpload(index int) {
	r.removeObservations(r.uploads[index])
	r.uploads = slices.Delete(r.uploads, index, index+1)
}

func (r *receiptIndex) removeObservations(upload *pendingReceipts) {
	r.observationCount -= len(upload.Observations)
	for index := range upload.Observations {
		removed := &upload.Observations[index]
		r.byKey[removed.Key] = slices.DeleteFunc(r.byKey[removed.Key], func(held *protocol.Observation) bool { return held == removed })
		if len(r.byKey[removed.Key]) == 0 {
			delete(r.byKey, removed.Key)
		}
	}
}

// findContradiction compares upload, which is in the index, with every pending receipt.
func (r *receiptIndex) findContradiction(upload *Receipts) *protocol.StaleRead {
	for index := range upload.Observations {
		added := &upload.Observations[index]
		for _, held := range r.byKey[added.Key] {
			if added.Contradicts(held) {
				return &protocol.StaleRead{Served: *added, Current: *held}
			}
			if held.Contradicts(added) {
				return &protocol.StaleRead{Served: *held, Current: *added}
			}
		}
	}
	return nil
}

// ErrReceiptBudget refuses receipts that contradict nothing yet. The client keeps them and retries.
var ErrReceiptBudget = protocol.Errorf(protocol.CodeOverloaded, "the budget for receipts that wait for the log is used up; retry later")

// AddReceipts examines a client's receipts, which have passed Verify. Unless it
// returns ErrReceiptBudget, they are kept until the log contains them or they convict.
func (c *Core) AddReceipts(receipts *Receipts) error {
	pending, err := c.addReceipts(receipts)
	// While the replay lags, every recent receipt is pending.
	if pending != nil && (c.log.Size >= c.log.Proposal.Head.Size || pending.isConflicting) && len(c.effects.Gossip.Receipts) < maxGossipReceipts {
		c.effects.Gossip.Receipts = append(c.effects.Gossip.Receipts, *receipts)
	}
	return err
}

// AddReportedReceipts is AddReceipts without gossip, for a report, which reaches every member.
func (c *Core) AddReportedReceipts(receipts *Receipts) error {
	_, err := c.addReceipts(receipts)
	return err
}

// addReceipts returns the upload if it is new and has to wait for the log.
func (c *Core) addReceipts(receipts *Receipts) (*pendingReceipts, error) {
	c.refreshLog()
	upload := &pendingReceipts{Receipts: receipts, addedMillis: c.nowMillis, awaitedSize: c.findKnownSize()}
	for index := range receipts.Observations {
		upload.dueSize = max(upload.dueSize, receipts.Observations[index].Checkpoint.Size)
	}
	// Anyone can name an attestation's hash, so only the receipts themselves identify an upload.
	isSame := func(held *pendingReceipts) bool {
		return held.dueSize == upload.dueSize && slices.EqualFunc(held.Observations, upload.Observations, func(left, right protocol.Observation) bool {
			return left.Key == right.Key && left.Index == right.Index && left.Checkpoint.TreeHead == right.Checkpoint.TreeHead
		})
	}
	if slices.ContainsFunc(c.receipts.uploads, isSame) || c.examineUpload(upload, stageWaiting) {
		return nil, nil
	}
	c.receipts.addUpload(upload)
	if evidence := c.receipts.findContradiction(receipts); evidence != nil {
		c.AddEvidence(&protocol.Evidence{StaleRead: evidence}, evidence.Served.Checkpoint)
	} else if !upload.isConflicting && !c.takeReceiptBudget(len(upload.Observations)) {
		c.receipts.removeUpload(len(c.receipts.uploads) - 1)
		return nil, ErrReceiptBudget
	}
	for c.receipts.observationCount > c.limits.PendingObservations {
		c.storeUpload(c.receipts.uploads[0].Receipts)
		c.receipts.removeUpload(0)
	}
	return upload, nil
}

func (c *Core) getBudgetMicros(observationCount int) uint64 {
	return uint64(observationCount) * 1e6 / uint64(c.limits.ObservationsPerSecond)
}

func (c *Core) hasReceiptBudget() bool {
	return c.receipts.budgetMicros < 1000*c.nowMillis+c.getBudgetMicros(c.limits.PendingObservations)
}

func (c *Core) takeReceiptBudget(observationCount int) bool {
	if !c.hasReceiptBudget() {
		return false
	}
	c.receipts.budgetMicros = max(c.receipts.budgetMicros, 1000*c.nowMillis) + c.getBudgetMicros(observationCount)
	return true
}

// findKnownSize returns the size of the largest checkpoint that may be on the log.
func (c *Core) findKnownSize() uint64 {
	if largest := c.findLargestView(func(held *view) bool { return !held.hasEvidence && !held.isConflicting }); largest != nil {
		return max(largest.Size, c.log.Checkpoint.Size)
	}
	return c.log.Checkpoint.Size
}

// maxWaitEpochs bounds the wait of convicting receipts for the write that they missed, that of a view for its proof, and that of a proof for the ledger.
const maxWaitEpochs = 4

// getStage depends on the replay's progress, because a lagging replay reaches the write that a read missed at any later time.
func (c *Core) getStage(upload *pendingReceipts) waitStage {
	ageMillis := c.nowMillis - upload.addedMillis
	switch isBehind := c.log.Size < c.log.Proposal.Head.Size || c.getCheckpointedSize() < upload.awaitedSize; {
	case ageMillis < differenceTimeoutMillis:
		return stageWaiting
	case isBehind && ageMillis < maxWaitEpochs*c.getEpochMillis():
		return max(stageTimedOut, upload.examinedStage)
	}
	return stageEnded
}

// examinePendingReceipts examines an upload when the log grows beyond its checkpoints, and once at each stage.
// It moves to disk those whose checkpoints stay unknown.
func (c *Core) examinePendingReceipts() {
	knownSize, examinedCount := c.findKnownSize(), 0
	c.receipts.uploads = slices.DeleteFunc(c.receipts.uploads, func(upload *pendingReceipts) bool {
		// knownSize decreases when a view turns out to be on another branch.
		if c.nowMillis <= upload.addedMillis+awaitedSizeMillis || knownSize < upload.awaitedSize {
			upload.awaitedSize = knownSize
		}
		hasNewEntries := (upload.isLookupPending || (upload.dueSize <= c.getCheckpointedSize() && upload.examinedSize < c.getCheckpointedSize())) && examinedCount < c.limits.OverflowBatch
		if hasNewEntries {
			examinedCount += len(upload.Observations)
		}
		stage := c.getStage(upload)
		isDone := (hasNewEntries || upload.examinedStage != stage) && c.examineUpload(upload, stage)
		if !isDone && (stage == stageEnded || (stage == stageTimedOut && !upload.isConflicting)) {
			c.storeUpload(upload.Receipts)
			isDone = true
		}
		if isDone {
			c.receipts.removeObservations(upload)
		}
		return isDone
	})
}

// examineUpload reports whether upload has convicted or needs no further examination.
func (c *Core) examineUpload(upload *pendingReceipts, stage waitStage) bool {
	upload.examinedSize, upload.examinedStage = c.getCheckpointedSize(), stage
	selected := c.selectReceipt(upload.Observations)
	best, isReached := selected.best, selected.isReached
	if upload.isLookupPending = selected.isLookupPending; upload.isLookupPending {
		upload.isConflicting = upload.isConflicting || best != nil
		return false
	}
	if best == nil {
		return isReached
	}
	upload.isConflicting = true
	isLastAttempt := isReached && stage == stageEnded
	if isLastAttempt || (best.divergence != divergenceNone && best.divergence != divergenceMissing) {
		return c.hasEvidenceCapacity(true) && (c.addReceiptEvidence(best, upload.Views) || isLastAttempt)
	}
	// The replay diverges from a branch before it reaches the write that the branch hides or has moved. Evidence
	// without receipts convicts meanwhile; evidence with them would have the ID of the one that names the write.
	if stage != stageWaiting && best.isConflicting && !c.isConvicted() {
		c.addEquivocation(best.served.Checkpoint, c.log.Checkpoint, upload.Views...)
	}
	return false
}
