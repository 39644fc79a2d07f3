package deterministic

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// writerPollMillis is the interval at which a writer that waits asks for its next step.
const writerPollMillis = 100

// writer runs the production outbox core for one client, with the owner's key.
type writer struct {
	client *client
	core   *outbox.Outbox
	// records and values are the store, by sequence number.
	records, values map[uint64][]byte
	mutations       []*mutation
}

// mutation is one call of Put, for the checks.
type mutation struct {
	writer                 *writer
	startMillis, endMillis uint64
	// isRefused says that the caller or an event was told that the write never applies.
	isRefused bool
	// isQueued says that the latest version assumes that the client's previous write applies.
	isQueued bool
	// version is that of the write in the main log, or 0.
	version uint64
}

func newWriter(c *client) *writer {
	return &writer{client: c, records: map[uint64][]byte{}, values: map[uint64][]byte{}}
}

func (r *writer) start() {
	w := r.client.world
	r.core = outbox.New(outbox.Config{Limits: w.plan.outboxLimits, Log: w.identity, SigningKey: ownerKey, Seed: w.drawHash(), HasStore: true})
	for _, sequence := range slices.Sorted(maps.Keys(r.records)) {
		r.core.Restore(*decodeMessage[outbox.Record](r.records[sequence]))
	}
	r.applyProgress()
	r.resend()
}

// commit applies the effects of the core to the store.
func (r *writer) commit() {
	r.core.FinishCommit(r.core.CountChanges())
	effects := r.core.TakeEffects()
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
	for index := range effects.Events {
		r.checkEvent(&effects.Events[index])
	}
}

func (r *writer) applyProgress() {
	w := r.client.world
	progress := w.observer.getFinal().getLog().Progress
	r.core.ApplyProgress(func(receipt outbox.Receipt) outbox.State {
		switch {
		case receipt.Index >= progress.Saved.Size:
			return ""
		case w.findBranch(progress.Saved).entries[receipt.Index].LeafHash() == receipt.LeafHash:
			return outbox.Saved
		}
		return outbox.Dropped
	}, progress.ConsistentSize)
	r.commit()
}

// isFinished reports whether the client needs no further session. Only an honest provider must take every write in the end.
func (r *writer) isFinished() bool {
	w := r.client.world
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
	put, valueHash := &mutation{writer: r, startMillis: w.nowMillis}, protocol.HashBytes(value[:])
	r.mutations, w.mutations[valueHash] = append(r.mutations, put), put
	call := r.core.Submit([]outbox.Mutation{{Key: recordKey, Value: value[:], ValueHash: valueHash}}, w.getNow())
	deadlineMillis := w.nowMillis + drawElement[uint64](w.random, 300, 1000, 5000)
	var next func(cause error)
	next = func(cause error) {
		if cause == nil && w.nowMillis >= deadlineMillis {
			cause = errRequestTimeout
		}
		if cause != nil && !call.IsDone() {
			r.core.Detach(call, cause)
		}
		if step := r.core.NextStep(call, w.getNow()); step != nil {
			r.performStep(step, next)
			return
		}
		r.commit()
		put.endMillis, put.isRefused = w.nowMillis, call.Results[0].State == "" || call.Results[0].State == outbox.Failed
		w.tracef("%s: the call for %.6s ends in state %q: %v", c.name, valueHash, call.Results[0].State, call.Results[0].Err)
		w.countEvent("write left in state " + string(call.Results[0].State))
		c.finishOperation()
	}
	next(nil)
}

func (r *writer) resend() {
	step := r.core.NextResend(r.client.world.getNow())
	if step == nil {
		step = new(outbox.Step)
	}
	r.performStep(step, func(error) {
		if !r.client.isOffline {
			r.client.world.scheduleOn(r.client.process, 10, r.resend)
		}
	})
}

// performStep calls finish with the cause for which a call must end, or with nil.
func (r *writer) performStep(step *outbox.Step, finish func(error)) {
	switch r.commit(); {
	case len(step.Writes) > 0:
		r.sendWrites(step, finish)
	case len(step.Keys) > 0:
		r.readRecord(step, finish)
	default:
		r.client.world.scheduleOn(r.client.process, writerPollMillis, func() { finish(nil) })
	}
}

func (r *writer) newProof(checkpoint protocol.Checkpoint, index uint64, entry *protocol.Entry) outbox.Proof {
	return outbox.Proof{Receipt: outbox.Receipt{Log: r.client.world.identity.ID, Head: checkpoint.TreeHead, Index: index, LeafHash: entry.LeafHash()}, Operation: 1}
}

func (r *writer) readRecord(step *outbox.Step, finish func(error)) {
	w := r.client.world
	policy := r.client.policy
	if step.IsInspecting() {
		policy = session.PolicyRequire
	}
	r.client.read(policy, true, func(response *protocol.ReadResponse, call *session.Call) {
		if response == nil {
			r.core.FinishRead(step, nil, w.getNow())
			finish(errRequestTimeout)
			return
		}
		record := response.Results[0].State.Record
		if record != nil && step.IsInspecting() {
			proof := r.newProof(response.Checkpoint, response.Checkpoint.Size-1, &response.Tick)
			proof.IsConfirmed, proof.IsInspected = call.IsConfirmed, true
			r.core.RecordHolder(record, proof, w.getNow())
		}
		r.core.FinishRead(step, map[string]*protocol.Write{recordKey: record}, w.getNow())
		finish(nil)
	})
}

func (r *writer) sendWrites(step *outbox.Step, finish func(error)) {
	c, w := r.client, r.client.world
	call, err := c.startCall(c.policy, true)
	if err != nil {
		finish(r.core.FailSend(step, err, w.getNow()))
		return
	}
	started, request := c.addOperation(call), &serverRequest{write: &protocol.WriteRequest{Views: call.Views.List()}, requestsConfirmation: call.RequestsConfirmation}
	for _, sent := range step.Writes {
		request.write.Writes = append(request.write.Writes, protocol.WriteWithValue{Write: sent.Write, Value: r.values[sent.Sequence]})
	}
	w.sentWrites = append(w.sentWrites, request.write.Writes...)
	c.sendRequest(request, func(receipt wire.Message, err error) {
		if response, isAnswered := receipt.(*protocol.WriteResponse); isAnswered && err == nil {
			call.VerifyWrite(request.write, response, request.confirmation)
			started.view, started.finish = response.Checkpoint, func() {
				r.core.FinishSend(step, outbox.SendResult{Replica: "server", Results: response.Results, IsConfirmed: call.IsConfirmed, PolicyErr: call.Err})
				finish(nil)
			}
			err = c.receiveResponse(started, func() { r.recordHolders(started, response) })
		}
		if err != nil {
			finish(r.core.FailSend(step, err, w.getNow()))
		}
	})
}

func (r *writer) recordHolders(sent *operation, response *protocol.WriteResponse) {
	for _, result := range response.Results {
		if holder := result.Holder; holder != nil {
			sent.version = max(sent.version, holder.Entry.Write.Version)
			r.core.RecordHolder(holder.Entry.Write, r.newProof(response.Checkpoint, holder.Index, &holder.Entry), r.client.world.getNow())
		}
	}
}

// checkEvent requires that a write whose caller has gone fails only because of another client's write.
func (r *writer) checkEvent(event *outbox.Status) {
	w := r.client.world
	changed := w.mutations[event.Write.ValueHash]
	w.tracef("%s: the write of %.6s is %s with version %d, queued %t", r.client.name, event.Write.ValueHash, event.State, event.Write.Version, event.IsQueued)
	if event.State == outbox.Pending {
		changed.isQueued = event.Write.Version > event.KnownVersion+1
	}
	if event.State != outbox.Failed || changed.endMillis == 0 || r.client.branch != nil {
		return
	}
	w.checkWrites()
	changed.isRefused = true
	if slices.ContainsFunc(r.mutations, func(own *mutation) bool { return own.version == event.Write.Version }) {
		w.failf(Saved, "%s drops its pending write of version %d, although no other client holds that version", r.client.name, event.Write.Version)
	}
}

// checkWrites requires that each new write of a client in the valid part of the main log applies once, in the order of the calls, and never after its refusal.
// A victim's writes are exempt, because it acts on the proofs of another branch.
func (w *world) checkWrites() {
	for ; w.checkedSize < cmp.Or(w.main.invalidIndex, w.main.getSize()); w.checkedSize++ {
		write := w.main.entries[w.checkedSize].Write
		if write == nil {
			continue
		}
		applied, previous := w.mutations[write.ValueHash], w.lastMutation
		if w.lastMutation = applied; applied.writer == nil || applied.writer.client.branch != nil {
			continue
		}
		name := applied.writer.client.name
		isOvertaking := func(other *mutation) bool { return applied.endMillis > 0 && other.startMillis > applied.endMillis }
		switch {
		case applied.version > 0:
			w.failf(Saved, "one write of %s has versions %d and %d", name, applied.version, write.Version)
		case applied.isRefused:
			w.failf(Saved, "a write of %s has version %d, although it was reported as failed", name, write.Version)
		case slices.ContainsFunc(applied.writer.mutations, func(own *mutation) bool { return own.version > 0 && isOvertaking(own) }) ||
			(previous != nil && (isOvertaking(previous) || (applied.isQueued && previous.writer != applied.writer))):
			w.failf(Saved, "version %d, by %s, replaces a write that its call did not overlap or know", write.Version, name)
		}
		applied.version = write.Version
	}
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
