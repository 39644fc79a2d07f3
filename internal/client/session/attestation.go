package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxCompactViews is the number of views with which an attestation is under 400 bytes.
const maxCompactViews = 2

// maxProtectedDeliveries leave the ledger to a third, about an epoch after the first, however long the members feign an overload.
const maxProtectedDeliveries = 2

// Acknowledgment is one aggregator's verified promise to bundle an attestation.
type Acknowledgment struct {
	Aggregator protocol.PublicKey `json:"aggregator"`
	Epoch      uint64             `json:"epoch"`
	// Statuses is that aggregator's unproven opinion of each view.
	Statuses []protocol.ViewStatus `json:"-"`

	isUploadFailed bool
}

// MarkUploadFailed records that the aggregator of acknowledgment has not accepted all of Delivery.ListUploads.
func MarkUploadFailed(acknowledgment *Acknowledgment) { acknowledgment.isUploadFailed = true }

func (a Acknowledgment) hasUnmatchedView() bool {
	return slices.ContainsFunc(a.Statuses, func(status protocol.ViewStatus) bool { return status != protocol.ViewMatched })
}

// Attestation is a signed attestation, in the outbox or retained for a proof of its operations.
type Attestation struct {
	protocol.Attestation
	FirstOperation uint64
	// Receipts are encoded observations.
	Receipts [][]byte
	// Posted says that a validator has accepted the attestation.
	Posted bool
	// Acknowledgments is set when the attestation leaves the outbox.
	Acknowledgments []Acknowledgment

	// SignedAt and IsScheduled are not stored. IsNew says that this Core signed the attestation, so they are set.
	SignedAt           time.Duration
	IsNew, IsScheduled bool
	// areReceiptsReported says that there are receipts, and that f+1 aggregators kept each when the attestation was signed.
	areReceiptsReported bool
	// hasReports says that a report of this Core had delivered or was delivering each receipt then.
	hasReports bool
	// isConfirmed says that this Core has seen every view confirmed, or matched in a report of a protected session, so the audit covers them without the attestation.
	isConfirmed bool
	// protectedDeliveryCount is how many further deliveries have isProtected.
	protectedDeliveryCount int
	// isLinking says that the first delivery waits for a LinkQuery.
	isLinking bool
	// isSent says that this Core has started a delivery.
	isSent bool
	// isCovered says that the attestation stays in the outbox only for its receipts.
	isCovered bool
	// isMatched says that a delivery has ended with IsMatched, and that no later one has found a view unmatched instead.
	isMatched bool
	// deliveryCount counts the running deliveries.
	deliveryCount int
}

// Code implements wire.Message.
func (a *Attestation) Code(c *wire.Codec) {
	a.Attestation.Code(c)
	c.Uint(&a.FirstOperation)
	wire.Slice(c, &a.Receipts, MaxStoredItems, func(c *wire.Codec, receipt *[]byte) { wire.Bytes(c, receipt, protocol.MaxMessageBytes) })
	c.Bool(&a.Posted)
	wire.Slice(c, &a.Acknowledgments, protocol.MaxGroupSize, func(c *wire.Codec, acknowledgment *Acknowledgment) {
		acknowledgment.Aggregator.Code(c)
		c.Uint(&acknowledgment.Epoch)
	})
}

// GetStoreKey returns the attestation's key while it is in the outbox.
func (a *Attestation) GetStoreKey() string { return AttestationPrefix + a.Hash().String() }

func (a *Attestation) getCoveredKey() string { return CoveredPrefix + a.Hash().String() }

func (a *Attestation) getMatchedKey() string { return MatchedPrefix + a.Hash().String() }

// getKey returns the key of the attestation whose first operation has that number.
func (c *Config) getKey(firstOperation uint64) *protocol.PrivateKey {
	if c.Key != nil {
		return c.Key
	}
	return protocol.NewKeyFromSeed(protocol.HashBytes(protocol.Statement("attestation-key", &c.KeySeed, protocol.Uint(firstOperation))))
}

// GetPublicKey returns the key that verifies the next attestation.
func (c *Core) GetPublicKey() protocol.PublicKey {
	return c.config.getKey(c.state.FirstOperation).Public()
}

func (c *Core) isBacklogged() bool { return len(c.attestations) >= c.config.Limits.MaxAttestations }

// Seal signs what the client has seen since its last attestation. The driver completes the query, unless it is nil,
// and then calls StartDeliveries. While the outbox is full, Seal fails with ErrOutboxFull and the session keeps its views.
func (c *Core) Seal(now time.Duration) (*LinkQuery, error) {
	// Without a store, nothing else would keep the session of a closed client.
	if c.isBacklogged() && c.state.Unattested && (c.config.IsDurable || !c.isClosed) {
		return nil, fmt.Errorf("%w: the session is not attested, because %d attestations are not covered", clienterror.ErrOutboxFull, len(c.attestations))
	}
	return c.startLinkQuery(c.sealSession(now, false)), nil
}

// sealSession stops the schedule, moves the session into the outbox and returns the new attestations.
// Without any view there is nothing to audit, and the count of rejected responses waits for the next attestation.
func (c *Core) sealSession(now time.Duration, isScheduled bool) []*Attestation {
	c.stopSchedule()
	s := &c.state
	if !s.Unattested {
		return nil
	}
	views := slices.Clone(s.Views.checkpoints)
	for _, view := range s.UnlinkedViews {
		if !containsHead(views, view.TreeHead) {
			views = append(views, view)
		}
	}
	if len(views) == 0 {
		return nil
	}
	slices.SortFunc(views, compareSizes)
	protectedDeliveryCount := 0
	if c.isProtected() {
		protectedDeliveryCount = maxProtectedDeliveries
	}
	sealed := c.addAttestations(Attestation{
		Attestation:            protocol.Attestation{Log: s.Log, Operations: s.Operations.Head(), RejectedCount: s.RejectedCount},
		areReceiptsReported:    len(c.receipts) > 0 && !slices.ContainsFunc(c.receipts, func(r receipt) bool { return !r.isAttested && !r.isDelivered }),
		hasReports:             !slices.ContainsFunc(c.receipts, func(r receipt) bool { return !r.isAttested && !r.isDelivered && !r.view.isReporting() }),
		isConfirmed:            c.findUnconfirmedTime() == Never && !slices.ContainsFunc(c.confirmation.views, func(view *pendingView) bool { return !view.isMatched() }),
		protectedDeliveryCount: protectedDeliveryCount,
		FirstOperation:         s.FirstOperation, Receipts: c.attestReceipts(), SignedAt: now, IsNew: true, IsScheduled: isScheduled,
	}, views)
	s.FirstOperation, s.Operations, s.RejectedCount = s.FirstOperation+s.Operations.Size, protocol.Frontier{}, 0
	s.UnlinkedViews, s.ReceiptCount, s.Unattested, c.isStateChanged = nil, 0, false, true
	c.pruneAttestedViews()
	return sealed
}

// addAttestations signs template with views and adds it to the outbox. Views beyond MaxViews follow in attestations without operations.
func (c *Core) addAttestations(template Attestation, views []protocol.Checkpoint) (added []*Attestation) {
	for chunk := range slices.Chunk(views, protocol.MaxViews) {
		sealed := new(template)
		sealed.Views, sealed.isLinking = chunk, false
		sealed.Sign(c.config.getKey(sealed.FirstOperation))
		added = append(added, sealed)
		c.storeMessage(sealed.GetStoreKey, sealed)
		template.FirstOperation += template.Operations.Size
		template.Operations, template.RejectedCount = new(protocol.Frontier).Head(), 0
	}
	c.attestations = append(c.attestations, added...)
	return added
}

// ListAttestations returns the outbox.
func (c *Core) ListAttestations() []*Attestation { return slices.Clone(c.attestations) }

// AdoptAttestations signs the views of originals, which are of another Core, and adds them to the outbox with their receipts.
// The copies have no operations, because this Core numbers and retains only its own. MaxAttestations does not apply: nothing else keeps these views.
func (c *Core) AdoptAttestations(now time.Duration, originals []*Attestation) {
	for _, original := range originals {
		c.addAttestations(Attestation{
			Attestation:    protocol.Attestation{Log: original.Log, Operations: new(protocol.Frontier).Head(), RejectedCount: original.RejectedCount},
			FirstOperation: c.state.FirstOperation, Receipts: original.Receipts, SignedAt: now, IsNew: true,
		}, original.Views)
	}
	c.scheduleRetry(now)
}

func (c *Core) removeAttestation(attestation *Attestation) {
	c.attestations = deleteAndRelease(c.attestations, func(other *Attestation) bool { return other == attestation })
	c.storeMessage(attestation.GetStoreKey, nil)
	if attestation.isCovered {
		c.storeMessage(attestation.getCoveredKey, nil)
	}
	c.setMatched(attestation, false)
}

func (c *Core) setMatched(attestation *Attestation, isMatched bool) {
	if isMatched && !attestation.isMatched {
		c.storeMessage(attestation.getMatchedKey, new(attestation.Hash()))
	} else if !isMatched && attestation.isMatched {
		c.storeMessage(attestation.getMatchedKey, nil)
	}
	attestation.isMatched = isMatched
}

// LinkQuery asks for a proof of which Views, left by concurrent requests, are prefixes of the last.
type LinkQuery struct {
	Log *LogStatus
	// Views is ascending by size.
	Views   []protocol.Checkpoint
	Timeout time.Duration
	sealed  []*Attestation
}

// startLinkQuery returns nil unless the new attestations of one session have more than maxCompactViews views.
func (c *Core) startLinkQuery(sealed []*Attestation) *LinkQuery {
	if len(sealed) == 0 || len(sealed[0].Views) <= maxCompactViews {
		return nil
	}
	query := &LinkQuery{Log: c.log, Timeout: c.config.Ledger.EpochDuration() / queryDivisor, sealed: sealed}
	for _, attestation := range sealed {
		query.Views, attestation.isLinking = append(query.Views, attestation.Views...), true
	}
	return query
}

// FinishLinkQuery replaces the attestations of query by one without the views in prefixes, which are
// proven to be prefixes of the largest, so that its audit covers them. It replaces none that has been sent.
func (c *Core) FinishLinkQuery(query *LinkQuery, prefixes map[protocol.TreeHead]bool) {
	template, largest := *query.sealed[0], query.Views[len(query.Views)-1].TreeHead
	if !template.isLinking {
		return
	}
	for _, attestation := range query.sealed {
		c.removeAttestation(attestation)
	}
	c.addAttestations(template, slices.DeleteFunc(query.Views, func(view protocol.Checkpoint) bool { return view.TreeHead != largest && prefixes[view.TreeHead] }))
	if template.IsScheduled {
		c.startRetries()
	}
}

// scheduleRetry delivers the outbox at retryAt at the latest. A retry signs nothing and leaves the running session to its schedule.
func (c *Core) scheduleRetry(retryAt time.Duration) {
	if len(c.attestations) > 0 && !c.config.ManualAttestation && !c.isClosed {
		c.retryAt = min(c.retryAt, retryAt)
	}
}

func (c *Core) startRetries() {
	c.retryAt = Never
	var deliveries []*Delivery
	for _, attestation := range c.attestations {
		if !attestation.isLinking && attestation.deliveryCount == 0 {
			delivery := c.startDelivery(attestation)
			delivery.isScheduled = true
			deliveries = append(deliveries, delivery)
		}
	}
	c.getEffects().Deliveries = append(c.getEffects().Deliveries, c.deferMatchedDeliveries(deliveries)...)
}

// StartDeliveries returns a Delivery for every attestation in the outbox, or one that has it in Deferred. Each needs FinishDelivery.
func (c *Core) StartDeliveries() (deliveries []*Delivery) {
	c.retryAt = Never
	for index, attestation := range c.attestations {
		delivery := c.startDelivery(attestation)
		delivery.precedesNew = slices.ContainsFunc(c.attestations[index+1:], func(later *Attestation) bool { return later.IsNew && !later.isSent })
		deliveries = append(deliveries, delivery)
	}
	return c.deferMatchedDeliveries(deliveries)
}

// deferMatchedDeliveries moves the deliveries of each group's matched attestations to Deferred of the newest.
// Every session in an outage would otherwise send the whole outbox (journal/bug-aggregator-outage-load.md).
func (c *Core) deferMatchedDeliveries(deliveries []*Delivery) (immediate []*Delivery) {
	// A restored outbox is in the order of its hashes.
	slices.SortStableFunc(deliveries, func(a, b *Delivery) int {
		return cmp.Compare(a.Attestation.FirstOperation, b.Attestation.FirstOperation)
	})
	probes := map[int]*Delivery{}
	for _, delivery := range slices.Backward(deliveries) {
		if attestation := delivery.Attestation; attestation.isMatched && !attestation.isCovered && attestation.Log == c.log.ID {
			group := c.log.FindConfiguration(c.log.Epoch).SelectGroup(attestation.Client)
			if probe := probes[group]; probe != nil {
				probe.Deferred = slices.Insert(probe.Deferred, 0, delivery)
				continue
			}
			probes[group] = delivery
		}
		immediate = append(immediate, delivery)
	}
	slices.Reverse(immediate)
	return immediate
}

func (c *Core) startDelivery(attestation *Attestation) *Delivery {
	attestation.isLinking, attestation.isSent = false, true
	attestation.deliveryCount++
	attestation.protectedDeliveryCount--
	isLogRunning := attestation.Log == c.log.ID && !c.log.Retired
	return &Delivery{
		Attestation: attestation, IsPosted: attestation.Posted, WasCovered: attestation.isCovered, config: &c.config,
		isLogRunning: isLogRunning, isDeferrable: isLogRunning && (attestation.isConfirmed || attestation.isMatched),
		isHinted:    isLogRunning && attestation.hasReports && c.areReportsHinted(),
		isProtected: attestation.protectedDeliveryCount >= 0 && !slices.ContainsFunc(c.confirmation.views, (*pendingView).hasUnreachableQuorum),
	}
}

// FinishDelivery ends delivery, and reports whether it is the first to cover its attestation or to post it.
// An attestation stays in the outbox until it is covered and f+1 aggregators have its receipts.
func (c *Core) FinishDelivery(now time.Duration, delivery *Delivery) (isFirst bool) {
	attestation := delivery.Attestation
	attestation.deliveryCount--
	switch {
	case !slices.Contains(c.attestations, attestation):
		return false
	case delivery.IsCovered || delivery.WasCovered:
		if delivery.IsCovered {
			c.recordCoverage(attestation, delivery.Acknowledgments)
		}
		if c.needsReceiptRetry(delivery) {
			c.storeMessage(attestation.getCoveredKey, new(attestation.Hash()))
			c.scheduleRetry(now + c.config.Ledger.EpochDuration()/fallbackDivisor)
		} else {
			c.removeAttestation(attestation)
		}
		isFirst, attestation.isCovered = !attestation.isCovered, true
		return isFirst
	case delivery.IsObsolete:
		c.retainAttestation(attestation, nil)
		c.removeAttestation(attestation)
		return false
	}
	c.scheduleRetry(now + c.config.Ledger.EpochDuration()/fallbackDivisor)
	c.setMatched(attestation, delivery.IsMatched || ((attestation.isMatched || attestation.isConfirmed) && !delivery.hasUnmatchedView))
	if isFirst = delivery.IsPosted && !attestation.Posted; isFirst {
		attestation.Posted = true
		c.storeMessage(attestation.GetStoreKey, attestation)
	}
	return isFirst
}

// needsReceiptRetry reports whether a covered attestation has receipts that may still convict and that no honest aggregator is known to have.
// That also holds after a violation, whose evidence may name no key. Such attestations get only half of the outbox,
// so that they keep no later view from the audit.
func (c *Core) needsReceiptRetry(delivery *Delivery) bool {
	return len(delivery.Attestation.Receipts) > 0 && !delivery.hasDeliveredReceipts && delivery.Attestation.Log == c.log.ID &&
		2*len(c.attestations) <= c.config.Limits.MaxAttestations
}

// retainAttestation stores the record by which the driver proves and prunes the operations of attestation.
func (c *Core) retainAttestation(attestation *Attestation, acknowledgments []Acknowledgment) {
	if c.config.IsDurable && attestation.Operations.Size > 0 {
		retained := &Attestation{Attestation: attestation.Attestation, FirstOperation: attestation.FirstOperation, Acknowledgments: acknowledgments}
		c.storeMessage(func() string { return FormatKey(AttestedPrefix, attestation.FirstOperation) }, retained)
	}
}

// recordCoverage retains attestation for proofs, and fails closed if f+1 of the 2f+1 acknowledgments call a view conflicting.
func (c *Core) recordCoverage(attestation *Attestation, acknowledgments []Acknowledgment) {
	c.retainAttestation(attestation, acknowledgments)
	if attestation.Log != c.log.ID {
		return
	}
	for index, view := range attestation.Views {
		conflictCount := 0
		for _, acknowledgment := range acknowledgments {
			if acknowledgment.Statuses[index] == protocol.ViewConflicting {
				conflictCount++
			}
		}
		if conflictCount > len(acknowledgments)/2 {
			c.RecordViolation(fmt.Sprintf("%d aggregators report that its checkpoint of size %d conflicts with its log", conflictCount, view.Size))
			// The audit now holds the view, and the server could never extend it.
			c.state.Views, c.isStateChanged = c.state.Views.remove(view), true
		}
	}
	// The aggregators have these views. A running session still needs their confirmation, to learn that the log is valid.
	c.stopConfirming(func(view *pendingView) bool {
		return view.origin.sessionNumber != c.confirmation.sessionNumber && containsHead(attestation.Views, view.extension)
	})
}
