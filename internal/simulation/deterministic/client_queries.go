package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// The timeouts are those of package client.
const (
	hedgeMillis         = 400
	uploadTimeoutMillis = 3000
)

// collection is a request to firstCount random nodes, and after each hedgeMillis to all that have not answered.
type collection[Answer any] struct {
	nodeCount, firstCount int
	timeoutMillis         uint64
	ask                   func(index int, receive func(Answer))
	isComplete            func([]Answer) bool
}

// run calls finish exactly once, unless the caller stops first.
func (q collection[Answer]) run(w *world, caller *process, finish func([]Answer)) {
	var answers []Answer
	unanswered, isFinished := w.random.Perm(q.nodeCount), false
	end := func() {
		if !isFinished {
			isFinished = true
			finish(answers)
		}
	}
	var askNodes func(count int)
	askNodes = func(count int) {
		if isFinished {
			return
		}
		for _, index := range unanswered[:min(count, len(unanswered))] {
			q.ask(index, func(answer Answer) {
				if position := slices.Index(unanswered, index); position >= 0 && !isFinished {
					if unanswered, answers = slices.Delete(unanswered, position, position+1), append(answers, answer); q.isComplete(answers) {
						end()
					}
				}
			})
		}
		w.scheduleOn(caller, hedgeMillis, func() { askNodes(q.nodeCount) })
	}
	askNodes(q.firstCount)
	w.scheduleOn(caller, q.timeoutMillis, end)
}

func hasCount[Answer any](count int) func([]Answer) bool {
	return func(answers []Answer) bool { return len(answers) >= count }
}

func (c *client) startQueries(effects *session.Effects) {
	if effects.QueryStatus {
		c.statusChecks.await(c.statusChecks.tracker.Start, func(err error) { c.update(func() { c.core.FinishStatusQuery(c.world.getNow(), err) }) })
	}
	for _, query := range effects.ConfirmationQueries {
		c.queryConfirmation(query)
	}
	for _, query := range effects.ViolationQueries {
		c.queryViolation(query)
	}
	for _, request := range effects.Reports {
		c.sendReport(request)
	}
	if query := effects.BoundaryQuery; query != nil {
		c.queryBoundary(query, func(boundary *session.Boundary) {
			c.update(func() { c.core.FinishBoundaryQuery(c.world.getNow(), query, boundary) })
		})
	}
	for _, query := range effects.LinkQueries {
		c.world.scheduleOn(c.process, stepMillis, func() { c.update(func() { c.finishLinkQuery(query) }) })
	}
}

// canReach reports whether one request reaches the aggregator at memberIndex of its group.
func (c *client) canReach(memberIndex int) bool {
	switch w := c.world; {
	case w.isProviderPartitioned():
		return false
	case w.areMembersOverloaded() && w.drawChance(w.plan.overloadLossRate):
		return false
	case c.branch != nil && w.plan.withholdsFromWitnesses:
		return memberIndex < aggregatorQuorum
	case c.branch != nil && w.plan.isolatesVictim && !c.hasFinishedDelivery:
		return memberIndex <= 1
	default:
		return !w.drawChance(w.plan.clientLossRate)
	}
}

func (c *client) mergeStatus(facts session.LogFacts, configurations []protocol.LogConfiguration) {
	c.status = c.status.Merge(facts, configurations)
	c.update(func() { c.core.UpdateLog(c.world.getNow(), c.status) })
}

func (c *client) queryConfirmation(query *session.ConfirmationQuery) {
	w := c.world
	collection[*protocol.DetachedConfirmation]{
		nodeCount: 1, firstCount: 1, timeoutMillis: uint64(protocol.ViewQueryDeadline.Milliseconds()), isComplete: hasCount[*protocol.DetachedConfirmation](1),
		ask: func(_ int, receive func(*protocol.DetachedConfirmation)) {
			target := drawElement(w.random, w.endpoints...)
			callAndHold(w, c.process, target.getProcess(), func(respond func(*protocol.DetachedConfirmation)) { target.confirm(c.process, query.View, respond) }, receive)
		},
	}.run(w, c.process, func(answers []*protocol.DetachedConfirmation) {
		if len(answers) > 0 && answers[0] != nil {
			query.VerifyResponse(answers[0])
		}
		c.update(func() { c.core.FinishConfirmationQuery(w.getNow(), query) })
	})
}

// uploadReceipts repeats an upload that the aggregator has no budget for.
func (c *client) uploadReceipts(target member, upload protocol.ReceiptUpload, views []protocol.Checkpoint, finish func(isAccepted bool)) {
	w := c.world
	collection[bool]{
		nodeCount: 1, firstCount: 1, timeoutMillis: uploadTimeoutMillis, isComplete: hasCount[bool](1),
		ask: func(_ int, receive func(bool)) {
			call(w, c.process, target.getProcess(), func() (bool, bool) {
				return true, target.takeReceipts(w.newUpload(upload.AttestationHash, views, upload.Observations))
			}, receive)
		},
	}.run(w, c.process, func(acceptances []bool) { finish(len(acceptances) > 0) })
}

// queryBoundary calls finish with nil unless a quorum answers.
func (c *client) queryBoundary(query *session.BoundaryQuery, finish func(*session.Boundary)) {
	w, group := c.world, query.Log.FindConfiguration(query.Log.Epoch).AggregatorGroups[0]
	collection[protocol.EpochResponse]{
		nodeCount: groupSize, firstCount: aggregatorQuorum, timeoutMillis: uint64(query.Timeout.Milliseconds()), isComplete: hasCount[protocol.EpochResponse](aggregatorQuorum),
		ask: func(index int, receive func(protocol.EpochResponse)) {
			if target := w.findMember(group[index].PublicKey); c.canReach(index) {
				call(w, c.process, target.getProcess(), target.answerBoundary, receive)
			}
		},
	}.run(w, c.process, func(answers []protocol.EpochResponse) {
		var boundary *session.Boundary
		if len(answers) == aggregatorQuorum {
			boundary = new(session.SelectBoundary(&w.genesis.Ledger, answers))
			c.mergeStatus(session.LogFacts{Epoch: boundary.Epoch}, nil)
		}
		finish(boundary)
	})
}

func (c *client) finishLinkQuery(query *session.LinkQuery) {
	var prefixes map[protocol.TreeHead]bool
	if c.world.drawChance(0.7) {
		prefixes = c.world.findPrefixes(query.Views[len(query.Views)-1].TreeHead, protocol.Views{Checkpoints: query.Views}.List().Sizes)
	}
	c.core.FinishLinkQuery(query, prefixes)
}

// findPrefixes stands for a verified proof under head with a cut at each of sizes.
func (h *history) findPrefixes(head protocol.TreeHead, sizes []uint64) map[protocol.TreeHead]bool {
	b, prefixes := h.findBranch(head), map[protocol.TreeHead]bool{}
	for _, size := range sizes {
		if size <= head.Size && !b.isInGap(size) {
			prefixes[b.getHead(size)] = true
		}
	}
	return prefixes
}
