package aggregator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxForwardedReports bounds the reports that wait for the peers. The client takes a further one to them itself.
	maxForwardedReports = 8 << 10
	// forwardingTimeout allows a peer's hold and a long round trip. With this node's own hold, it is less than the time after which a client asks another member.
	forwardingTimeout = 750 * time.Millisecond
	// Until reportReplayTimeout after the log's latest growth, up to maxHeldReports wait for their views before their receipts are examined.
	reportReplayTimeout = 750 * time.Millisecond
	maxHeldReports      = 16 << 10
	// A report with over maxHeldReceipts does not wait, because its client may have many more for the same view, which follow one by one.
	maxHeldReceipts = 8
	// sharedForwardingLifetime is less than the time after which a client repeats a report for its confirmation.
	sharedForwardingLifetime = 400 * time.Millisecond
)

func (i *intake) newReportHandler() inbound.Handler {
	return inbound.Blocking(func(ctx context.Context, encoded []byte) ([]byte, error) {
		return inbound.AnswerWire(ctx, encoded, i.handleReport)
	})
}

// handleReport examines the receipts before it adopts the view, so that the first evidence names the key.
func (i *intake) handleReport(ctx context.Context, report *protocol.ViewReport) (wire.Message, error) {
	if err := i.checkViewQuery(report.Log, report.View); err != nil {
		return nil, err
	}
	i.waitForReportedView(ctx, report)
	receiptErr := i.addReportedReceipts(report)
	result, err := i.waitForViewResult(ctx, report.View, receiptErr == nil)
	if err != nil {
		return nil, err
	}
	own := protocol.ReportAcknowledgment{
		Member: uint64(result.membership.Member), Status: result.Status, KeepsReceipts: true, Signature: result.Signature, Confirmation: result.Confirmation,
	}
	isMatched := result.Status == protocol.ViewMatched
	if !isMatched {
		if receiptErr != nil && !errors.Is(receiptErr, audit.ErrReceiptBudget) {
			return nil, receiptErr
		}
		own = result.membership.AcknowledgeReport(report, result.membership.Member, result.Status, receiptErr == nil, i.node.Key)
	}
	answer := &protocol.ReportAnswer{Acknowledgments: []protocol.ReportAcknowledgment{own}}
	switch {
	case !report.NeedsForwarding || result.isConfirmed:
	case !isMatched:
		answer.Acknowledgments = append(answer.Acknowledgments, i.forwardReport(result.membership, *report)...)
	case !report.OmitsEvidence:
		answer.Acknowledgments = append(answer.Acknowledgments, i.forwardMatchedReport(result.membership, *report)...)
	}
	if !report.OmitsEvidence {
		answer.Evidence = i.cosigning.Load().evidence
	}
	return answer, nil
}

// waitForReportedView lets a growing log reach the view. If the provider streams no entries, nearly every report precedes them,
// and the examination of its receipts costs several times as much as its answer (journal/reports-before-the-replay.md).
func (i *intake) waitForReportedView(ctx context.Context, report *protocol.ViewReport) {
	isReplayed := func(uint64) bool { return i.log.GetCheckpointSize() >= report.View.Size }
	if !report.NeedsForwarding || len(report.Receipts) == 0 || len(report.Receipts) > maxHeldReceipts || isReplayed(0) || i.isBeyondReplay(report.View.Size) {
		return
	}
	deadline := time.Duration(i.log.growthTime.Load()) + reportReplayTimeout
	defer i.heldReportCount.Add(-1)
	if i.heldReportCount.Add(1) > maxHeldReports {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, i.startTime.Add(deadline))
	defer cancel()
	i.awaitedUntil.Store(int64(max(deadline, time.Since(i.startTime)+unknownViewTimeout)))
	_, _ = i.log.size.Until(ctx, isReplayed) // After a timeout, the receipts are examined.
}

// addReportedReceipts returns nil or audit.ErrReceiptBudget if it has compared each receipt with the log.
func (i *intake) addReportedReceipts(report *protocol.ViewReport) error {
	if status, err := audit.CompareView(i.log, report.View.TreeHead); err != nil || status == protocol.ViewMatched || len(report.Receipts) == 0 {
		return err
	}
	receipts, err := audit.DecodeReportedReceipts(report)
	if err != nil {
		return err
	}
	// The slot is free while the view waits for the replay. Otherwise cheap reports could keep a victim's receipts out.
	select {
	case i.uploadSlots <- struct{}{}:
		defer func() { <-i.uploadSlots }()
		return i.addReceipts(receipts, (*audit.Core).AddReportedReceipts)
	default:
		return errUploadSlots
	}
}

func (i *intake) waitForViewResult(ctx context.Context, view protocol.Checkpoint, hasReceipts bool) (viewResult, error) {
	done := make(chan error, 1)
	var result viewResult
	i.enqueueView(view, hasReceipts, func(received viewResult, err error) {
		result = received
		done <- err
	})
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return viewResult{}, ctx.Err()
	}
}

type forwardingKey struct {
	view       protocol.TreeHead
	membership *audit.Membership
}

// forwardMatchedReport is forwardReport for a view in this node's log. Its reports share the acknowledgments of 2f peers that have it too, which cover no receipts.
func (i *intake) forwardMatchedReport(membership *audit.Membership, report protocol.ViewReport) []protocol.ReportAcknowledgment {
	key := forwardingKey{report.View.TreeHead, membership}
	forward, isShared := i.sharedForwardings.LoadOrStore(key, sync.OnceValue(func() []protocol.ReportAcknowledgment {
		acknowledgments := i.forwardReport(membership, report)
		time.AfterFunc(sharedForwardingLifetime, func() { i.sharedForwardings.Delete(key) })
		return acknowledgments
	}))
	acknowledgments := forward.(func() []protocol.ReportAcknowledgment)()
	isUnmatched := func(acknowledgment protocol.ReportAcknowledgment) bool {
		return acknowledgment.Status != protocol.ViewMatched
	}
	if isShared && slices.ContainsFunc(acknowledgments, isUnmatched) {
		return i.forwardReport(membership, report)
	}
	return acknowledgments
}

// forwardReport gives report to every peer, and returns the first 2f acknowledgments. The client verifies them.
// The other calls go on, so that receipts which contradict only each other meet at every member.
func (i *intake) forwardReport(membership *audit.Membership, report protocol.ViewReport) (acknowledgments []protocol.ReportAcknowledgment) {
	defer i.forwardedCount.Add(-1)
	if i.forwardedCount.Add(1) > maxForwardedReports {
		return nil
	}
	report.NeedsForwarding, report.OmitsEvidence = false, true
	request, answers := encodedMessage(wire.Encode(&report)), make(chan []protocol.ReportAcknowledgment, len(membership.Group))
	for member, peer := range membership.Group {
		if member == membership.Member {
			continue
		}
		i.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(i.ctx, forwardingTimeout)
			defer cancel()
			var answer protocol.ReportAnswer
			if i.callNode(ctx, peer, protocol.RouteReport, &request, &answer) != nil || len(answer.Acknowledgments) != 1 {
				answer.Acknowledgments = nil
			}
			answers <- answer.Acknowledgments
		})
	}
	for pendingCount := len(membership.Group) - 1; pendingCount > 0 && len(acknowledgments) < membership.Group.Quorum()-1; pendingCount-- {
		acknowledgments = append(acknowledgments, <-answers...)
	}
	return acknowledgments
}
