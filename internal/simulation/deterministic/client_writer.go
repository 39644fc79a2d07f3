package deterministic

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// writerPollMillis is the interval at which a writer that waits asks for its next step.
const writerPollMillis = 100

// writer runs the production outbox core for one client, with the owner's key unless the plan has a publisher.
type writer struct {
	client *client
	core   *outbox.Outbox
	// records and values are the store, by sequence number.
	records, values map[uint64][]byte
	mutations       []*mutation
	// copiedRecords and copiedValues are a copy of the store from any earlier time, or nil. isOnCopy says that one has replaced the store.
	copiedRecords, copiedValues map[uint64][]byte
	isOnCopy                    bool
	lastCallID                  outbox.CallID
	// log is that of the core and the store, and copiedLog that of the copy.
	log, copiedLog *protocol.Log
	signingKey     *protocol.PrivateKey
	// uncommitted are the effects whose changes the store lacks.
	uncommitted []outbox.Effects
	// origin is the world of the first log, whose faults the writer follows. now is the core's latest time.
	origin *world
	now    time.Duration
	// calls are those that the core is running.
	calls map[outbox.CallID]*writerCall
	forcingDriver
}

// writerCall is one call of the core.
type writerCall struct {
	deadlineMillis uint64
	finish         func()
	// interruption is nil, or the event that ends the running request without its response.
	interruption outbox.Event
}

// mutation is one call of Put or Delete, for the checks.
type mutation struct {
	outbox.Mutation
	writer                 *writer
	startMillis, endMillis uint64
	// isRefused says that the caller or an event was told that the write never applies.
	isRefused bool
	// isQueued says that the latest version assumes that the client's previous write applies.
	isQueued bool
	// mayBeWithdrawn says that the write was canceled, refused as too large, or is the replacement of a canceled one.
	mayBeWithdrawn bool
	// version is that of the write in the main log, or 0.
	version uint64
	// knownVersion is the KnownVersion for which the write was last signed.
	knownVersion uint64
}

func newWriter(c *client) *writer {
	return &writer{client: c, records: map[uint64][]byte{}, values: map[uint64][]byte{}, log: c.world.identity, origin: c.world, signingKey: ownerKey}
}

func (r *writer) start() {
	if r.isMoving {
		r.resumeInSuccessor()
		return
	}
	w, forcesDeletions := r.client.world, r.client.world.plan.forcing == forcingWriters
	if r.copiedRecords != nil && (!forcesDeletions || r.origin.plan.restoresStores) && r.drawFault(0.3) {
		w.countEvent("outbox on a copied store")
		r.records, r.values, r.log, r.copiedRecords, r.isOnCopy = r.copiedRecords, r.copiedValues, r.copiedLog, nil, true
	}
	if forcesDeletions {
		r.startDeletingSession()
	}
	config := outbox.Config{Limits: w.plan.outboxLimits, Log: outbox.NewLog(r.log), HasStore: true, ForcesDeletions: forcesDeletions}
	config.SetSigningKey(w.identity, r.signingKey)
	r.core, r.calls, r.uncommitted = outbox.New(config), map[outbox.CallID]*writerCall{}, nil
	var load outbox.Load
	for _, sequence := range slices.Sorted(maps.Keys(r.records)) {
		load.Records = append(load.Records, *decodeMessage[outbox.Record](r.records[sequence]))
	}
	r.handle(load)
	r.followLog()
	r.applyProgress()
	r.resend()
	r.cancelAtRandom()
}

func (r *writer) drawFault(probability float64) bool {
	return !r.origin.faults.hasEnded && r.origin.plan.deletionSchedule == nil && r.client.world.drawChance(probability)
}

// findMutation returns the mutation of write. A replacement has the value of another, so it is found by its operation ID.
func (w *world) findMutation(write *protocol.Write) *mutation {
	return cmp.Or(w.mutations[protocol.HashBytes(write.OperationID[:])], w.mutations[write.ValueHash])
}

// cancelAtRandom may cancel an unresolved write. The session does not wait for that.
func (r *writer) cancelAtRandom() {
	w := r.client.world
	for write := range r.core.ListWrites() {
		if (write.State != outbox.Pending && write.State != outbox.Withdrawn) || !r.drawFault(0.3) {
			continue
		}
		r.lastCallID++
		random := w.drawHash()
		cancel := outbox.Cancel{Call: r.lastCallID, OperationID: write.Write.OperationID, ReplacementID: protocol.OperationID(random[:])}
		w.findMutation(&write.Write).mayBeWithdrawn = true
		w.mutations[protocol.HashBytes(cancel.ReplacementID[:])] = &mutation{writer: r, mayBeWithdrawn: true}
		r.handle(cancel)
		r.driveCall(cancel.Call, w.nowMillis+drawElement[uint64](w.random, 0, 5000), func() {
			w.countEvent("cancellation left in state " + string(r.handle(outbox.Collect{Call: cancel.Call}).Results[0].State))
		})
		return
	}
}

// handle passes event to the core, and commits its changes.
func (r *writer) handle(event outbox.Event) outbox.Effects {
	effects := r.handleWithoutCommit(event)
	r.commit()
	return effects
}

func (r *writer) handleWithoutCommit(event outbox.Event) outbox.Effects {
	r.now = max(r.now, r.client.world.getNow()) // The clock of a successor lags by up to one step.
	effects := r.core.Handle(r.now, event)
	if r.uncommitted = append(r.uncommitted, effects); effects.WakesForcing {
		r.scheduleForcing(r.now)
	}
	return effects
}

func (r *writer) commit() {
	uncommitted, hasChanges := r.uncommitted, false
	r.uncommitted = nil
	for index := range uncommitted {
		r.storeChanges(&uncommitted[index])
		hasChanges = hasChanges || len(uncommitted[index].Stored)+len(uncommitted[index].Removed) > 0
	}
	if hasChanges {
		if r.handle(outbox.Committed{ChangeCount: r.core.CountChanges()}); r.drawFault(0.1) {
			r.copiedRecords, r.copiedValues, r.copiedLog = maps.Clone(r.records), maps.Clone(r.values), r.log
		}
	}
}

func (r *writer) storeChanges(effects *outbox.Effects) {
	for _, value := range effects.Values {
		r.values[value.Sequence] = value.Bytes
	}
	for _, record := range effects.Stored {
		r.records[record.Sequence] = wire.Encode(&record)
	}
	for _, record := range effects.Removed {
		delete(r.records, record.Sequence)
		delete(r.values, record.Sequence)
	}
	for index := range effects.Reports {
		r.checkEvent(&effects.Reports[index])
	}
}

func (r *writer) applyProgress() {
	w := r.client.world
	progress := w.observer.getFinal().getLog().Progress
	event := outbox.Progress{SavedSize: progress.Saved.Size, ConsistentSize: progress.ConsistentSize}
	for write := range r.core.ListWrites() {
		switch receipt := write.Receipt; {
		case write.State != outbox.Receipted || receipt.Log != w.identity.ID || receipt.Index >= progress.Saved.Size:
		case w.findBranch(progress.Saved).entries[receipt.Index].LeafHash() == receipt.LeafHash:
			event.SavedReceipts = append(event.SavedReceipts, receipt)
		default:
			event.DroppedReceipts = append(event.DroppedReceipts, receipt)
		}
	}
	r.handle(event)
}

// isFinished reports whether the client needs no further session. Only an honest provider must take every write in the end.
func (r *writer) isFinished() bool {
	w := r.client.world
	if w.plan.forcing == forcingWriters && (!r.origin.faults.hasEnded || w.plan.retirementSlot > 0) {
		return false
	}
	for write := range r.core.ListWrites() {
		if write.State == outbox.Pending {
			return !w.plan.isProviderHonest() || w.plan.retirementSlot > 0
		}
	}
	return true
}

func (r *writer) put() {
	c, w := r.client, r.client.world
	value := w.drawHash()
	valueHash, timeoutsMillis := protocol.HashBytes(value[:]), []uint64{300, 1000, 5000}
	put := &mutation{writer: r, startMillis: w.nowMillis, Mutation: outbox.Mutation{OperationID: protocol.OperationID(value[:]), Key: w.plan.getKey(), Value: value[:], ValueHash: valueHash}}
	if r.mutations, w.mutations[valueHash] = append(r.mutations, put), put; w.plan.forcing == forcingWriters {
		timeoutsMillis = r.drawDeletion(put)
	}
	r.lastCallID++
	call := r.lastCallID
	r.handle(outbox.Submit{Call: call, Mutations: []outbox.Mutation{put.Mutation}})
	r.driveCall(call, w.nowMillis+drawElement(w.random, timeoutsMillis...), func() {
		result := r.handle(outbox.Collect{Call: call}).Results[0]
		put.endMillis, put.isRefused = r.client.world.nowMillis, result.State == "" || result.State == outbox.Failed
		r.client.world.tracef("%s: the call for %.3x ends in state %q: %v", c.name, put.OperationID, result.State, result.Err)
		w.countEvent("write left in state " + string(result.State))
		r.cancelAtRandom()
		c.finishOperation()
	})
}

func (r *writer) resend() {
	r.driveCall(outbox.Background, math.MaxUint64, func() {
		if !r.client.isOffline {
			r.client.world.scheduleOn(r.client.process, writerPollMillis, r.resend)
		}
	})
}

// driveCall performs the requests of call, and runs finish once it is done.
func (r *writer) driveCall(call outbox.CallID, deadlineMillis uint64, finish func()) {
	w, running := r.client.world, &writerCall{deadlineMillis: deadlineMillis, finish: finish}
	if r.calls[call] = running; w.nowMillis >= deadlineMillis {
		r.handle(outbox.Detach{Call: call, Cause: errRequestTimeout})
	}
	continueAfter := func(delayMillis uint64) {
		if !r.client.isOffline {
			w.scheduleOn(r.client.process, delayMillis, func() { r.driveCall(call, deadlineMillis, finish) })
		}
	}
	finishRequest := func(event outbox.Event) {
		running.interruption = nil
		if r.handle(event); call == outbox.Background {
			continueAfter(10)
		} else {
			r.driveCall(call, deadlineMillis, finish)
		}
	}
	polled := r.handle(outbox.Poll{Call: call})
	if polled.Request != nil {
		running.interruption = outbox.RequestFailed{Call: call, Err: errRequestTimeout, IsRetryable: true}
	}
	switch {
	case polled.IsDone:
		delete(r.calls, call)
		finish()
	case polled.Request == nil:
		continueAfter(writerPollMillis)
	case r.lacksSpaceFor(polled.Request):
		w.findMutation(&polled.Request.Writes[0].Write).mayBeWithdrawn = true
		w.scheduleOn(r.client.process, writerPollMillis, func() {
			finishRequest(outbox.RequestFailed{Call: call, Err: protocol.Errorf(protocol.CodeNoSpace, "the aggregators' disks are low")})
		})
	case w.nowMillis < r.refusedUntilMillis && !r.origin.faults.hasEnded && (polled.Request.Kind == outbox.Send || !r.hasLowDisks()):
		r.refuseRequest(call, polled.Request, deadlineMillis, finishRequest)
	case polled.Request.Kind == outbox.Send:
		r.sendWrites(call, polled.Request, finishRequest)
	default:
		r.readRecord(call, polled.Request, finishRequest)
	}
}

func (r *writer) newHolder(write *protocol.Write, head protocol.TreeHead, index uint64, entry *protocol.Entry) outbox.Holder {
	return outbox.Holder{Write: *write, Receipt: outbox.Receipt{Log: r.client.world.identity.ID, Head: head, Index: index, LeafHash: entry.LeafHash()}}
}

func (r *writer) readRecord(call outbox.CallID, request *outbox.Request, finish func(outbox.Event)) {
	policy := r.client.policy
	if request.Kind == outbox.Inspect {
		policy = session.PolicyRequire
	}
	r.client.read(policy, true, func(response *protocol.ReadResponse, _ *session.Call) {
		if response == nil {
			finish(outbox.RequestFailed{Call: call, Err: errRequestTimeout})
			return
		}
		finished, result, head := outbox.ReadFinished{Call: call}, &response.Results[0], response.Checkpoint.TreeHead
		if request.Kind == outbox.FetchValue {
			finish(outbox.ValueFetched{Call: call, Value: result.Value, ValueHash: protocol.HashBytes(result.Value)})
			return
		}
		if record := result.State.Record; record != nil {
			finished.Holders = append(r.searchHolders(request.Searches, head, record.Version), r.newHolder(record, head, head.Size-1, &response.Tick))
		}
		if registration := r.client.world.plan.getRegistration(head.Size); registration != nil && slices.Contains(request.Keys, registration.Key) {
			finished.Holders = append(finished.Holders, outbox.Holder{Write: *registration})
		}
		finish(finished)
	})
}

// searchHolders returns the searched holders below endVersion in the log of head, or none if the nodes have pruned them.
func (r *writer) searchHolders(searches []outbox.Search, head protocol.TreeHead, endVersion uint64) (holders []outbox.Holder) {
	if len(searches) == 0 || r.drawFault(0.2) {
		return nil
	}
	log := r.client.world.findBranch(head)
	for offset, entry := range log.entries[:log.getOffset(head.Size-1)] {
		if write := entry.Write; write != nil && write.Version < endVersion && slices.ContainsFunc(searches[0].Versions, write.HoldsVersion) {
			holders = append(holders, r.newHolder(write, head, log.getIndex(uint64(offset)), &entry))
		}
	}
	return holders
}

func (r *writer) sendWrites(id outbox.CallID, send *outbox.Request, finish func(outbox.Event)) {
	c, w := r.client, r.client.world
	call, err := c.startCall(c.policy, true)
	if err != nil {
		finish(outbox.RequestFailed{Call: id, Err: err})
		return
	}
	started, request := c.addOperation(call), &serverRequest{write: &protocol.WriteRequest{Views: call.Views.List()}, requestsConfirmation: call.RequestsConfirmation}
	for _, sent := range send.Writes {
		request.write.Writes = append(request.write.Writes, protocol.WriteWithValue{Write: sent.Write, Value: r.values[sent.Sequence]})
	}
	w.sentWrites = append(w.sentWrites, request.write.Writes...)
	c.sendRequest(request, func(receipt wire.Message, err error) {
		if response, isAnswered := receipt.(*protocol.WriteResponse); isAnswered && err == nil {
			call.VerifyWrite(request.write, response, request.confirmation)
			started.view, started.finish = response.Checkpoint, func() { finish(outbox.SendFinished{Call: id, IsConfirmed: call.IsConfirmed, PolicyErr: call.Err}) }
			err = c.receiveResponse(started, func() { r.recordAnswer(id, started, response) })
		}
		if err != nil && r.drawFault(0.2) { // A proxy's refusal does not show that no server has the write.
			err = protocol.Errorf(drawElement(w.random, protocol.CodeTooLarge, protocol.CodeNoSpace), "refused by a proxy")
			w.findMutation(&send.Writes[0].Write).mayBeWithdrawn = true
		}
		if err != nil {
			finish(outbox.RequestFailed{Call: id, Err: err})
		}
	})
}

func (r *writer) recordAnswer(call outbox.CallID, sent *operation, response *protocol.WriteResponse) {
	answer := outbox.SendAnswered{Call: call, Replica: "server", Refusals: make([]error, len(response.Results))}
	for index, result := range response.Results {
		for _, holder := range []*protocol.IndexedEntry{result.Holder, result.Latest} {
			if holder != nil {
				sent.version = max(sent.version, holder.Entry.Write.Version)
				answer.Holders = append(answer.Holders, r.newHolder(holder.Entry.Write, response.Checkpoint.TreeHead, holder.Index, &holder.Entry))
			}
		}
		if result.Refusal != nil {
			answer.Refusals[index] = &result.Refusal.Error
		}
	}
	r.calls[call].interruption = outbox.SendFinished{Call: call, PolicyErr: errRequestTimeout}
	r.handle(answer)
}

// checkEvent requires that a write whose caller has gone fails only because of another client's write.
func (r *writer) checkEvent(event *outbox.Status) {
	w := r.client.world
	changed := w.findMutation(&event.Write)
	w.tracef("%s: the write of %.3x is %s with version %d, queued %t", r.client.name, event.Write.OperationID, event.State, event.Write.Version, event.IsQueued)
	if event.State == outbox.Pending {
		changed.isQueued, changed.knownVersion = event.Write.Version > event.KnownVersion+1, event.KnownVersion
	}
	if event.State != outbox.Failed || changed.endMillis == 0 || r.client.branch != nil {
		return
	}
	w.checkWrites()
	if changed.isRefused = true; changed.version > 0 {
		w.failf(Saved, "%s reports its write of version %d as failed", r.client.name, changed.version)
	}
	registrationVersion := w.plan.getRegistration(w.main.getSize()).GetVersion()
	isRevoked := registrationVersion > 0 && (event.Write.RegistrationVersion < registrationVersion || event.Write.Signer != getPublisherKey(registrationVersion).Public())
	mayLoseToOwnWrite := event.PrecedesForcedCopy || changed.IsConditional || isRevoked
	if knownVersion := min(changed.knownVersion, event.KnownVersion); !changed.mayBeWithdrawn && !r.isOnCopy && !mayLoseToOwnWrite && !r.hasConflictingWrite(knownVersion) {
		w.failf(Saved, "%s drops its pending write of version %d, although no other client holds a version above %d: %v",
			r.client.name, event.Write.Version, knownVersion, event.Problem)
	}
}

// hasConflictingWrite reports whether another client's write holds a version above knownVersion, which a write without a caller must not replace.
// The holder of the failed write's own version proves nothing: the failure may be reported after a search, by when a later call has taken that version.
func (r *writer) hasConflictingWrite(knownVersion uint64) bool {
	w := r.client.world
	return slices.ContainsFunc(w.appliedWrites, func(holder *protocol.Write) bool {
		return w.findMutation(holder).writer != r && holder.Version > knownVersion
	})
}

// checkWrites requires that each new write of a client in the valid part of the main log applies once, in the order of the calls, and never after its refusal.
// A victim's writes are exempt, because it acts on the proofs of another branch.
func (w *world) checkWrites() {
	for ; w.checkedSize < cmp.Or(w.main.invalidIndex, w.main.checkpoint.Size); w.checkedSize++ {
		if write := w.main.entries[w.checkedSize].Write; write != nil {
			w.checkWrite(write)
		}
	}
}

func (w *world) checkWrite(write *protocol.Write) {
	applied, previous := w.findMutation(write), w.lastMutation
	w.appliedWrites = append(w.appliedWrites, write)
	if !write.Predecessor.IsZero() {
		w.countEvent("write applied with a predecessor")
	}
	if w.lastMutation = applied; applied.writer == nil || applied.writer.client.branch != nil {
		return
	}
	name := applied.writer.client.name
	switch {
	case applied.version > 0:
		w.failf(Saved, "one write of %s has versions %d and %d", name, applied.version, write.Version)
	case w.plan.forcing == forcingWriters:
		w.checkWriteBesideCopies(write, applied, previous)
	case applied.isRefused && (!applied.mayBeWithdrawn || !applied.writer.isOnCopy): // A copy lacks the cancellation of an unsent write.
		w.failf(Saved, "a write of %s has version %d, although it was reported as failed", name, write.Version)
	case slices.ContainsFunc(applied.writer.mutations, func(own *mutation) bool { return own.version > 0 && applied.endsBefore(own) }) ||
		(previous != nil && (applied.endsBefore(previous) || (applied.isQueued && previous.writer != applied.writer))):
		w.failf(Saved, "version %d, by %s, replaces a write that its call did not overlap or know", write.Version, name)
	}
	applied.version = write.Version
}

func (m *mutation) endsBefore(other *mutation) bool {
	return m.endMillis > 0 && other.startMillis > m.endMillis
}

// replayWrite sends the server an earlier write of a client that would apply now, as a delayed or duplicated request does.
func (w *world) replayWrite() {
	target := drawElement(w.random, w.endpoints...)
	for _, sent := range w.sentWrites {
		if sent.Write.Version == w.main.getRecord().GetVersion()+1 && target.getProcess().isRunning {
			target.serve(&serverRequest{write: &protocol.WriteRequest{Writes: []protocol.WriteWithValue{sent}}, sender: w.adversary.process, respond: ignoreResponse})
		}
	}
}
