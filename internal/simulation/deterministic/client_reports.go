package deterministic

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// The timeouts are those of the drivers.
const (
	reportTimeoutMillis     = 10_000
	forwardingTimeoutMillis = 750
)

// reportCall is a report on its way to one member.
type reportCall struct {
	protocol.ViewReport
	// cosigners are those that the client knows.
	cosigners *protocol.Cosigners
	// canReach says whether the forwarded report reaches the peer at memberIndex.
	canReach func(memberIndex int) bool
}

// drawReportPlan leaves the victim's report as the only way to a timely conviction.
func (p *plan) drawReportPlan(random *rand.Rand) {
	p.cheat, p.tactics, p.cheatSlot, p.faultSlots = findCheat("distant"), []tactic{tacticRefuseProbes}, 5+random.Uint64N(epochBlocks), 3*epochBlocks
	p.hindersReports, p.cheatsOpenSessions, p.hasFaultyAggregator, p.maxVictims = true, true, true, 1
	p.policies = []session.Policy{drawElement(random, session.PolicyBackground, session.PolicyBackground, session.PolicyWait, session.PolicyRequire)}
	p.clientRate, p.receiptRate, p.writerRate, p.clientLossRate = 0.6, 1, 0, 0
	p.faultKinds, p.losesReports, p.isolatesVictim, p.replacedCount, p.retirementSlot, p.withholding = nil, false, false, 0, 0, withholdFromNobody
}

// sendReport makes one request. The session core selects its member and repeats it.
func (c *client) sendReport(request *session.ReportRequest) {
	w, isFinished := c.world, false
	finish := func(result session.ReportResult) {
		if !isFinished {
			isFinished = true
			c.update(func() {
				c.core.FinishReport(w.getNow(), request, result)
				c.core.TrustReport(w.getNow(), request)
			})
		}
	}
	w.countEvent("report")
	if c.recordReport(); c.noticeTactic != "" {
		c.sentReports = append(c.sentReports, request)
	}
	w.scheduleOn(c.process, reportTimeoutMillis, func() { finish(session.ReportResult{}) })
	if w.plan.losesReports || !c.canReach(request.Member) {
		if w.areMembersOverloaded() {
			c.failDial(request, finish)
		}
		return
	}
	target, sent := w.findMember(request.Cosigners.Group[request.Member].PublicKey), reportCall{request.Message, request.Cosigners, c.canReach}
	callAndHold(w, c.process, target.getProcess(), func(respond func(*protocol.ReportAnswer)) { target.answerReport(sent, respond) }, func(answer *protocol.ReportAnswer) {
		c.recordReportAnswer(request, answer)
		finish(request.VerifyAnswer(answer))
	})
}

// answerReport implements member.
func (a *aggregator) answerReport(report reportCall, respond func(*protocol.ReportAnswer)) {
	var membership *audit.Membership
	var receiptErr, err error
	w, view, views := a.world, report.View, []protocol.Checkpoint{report.View}
	w.adversary.frontRunVictim(a, views)
	receipts := must(audit.DecodeReportedReceipts(&report.ViewReport))
	must(0, receipts.Verify(w.identity))
	isDurable := a.step(func() {
		if receiptErr = a.core.AddReportedReceipts(receipts); receiptErr != nil {
			a.checkRefusedReceipts(receipts.Observations)
		}
		if membership, err = a.core.GetMembership(); err == nil {
			_, err = a.core.AcceptViews(views)
		}
		if receiptErr == nil {
			a.core.MarkReported(view.TreeHead)
		}
	})
	if !isDurable {
		return
	}
	if err != nil || (receiptErr != nil && !errors.Is(receiptErr, audit.ErrReceiptBudget)) {
		respond(new(protocol.ReportAnswer))
		return
	}
	a.recordAdoption(views)
	a.holdCall(view.Size, func() {
		status := must(audit.CompareView(&a.log, view.TreeHead))
		own := membership.AcknowledgeReport(&report.ViewReport, membership.Member, status, receiptErr == nil, aggregatorKeys[a.index])
		if status == protocol.ViewMatched && a.hasCosigned(view.Size) {
			own.Confirmation, _ = protocol.NewDetachedConfirmation(view.Size, []protocol.Cosignature{*a.cosignature}, a.log.ReadNode) // The answer stands without it.
		}
		answer := &protocol.ReportAnswer{Acknowledgments: []protocol.ReportAcknowledgment{own}, Evidence: a.core.GetEvidence()}
		if report.NeedsForwarding {
			a.forwardReport(membership, report, answer, respond)
		} else {
			respond(answer)
		}
	})
}

// forwardReport responds once 2f peers have added their acknowledgments to answer, or at the timeout.
func (a *aggregator) forwardReport(membership *audit.Membership, report reportCall, answer *protocol.ReportAnswer, respond func(*protocol.ReportAnswer)) {
	w, isFinished := a.world, false
	finish := func() {
		if !isFinished {
			isFinished = true
			respond(answer)
		}
	}
	report.NeedsForwarding = false
	for index, peer := range membership.Group {
		if target := w.findMember(peer.PublicKey); index != membership.Member && report.canReach(index) {
			callAndHold(w, a.process, target.getProcess(), func(respond func(*protocol.ReportAnswer)) { target.answerReport(report, respond) }, func(forwarded *protocol.ReportAnswer) {
				if !isFinished {
					answer.Acknowledgments = append(answer.Acknowledgments, forwarded.Acknowledgments...)
				}
				if len(answer.Acknowledgments) >= aggregatorQuorum {
					finish()
				}
			})
		}
	}
	w.scheduleOn(a.process, forwardingTimeoutMillis, finish)
}

// answerReport implements member. The faulty aggregator forwards nothing, and signs for its peers too.
func (b *byzantineAggregator) answerReport(report reportCall, respond func(*protocol.ReportAnswer)) {
	if !b.answers {
		return
	}
	view, answer := report.View.TreeHead, new(protocol.ReportAnswer)
	own := report.cosigners.AcknowledgeReport(&report.ViewReport, 0, b.viewStatus, true, aggregatorKeys[0])
	cosignatures := slices.Repeat(b.cosign(report.cosigners, view), aggregatorQuorum)
	own.Confirmation = must(protocol.NewDetachedConfirmation(view.Size, cosignatures, b.world.findBranch(view).nodes.ReadNode))
	answer.Acknowledgments = []protocol.ReportAcknowledgment{own}
	for member := 1; report.NeedsForwarding && member < aggregatorQuorum; member++ {
		own.Member = uint64(member)
		answer.Acknowledgments = append(answer.Acknowledgments, own)
	}
	if b.forgesEvidence && b.world.main.checkpoint.Size > 1 {
		answer.Evidence = b.forgeEvidence()
	}
	respond(answer)
}

// recordReport counts a member that has not answered before the next report as unavailable.
func (c *client) recordReport() {
	c.hasLackedQuorum = c.hasLackedQuorum || c.unansweredCount > 0
	c.unansweredCount++
}

func (c *client) recordReportAnswer(request *session.ReportRequest, answer *protocol.ReportAnswer) {
	isInvalid := func(acknowledgment protocol.ReportAcknowledgment) bool {
		return request.Cosigners.VerifyReportAcknowledgment(&request.Message, &acknowledgment) != nil
	}
	c.unansweredCount--
	c.hasLackedQuorum = c.hasLackedQuorum || len(slices.DeleteFunc(slices.Clone(answer.Acknowledgments), isInvalid)) < aggregatorQuorum
	c.answeredSize = max(c.answeredSize, request.Message.View.Size)
}
