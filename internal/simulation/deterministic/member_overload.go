package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/client/status"
)

// The timeouts are those of packages transport and inbound.
const connectTimeoutMillis, handshakeQueueTimeoutMillis = 5000, 8000

// addOverload gives victims no priority, as members of an earlier release do. So only the deadlines of convictions do not apply.
func (p *plan) addOverload(random *rand.Rand) {
	p.overloadLossRate, p.clientLossRate = drawElement(random, 0.6, 0.9, 1), max(p.clientLossRate, 0.01)
	p.withholding = drawElement(random, withholdings...)
	p.policies = append(p.policies, session.PolicyRequire, session.PolicyRequire)
}

func (w *world) areMembersOverloaded() bool {
	return w.plan.overloadLossRate > 0 && w.getSlot() >= epochBlocks/2 && !w.faults.hasEnded
}

// getMemberLoad stands for the status.DialMonitor, because the simulated network has no handshakes.
func (w *world) getMemberLoad() status.MemberLoad {
	if w.areMembersOverloaded() {
		return status.MembersOverloaded
	}
	return status.MembersNormal
}

// failDial ends a report whose dial gets no TCP connection, or is dropped with or without a hint.
func (c *client) failDial(request *session.ReportRequest, finish func(session.ReportResult)) {
	w := c.world
	if w.drawChance(0.3) {
		w.countEvent("unreachable member")
		w.scheduleOn(c.process, drawElement[uint64](w.random, 1, connectTimeoutMillis), func() { finish(session.ReportResult{IsUnreachable: true}) })
		return
	}
	connectMillis := 1 + w.random.Uint64N(drawElement[uint64](w.random, stepMillis, connectTimeoutMillis))
	if w.drawChance(0.7) {
		w.countEvent("dropped dial with a hint")
		w.scheduleOn(c.process, connectMillis, func() { c.update(func() { c.core.RecordHint(w.getNow(), request) }) })
	}
	result := session.ReportResult{IsDropped: true, IsHintRefused: w.drawChance(0.7)}
	w.scheduleOn(c.process, connectMillis+drawElement[uint64](w.random, 1, handshakeQueueTimeoutMillis), func() { finish(result) })
}
