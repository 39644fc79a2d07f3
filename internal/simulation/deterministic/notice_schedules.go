package deterministic

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// The deadlines of G2 are stated here, not imported, so that the checks notice a change to the production values.
const (
	// firstReportMillis is the time from a read to its report, and faultyMemberMillis what a faulty member adds to it.
	firstReportMillis  = 1500
	faultyMemberMillis = 2750
)

// noticeTactic is what the provider does with the violation queries of a scripted client.
type noticeTactic string

const (
	// noticesCollected returns the notices that the members sign.
	noticesCollected noticeTactic = "collected"
	// noticesHeld answers neither them nor the queries for a confirmation.
	noticesHeld noticeTactic = "held"
	// noticesSubstituted returns the notices of a view of the main log.
	noticesSubstituted noticeTactic = "substituted"
)

// noticeSchedules each attack one rule of the violation notices. The provider withholds every confirmation.
var noticeSchedules = []auditSchedule{
	{"notices for a valid log", "tactics only", (*adversary).relayNoticesWithoutEvidence},
	{"notices of 2f members on a side branch", "split aggregators", (*adversary).relayNoticesOfSideBranch},
	{"notices for a second victim", "tactics only", func(d *adversary) { d.cheatAfterEvidence(noticesCollected, 0) }},
	{"notices of another view", "tactics only", func(d *adversary) { d.cheatAfterEvidence(noticesSubstituted, 0) }},
	{"notices of decoys in the victim's attempt", "tactics only", func(d *adversary) { d.cheatAfterEvidence(noticesCollected, 2) }},
	{"held query of the victim", "tactics only", func(d *adversary) { d.holdQuery(false) }},
	{"held query of a decoy", "tactics only", func(d *adversary) { d.holdQuery(true) }},
}

// applyNoticeSchedule starts no client but the scripted one. Its session is open before the schedule cheats it.
func (p *plan) applyNoticeSchedule(seed uint64, random *rand.Rand) {
	p.applyAuditSchedule(&noticeSchedules[seed%uint64(len(noticeSchedules))], random)
	p.hasFaultyAggregator, p.hindersReports, p.losesReports, p.partitionsProvider, p.withholding = true, true, false, false, withholdFromNobody
	p.cheatSlot, p.faultSlots, p.clientRate, p.clientLossRate, p.receiptRate = 10+p.cheatSlot%4, 2*epochBlocks, 0, 0, 1
	p.auditLimits, p.maxVictims, p.faultKinds = getProductionBounds().auditLimits, 1, nil
	if p.cheat.splitsAggregators {
		p.cheat, p.faultKinds = findCheat("tactics only"), []faultKind{faultNoGossip}
	}
}

// openSession calls run with a client whose first read is confirmed. From then on, the provider withholds confirmations and uses tactic.
func (d *adversary) openSession(tactic noticeTactic, run func(*client)) {
	w := d.world
	c := w.newClient()
	c.policy, c.operationCount, c.noticeTactic, w.byzantine.answers = session.PolicyBackground, 0, tactic, true
	w.clients = append(w.clients, c)
	w.startProcess(c.process)
	c.branch = w.main
	c.read(session.PolicyRequire, false, func(*protocol.ReadResponse, *session.Call) {
		w.plan.withholding = withholdFromEverybody
		w.scheduleOn(c.process, 1, func() { run(c) })
	})
}

// readFrom has the provider answer one read of c from b. The read does not wait for the responses to earlier ones.
func (c *client) readFrom(b *branch, policy session.Policy) {
	w := c.world
	call := must(c.startCall(policy, false))
	read := c.addOperation(call)
	request := &serverRequest{read: new(call.NewReadRequest(w.drawHash(), []protocol.KeyQuery{{Key: recordKey}}))}
	w.signRequest(b, request)
	w.cheater.pushLog()
	response := must(w.buildReceipt(b, b.checkpoint, request)).(*protocol.ReadResponse)
	w.scheduleOn(c.process, 1, func() {
		call.VerifyRead(request.read, response, nil)
		read.isRead, read.view, read.version, read.finish = true, response.Checkpoint, response.Results[0].State.Record.GetVersion(), func() {}
		if err := c.receiveResponse(read, func() {}); b != w.main {
			must(0, err)
			c.checkReportDeadlines(read.view.TreeHead)
		}
	})
}

// checkReportDeadlines requires that c reports view, which it has just received from a side branch, in time.
func (c *client) checkReportDeadlines(view protocol.TreeHead) {
	w := c.world
	requireReport := func(delayMillis uint64, recipient string, firstMember int) {
		w.scheduleMillis(delayMillis, func() {
			w.countEvent("checked deadline of a report")
			if !slices.ContainsFunc(c.sentReports, func(sent *session.ReportRequest) bool {
				return sent.Message.View.TreeHead == view && len(sent.Message.Receipts) > 0 && sent.Member >= firstMember
			}) {
				w.failf(Timeliness, "%s has not reported its stale read at size %d to %s within %d ms", c.name, view.Size, recipient, delayMillis)
			}
		})
	}
	requireReport(firstReportMillis, "any member", 0)
	requireReport(firstReportMillis+faultyMemberMillis, "a correct member", 1)
}

// drawWaitingPolicy returns a policy under which a call starts its violation query at once.
func (w *world) drawWaitingPolicy() session.Policy {
	return drawElement(w.random, session.PolicyRequire, session.PolicyWait)
}

// relayNoticesWithoutEvidence relies on checkOperation, which lets no call fail closed on a valid log.
func (d *adversary) relayNoticesWithoutEvidence() {
	d.openSession(noticesCollected, func(c *client) { c.readFrom(d.world.main, session.PolicyRequire) })
}

// giveEvidence shows the correct aggregators the cheat of an earlier victim.
func (d *adversary) giveEvidence() {
	w := d.world
	side := w.cheater.forkLog()
	evidence := &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: side.checkpoint, Larger: w.main.checkpoint}}
	evidence.Equivocation.Proof = w.main.prove(w.main.getSize(), side.getSize())
	for _, a := range w.aggregators {
		a.step(func() { a.core.AddEvidence(evidence) })
	}
}

// cheatAfterEvidence serves decoyCount concurrent reads from the main log. All but the first share an attempt with the stale read.
func (d *adversary) cheatAfterEvidence(tactic noticeTactic, decoyCount int) {
	w := d.world
	d.openSession(tactic, func(c *client) {
		side, policy := w.cheater.forkLog(), w.drawWaitingPolicy()
		d.giveEvidence()
		for range decoyCount {
			c.readFrom(w.main, policy)
		}
		c.readFrom(side, policy)
	})
}

// relayNoticesOfSideBranch streams the victim's branch to one correct member, whose notice the faulty one joins.
func (d *adversary) relayNoticesOfSideBranch() {
	w, s := d.world, d.world.cheater
	d.openSession(noticesCollected, func(c *client) {
		s.side = s.forkLog()
		w.plan.cheat.splitsAggregators, s.isTargeted = true, [len(s.isTargeted)]bool{groupSize - 1: true}
		s.cheat = w.plan.cheat
		d.giveEvidence()
		c.readFrom(s.side, w.drawWaitingPolicy())
	})
}

// holdQuery never answers. The client rejects the decoy, and so starts its attempt just before the stale read in the background is due.
func (d *adversary) holdQuery(hasDecoy bool) {
	w := d.world
	d.openSession(noticesHeld, func(c *client) {
		side := w.cheater.forkLog()
		if !hasDecoy {
			c.readFrom(side, w.drawWaitingPolicy())
			return
		}
		c.readFrom(side, session.PolicyBackground)
		w.scheduleOn(c.process, w.drawBetween(800, 1100), func() { c.readFrom(w.main, session.PolicyBackground) })
	})
}
