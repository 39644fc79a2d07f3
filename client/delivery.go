package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// quorumTimeout bounds the wait for one group's acknowledgments.
	quorumTimeout = 5 * time.Second
	// uploadTimeout allows 64 receipts on a slow uplink.
	uploadTimeout = 3 * time.Second
)

var (
	errDirectAttestation = errors.New("DirectAttestation is set")
	errLogDropped        = errors.New("the contract no longer audits the attestation's log")
)

// delivery performs the requests of a session.Delivery.
type delivery struct {
	*session.Delivery
	client  *Client
	log     *auditedLog
	encoded []byte
	// status is what the Delivery knows of its log.
	status *session.LogStatus
	// releaseSlot ends the delivery's turn in the deliveryLimiter, if it has one. Only its first call counts.
	releaseSlot func(isOverloaded bool)
	// probe is the delivery that has this one in Deferred, or nil.
	probe *delivery
	// collected is closed when the requests to the aggregators have ended with quorumErr, or could not start because of startErr.
	collected           chan struct{}
	quorumErr, startErr error
}

// newDeliveries returns a delivery for each of started and of their Deferred.
func newDeliveries(c *Client, started []*session.Delivery) (deliveries []*delivery) {
	for _, next := range started {
		probe := newDelivery(c, next)
		for _, deferred := range next.Deferred {
			waiting := newDelivery(c, deferred)
			waiting.probe, deliveries = probe, append(deliveries, waiting)
		}
		deliveries = append(deliveries, probe)
	}
	return deliveries
}

func newDelivery(c *Client, started *session.Delivery) *delivery {
	return &delivery{Delivery: started, client: c, encoded: wire.Encode(&started.Attestation.Attestation), releaseSlot: func(bool) {}, collected: make(chan struct{})}
}

// run returns nil if the attestation is covered.
func (d *delivery) run(ctx context.Context) error {
	if err := d.performSteps(ctx); !d.WasCovered {
		return err
	}
	return nil
}

// seekQuorum sets quorumErr, or returns the error that keeps the delivery from starting.
func (d *delivery) seekQuorum(ctx context.Context) (err error) {
	network := d.client.network
	if d.log, err = network.findLog(d.Attestation.Log); err != nil {
		return err
	}
	if probe := d.probe; probe != nil {
		if <-probe.collected; probe.startErr != nil || probe.quorumErr != nil {
			d.updateLog()
			d.InheritFailure(probe.Delivery)
			d.quorumErr = probe.quorumErr
			return probe.startErr
		}
	}
	// Without this, a backlog whose deliveries all time out keeps the aggregators overloaded.
	queueCtx, cancel := routing.WithDefaultTimeout(ctx, network.genesis.Ledger.EpochDuration())
	defer cancel()
	if err := network.deliveryLimiter.Acquire(queueCtx, nil); err != nil {
		return err
	}
	var releaseOnce sync.Once
	d.releaseSlot = func(isOverloaded bool) { releaseOnce.Do(func() { network.deliveryLimiter.Release(isOverloaded) }) }
	d.quorumErr = errDirectAttestation
	if d.updateLog(); !d.client.options.DirectAttestation {
		d.quorumErr = d.collectAcknowledgments(ctx)
	}
	return nil
}

func (d *delivery) performSteps(ctx context.Context) error {
	d.startErr = d.seekQuorum(ctx)
	close(d.collected)
	network, quorumErr := d.client.network, d.quorumErr
	defer d.releaseSlot(errors.Is(quorumErr, context.DeadlineExceeded))
	if d.startErr != nil || quorumErr == nil {
		return d.startErr
	}
	if (d.IsPosted && !d.SkipsLedger()) || d.log != network.current.Load() {
		d.checkLedger(ctx)
	}
	switch {
	case d.IsCovered:
		return nil
	case d.IsObsolete:
		return errLogDropped
	case d.SkipsPost():
		return fmt.Errorf("no aggregator quorum: %w", quorumErr)
	}
	if err := d.postToLedger(ctx); err != nil {
		return fmt.Errorf("no aggregator quorum (%w), and the ledger did not accept the attestation (%w)", quorumErr, err)
	}
	d.IsPosted = true
	return fmt.Errorf("no aggregator quorum (%w); a validator accepted the attestation, but no final block holds it", quorumErr)
}

func (d *delivery) updateLog() {
	d.status = d.log.status.Load()
	d.SetLog(d.status)
}

// isOutdated reports whether the log has a later configuration, or a later one in force, than the Delivery knows.
func (d *delivery) isOutdated() bool {
	latest := d.log.status.Load()
	return latest.GetSequence() > d.status.GetSequence() || latest.FindConfiguration(latest.Epoch).Sequence > d.status.FindConfiguration(d.status.Epoch).Sequence
}

// collectAcknowledgments returns nil if 2f+1 aggregators cover the attestation.
func (d *delivery) collectAcknowledgments(ctx context.Context) error {
	ledger, initial := d.log.network.genesis.Ledger, *d.Delivery
	relayTimeout := min(session.RelayTimeout, time.Duration(ledger.WindowBlocks)*ledger.BlockInterval()/4)
	schedule := d.NewRelaySchedule(d.log.newRelayConfig(ctx, relayTimeout, quorumTimeout))
	d.log.network.status.prefetch(&d.client.affinity)
	covered, err := relayedCall[*session.Delivery]{
		log: d.log, affinity: &d.client.affinity, schedule: schedule, route: protocol.RouteRelayAttest, request: d.encoded, hint: d.GetHint(),
		verifyResponse: func(ctx context.Context, encoded []byte) (*session.Delivery, bool) {
			attempt := initial
			d.receiveRelayed(ctx, &attempt, encoded)
			return &attempt, attempt.IsCovered
		},
		askMembers: func(ctx context.Context) (*session.Delivery, error) { return d.Delivery, d.collectDirectly(ctx) },
	}.run(ctx)
	if err == nil {
		*d.Delivery = *covered
		return nil
	}
	if d.ReceiveRelaySchedule(schedule); errors.Is(err, session.ErrRelaysSilent) {
		// The members may have been replaced. A process that only opens and closes would never learn that unless it waited.
		checker := d.log.network.status
		if check := checker.startAfterFailure(); d.SkipsLedger() && !schedule.HasOverload && checker.isExpired() && check.wait(ctx) == nil && d.isOutdated() {
			return d.collectDirectly(ctx)
		}
	}
	return err
}

// receiveRelayed passes the answer of a relay to attempt, which is a copy of the Delivery.
func (d *delivery) receiveRelayed(ctx context.Context, attempt *session.Delivery, encoded []byte) {
	var relayed protocol.RelayedAcknowledgments
	if wire.Decode(encoded, &relayed) != nil {
		return
	}
	var sequence uint64
	for _, next := range relayed.Acknowledgments {
		sequence = max(sequence, next.Acknowledgment.ConfigurationSequence)
	}
	d.log.resolveConfiguration(ctx, &d.client.affinity, d.log.status.Load(), sequence)
	if d.log.network.status.awaitRecent(ctx) == nil {
		attempt.SetLog(d.log.status.Load())
		attempt.ReceiveRelayed(&relayed)
	}
}

// collectDirectly asks the members of each group that may audit the attestation.
func (d *delivery) collectDirectly(ctx context.Context) error {
	d.updateLog()
	for !d.IsCovered {
		acknowledgments, err := d.collectFromGroup(ctx)
		if len(acknowledgments) > 0 {
			if err := d.log.network.status.awaitRecent(ctx); err != nil {
				return fmt.Errorf("the validators have not shown which aggregators are in force: %w", err)
			}
		}
		if d.HasDistantOutlier(acknowledgments) {
			boundary, _ := d.client.startBoundaryFetch(d.log, &session.BoundaryQuery{Log: d.status, Timeout: quorumTimeout / 2}).wait(ctx) // after a failure, the epoch is 0
			d.CurrentEpoch = max(d.CurrentEpoch, boundary.Epoch)
			err = fmt.Errorf("an aggregator names an epoch after %d: %w", d.CurrentEpoch+1, err)
		}
		if d.isOutdated() {
			d.updateLog()
		} else if hasNextGroup := d.ReceiveAcknowledgments(acknowledgments); !hasNextGroup && !d.IsCovered {
			if !d.IsMatched && !errors.Is(ctx.Err(), context.Canceled) {
				d.log.network.status.startAfterFailure()
			}
			return fmt.Errorf("%d of %d acknowledgments: %w", len(acknowledgments), d.GetGroup().Quorum(), err)
		}
	}
	return nil
}

func (d *delivery) collectFromGroup(ctx context.Context) ([]Acknowledgment, error) {
	network, group := d.log.network, d.GetGroup()
	members, err := network.listMembers(group, d.client.affinity.Seed)
	if err != nil {
		return nil, err
	}
	timeout := limitTimeout(ctx, quorumTimeout, 2.0/3) // the rest is for the ledger
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer time.AfterFunc(timeout/2, func() { network.status.startAfterFailure() }).Stop()
	verifier := *d.Delivery    // an attempt may outlast this collection
	var uploadResults sync.Map // for each aggregator's key, a channel that reports whether it has taken the receipts
	acknowledgments, err := routing.Call[Acknowledgment]{
		Nodes: members, NeededCount: group.Quorum(), RoundTrip: &network.roundTrip, ReplacesSlowNodes: true, MaxHedgeDelay: timeout / 3,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (Acknowledgment, error) {
			acknowledgment, err := d.requestAcknowledgment(ctx, &verifier, aggregator)
			if err != nil && verifier.IsGroupReplaced() {
				return acknowledgment, routing.MarkFinal(err)
			}
			if uploads := verifier.ListUploads(acknowledgment); len(uploads) > 0 {
				uploadResults.Store(acknowledgment.Aggregator, startReceiptUploads(ctx, aggregator, uploads))
			}
			return acknowledgment, err
		},
		IsFatal:    func(error) bool { return d.isOutdated() },
		IsComplete: d.IsComplete,
	}.Run(ctx)
	// The provider can make the uploads slow. They neither void an acknowledgment nor delay another client's attestation.
	if err == nil {
		d.releaseSlot(false)
	}
	for index := range acknowledgments {
		if result, found := uploadResults.Load(acknowledgments[index].Aggregator); found && !awaitUploads(ctx, result.(<-chan bool)) {
			session.MarkUploadFailed(&acknowledgments[index])
		}
	}
	return acknowledgments, err
}

func (d *delivery) requestAcknowledgment(ctx context.Context, verifier *session.Delivery, aggregator *routing.Node) (Acknowledgment, error) {
	var response protocol.Acknowledgment
	if hint := verifier.GetHint(); hint != nil {
		ctx = transport.WithHint(ctx, hint, nil)
	}
	if err := aggregator.CallWire(ctx, protocol.RouteAttest, d.encoded, &response); err != nil {
		return Acknowledgment{}, err
	}
	acknowledgment, err := verifier.VerifyAcknowledgment(aggregator.Endpoint(), &response)
	if errors.Is(err, session.ErrUnknownConfiguration) {
		_ = d.log.network.status.start().wait(ctx) // without the configuration, err stands
	}
	return acknowledgment, err
}

// startReceiptUploads returns a channel with the result of offerReceipts.
func startReceiptUploads(ctx context.Context, aggregator *routing.Node, uploads []*protocol.ReceiptUpload) <-chan bool {
	result := make(chan bool, 1)
	go func() {
		result <- offerReceipts(ctx, aggregator, uploads, func(ctx context.Context, upload *protocol.ReceiptUpload) error {
			_, err := aggregator.Call(ctx, protocol.RouteReceipts, wire.Encode(upload))
			return err
		})
	}()
	return result
}

// awaitUploads returns the result of startReceiptUploads, or false if ctx ends before there is one.
func awaitUploads(ctx context.Context, result <-chan bool) bool {
	select {
	case isUploaded := <-result:
		return isUploaded
	case <-ctx.Done():
		return len(result) > 0 && <-result
	}
}

// offerReceipts sends uploads until aggregator has taken or refused them, and reports whether it has taken all. It outlasts ctx, which ends when others complete the quorum.
// One that gets status 429 is repeated after the others, because the aggregator takes those that convict even without a budget.
func offerReceipts[T any](ctx context.Context, aggregator *routing.Node, uploads []T, send func(context.Context, T) error) bool {
	if len(uploads) == 0 {
		return true
	}
	timeout := time.Duration(len(uploads)) * uploadTimeout
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	retryEnd := time.Now().Add(uploadTimeout)
	sendRemaining := func(ctx context.Context, _ *routing.Node) (isUploaded bool, refusal error) {
		var refused []T
		for _, upload := range uploads {
			if err := send(ctx, upload); protocol.HasCode(err, protocol.CodeOverloaded) {
				refused, refusal = append(refused, upload), err
			} else if err != nil {
				return false, err
			}
		}
		uploads = refused
		if time.Now().After(retryEnd) {
			return refusal == nil, nil
		}
		return refusal == nil, refusal
	}
	// The aggregator's answer stands without the receipts.
	isUploaded, _ := routing.Call[bool]{Nodes: []*routing.Node{aggregator}, RoundTrip: new(routing.RoundTrip), Hold: timeout, Attempt: sendRemaining}.GetFirst(ctx)
	return isUploaded
}

// postToLedger leaves half of the process's budget to the attestations that no validator has accepted yet.
func (d *delivery) postToLedger(ctx context.Context) error {
	network := d.log.network
	if ctx.Err() != nil {
		return routing.NewUnavailableError(ctx, nil)
	}
	if (d.IsPosted && network.directPosts.Tokens() < directPostBurst/2) || !network.directPosts.Allow() {
		return protocol.Errorf(protocol.CodeOverloaded, "this process has reached the ledger's capacity of %d direct attestations per block", directPostsPerBlock)
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	ledger, err := network.getLedger()
	if err != nil {
		return err
	}
	if d.IsRedundant() {
		return ledger.SubmitWithFanout(ctx, d.NewTransaction(), 1)
	}
	return ledger.Submit(ctx, d.NewTransaction())
}

// checkLedger leaves the delivery unchanged if the validators do not answer. It leaves time for the post, also if no holder of the log answers.
func (d *delivery) checkLedger(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, limitTimeout(ctx, ledgerTimeout, 1.0/2))
	defer cancel()
	if state, err := d.log.network.startFinalStateSample().wait(ctx); err == nil {
		d.ReceiveFinalState(state, func(saved protocol.TreeHead, sizes []uint64) map[protocol.TreeHead]bool {
			prefixes, _ := (&progressPoller{log: d.log}).findPrefixes(ctx, saved, sizes) // it returns only proven heads
			return prefixes
		})
	}
}
