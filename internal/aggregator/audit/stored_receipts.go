package audit

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	scanRoundMillis    = 200
	maxReceiptKeyBytes = 128
)

// storedReceipt is a receipt on disk. It stays there until the log contains its checkpoint or it has convicted,
// because the server chooses when the log shows the write that it contradicts.
type storedReceipt struct {
	observation protocol.Observation
	// epoch is the acknowledgment epoch in which it was stored.
	epoch uint64
	// views and uploadKeys are those of its upload, which is examined as a whole.
	views      []protocol.Checkpoint
	uploadKeys []string
}

// Code implements wire.Message.
func (r *storedReceipt) Code(c *wire.Codec) {
	r.observation.Code(c)
	c.Uint(&r.epoch)
	wire.List(c, &r.views, protocol.MaxViews)
	wire.Slice(c, &r.uploadKeys, protocol.MaxUploadedReceipts, func(c *wire.Codec, key *string) {
		encoded := []byte(*key)
		wire.Bytes(c, &encoded, maxReceiptKeyBytes)
		*key = string(encoded)
	})
}

// receiptScan is a repeated pass over the stored receipts, which sort by key, version and index.
type receiptScan struct {
	// isCurrent says that neither the log nor the receipts have changed since the latest pass began.
	isCurrent bool
	// nextKey is empty between passes.
	nextKey         string
	nextRoundMillis uint64
	// previous is the last receipt read, and latest the one of its key with the highest index.
	previous, latest *protocol.Observation
}

// findContradiction takes the next receipt of the pass.
func (s *receiptScan) findContradiction(next *protocol.Observation) (evidence *protocol.StaleRead) {
	if s.previous == nil || s.previous.Key != next.Key {
		s.previous, s.latest = next, next
	}
	for _, served := range []*protocol.Observation{s.previous, s.latest} {
		if served.Contradicts(next) {
			evidence = &protocol.StaleRead{Served: *served, Current: *next}
		}
	}
	if s.previous = next; next.Index > s.latest.Index {
		s.latest = next
	}
	return evidence
}

// storeUpload needs no sync, because the views alone prevent a consistent verdict.
func (c *Core) storeUpload(upload *Receipts) {
	stored := storedReceipt{epoch: c.header.epoch, views: upload.Views}
	for index := range upload.Observations {
		stored.uploadKeys = append(stored.uploadKeys, makeReceiptKey(&upload.Observations[index]))
	}
	for index, key := range stored.uploadKeys {
		stored.observation = upload.Observations[index]
		c.effects.Writes.PutMessage(key, &stored)
	}
	c.scan.isCurrent = false
}

// scanStoredReceipts runs one round of the pass.
func (c *Core) scanStoredReceipts() {
	scan := &c.scan
	if c.nowMillis < scan.nextRoundMillis || (scan.nextKey == "" && scan.isCurrent) {
		return
	}
	if scan.nextKey == "" {
		*scan = receiptScan{isCurrent: len(c.effects.Writes) == 0}
	}
	batch := c.scanStored(string(kindReceipt), scan.nextKey, c.limits.OverflowBatch)
	scan.nextRoundMillis = c.nowMillis + scanRoundMillis
	start, examinedKeys, isLookupPending := *scan, map[string]bool{}, false
	scan.nextKey = ""
	for index, value := range batch {
		stored := new(storedReceipt)
		if !c.decodeValue(value, stored) {
			return
		}
		if c.compareView(stored.observation.Checkpoint.TreeHead) == protocol.ViewMatched || c.isExpired(stored.epoch) {
			c.effects.Writes.DeleteKey(value.Key)
		} else if c.examineStoredReceipt(value.Key, stored, examinedKeys) {
			isLookupPending = true
		}
		if index+1+len(examinedKeys) >= c.limits.OverflowBatch {
			scan.nextKey = value.Key + "\x00"
			break
		}
	}
	if isLookupPending { // The next round repeats this one.
		*scan = start
		scan.isCurrent = false
	}
}

// examineStoredReceipt examines the upload of a receipt that convicts, and adds its keys to examinedKeys.
func (c *Core) examineStoredReceipt(key string, stored *storedReceipt, examinedKeys map[string]bool) (isLookupPending bool) {
	if evidence := c.scan.findContradiction(&stored.observation); evidence != nil {
		c.AddEvidence(&protocol.Evidence{StaleRead: evidence}, evidence.Served.Checkpoint)
	}
	if examinedKeys[key] {
		return false
	}
	if selected := c.selectReceipt([]protocol.Observation{stored.observation}); selected.best == nil {
		return selected.isLookupPending
	}
	upload, stage := &pendingReceipts{Receipts: &Receipts{Views: stored.views}}, stageTimedOut
	for _, key := range stored.uploadKeys {
		var sibling storedReceipt
		if examinedKeys[key] = true; c.getValue(key, &sibling) {
			upload.Observations = append(upload.Observations, sibling.observation)
		}
	}
	if c.header.epoch > stored.epoch+maxWaitEpochs {
		stage = stageEnded
	}
	if !c.examineUpload(upload, stage) {
		c.scan.isCurrent = false
		return upload.isLookupPending
	}
	for _, key := range stored.uploadKeys {
		c.effects.Writes.DeleteKey(key)
	}
	return false
}
