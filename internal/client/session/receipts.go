package session

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// receipt is an encoded observation under a view that is not confirmed.
type receipt struct {
	view    *pendingView
	encoded []byte
	// storeKey is empty unless the store has the receipt under its own key.
	storeKey string
	// offeredView is the view of the latest ViewQuery that has taken the receipt.
	offeredView *pendingView
	// isDelivered says that f+1 aggregators have the receipt or do not need it, and isAttested that an attestation has it.
	isDelivered, isAttested bool
	// isUploaded says that f+1 aggregators of the configuration uploadedSequence have accepted the receipt or matched its view.
	isUploaded       bool
	uploadedSequence uint64
}

func (c *Core) addReceipts(view *pendingView, receipts [][]byte) {
	for _, encoded := range receipts {
		added := receipt{view: view, encoded: encoded}
		if c.config.IsDurable {
			added.storeKey = FormatKey(ReceiptPrefix, c.state.ReceiptCount)
			c.changes = append(c.changes, Change{Key: added.storeKey, Value: encoded})
		}
		c.state.ReceiptCount++
		c.receipts = append(c.receipts, added)
	}
	if c.config.MaxReceipts != 0 {
		c.evictReceipts()
	}
}

// evictReceipts removes the oldest receipts beyond the bound. By default it spares those that are not delivered, or whose ViewQuery runs.
func (c *Core) evictReceipts() {
	limit, isEvictable := c.config.Limits.MaxOfferedReceipts, func(r receipt) bool { return r.isDelivered && r.view.step != stepAggregators }
	if c.config.MaxReceipts != 0 {
		limit, isEvictable = max(c.config.MaxReceipts, 0), func(receipt) bool { return true }
	}
	surplus := -limit
	for _, r := range c.receipts {
		if isEvictable(r) {
			surplus++
		}
	}
	c.removeReceipts(func(r receipt) bool {
		if surplus <= 0 || !isEvictable(r) {
			return false
		}
		surplus--
		return true
	})
}

func (c *Core) removeReceipts(shouldRemove func(receipt) bool) {
	c.receipts = deleteAndRelease(c.receipts, func(r receipt) bool {
		isRemoved := shouldRemove(r)
		if isRemoved {
			c.deleteStoredReceipt(&r)
		}
		return isRemoved
	})
}

func (c *Core) deleteStoredReceipt(r *receipt) {
	if r.storeKey != "" {
		c.changes, r.storeKey = append(c.changes, Change{Key: r.storeKey}), ""
	}
}

// offerReceipts returns the receipts of view for its ViewQuery to the configuration sequence, except those that are uploaded there.
// A view inherits the receipts of the ended ones, so every read would otherwise upload MaxOfferedReceipts again.
func (c *Core) offerReceipts(view *pendingView, sequence uint64) (offered [][]byte) {
	for index := range c.receipts {
		if r := &c.receipts[index]; r.view == view && (!r.isUploaded || r.uploadedSequence != sequence) {
			offered, r.offeredView = append(offered, r.encoded), view
		}
	}
	return offered
}

// markDelivered makes the receipts that query has offered evictable. isUploaded says that f+1 aggregators have taken them.
func (c *Core) markDelivered(query *ViewQuery, isUploaded bool) {
	for index := range c.receipts {
		if r := &c.receipts[index]; r.offeredView == query.view {
			if r.isDelivered = true; isUploaded {
				r.isUploaded, r.uploadedSequence = true, query.Cosigners.ConfigurationSequence
			}
		}
	}
}

// hasReceiptCapacity reports whether the client can keep the receipts of another unconfirmed response.
func (c *Core) hasReceiptCapacity() bool {
	receiptCount := len(c.receipts)
	for _, attestation := range c.attestations {
		receiptCount += len(attestation.Receipts)
	}
	return receiptCount < c.config.Limits.MaxKeptReceipts
}

// attestReceipts returns the receipts that no attestation has yet. The new attestation stores them from now on.
func (c *Core) attestReceipts() (attested [][]byte) {
	for index := range c.receipts {
		if r := &c.receipts[index]; !r.isAttested {
			attested, r.isAttested = append(attested, r.encoded), true
			c.deleteStoredReceipt(r)
		}
	}
	c.releaseViews()
	return attested
}

// decodeReceipts returns the observations of receipts in lists that fit one request each.
func decodeReceipts(receipts [][]byte) [][]protocol.Observation {
	var observations []protocol.Observation
	for _, encoded := range receipts {
		var observation protocol.Observation
		if wire.Decode(encoded, &observation) == nil {
			observations = append(observations, observation)
		}
	}
	return slices.Collect(slices.Chunk(observations, protocol.MaxUploadedReceipts))
}
