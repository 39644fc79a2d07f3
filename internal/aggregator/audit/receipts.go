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
}

// waitStage is how far the wait of an upload for a differing record has come.
type waitStage int

const (
	stageUnexamined waitStage = iota
	stageWaiting
	// stageTimedOut: differenceTimeoutMillis have passed, but the replay is behind the time of the upload.
	stageTimedOut
	// stageEnded: the replay has caught up, or has had maxLagEpochs to do so.
	stageEnded
)

// receiptIndex holds pending receipts, oldest first. They are not durable: the
// views are, and those alone prevent a consistent verdict.
type receiptIndex struct {
	uploads          []*pendingReceipts
	byKey            map[string][]*protocol.Observation
	observationCount int
}

func (r *receiptIndex) addUpload(upload *pendingReceipts, limit int) {
	if r.byKey == nil {
		r.byKey = map[string][]*protocol.Observation{}
	}
	for len(r.uploads) > 0 && r.observationCount+len(upload.Observations) > limit {
		index := max(0, slices.IndexFunc(r.uploads, func(held *pendingReceipts) bool { return !held.isConflicting }))
		r.removeObservations(r.uploads[index])
		r.uploads = slices.Delete(r.uploads, index, index+1)
	}
	r.uploads, r.observationCount = append(r.uploads, upload), r.observationCount+len(upload.Observations)
	for index := range upload.Observations {
		observation := &upload.Observations[index]
		r.byKey[observation.Key] = append(r.byKey[observation.Key], observation)
	}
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

// AddReceipts examines a client's receipts, which have passed Verify.
func (c *Core) AddReceipts(receipts *Receipts) {
	// While the replay lags, every recent receipt is pending, and no peer could do more with it.
	if c.addReceipts(receipts) && (!c.log.IsLagging || c.receipts.uploads[len(c.receipts.uploads)-1].isConflicting) {
		c.effects.Gossip.Receipts = append(c.effects.Gossip.Receipts, *receipts)
	}
}

// addReceipts reports whether the receipts are new and have to wait for the log.
func (c *Core) addReceipts(receipts *Receipts) (isPending bool) {
	c.refreshLog()
	upload := &pendingReceipts{Receipts: receipts, addedMillis: c.nowMillis, awaitedSize: c.findKnownSize()}
	for index := range receipts.Observations {
		upload.dueSize = max(upload.dueSize, receipts.Observations[index].Checkpoint.Size)
	}
	isSame := func(held *pendingReceipts) bool {
		return held.AttestationHash == upload.AttestationHash && held.dueSize == upload.dueSize && len(held.Observations) == len(upload.Observations)
	}
	if slices.ContainsFunc(c.receipts.uploads, isSame) || c.examineUpload(upload) {
		return false
	}
	c.receipts.addUpload(upload, c.limits.PendingObservations)
	if evidence := c.receipts.findContradiction(receipts); evidence != nil {
		c.AddEvidence(&protocol.Evidence{StaleRead: evidence}, evidence.Served.Checkpoint)
	}
	return true
}

// findKnownSize returns the size of the largest checkpoint that may be on the log.
func (c *Core) findKnownSize() uint64 {
	if largest := c.findLargestView(func(held *view) bool { return !held.hasEvidence && !held.isConflicting }); largest != nil {
		return max(largest.Size, c.log.Checkpoint.Size)
	}
	return c.log.Checkpoint.Size
}

// getStage depends on the replay's progress, because a lagging replay reaches the write that a read missed at any later time.
func (c *Core) getStage(upload *pendingReceipts) waitStage {
	ageMillis := c.nowMillis - upload.addedMillis
	switch isBehind := c.log.IsLagging || c.log.Size < upload.awaitedSize; {
	case ageMillis < differenceTimeoutMillis:
		return stageWaiting
	case isBehind && ageMillis < c.limits.DeferralEpochs*c.parameters.EpochBlocks*c.parameters.BlockIntervalMillis:
		return max(stageTimedOut, upload.examinedStage)
	}
	return stageEnded
}

// examinePendingReceipts examines an upload when the log grows beyond its checkpoints, and once at each stage.
func (c *Core) examinePendingReceipts() {
	knownSize := c.findKnownSize()
	c.receipts.uploads = slices.DeleteFunc(c.receipts.uploads, func(upload *pendingReceipts) bool {
		// knownSize decreases when a view turns out to be on another branch.
		if c.nowMillis <= upload.addedMillis+awaitedSizeMillis || knownSize < upload.awaitedSize {
			upload.awaitedSize = knownSize
		}
		hasNewEntries := upload.dueSize <= c.log.Size && upload.examinedSize < c.log.Size
		isDone := (hasNewEntries || upload.examinedStage != c.getStage(upload)) && c.examineUpload(upload)
		if isDone {
			c.receipts.removeObservations(upload)
		}
		return isDone
	})
}

// examineUpload reports whether upload has convicted or needs no further examination.
func (c *Core) examineUpload(upload *pendingReceipts) bool {
	stage, isReached := c.getStage(upload), upload.dueSize <= c.log.Size
	// Looking up the records of every recent receipt would slow a lagging replay further.
	if c.log.IsLagging && !isReached && stage != stageEnded {
		return false
	}
	upload.examinedSize, upload.examinedStage = c.log.Size, stage
	best := c.selectReceipt(upload.Receipts)
	if best == nil {
		return isReached
	}
	upload.isConflicting = true
	isLastAttempt := isReached && stage == stageEnded
	if isLastAttempt || (best.divergence != divergenceNone && best.divergence != divergenceMissing) {
		return c.addReceiptEvidence(best, upload.Views) || isLastAttempt
	}
	// The replay diverges from a branch before it reaches the write that the branch hides or has moved. Evidence
	// without receipts convicts meanwhile; evidence with them would have the ID of the one that names the write.
	if stage != stageWaiting && best.isConflicting && !c.isConvicted() {
		if evidence := c.buildEquivocation(best.served.Checkpoint, c.log.Checkpoint); evidence != nil {
			c.AddEvidence(&protocol.Evidence{Equivocation: evidence}, upload.Views...)
		}
	}
	return false
}

// divergence ranks how a receipt differs from the log.
type divergence int

const (
	divergenceNone divergence = iota
	// divergenceSuperseded: the log has the next version, at a later index.
	divergenceSuperseded
	// divergenceStale: the log has the next version at the same or an earlier index.
	divergenceStale
	// divergenceMissing: the log lacks the served version.
	divergenceMissing
	// divergenceRecord: the log has another record for the served version.
	divergenceRecord
)

// comparison is a receipt and the observation of the log that differs from it.
type comparison struct {
	served, current *protocol.Observation
	divergence      divergence
	isConflicting   bool
}

// outranks prefers the greater divergence, then the write that was missed for longest.
func (m *comparison) outranks(other *comparison) bool {
	if m.divergence != other.divergence {
		return m.divergence > other.divergence
	}
	return m.divergence == divergenceSuperseded && m.current.Index < other.current.Index
}

// selectReceipt returns the convicting receipt that differs most from the log, or nil.
// The choice is the same on every aggregator, so their evidence has one ID.
func (c *Core) selectReceipt(receipts *Receipts) (best *comparison) {
	for index := range receipts.Observations {
		served := &receipts.Observations[index]
		status := c.compareView(served.Checkpoint.TreeHead)
		if status == protocol.ViewMatched {
			continue
		}
		compared := c.compareReceipt(served)
		compared.isConflicting = status == protocol.ViewConflicting
		if compared.current != nil && (compared.isConflicting || served.Contradicts(compared.current)) && (best == nil || compared.outranks(best)) {
			best = compared
		}
	}
	return best
}

func (c *Core) addReceiptEvidence(selected *comparison, views []protocol.Checkpoint) bool {
	if !selected.isConflicting {
		return c.AddEvidence(&protocol.Evidence{StaleRead: &protocol.StaleRead{Served: *selected.served, Current: *selected.current}}, views...)
	}
	evidence := c.buildEquivocation(selected.served.Checkpoint, selected.current.Checkpoint)
	if evidence == nil {
		return false
	}
	evidence.Served, evidence.Current = selected.served, selected.current
	return c.AddEvidence(&protocol.Evidence{Equivocation: evidence}, views...)
}

func (c *Core) compareReceipt(served *protocol.Observation) *comparison {
	compared, record := &comparison{served: served}, served.Record()
	if c.log.Size == 0 {
		return compared
	}
	if record != nil {
		if same, err := c.config.Log.ObserveWrite(served.Key, record.Version); c.checkLogError(err) && *same.Record() != *record {
			compared.current, compared.divergence = same, divergenceRecord
			return compared
		}
	}
	current, err := c.config.Log.ObserveWrite(served.Key, record.GetVersion()+1)
	if !c.checkLogError(err) {
		if current, err = c.config.Log.ObserveState(served.Key); !c.checkLogError(err) {
			return compared
		}
	}
	compared.current = current
	switch currentVersion := current.Record().GetVersion(); {
	case currentVersion < record.GetVersion():
		compared.divergence = divergenceMissing
	case served.Contradicts(current):
		compared.divergence = divergenceStale
	case currentVersion > record.GetVersion():
		compared.divergence = divergenceSuperseded
	}
	return compared
}
