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
	// report is the latest one that has the receipt. isReported says that it is delivered, so that no later one needs the receipt.
	report     *report
	isReported bool
	// isDelivered says that f+1 aggregators keep the receipt or do not need it, and isAttested that an attestation has it.
	isDelivered, isAttested bool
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

// evictReceipts removes the oldest receipts beyond the bound. By default it spares those that are not delivered, or whose report is not decided.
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

// markReported records a delivered report in its receipts. Those that too few members keep stay for the attestation.
func (c *Core) markReported(sent *report) {
	if !sent.isDelivered() {
		return
	}
	for index := range c.receipts {
		if r := &c.receipts[index]; r.report == sent {
			r.isReported, r.isDelivered = true, r.isDelivered || sent.hasHonestMember(sent.keeping) || sent.isUnneeded()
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
