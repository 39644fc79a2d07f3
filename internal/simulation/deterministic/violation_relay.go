package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// noticeTimeoutMillis is how long the provider collects notices.
const noticeTimeoutMillis = 400

// queryViolation makes one request. Any provider may hold it, and otherwise returns the notices that it has, repeated to the size of a quorum.
func (c *client) queryViolation(query *session.ViolationQuery) {
	w := c.world
	if c.noticeTactic == noticesHeld { // The core must not rely on the driver's timeout, which excludes the wait for a status.
		return
	}
	collection[[]protocol.ViolationNotice]{
		nodeCount: 1, firstCount: 1, timeoutMillis: uint64(session.RelayTimeout.Milliseconds()), isComplete: hasCount[[]protocol.ViolationNotice](1),
		ask: func(_ int, receive func([]protocol.ViolationNotice)) {
			relay := drawElement(w.random, w.endpoints...).getProcess()
			if c.noticeTactic == "" && w.drawChance(0.3) {
				return
			}
			callAndHold(w, c.process, relay, func(respond func([]protocol.ViolationNotice)) { c.relayNotices(relay, *query, respond) }, receive)
		},
	}.run(w, c.process, func(answers [][]protocol.ViolationNotice) {
		if len(answers) > 0 {
			query.VerifyResponse(&protocol.ViolationNotices{Notices: slices.Repeat(answers[0], aggregatorQuorum)[:aggregatorQuorum*min(len(answers[0]), 1)]})
		}
		if len(answers) > 0 && len(answers[0]) == aggregatorQuorum {
			w.countEvent("violation notices")
			c.answeredSize = max(c.answeredSize, query.View.Size)
		}
		c.update(func() { c.core.FinishViolationQuery(w.getNow(), query) })
	})
}

// relayNotices applies the client's noticeTactic. Any such tactic first waits for the members' replay.
func (c *client) relayNotices(relay *process, query session.ViolationQuery, respond func([]protocol.ViolationNotice)) {
	w := c.world
	if c.noticeTactic == "" {
		w.collectNotices(relay, &query, respond)
		return
	}
	if c.noticeTactic == noticesSubstituted {
		query.View = w.main.checkpoint
	}
	w.scheduleOn(relay, stepMillis, func() { w.collectNotices(relay, &query, respond) })
}

func (w *world) collectNotices(relay *process, query *session.ViolationQuery, respond func([]protocol.ViolationNotice)) {
	group := query.Cosigners.Group
	collection[protocol.ViolationNotice]{
		nodeCount: len(group), firstCount: len(group), timeoutMillis: noticeTimeoutMillis, isComplete: hasCount[protocol.ViolationNotice](aggregatorQuorum),
		ask: func(index int, receive func(protocol.ViolationNotice)) {
			target := w.findMember(group[index].PublicKey)
			call(w, relay, target.getProcess(), func() (protocol.ViolationNotice, bool) { return target.signViolation(query) }, receive)
		},
	}.run(w, relay, respond)
}

// signViolation implements member.
func (a *aggregator) signViolation(query *session.ViolationQuery) (protocol.ViolationNotice, bool) {
	membership, err := a.core.GetMembership()
	if err != nil || !audit.MaySignViolation(a.suspension, &a.log, query.View.TreeHead) {
		return protocol.ViolationNotice{}, false
	}
	return membership.SignViolationNotice(query.View.TreeHead, membership.Member, aggregatorKeys[a.index]), true
}

// signViolation implements member. The faulty aggregator signs for any view.
func (b *byzantineAggregator) signViolation(query *session.ViolationQuery) (protocol.ViolationNotice, bool) {
	return query.Cosigners.SignViolationNotice(query.View.TreeHead, 0, aggregatorKeys[0]), b.answers
}
