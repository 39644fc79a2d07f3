package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// Attest ends the session. It signs what the client has seen since its last attestation, and
// delivers it with any that are still in the outbox. It does not wait for
// running operations or for a block. Concurrent requests can leave more than two views,
// which it first tries to link with one request for a proof. It returns those that it handed over.
// Unless the audit now covers every operation, the error has a [*NotCoveredError].
func (c *Client) Attest(ctx context.Context) ([]AttestationResult, error) {
	c.mutex.Lock()
	isClosed := c.closed
	c.session.EndSession()
	c.mutex.Unlock()
	if isClosed {
		return nil, ErrClosed
	}
	return c.sealAndDeliver(ctx)
}

// AdoptAttestations copies to the outbox the views and receipts that the Close of source left uncovered. Both clients must
// have one Network. So many clients without a Store can share one Store, which they open only when an attestation is not covered.
func (c *Client) AdoptAttestations(source *Client) error {
	if source.network != c.network {
		return fmt.Errorf("%w: source has another Network", ErrInvalid)
	}
	source.mutex.Lock()
	originals := source.session.ListAttestations()
	source.mutex.Unlock()
	var isClosed bool
	c.updateSession(func(now time.Duration) {
		if isClosed = c.closed; !isClosed {
			c.session.AdoptAttestations(now, originals)
		}
	})
	if isClosed {
		return ErrClosed
	}
	return c.persist()
}

// sealAndDeliver attests the session now. If the outbox is full, it first delivers that.
func (c *Client) sealAndDeliver(ctx context.Context) ([]AttestationResult, error) {
	isSealed := c.sealSession(ctx) == nil
	results, err := c.deliverOutbox(ctx)
	if isSealed {
		return results, err
	}
	if sealErr := c.sealSession(ctx); sealErr != nil {
		return results, errors.Join(err, sealErr)
	}
	laterResults, err := c.deliverOutbox(ctx)
	return append(results, laterResults...), err
}

func (c *Client) sealSession(ctx context.Context) (err error) {
	var query *session.LinkQuery
	if c.updateSession(func(now time.Duration) { query, err = c.session.Seal(now) }); query != nil {
		c.linkViews(ctx, query)
	}
	return err
}

// linkViews performs query. Without a proof in time, all views are attested.
func (c *Client) linkViews(ctx context.Context, query *session.LinkQuery) {
	ctx, cancel := context.WithTimeout(ctx, limitTimeout(ctx, query.Timeout, 1.0/4))
	defer cancel()
	var prefixes map[protocol.TreeHead]bool
	if log, err := c.network.findLog(query.Log.ID); err == nil {
		// A server is asked first, because the aggregators may not have replayed the largest view yet.
		prover := progressPoller{log: log, source: log.nodeSet.Load().provider.Load().GetCurrentServer(&c.affinity)}
		prefixes, _ = prover.findPrefixes(ctx, query.Views[len(query.Views)-1].TreeHead, protocol.Views{Checkpoints: query.Views}.List().Sizes)
	}
	c.updateSession(func(time.Duration) { c.session.FinishLinkQuery(query, prefixes) })
}

func (c *Client) deliverOutbox(ctx context.Context) ([]AttestationResult, error) {
	var deliveries []*session.Delivery
	c.updateSession(func(time.Duration) {
		if deliveries = c.session.StartDeliveries(); len(deliveries) > 0 {
			c.saveRouting()
		}
	})
	return c.deliverAll(ctx, deliveries)
}

// deliverAll runs the deliveries concurrently, so that one bad view blocks no other.
func (c *Client) deliverAll(ctx context.Context, started []*session.Delivery) ([]AttestationResult, error) {
	deliveries := newDeliveries(c, started)
	// A failing or blocked store must not keep the views from the audit.
	commitCtx, cancel := context.WithTimeout(ctx, limitTimeout(ctx, attestationCommitGrace, 1.0/4))
	defer cancel()
	isStored := c.awaitStore(commitCtx, callCommitGrace, c.persist) == nil
	results, errs := make([]AttestationResult, len(deliveries)), make([]error, len(deliveries))
	var group sync.WaitGroup
	for index, delivery := range deliveries {
		deliver := func() { results[index], errs[index] = c.deliverAttestation(ctx, delivery) }
		if index+1 < len(deliveries) {
			group.Go(deliver)
		} else {
			deliver()
		}
	}
	group.Wait()
	err, persistErr := cmp.Or(errs...), c.awaitStore(ctx, attestationCommitGrace, c.persist)
	if slices.Contains(errs, errLogDropped) {
		err = &NotCoveredError{Cause: errLogDropped}
	} else if err != nil {
		err = &NotCoveredError{Stored: c.journal != nil && (isStored || persistErr == nil), Cause: err}
	}
	return slices.DeleteFunc(results, func(result AttestationResult) bool { return result.ByteCount == 0 }), errors.Join(err, persistErr)
}

// deliverAttestation returns an error unless the attestation is covered, and a result unless no node has accepted it.
func (c *Client) deliverAttestation(ctx context.Context, d *delivery) (AttestationResult, error) {
	sentAt := c.options.Clock.Now()
	err := d.run(ctx)
	var isFirst bool
	c.updateSession(func(now time.Duration) {
		if isFirst = c.session.FinishDelivery(now, d.Delivery); d.IsCovered && c.journal != nil {
			c.storeProofSources(d)
			c.pruneOperations()
		}
	})
	if !d.IsCovered && !d.IsPosted {
		return AttestationResult{}, err
	}
	attestation := d.Attestation
	result := AttestationResult{
		Hash: protocol.HashLeaf(d.encoded), FirstOperation: attestation.FirstOperation, OperationCount: attestation.Operations.Size,
		RejectedCount: attestation.RejectedCount, ViewCount: len(attestation.Views), ByteCount: len(d.encoded), Scheduled: attestation.IsScheduled,
		SentAt: sentAt, Direct: len(d.Acknowledgments) == 0, Covered: d.IsCovered, Epoch: d.Epoch, Acknowledgments: d.Acknowledgments,
	}
	if attestation.IsNew {
		result.SignedAt = c.startedAt.Add(attestation.SignedAt)
	}
	if isFirst && c.options.OnAttestation != nil {
		c.options.OnAttestation(result)
	}
	return result, err
}
