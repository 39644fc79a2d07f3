package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxSealedAttestations stops new attestations while so many are undelivered. The session then grows instead.
const maxSealedAttestations = 64

// sealedAttestation is a signed attestation, in the outbox or retained for ProveOperation.
type sealedAttestation struct {
	protocol.Attestation
	FirstOperation uint64
	// Receipts are encoded observations.
	Receipts [][]byte
	// Posted says that a validator has accepted the attestation.
	Posted bool
	// Acknowledgments is set when the attestation leaves the outbox.
	Acknowledgments []Acknowledgment
	// signedAt and isScheduled are for AttestationResult, and are not stored.
	signedAt    time.Time
	isScheduled bool
}

// Code implements wire.Message.
func (s *sealedAttestation) Code(c *wire.Codec) {
	s.Attestation.Code(c)
	c.Uint(&s.FirstOperation)
	codeReceipts(c, &s.Receipts)
	c.Bool(&s.Posted)
	wire.Slice(c, &s.Acknowledgments, protocol.MaxGroupSize, func(c *wire.Codec, acknowledgment *Acknowledgment) {
		acknowledgment.Aggregator.Code(c)
		c.Uint(&acknowledgment.Epoch)
	})
}

func codeReceipts(c *wire.Codec, receipts *[][]byte) {
	wire.Slice(c, receipts, protocol.MaxUploadedReceipts, func(c *wire.Codec, receipt *[]byte) { wire.Bytes(c, receipt, protocol.MaxMessageBytes) })
}

func (s *sealedAttestation) getStoreKey() string { return attestationPrefix + s.Hash().String() }

// Attest signs what the client has seen since its last attestation, and
// delivers it with any that are still in the outbox. It does not wait for
// running operations or for a block. Concurrent requests can leave more than two views,
// which it first tries to link with one request for a proof. It returns those that it handed over.
// Unless the audit now covers every operation, the error has a [*NotCoveredError].
func (c *Client) Attest(ctx context.Context) ([]AttestationResult, error) {
	c.mutex.Lock()
	closed := c.closed
	if !closed {
		c.followDirectory()
	}
	c.statusCheckedAt = time.Time{}
	c.mutex.Unlock()
	if closed {
		return nil, ErrClosed
	}
	return c.sealAndDeliver(ctx)
}

// sealAndDeliver attests the session now. If the outbox is full, it first delivers that.
func (c *Client) sealAndDeliver(ctx context.Context) ([]AttestationResult, error) {
	// Without a Store, nothing else would keep the session of a closed client.
	canSeal := func(time.Time) bool {
		return !c.isBacklogged() || !c.session.Unattested || (c.closed && c.journal == nil)
	}
	isSealed := c.sealIf(ctx, false, canSeal)
	results, err := c.deliverOutbox(ctx)
	if isSealed {
		return results, err
	}
	if !c.sealIf(ctx, false, canSeal) {
		return results, errors.Join(err, fmt.Errorf("%w: the session is not attested, because %d attestations are not covered", ErrOutboxFull, maxSealedAttestations))
	}
	laterResults, err := c.deliverOutbox(ctx)
	return append(results, laterResults...), err
}

// isBacklogged reports whether the outbox takes no further attestation. The caller holds the mutex.
func (c *Client) isBacklogged() bool { return len(c.attestations) >= maxSealedAttestations }

// sealIf ends the session and its schedule if isDue, which is called with the mutex held, returns true.
func (c *Client) sealIf(ctx context.Context, isScheduled bool, isDue func(now time.Time) bool) bool {
	c.sealMutex.Lock()
	defer c.sealMutex.Unlock()
	c.mutex.Lock()
	now := c.options.Clock.Now()
	if !isDue(now) {
		c.mutex.Unlock()
		return false
	}
	log, sealed := c.log, c.sealSession(now, isScheduled)
	c.mutex.Unlock()
	c.compactAttestations(ctx, log, sealed)
	return true
}

// sealSession stops the schedule, moves the session into the outbox and returns the new
// attestations. Without any view there is nothing to audit, and the count of
// rejected responses waits for the next attestation. The caller holds the mutex.
func (c *Client) sealSession(now time.Time, isScheduled bool) []*sealedAttestation {
	c.stopTimer()
	s := &c.session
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
	sealed := c.addAttestations(sealedAttestation{
		Attestation:    protocol.Attestation{Log: s.Log, Operations: s.Operations.Head(), RejectedCount: s.RejectedCount},
		FirstOperation: s.FirstOperation, Receipts: s.receipts, signedAt: now, isScheduled: isScheduled,
	}, views)
	s.FirstOperation, s.Operations, s.RejectedCount = s.FirstOperation+s.Operations.Size, protocol.Frontier{}, 0
	for slot := range s.receipts {
		c.journal.put(receiptPrefix, uint64(slot), nil)
	}
	s.UnlinkedViews, s.receipts, s.ReceiptCount, s.Unattested = nil, nil, 0, false
	c.noteSessionChange()
	return sealed
}

// addAttestations signs template with views and adds it to the outbox. Views beyond
// MaxViews follow in attestations without operations. The caller holds the mutex.
func (c *Client) addAttestations(template sealedAttestation, views []protocol.Checkpoint) (added []*sealedAttestation) {
	for chunk := range slices.Chunk(views, protocol.MaxViews) {
		sealed := new(template)
		sealed.Views = chunk
		sealed.Sign(c.options.AttestationKey)
		added = append(added, sealed)
		c.journal.putMessage(sealed.getStoreKey, sealed)
		template.FirstOperation += template.Operations.Size
		template.Operations, template.RejectedCount = new(protocol.Frontier).Head(), 0
	}
	c.attestations = append(c.attestations, added...)
	return added
}

// compactAttestations replaces the unsent attestations of one session if they have more than
// maxCompactViews views, by one without the views that linkViews removes. The caller holds sealMutex.
func (c *Client) compactAttestations(ctx context.Context, log *auditedLog, sealed []*sealedAttestation) {
	if len(sealed) == 0 || len(sealed[0].Views) <= maxCompactViews {
		return
	}
	var views []protocol.Checkpoint
	for _, attestation := range sealed {
		views = append(views, attestation.Views...)
	}
	views = log.linkViews(ctx, views, c.seed)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, attestation := range sealed {
		c.removeAttestation(attestation)
	}
	c.addAttestations(*sealed[0], views)
}

// removeAttestation takes sealed out of the outbox. The caller holds the mutex.
func (c *Client) removeAttestation(sealed *sealedAttestation) {
	if c.attestations = slices.DeleteFunc(c.attestations, func(other *sealedAttestation) bool { return other == sealed }); len(c.attestations) == 0 {
		c.attestations = nil
	}
	c.journal.putMessage(sealed.getStoreKey, nil)
}

// deliverOutbox delivers every attestation in the outbox, and schedules a retry for those that stay there.
func (c *Client) deliverOutbox(ctx context.Context) ([]AttestationResult, error) {
	c.sealMutex.Lock()
	c.mutex.Lock()
	c.stopRetry()
	outbox := slices.Clone(c.attestations)
	c.mutex.Unlock()
	c.sealMutex.Unlock()

	// A failing store must not keep the views from the audit.
	isStored := c.persist() == nil
	results, err := c.deliverAll(ctx, outbox)
	c.mutex.Lock()
	c.scheduleRetry(c.network.genesis.Ledger.EpochDuration() / fallbackDivisor)
	c.mutex.Unlock()
	persistErr := c.persist()
	if err != nil {
		err = &NotCoveredError{Stored: c.journal != nil && (isStored || persistErr == nil), Cause: err}
	}
	return results, errors.Join(err, persistErr)
}

// deliverAll delivers each attestation independently, so that one bad view blocks no other.
func (c *Client) deliverAll(ctx context.Context, outbox []*sealedAttestation) ([]AttestationResult, error) {
	results, errs := make([]AttestationResult, len(outbox)), make([]error, len(outbox))
	var group sync.WaitGroup
	for index, sealed := range outbox {
		deliver := func() { results[index], errs[index] = c.deliverAttestation(ctx, sealed) }
		if index+1 < len(outbox) {
			group.Go(deliver)
		} else {
			deliver()
		}
	}
	group.Wait()
	return slices.DeleteFunc(results, func(result AttestationResult) bool { return result.ByteCount == 0 }), cmp.Or(errs...)
}

func (c *Client) deliverAttestation(ctx context.Context, sealed *sealedAttestation) (AttestationResult, error) {
	sentAt := c.options.Clock.Now()
	log, err := c.network.findLog(sealed.Log)
	if err != nil {
		return AttestationResult{}, err
	}
	// Without this, a backlog whose deliveries all time out keeps the aggregators overloaded.
	if err := c.network.deliveryLimiter.acquire(ctx, time.Now().Add(c.network.genesis.Ledger.EpochDuration()), nil); err != nil {
		return AttestationResult{}, err
	}
	quorumErr := errors.New("DirectAttestation is set")
	defer func() { c.network.deliveryLimiter.release(errors.Is(quorumErr, context.DeadlineExceeded)) }()
	c.mutex.Lock()
	wasPosted := sealed.Posted
	c.mutex.Unlock()
	delivery := delivery{log: log, attestation: &sealed.Attestation, encoded: wire.Encode(&sealed.Attestation), receipts: sealed.Receipts, seed: c.seed}
	result := AttestationResult{
		Hash: protocol.HashLeaf(delivery.encoded), FirstOperation: sealed.FirstOperation, OperationCount: sealed.Operations.Size,
		RejectedCount: sealed.RejectedCount, ViewCount: len(sealed.Views), ByteCount: len(delivery.encoded),
		SignedAt: sealed.signedAt, Scheduled: sealed.isScheduled, SentAt: sentAt, Covered: true,
	}
	if !c.options.DirectAttestation {
		result.Acknowledgments, quorumErr = delivery.collectAcknowledgments(ctx)
	}
	if quorumErr == nil {
		result.Epoch = result.Acknowledgments[len(result.Acknowledgments)-1].Epoch
	} else if result.Direct, result.Covered = true, false; wasPosted {
		result.Epoch, result.Covered = delivery.findCoveringEpoch(ctx)
	}
	if !result.Covered {
		if err := delivery.postToLedger(ctx, c.options.AttestationKey, wasPosted); err != nil && !wasPosted {
			return AttestationResult{}, fmt.Errorf("no aggregator quorum (%w), and the ledger did not accept the attestation (%w)", quorumErr, err)
		}
	}
	if c.recordDelivery(sealed, result) && c.options.OnAttestation != nil {
		c.options.OnAttestation(result)
	}
	if !result.Covered {
		return result, fmt.Errorf("no aggregator quorum (%w); a validator accepted the attestation, but no final block holds it", quorumErr)
	}
	return result, nil
}

// recordDelivery updates the outbox, and returns false if it already reflects result.
func (c *Client) recordDelivery(sealed *sealedAttestation, result AttestationResult) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Contains(c.attestations, sealed) || (sealed.Posted && !result.Covered) {
		return false
	}
	if !result.Covered {
		sealed.Posted = true
		c.journal.putMessage(sealed.getStoreKey, sealed)
		return true
	}
	c.removeAttestation(sealed)
	if c.journal != nil && sealed.Operations.Size > 0 {
		retained := &sealedAttestation{Attestation: sealed.Attestation, FirstOperation: sealed.FirstOperation, Acknowledgments: result.Acknowledgments}
		c.journal.put(attestedPrefix, sealed.FirstOperation, wire.Encode(retained))
		c.pruneOperations()
	}
	if sealed.Log == c.log.ID {
		c.checkStatuses(sealed.Views, result.Acknowledgments)
	}
	return true
}

// checkStatuses fails closed if f+1 of the 2f+1 acknowledgments call a view conflicting. The caller holds the mutex.
func (c *Client) checkStatuses(views []protocol.Checkpoint, acknowledgments []Acknowledgment) {
	for index, view := range views {
		conflictCount := 0
		for _, acknowledgment := range acknowledgments {
			if acknowledgment.Statuses[index] == protocol.ViewConflicting {
				conflictCount++
			}
		}
		if conflictCount > len(acknowledgments)/2 {
			c.recordViolation(fmt.Sprintf("%d aggregators report that its checkpoint of size %d conflicts with its log", conflictCount, view.Size))
			// The audit now holds the view, and the server could never extend it.
			c.session.Views = c.session.Views.remove(view)
			c.noteSessionChange()
		}
	}
}
