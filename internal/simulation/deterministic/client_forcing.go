package deterministic

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// forceRoundMillis is the timeout of a round. It is short, so that a run has many.
const forceRoundMillis = 1000

// forcingDriver is the part of a writer that WorkloadDeletions adds.
type forcingDriver struct {
	// pollCount names the latest scheduled PollForcing, which replaces the earlier ones.
	pollCount int
	// rounds has the deletion of each running round.
	rounds []protocol.OperationID
	// The provider refuses the writer's requests until refusedUntilMillis.
	refusedUntilMillis, sessionStartMillis uint64
	// lostRoundMillis is the start of the latest round whose requests have reached fewer than 2f+1 correct members.
	lostRoundMillis uint64
	// isMoving says that the core goes on running in the session that starts next.
	isMoving bool
}

func (r *writer) scheduleForcing(pollAt time.Duration) {
	r.pollCount++
	pollCount := r.pollCount
	r.client.world.scheduleOn(r.client.process, uint64((pollAt-r.now).Milliseconds())+1, func() {
		if pollCount != r.pollCount || r.client.isOffline {
			return
		}
		polled := r.handleWithoutCommit(outbox.PollForcing{})
		for _, round := range polled.Rounds {
			r.runRound(round)
		}
		if polled.WakeAt != 0 && !polled.WakesForcing {
			r.scheduleForcing(polled.WakeAt)
		}
	})
}

// runRound asks the members, the way package client does. The commit of a new copy takes some time.
func (r *writer) runRound(round outbox.ForceRound) {
	c, w := r.client, r.client.world
	request, isFinished := round.NewRequest(w.identity.ID, w.drawHash()), false
	if r.rounds = append(r.rounds, round.Deletion); round.Copy != nil {
		r.checkOffer(round.Copy)
		if r.leakCopy(*round.Copy); r.drawFault(0.15) {
			w.writeAsOtherClient()
		}
	}
	var responses []protocol.ForceResponse
	finish := func() {
		if isFinished {
			return
		}
		isFinished, r.rounds = true, slices.DeleteFunc(r.rounds, func(id protocol.OperationID) bool { return id == round.Deletion })
		r.handleWithoutCommit(outbox.ForceAnswered{Deletion: round.Deletion, Responses: responses, Quorum: aggregatorQuorum, VersionSkip: protocol.SelectForcedVersion(0, w.random)})
		w.scheduleOn(c.process, w.drawBetween(1, 100), r.commit)
		// Only the owner's copy without a limit stays valid until it applies.
		if forced := round.Copy; forced != nil && forced.MaxChainStart == 0 && forced.RegistrationVersion == 0 && r.origin.retirement == nil && round.IsDecided(responses, aggregatorQuorum) {
			w.cluster.deleter.recordAcknowledgment(forced.Version)
		}
	}
	receive := func(response *protocol.ForceResponse) {
		if !isFinished {
			if responses = append(responses, *response); len(responses) == groupSize || round.IsDecided(responses, aggregatorQuorum) {
				finish()
			}
		}
	}
	if w.byzantine != nil && w.drawChance(0.7) {
		call(w, c.process, w.byzantine.process, func() (*protocol.ForceResponse, bool) { return w.inventForceResponse(), true }, receive)
	}
	reachedCount := len(w.aggregators)
	for _, a := range w.aggregators {
		if r.drawFault(w.plan.clientLossRate) {
			if reachedCount--; reachedCount < aggregatorQuorum {
				r.lostRoundMillis = w.nowMillis
			}
			continue
		}
		call(w, c.process, a.process, func() (response *protocol.ForceResponse, isAnswered bool) {
			var err error
			return response, a.step(func() {
				response, err = a.core.Force(request, func() protocol.IndexedEntry { return a.log.findHolder(request.Version) })
			}) && err == nil
		}, receive)
	}
	w.scheduleOn(c.process, forceRoundMillis, finish)
}

func (w *world) inventForceResponse() *protocol.ForceResponse {
	version := w.main.getRecord().GetVersion()
	return &protocol.ForceResponse{HasOperation: w.drawChance(0.5), IsAcknowledged: w.drawChance(0.5), KeyState: protocol.KeyState{
		Version: drawElement(w.random, 0, version/2, version, version+1, 1<<40), RegistrationVersion: w.drawBetween(0, 4),
		IsTombstone: w.drawChance(0.5), WriteNonce: drawElement(w.random, 0, w.identity.WriteNonce),
	}}
}

// leakCopy may give the provider an offered copy, which it then applies at any time.
func (r *writer) leakCopy(forced protocol.Write) {
	if w := r.client.world; r.origin.plan.keepsRefusedWrites && r.drawFault(0.3) {
		w.scheduleMillis(w.drawBetween(1, 8000), func() {
			if replica := drawElement(w.random, w.cluster.replicas...); replica.isRunning {
				replica.sendLocalWrite([]protocol.WriteWithValue{{Write: forced}})
			}
		})
	}
}

// hasLowDisks reports whether the servers answer the writer's reads, and refuse its puts after the first for lack of space.
func (r *writer) hasLowDisks() bool {
	schedule := r.origin.plan.deletionSchedule
	return schedule != nil && schedule.hasPutWithoutSpace && len(r.mutations) > 1 && !r.origin.faults.hasEnded
}

func (r *writer) lacksSpaceFor(request *outbox.Request) bool {
	return r.hasLowDisks() && request.Kind == outbox.Send && !request.Writes[0].Write.Tombstone
}

// refuseRequest fails request at once or at its timeout. The provider may keep its writes.
func (r *writer) refuseRequest(call outbox.CallID, request *outbox.Request, deadlineMillis uint64, finish func(outbox.Event)) {
	w := r.client.world
	for _, sent := range request.Writes {
		if r.origin.plan.keepsRefusedWrites {
			w.sentWrites = append(w.sentWrites, protocol.WriteWithValue{Write: sent.Write, Value: r.values[sent.Sequence]})
		}
	}
	delayMillis := uint64(100)
	if r.drawFault(0.5) {
		delayMillis = requestTimeoutMillis
	}
	w.scheduleOn(r.client.process, max(1, min(delayMillis, deadlineMillis-min(deadlineMillis, w.nowMillis))), func() {
		finish(outbox.RequestFailed{Call: call, Err: errRequestTimeout, IsRetryable: call != outbox.Background && !r.drawFault(0.2)})
	})
}

// followLog moves the core to the log of its client's world, and commits that together with the store's log.
func (r *writer) followLog() {
	if previous, log := r.log, r.client.world.identity; previous != log {
		r.log = log
		r.handle(outbox.LogReplaced{Log: outbox.NewLog(log), KeepsConfirmedWrites: log.KeepsConfirmedWrites(previous.Generation)})
	}
}

// moveToSuccessor ends the writer's session of the first log, and starts one of w. A running core keeps its calls.
func (r *writer) moveToSuccessor(w *world) {
	previous, next := r.client, w.newClient()
	r.isMoving, previous.isRunning, previous.isRemoved, previous.isOffline = previous.isRunning && !previous.isOffline, false, true, true
	r.client, next.writer, next.name, next.policy = next, r, previous.name, previous.policy
	w.clients = append(w.clients, next)
	w.startProcess(next.process)
}

// resumeInSuccessor ends the requests and rounds of the replaced log, and polls the calls again.
func (r *writer) resumeInSuccessor() {
	rounds, calls := r.rounds, maps.Clone(r.calls)
	r.isMoving, r.rounds = false, nil
	r.followLog()
	for _, id := range rounds {
		r.handle(outbox.ForceAnswered{Deletion: id})
	}
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		if interruption := calls[id].interruption; interruption != nil {
			r.handle(interruption)
		}
	}
	delete(calls, outbox.Background)
	for _, id := range slices.Sorted(maps.Keys(calls)) {
		r.origin.countEvent("call that spans a migration")
		r.driveCall(id, calls[id].deadlineMillis, calls[id].finish)
	}
	r.resend()
	r.scheduleForcing(r.now)
}
