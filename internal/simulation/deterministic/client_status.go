package deterministic

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/client/status"
	"github.com/tallyrod/tallyrod/protocol"
)

// statusDriver runs the production status.Tracker of one session, the way package client does.
type statusDriver struct {
	client  *client
	tracker status.Tracker
	// waiters run when the running check ends.
	waiters []func()
	// memberOrder is the session's order of group 0.
	memberOrder        []int
	hasAskedAggregator bool
}

func newStatusDriver(c *client) *statusDriver {
	w := c.world
	d := &statusDriver{client: c, memberOrder: w.random.Perm(groupSize)}
	d.tracker.Config = status.Config{
		Ledger: &w.genesis.Ledger, GenerateHash: w.drawHash, GetRoundTrip: func() time.Duration { return stepMillis * time.Millisecond },
		GetMemberCount:    func() int { return groupSize - aggregatorQuorum + 1 },
		IsMemberConnected: func() bool { return d.hasAskedAggregator },
		GetMemberLoad:     w.getMemberLoad,
	}
	return d
}

func (d *statusDriver) update(event func(now time.Time)) {
	c, w := d.client, d.client.world
	event(w.genesis.StartTime.Add(w.getNow()))
	effects := d.tracker.TakeEffects()
	if effects.TickAfter > 0 {
		w.scheduleOn(c.process, uint64(effects.TickAfter.Milliseconds())+1, func() { d.update(d.tracker.Tick) })
	}
	for _, request := range effects.Requests {
		d.performRequest(&request, func(err error) { d.update(func(now time.Time) { d.tracker.FinishRequest(now, request, err) }) })
	}
	if effects.Finished != nil {
		waiters := d.waiters
		d.waiters = nil
		for _, resume := range waiters {
			resume()
		}
	}
}

// await calls finish in a later event with the error of the check that start returns, or at once if that is nil.
func (d *statusDriver) await(start func(now time.Time) *status.Check, finish func(error)) {
	var check *status.Check
	d.update(func(now time.Time) { check = start(now) })
	switch {
	case check == nil:
		finish(nil)
	case check.IsFinished:
		d.client.world.scheduleOn(d.client.process, 1, func() { finish(check.Err) })
	default:
		d.waiters = append(d.waiters, func() { finish(check.Err) })
	}
}

func (d *statusDriver) performRequest(request *status.Request, finish func(error)) {
	c, w := d.client, d.client.world
	if request.Source > status.SourceAggregator && !d.hasAskedAggregator {
		w.failf(Rule, "%s asks the validators for the status before any aggregator", c.name)
	}
	if request.Source == status.SourceValidators {
		d.queryValidators(request, finish)
		return
	}
	relay, isFaulty, isReachable := drawElement(w.random, w.endpoints...).getProcess(), !w.plan.isProviderHonest(), true
	switch request.Source {
	case status.SourceAggregator:
		index := d.memberOrder[request.Member]
		target := w.findMember(c.status.GetCosigners().Group[index].PublicKey)
		_, isCorrect := target.(*aggregator)
		relay, isFaulty, isReachable, d.hasAskedAggregator = target.getProcess(), !isCorrect, c.canReach(index), true
	case status.SourceValidatorRelay:
		target := drawElement(w.random, w.validators...)
		relay, isFaulty = target.process, target.isFaulty
	}
	sentSlot, sentStatuses, isFinished := w.getSlot(), w.listHonestStatuses(), false
	end := func(response *protocol.StatusResponse) {
		if isFinished {
			return
		}
		if isFinished = true; response == nil {
			finish(errors.Join(status.ErrBusy, errRequestTimeout))
			return
		}
		proven, err := request.VerifyResponse(w.genesis, w.ledgerID, response, signatureCache)
		if err == nil {
			if len(response.Fresh.Signatures) >= w.genesis.GetValidatorQuorum() {
				w.checkQuorumStatus(c, proven, sentStatuses)
			} else {
				w.checkRelayedStatus(c, proven, sentSlot, response.Fresh.GetLagSlots(w.genesis))
			}
			c.adoptStatus(proven, true)
		}
		finish(err)
	}
	if isReachable {
		callAndHold(w, c.process, relay, func(respond func(*protocol.StatusResponse)) { w.relayStatus(relay, isFaulty, *request, respond) }, end)
	}
	w.scheduleOn(c.process, uint64(request.Timeout.Milliseconds()), func() { end(nil) })
}

func (d *statusDriver) queryValidators(request *status.Request, finish func(error)) {
	c, w := d.client, d.client.world
	quorum := w.genesis.GetValidatorQuorum()
	w.countEvent("status from the validators")
	collection[*protocol.LogStatus]{
		nodeCount: w.plan.validatorCount, firstCount: quorum, timeoutMillis: uint64(request.Timeout.Milliseconds()), isComplete: hasCount[*protocol.LogStatus](quorum),
		ask: func(index int, receive func(*protocol.LogStatus)) {
			call(w, c.process, w.validators[index].process, w.validators[index].getLogStatus, receive)
		},
	}.run(w, c.process, func(statuses []*protocol.LogStatus) {
		err := status.CheckProofCount(w.genesis, len(statuses), 0, errRequestTimeout)
		if len(statuses) > 0 {
			c.adoptStatus(slices.MaxFunc(statuses, (*protocol.LogStatus).Compare), err == nil)
		}
		finish(err)
	})
}

func (c *client) adoptStatus(proven *protocol.LogStatus, isChecked bool) {
	if descriptor := proven.LatestConfiguration().Descriptor; descriptor.Generation < c.world.identity.Generation {
		return // A lagging validator still has the replaced log. Package client keeps the facts of each log apart.
	} else if descriptor != c.world.identity.LogDescriptor {
		proven = &protocol.LogStatus{Retired: true} // No node runs the successor.
	}
	c.hasSeenLogEnd = c.hasSeenLogEnd || proven.Convicted || proven.Retired
	c.mergeStatus(session.NewLogFacts(proven, isChecked), proven.Configurations)
}

// listHonestStatuses returns the final status of each honest validator that runs and has one.
func (w *world) listHonestStatuses() (statuses []*protocol.LogStatus) {
	for _, v := range w.validators {
		if v.isRunning && !v.isFaulty && v.core.GetLogStatusProof() != nil {
			statuses = append(statuses, &v.core.GetLogStatusProof().Status)
		}
	}
	return statuses
}

// checkQuorumStatus checks that accepted is no older than the answers of some quorum were when the request was sent.
func (w *world) checkQuorumStatus(c *client, accepted *protocol.LogStatus, sentStatuses []*protocol.LogStatus) {
	w.countEvent("relayed status of a quorum")
	laterCount := len(slices.DeleteFunc(sentStatuses, func(sent *protocol.LogStatus) bool { return sent.Compare(accepted) <= 0 }))
	if 3*laterCount >= w.plan.validatorCount {
		w.failf(Suspension, "%s accepts a relayed status that is older than those of %d honest validators", c.name, laterCount)
	}
}

// checkRelayedStatus checks that accepted has every verdict, conviction and retirement of the blocks that were final lagSlots before sentSlot.
func (w *world) checkRelayedStatus(c *client, accepted *protocol.LogStatus, sentSlot, lagSlots uint64) {
	w.countEvent("relayed status")
	// The bound is stated here, not imported, so that the check notices a change to the production value.
	maxAge := w.plan.confirmationDepth + min(lagSlots, w.plan.confirmationDepth+epochBlocks/2)
	for _, block := range slices.Backward(w.observer.finalChain) {
		// During a lead, a header's slot is later than the true one. The block's finality then dates it, to within a slot of each clock.
		if block.header.Slot+maxAge > sentSlot && block.finalSlot+lagSlots+2 > sentSlot {
			continue
		}
		if old := block.getLog(); accepted.LatestConfiguration().Descriptor == w.identity.LogDescriptor &&
			(accepted.DecidedEpochs < old.Progress.DecidedEpochs || (old.ConvictionCount > 0 && !accepted.Convicted) || (old.Retired && !accepted.Retired)) {
			w.failf(Suspension, "%s accepts a relayed status that is older than the final block of slot %d", c.name, block.header.Slot)
		}
		return
	}
}
