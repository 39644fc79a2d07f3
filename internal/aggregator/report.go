package aggregator

import (
	"context"
	"errors"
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
	if report.NeedsForwarding && !result.isConfirmed && (!isMatched || !report.OmitsEvidence) {
		answer.Acknowledgments = append(answer.Acknowledgments, i.forwardReport(result.membership, *report)...)
	}
	if !report.OmitsEvidence {
		answer.Evidence = i.cosigning.Load().evidence
	}
	return answer, nil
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
