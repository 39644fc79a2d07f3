package aggregator

import (
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// sendReport returns the verified answer of the aggregator at index, and the members that have signed it.
func (c *cluster) sendReport(index int, view protocol.Checkpoint, receipts ...*protocol.Observation) (answer protocol.ReportAnswer, signers protocol.MemberSet) {
	c.Helper()
	report := &protocol.ViewReport{Log: c.server.log.ID, View: view, NeedsForwarding: true}
	for _, receipt := range receipts {
		report.Receipts = append(report.Receipts, wire.Encode(receipt))
	}
	c.requireNoError(c.callAggregator(index, protocol.RouteReport, report, &answer))
	for _, acknowledgment := range answer.Acknowledgments {
		c.requireNoError(c.getCosigners().VerifyReportAcknowledgment(report, &acknowledgment))
		signers |= 1 << acknowledgment.Member
	}
	return answer, signers
}

func TestOneMemberAnswersAReportWithAConfirmationOrWithEvidence(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	served := c.server.forkLog().Observe("key", protocol.Hash{1})
	c.server.writeKey("key", "revoked")
	c.waitUntil("one acknowledgment has all cosignatures", func() bool {
		view := c.server.writeKey("other", "next")
		c.waitForCosignature(0, view.Size)
		answer, signers := c.sendReport(0, view)
		members, err := c.getCosigners().VerifyDetachedConfirmation(view.TreeHead, answer.Acknowledgments[0].Confirmation)
		return err == nil && members == 0b111 && signers == 0b1
	})
	answer, _ := c.sendReport(0, served.Checkpoint, served)
	if answer.Acknowledgments[0].Status != protocol.ViewConflicting || answer.Evidence == nil || answer.Evidence.Equivocation.Served == nil {
		t.Fatalf("answer is %+v; expected a conflict with evidence that names the key", answer)
	}
}

func TestReportOfAWithheldViewIsForwardedWithItsReceipts(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	hidden := c.server.forkLog()
	for range 100 {
		hidden.AppendTick(protocol.Hash{})
	}
	served := hidden.Observe("key", protocol.Hash{1})
	c.waitUntil("the signatures of three members", func() bool {
		answer, signers := c.sendReport(1, served.Checkpoint, served)
		for _, acknowledgment := range answer.Acknowledgments {
			if acknowledgment.Status == protocol.ViewMatched || !acknowledgment.KeepsReceipts {
				t.Fatalf("acknowledgment is %+v; expected an unmatched view and kept receipts", acknowledgment)
			}
		}
		return signers == 0b111
	})
}

func TestReportWithAnInvalidReceiptIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	report := &protocol.ViewReport{Log: c.server.log.ID, View: c.server.forkLog().AppendTick(protocol.Hash{1}), Receipts: [][]byte{{0xff}}}
	if err := c.callAggregator(0, protocol.RouteReport, report, new(protocol.ReportAnswer)); !protocol.HasCode(err, protocol.CodeInvalid) {
		t.Fatalf("error is %v; expected code invalid", err)
	}
}

// The receipt is invalid, so only a member that skips its examination answers.
func TestReportJustBeforeItsEntriesNeedsNoExamination(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	c.waitUntil("a report that precedes its entries is matched", func() bool {
		c.waitForCosignature(0, c.server.writeKey("key", "value").Size)
		ahead := c.server.forkLog()
		ahead.AppendTick(protocol.Hash{}) // forkLog has added this tick to the server's log.
		report := &protocol.ViewReport{Log: c.server.log.ID, View: ahead.AppendTick(protocol.Hash{}), Receipts: [][]byte{{0xff}}, NeedsForwarding: true}
		var call sync.WaitGroup
		var err error
		call.Go(func() { _, err = c.clients[0].Call(c.ctx, protocol.RouteReport, wire.Encode(report)) })
		time.Sleep(100 * time.Millisecond)
		c.server.editLog(func(*protocoltest.Log) {})
		call.Wait()
		return err == nil
	})
}

func TestReportsOfOneMatchedViewShareTheirForwarding(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	c.startAggregators(0, 1, 2)
	served, view := c.server.forkLog().Observe("key", protocol.Hash{1}), c.server.writeKey("key", "revoked")
	for index := range 3 {
		c.waitForCosignature(index, view.Size)
	}
	c.sendReport(0, served.Checkpoint, served) // The evidence ends the cosigning, so that later views are forwarded.
	view = c.server.writeKey("key", "later")
	for index := range 3 {
		c.requireNoError(c.callAggregator(index, protocol.RouteViolation, &view, new(protocol.ViolationNotice)))
	}
	const reportCount = 64
	var reports sync.WaitGroup
	for range reportCount {
		reports.Go(func() { c.sendReport(0, view) })
	}
	reports.Wait()
	match := regexp.MustCompile(`view_queries_total (\d+)`).FindStringSubmatch(c.getPath(1, "/metrics"))
	if count, err := strconv.Atoi(match[1]); err != nil || count < 1 || count >= reportCount {
		t.Errorf("a peer has received %s reports; expected fewer than %d", match[1], reportCount)
	}
}
