package deterministic

import (
	"errors"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// stagingQuotaBytes holds 256 of the simulator's values.
	stagingQuotaBytes = 8 << 10
	// stageTimeoutMillis is the time in which a stream notices that a message is lost.
	stageTimeoutMillis = 1000
)

var errStreamFailed = errors.New("the stream has failed")

// hasLargeValue selects the quarter of all writes whose values count as large.
func hasLargeValue(write *protocol.Write) bool {
	return write != nil && !write.Tombstone && write.ValueHash[0]%4 == 0
}

// stagedValues is what a node has synced for large writes. No slice is modified in place, so a copy is a backup.
type stagedValues struct {
	pins  []staging.Pin
	blobs []protocol.Hash
}

// valueHolder runs a production staging.Inventory the way directory.Store does.
type valueHolder struct {
	stored    *stagedValues
	inventory *staging.Inventory
	horizon   staging.Horizon
}

func newValueHolder(stored *stagedValues) *valueHolder {
	return &valueHolder{stored: stored, inventory: staging.NewInventory(stagingQuotaBytes, stored.pins)}
}

// getKeyState returns the state of recordKey.
func (r *logCopy) getKeyState() staging.KeyState {
	for size := r.size; size > 0; size-- {
		if write := r.branch.entries[size-1].Write; write != nil {
			return staging.KeyState{Version: write.Version, LogSize: size}
		}
	}
	if r.size > 0 {
		return staging.KeyState{Version: r.branch.initialRecord.GetVersion()}
	}
	return staging.KeyState{}
}

func (r *logCopy) hasWriteOf(valueHash protocol.Hash) bool {
	return r.size > 0 && slices.ContainsFunc(r.branch.entries[:r.size], func(entry protocol.Entry) bool { return entry.Write != nil && entry.Write.ValueHash == valueHash })
}

func (h *valueHolder) stageValue(w *world, log logCopy, request *api.StageRequest) (isStaged bool, err error) {
	state := staging.NodeState{LogSize: log.size, MinLifetime: 1, Registration: greedyRegistration}
	if request.Write.Key == w.plan.getKey() {
		state.Version, state.Registration = log.getKeyState().Version, w.plan.getRegistration(log.size)
	}
	pin, err := staging.CheckRequest(w.identity, request, state)
	if err != nil {
		return false, err
	}
	if isStaged, err = h.inventory.Reserve(pin, len(request.Value) > 0); isStaged {
		if h.stored.pins = append(slices.Clip(h.stored.pins), pin); len(request.Value) > 0 {
			h.stored.blobs = append(slices.Clip(h.stored.blobs), protocol.HashBytes(request.Value))
		}
		h.inventory.Finish(pin.PinID, true)
	}
	return isStaged, err
}

func (h *valueHolder) releasePins(log logCopy, finalSize uint64) []staging.Pin {
	h.inventory.SetKeyStates(map[protocol.Hash]staging.KeyState{protocol.HashKey(log.getKey()): log.getKeyState()})
	released := h.inventory.ReleasePins(finalSize)
	for _, pin := range released {
		h.stored.pins = slices.DeleteFunc(slices.Clone(h.stored.pins), func(stored staging.Pin) bool { return stored.PinID == pin.PinID })
		if !h.inventory.HasPin(pin.ValueHash) && !log.hasWriteOf(pin.ValueHash) {
			h.stored.blobs = slices.DeleteFunc(slices.Clone(h.stored.blobs), func(hash protocol.Hash) bool { return hash == pin.ValueHash })
		}
	}
	return released
}

// stageResult is the outcome of a call of api.RouteStage.
type stageResult struct {
	api.StageResponse
	err error
}

func (a *aggregator) handleStage(request *api.StageRequest) (result stageResult) {
	w := a.world
	if result.IsStaged, result.err = a.holder.stageValue(w, a.log, request); result.IsStaged {
		result.Signature = request.Sign(w.ledgerID, w.identity, &request.Write, aggregatorKeys[a.index])
	}
	return result
}

// handleStage stores nothing. Its signature is valid in two of three calls.
func (b *byzantineAggregator) handleStage(request *api.StageRequest) (result stageResult) {
	w := b.world
	result.IsStaged, result.Signature = true, request.Sign(w.ledgerID, w.identity, &request.Write, drawElement(w.random, aggregatorKeys[0], aggregatorKeys[0], serverKey))
	return result
}

func (a *aggregator) startHolder() {
	w := a.world
	a.holder = newValueHolder(&a.staged)
	if slices.ContainsFunc(a.staged.pins, func(pin staging.Pin) bool { return !a.holder.inventory.HasPin(pin.ValueHash) }) {
		w.failf(Rule, "%s forgets a pin in a restart, so pruning may delete its value", a.name)
	}
	w.repeat(a.process, 500, func() {
		if len(a.staged.pins) > 0 {
			saved := w.observer.getFinal().getLog().Progress.Saved
			w.checkReleases(a, saved, a.holder.releasePins(a.log, a.holder.horizon.FindFinalSize(saved, a.log.size, a.log.HeadAt)))
		}
	})
}

func (r *serverReplica) getLogCopy() logCopy { return logCopy{branch: r.store, size: r.Size()} }

func (r *serverReplica) startHolder() {
	r.holder, r.stagingConfiguration = newValueHolder(&r.disk.staged), &r.world.genesis.Log
	r.world.repeat(r.process, 500, func() { r.holder.releasePins(r.getLogCopy(), r.Size()) })
}

// stageWrites stages the large values of request from index on, one after the other, and then queues it for a round.
func (r *serverReplica) stageWrites(request *serverRequest, index int) {
	if index == len(request.write.Writes) {
		r.admitWrite(request)
		r.scheduleRound(r.world.nowMillis + 1)
		return
	}
	finish := func(certificate *api.Certificate) {
		request.certificates = append(request.certificates[:index], certificate)
		r.stageWrites(request, index+1)
	}
	write := &request.write.Writes[index]
	if !hasLargeValue(&write.Write) {
		finish(nil)
		return
	}
	respond := request.respond
	request.respond = func(receipt wire.Message, err error) {
		// As in production, only this write is refused, so that the response keeps the holders of the others.
		if response, isAnswered := receipt.(*protocol.WriteResponse); isAnswered && err == nil && response.Results[index].Holder == nil {
			response.Results[index].Refusal = &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeUnavailable, Message: "the write may have lacked a valid certificate"}}
		}
		respond(receipt, err)
	}
	r.runUpload(write, finish)
}

// runUpload runs a production staging.Upload. finish takes nil after a failure.
func (r *serverReplica) runUpload(write *protocol.WriteWithValue, finish func(*api.Certificate)) {
	w, upload, isFinished := r.world, staging.NewUpload(&write.Write, len(write.Value)), false
	lifetime := drawElement[uint64](w.random, 1, 1, 8, 64, staging.MinLifetime)
	var step, repeatStep func()
	step = func() {
		if isFinished {
			return
		}
		environment := &staging.Environment{
			Self: r.key, Voters: r.replication.GetStatus().Membership.Voters, LogSize: r.Size(), Lifetime: lifetime,
			Cosigners: protocol.NewCosigners(w.ledgerID, w.identity, r.stagingConfiguration),
		}
		effects := upload.Step(r.getNow(), environment)
		if isFinished = effects.Certificate != nil || effects.Err != nil || r.store.getRecord().GetVersion() >= write.Write.Version; isFinished {
			w.recordCertificate(r, write, effects.Certificate, environment)
			finish(effects.Certificate)
			return
		}
		for _, next := range effects.Calls {
			r.sendStageRequest(next, write, func(result stageResult) {
				upload.RecordResult(r.getNow(), next, result.StageResponse, result.err)
				step()
			})
		}
	}
	repeatStep = func() {
		if step(); !isFinished {
			w.scheduleOn(r.process, uint64(staging.StepInterval.Milliseconds()), repeatStep)
		}
	}
	repeatStep()
}

// sendStageRequest calls receive once, unless r crashes.
func (r *serverReplica) sendStageRequest(next staging.Call, write *protocol.WriteWithValue, receive func(stageResult)) {
	w, isFinished := r.world, false
	finish := func(result stageResult) {
		if !isFinished {
			isFinished = true
			receive(result)
		}
	}
	request := &api.StageRequest{StagingTerms: next.Terms, WriteWithValue: *write}
	if !next.HasValue {
		request.Value = nil
	}
	w.scheduleOn(r.process, stageTimeoutMillis+2*w.network.extraDelaySteps*stepMillis, func() { finish(stageResult{err: errStreamFailed}) })
	if !next.IsMember {
		voter := r.cluster.findReplica(next.To.PublicKey)
		call(w, r.process, voter.process, func() (result stageResult, _ bool) {
			result.IsStaged, result.err = voter.holder.stageValue(w, voter.getLogCopy(), request)
			w.recordCopy(voter.process, voter.holder, request)
			return result, true
		}, finish)
	} else if a := w.findAggregator(next.To.PublicKey); a != nil {
		call(w, r.process, a.process, func() (stageResult, bool) {
			defer w.recordCopy(a.process, a.holder, request)
			return a.handleStage(request), true
		}, finish)
	} else {
		call(w, r.process, w.byzantine.process, func() (stageResult, bool) { return w.byzantine.handleStage(request), w.byzantine.answers }, finish)
	}
}

// addWrites adds the writes of request to submission, with a certificate in place of each large value.
func addWrites(submission *sequencing.Submission, request *serverRequest) {
	for index, next := range request.write.Writes {
		if hasLargeValue(&next.Write) {
			next.Value = nil
		}
		if certificate := request.certificates[index]; certificate != nil {
			submission.References = append(submission.References, valueref.MakeReference(len(submission.Writes), certificate))
		}
		submission.Writes = append(submission.Writes, next)
	}
}

// applyBatchWrites refuses a large write without an unexpired reference, as directory.Store.Sequence does.
func (r *serverReplica) applyBatchWrites(batch *sequencing.Batch) {
	w := r.world
	for index, next := range batch.Writes {
		position := slices.IndexFunc(batch.References, func(reference valueref.Reference) bool { return reference.WriteIndex == uint64(index) })
		switch entryIndex := r.Size(); {
		case len(next.Value) > 0 || next.Write.Tombstone:
			w.applyWrites(r.store, batch.Writes[index:index+1])
		case position < 0:
		case batch.References[position].HasExpired(entryIndex):
			w.countEvent("expired certificate")
		default:
			if w.applyWrites(r.store, []protocol.WriteWithValue{{Write: next.Write, Value: w.values[next.Write.ValueHash]}}); r.Size() > entryIndex {
				w.checkCertificate(&next.Write, entryIndex, must(api.DecodeCertificate(batch.References[position].Certificate)))
			}
		}
	}
}
