package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// relayBatchTimeoutMillis is that of package relay.
const relayBatchTimeoutMillis = 900

// advanceSchedule takes the steps of the production session.RelaySchedule that are due.
func (d *delivery) advanceSchedule() {
	if d.schedule == nil {
		return
	}
	c, w := d.client, d.client.world
	now := w.getNow() - d.startedAt
	relays, startsDirect, err := d.schedule.Advance(now)
	if err != nil {
		w.countEvent("silent relays")
		c.hasSilentRelays = true
		c.statusChecks.await(c.statusChecks.tracker.StartAfterFailure, func(error) {})
		d.finishCollection()
		return
	}
	for _, relay := range relays {
		d.askRelay(relay)
	}
	if wakeAt := d.schedule.GetWakeTime(); wakeAt != session.Never && wakeAt != d.wakeAt {
		d.wakeAt = wakeAt
		w.scheduleOn(c.process, uint64(max(wakeAt-now, 0).Milliseconds())+1, d.advanceSchedule)
	}
	if startsDirect {
		d.updateLog()
		d.collectFromGroup()
	}
}

// askRelay gets the answer nil from a relay that is busy. A faulty one says so for ever, or stays silent.
func (d *delivery) askRelay(relay int) {
	c, w := d.client, d.client.world
	inForce := c.status.FindConfiguration(c.status.Epoch)
	group := inForce.AggregatorGroups[inForce.SelectGroup(d.Attestation.Client)]
	var target *process
	var collect func(respond func(*protocol.RelayedAcknowledgments))
	var isFaulty, isReachable bool
	if relay == session.RelayProvider {
		endpoint := drawElement(w.random, w.endpoints...)
		target, isFaulty, isReachable = endpoint.getProcess(), !w.plan.isProviderHonest(), !w.drawChance(w.plan.clientLossRate)
		collect = func(respond func(*protocol.RelayedAcknowledgments)) { endpoint.relay(group, d.recorded, respond) }
	} else {
		index := c.statusChecks.memberOrder[relay-1]
		key := d.schedule.Group[index].PublicKey
		target, isFaulty, isReachable = w.findMember(key).getProcess(), w.findAggregator(key) == nil, c.canReach(index)
		collect = func(respond func(*protocol.RelayedAcknowledgments)) {
			if !isFaulty {
				w.relayAttestation(target, group, d.recorded, respond)
			}
		}
	}
	if !isReachable {
		return
	}
	isAnswered := false
	callAndHold(w, c.process, target, func(respond func(*protocol.RelayedAcknowledgments)) {
		if collect(respond); !isFaulty || w.drawChance(0.5) {
			w.scheduleOn(target, relayBatchTimeoutMillis, func() { respond(nil) })
		}
	}, func(relayed *protocol.RelayedAcknowledgments) {
		if !isAnswered && d.schedule != nil {
			isAnswered = true
			d.receiveRelayed(relay, relayed)
		}
	})
}

func (d *delivery) receiveRelayed(relay int, relayed *protocol.RelayedAcknowledgments) {
	w, attempt := d.client.world, *d.Delivery
	if attempt.SetLog(d.client.status); relayed != nil {
		attempt.ReceiveRelayed(relayed)
	}
	if attempt.IsCovered {
		w.countEvent("relayed attestation")
		*d.Delivery = attempt
		d.finishCollection()
		return
	}
	failure := session.RelayInvalid
	if relayed == nil {
		failure = session.RelayBusy
	}
	d.schedule.RecordFailure(w.getNow()-d.startedAt, relay, failure)
	d.advanceSchedule()
}
