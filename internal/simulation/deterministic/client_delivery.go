package deterministic

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	relayTimeoutMillis  = 300
	quorumTimeoutMillis = 5000
)

// delivery takes the steps of a session.Delivery.
type delivery struct {
	*session.Delivery
	client   *client
	recorded *attestation
	// sequence is that of the latest configuration that the Delivery knows.
	sequence uint64
	onFinish func()
	// schedule is nil once the collection has ended. wakeAt is the time of its timer.
	schedule          *session.RelaySchedule
	startedAt, wakeAt time.Duration
}

func (c *client) newDelivery(started *session.Delivery, onFinish func()) *delivery {
	w, hash := c.world, started.Attestation.Hash()
	index := slices.IndexFunc(c.attestations, func(recorded *attestation) bool { return recorded.hash == hash })
	if index < 0 {
		index, c.attestations = len(c.attestations), append(c.attestations, w.addAttestation(c.name, new(started.Attestation.Attestation)))
	}
	d := &delivery{Delivery: started, client: c, recorded: c.attestations[index], onFinish: onFinish}
	d.updateLog()
	return d
}

// deliver calls onFinish for started and for each of its Deferred.
func (c *client) deliver(started *session.Delivery, onFinish func()) {
	w, d := c.world, c.newDelivery(started, onFinish)
	d.startedAt, d.schedule = w.getNow(), d.NewRelaySchedule(session.RelayConfig{
		Ledger: &w.genesis.Ledger, Group: c.status.GetCosigners().Group, Jitter: w.random.Float64(), Timeout: session.Never,
		ProviderTimeout: relayTimeoutMillis * time.Millisecond, DirectTimeout: quorumTimeoutMillis * time.Millisecond,
		IsMemberConnected: func() bool { return c.statusChecks.hasAskedAggregator }, AreMembersOverloaded: w.areMembersOverloaded,
	})
	d.advanceSchedule()
}

func (d *delivery) updateLog() {
	d.SetLog(d.client.status)
	d.sequence = d.client.status.GetSequence()
}

func (d *delivery) collectFromGroup() {
	c, w, group := d.client, d.client.world, d.GetGroup()
	c.side = w.drawSide()
	uploads := c.newUploadTracker(quorumTimeoutMillis)
	collection[session.Acknowledgment]{
		nodeCount: groupSize, firstCount: aggregatorQuorum, timeoutMillis: quorumTimeoutMillis, isComplete: d.IsComplete,
		ask: func(index int, receive func(session.Acknowledgment)) {
			if c.canReach(index) {
				d.requestAcknowledgment(group[index], uploads, receive)
			}
		},
	}.run(w, c.process, func(acknowledgments []session.Acknowledgment) {
		uploads.awaitResults(acknowledgments, func() {
			d.updateCurrentEpoch(acknowledgments, func() { d.receiveAcknowledgments(acknowledgments) })
		})
	})
}

// updateCurrentEpoch queries the boundary if acknowledgments have a distant outlier, and then calls finish.
func (d *delivery) updateCurrentEpoch(acknowledgments []session.Acknowledgment, finish func()) {
	if !d.HasDistantOutlier(acknowledgments) {
		finish()
		return
	}
	d.client.world.countEvent("distant outlier")
	d.client.queryBoundary(&session.BoundaryQuery{Log: d.client.status, Timeout: quorumTimeoutMillis * time.Millisecond / 2}, func(boundary *session.Boundary) {
		if boundary != nil {
			d.CurrentEpoch = max(d.CurrentEpoch, boundary.Epoch)
		}
		finish()
	})
}

func (d *delivery) receiveAcknowledgments(acknowledgments []session.Acknowledgment) {
	c := d.client
	switch {
	case d.schedule == nil: // A relay has answered meanwhile.
	case c.status.GetSequence() > d.sequence:
		d.updateLog()
		d.collectFromGroup()
	case d.ReceiveAcknowledgments(acknowledgments):
		d.collectFromGroup()
	default:
		d.finishCollection()
	}
}

func (d *delivery) finishCollection() {
	c := d.client
	if d.schedule != nil {
		if d.ReceiveRelaySchedule(d.schedule); d.schedule.HasOverload && d.SkipsLedger() {
			c.world.countEvent("post postponed by an overload")
		}
		d.schedule = nil
	}
	for _, deferred := range d.Deferred {
		if d.IsCovered {
			c.deliver(deferred, d.onFinish)
		} else {
			deferred.InheritFailure(d.Delivery)
			c.newDelivery(deferred, d.onFinish).finishCollection()
		}
	}
	switch {
	case d.IsCovered || d.SkipsLedger():
		d.finish()
	case d.IsMatched:
		d.postToLedger()
	default:
		c.statusChecks.await(c.statusChecks.tracker.StartAfterFailure, func(error) {})
		d.postToLedger()
	}
}

func (d *delivery) requestAcknowledgment(aggregator protocol.Endpoint, uploads *uploadTracker, receive func(session.Acknowledgment)) {
	c, w := d.client, d.client.world
	target := w.findMember(aggregator.PublicKey)
	w.requestAcknowledgment(c.process, aggregator.PublicKey, d.recorded, false, func(response protocol.Acknowledgment) {
		acknowledgment, err := d.VerifyAcknowledgment(aggregator, &response)
		if errors.Is(err, session.ErrUnknownConfiguration) {
			c.statusChecks.await(c.statusChecks.tracker.Start, func(error) {})
		}
		if err != nil {
			return
		}
		for _, upload := range d.ListUploads(acknowledgment) {
			c.uploadReceipts(target, *upload, audit.ListViewsNeedingReceipts(d.recorded.Views, response.Statuses), uploads.addUpload(aggregator.PublicKey))
		}
		receive(acknowledgment)
	})
}

func (d *delivery) postToLedger() {
	c, w := d.client, d.client.world
	if d.IsPosted {
		d.ReceiveFinalState(w.observer.getFinal().state.(*contract.State), w.findPrefixes)
	}
	if d.IsCovered {
		w.countEvent("direct attestation")
	}
	if d.IsCovered || d.SkipsPost() {
		d.finish()
		return
	}
	transaction := d.NewTransaction()
	collection[bool]{
		nodeCount: w.plan.validatorCount, firstCount: 2, timeoutMillis: 2 * hedgeMillis, isComplete: hasCount[bool](1),
		ask: func(index int, receive func(bool)) {
			v := w.validators[index]
			call(w, c.process, v.process, func() (bool, bool) {
				w.adversary.precedeDirectAttestation(v)
				return true, v.submit(transaction) == nil
			}, receive)
		},
	}.run(w, c.process, func(acceptances []bool) {
		d.IsPosted = d.IsPosted || len(acceptances) > 0
		d.finish()
	})
}

func (d *delivery) finish() {
	c := d.client
	if c.hasFinishedDelivery = true; d.IsCovered {
		c.world.coverAttestation(d.recorded, d.Epoch, len(d.Acknowledgments) == 0)
	} else if d.IsObsolete {
		d.recorded.isObsolete = c.world.retirement != nil
	}
	c.update(func() { c.core.FinishDelivery(c.world.getNow(), d.Delivery) })
	d.onFinish()
}
