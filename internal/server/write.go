package server

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxRequestUploads of the large values of one request are staged at a time.
	maxRequestUploads = 16
	// maxLatestEntries of one response fit in its range proof, beside the views and the holders.
	maxLatestEntries = (protocol.MaxProofCuts-protocol.MaxViews-1)/2 - protocol.MaxRequestWrites
	// maxNewerVersions bounds the entries beyond a response's checkpoint that the search for the latest one skips.
	maxNewerVersions = 256
)

var errDirectoryChanged = errors.New("the directory has changed since the request arrived; send it again")

// writeCall is an admitted write request.
type writeCall struct {
	call    *inbound.Call
	request protocol.WriteRequest
	// takesConfirmation says that the response is a protocol.ConfirmedResponse.
	takesConfirmation bool
	// isValid has the result of the first signature check of each write that has had it.
	isValid []bool
	// wasUnapplied says that the version of the first write was free on arrival.
	wasUnapplied bool
	// results has one element per write. One that is refused at admission is not submitted.
	results []directory.WriteResult
	// latestEntries has, by index, the protocol.WriteResult.Latest of a write.
	latestEntries map[int]*protocol.IndexedEntry
	// omittedValues has, by index, why a write was submitted with neither its large value nor a certificate.
	omittedValues map[int]error
	// cost is what the call holds of maxPendingWriteBytes.
	cost int64
	// The latest submission has the writes from partBegin up to partEnd, which cost about partCost at most.
	partBegin, partEnd, partCost int
}

// admitWrite runs on the connection's goroutine.
func (r *replica) admitWrite(call *inbound.Call, takesConfirmation bool) {
	write := &writeCall{call: call, takesConfirmation: takesConfirmation}
	if err := cmp.Or(r.ledger.checkRetirement(true), r.decodeRequest(call, &write.request)); err != nil {
		call.Fail(err)
		return
	}
	r.admitWithHashes(call, &write.request.Views, func() { r.queueWrite(write) })
}

func (r *replica) queueWrite(write *writeCall) {
	switch call := write.call; {
	case len(write.request.Writes) == 0:
		call.Fail(protocol.Errorf(protocol.CodeInvalid, "write request has no write"))
	case !r.reserveWrite(write):
		r.refuseOverload(call)
	case r.reservations.delayCall(write):
	default:
		r.writes.Add(write)
	}
}

// submitWrites submits the writes that are due and have valid signatures. The caller holds writeShareMutex.
func (r *replica) submitWrites(arrivals []*writeCall) {
	calls, refused := takeDueRequests(r, r.writeShares, arrivals, r.getWriteDemand)
	for index, call := range refused {
		err := errOverloaded
		if r.isAppliedElsewhere(call) {
			err = errAppliedElsewhere
		}
		r.failRequests(&requestGroup{writes: refused[index : index+1]}, err)
	}
	r.submitDueWrites(r.orderChainedCalls(calls))
}

// submitDueWrites keeps the order of the small calls. The caller holds writeShareMutex.
func (r *replica) submitDueWrites(calls []*writeCall) {
	if len(calls) == 0 {
		return
	}
	if err := r.ledger.checkRetirement(true); err != nil { // The calls may have waited for seconds.
		r.failRequests(&requestGroup{writes: calls}, err)
		return
	}
	var small, large []*writeCall
	partCost := r.getPartCost()
	for _, call := range calls {
		call.results, call.partCost = make([]directory.WriteResult, len(call.request.Writes)), partCost
		switch {
		case call.needsParts(partCost):
			r.startPart(call)
		case call.isLarge():
			large = append(large, call)
		default:
			small = append(small, call)
		}
	}
	r.submitWriteCalls(small)
	r.submitWriteCalls(large)
}

// needsParts reports whether w is submitted by its own goroutine.
func (w *writeCall) needsParts(partCost int) bool {
	writes := w.request.Writes
	return slices.ContainsFunc(writes, isLargeValue) || len(w.isValid) < len(writes) || sequencing.GetWriteCost(len(writes), len(w.call.Request)) > partCost
}

func (r *replica) startPart(call *writeCall) {
	if !r.startSlowCall(func() { r.submitPart(call) }) {
		r.failRequests(&requestGroup{writes: []*writeCall{call}}, errOverloaded)
	}
}

// submitPart submits the next part of call, after the transfer of its large values.
func (r *replica) submitPart(call *writeCall) {
	requests, content := requestGroup{writes: []*writeCall{call}}, &sequencing.Submission{Writes: r.appendValidWrites(nil, call)}
	r.replaceLargeValues(call, content)
	if err := r.ledger.checkRetirement(true); err != nil {
		r.failRequests(&requests, err)
		return
	}
	r.submit(requests, content)
	r.node.FlushPeers()
}

// replaceLargeValues replaces each large value of content, which is the current part of call, with its certificate.
// A write that gets none is submitted all the same, because only the committed order decides between a receipt and a refusal.
func (r *replica) replaceLargeValues(call *writeCall, content *sequencing.Submission) {
	var indexes []int // in the request, of each write of content
	for index := call.partBegin; index < call.partEnd; index++ {
		if call.results[index].Refusal == nil {
			indexes = append(indexes, index)
		}
	}
	certificates, errs := make([]*api.Certificate, len(indexes)), make([]error, len(indexes))
	var uploads errgroup.Group
	uploads.SetLimit(maxRequestUploads)
	for position, index := range indexes {
		if next := &call.request.Writes[index]; isLargeValue(*next) {
			content.Writes[position].Value, errs[position] = nil, errDirectoryChanged
			if r.isAuthorized(&next.Write) && r.canFollow(call.request.Writes[:index], *next) {
				uploads.Go(func() error { certificates[position], errs[position] = r.stager.stageValue(next); return nil })
			}
		}
	}
	_ = uploads.Wait() // errs has the errors.
	call.omittedValues = map[int]error{}
	for position, certificate := range certificates {
		if call.omittedValues[indexes[position]] = errs[position]; certificate != nil {
			content.References = append(content.References, valueref.MakeReference(position, certificate))
		}
	}
}

// submitWriteCalls makes as few submissions of calls as their limits allow.
func (r *replica) submitWriteCalls(calls []*writeCall) {
	if len(calls) == 0 {
		return
	}
	requests, content, byteCount := requestGroup{}, &sequencing.Submission{Writes: make([]protocol.WriteWithValue, 0, min(len(calls), sequencing.MaxSubmissionWrites))}, 0
	for _, call := range calls {
		count := len(call.request.Writes)
		if byteCount > 0 && (len(content.Writes)+count > sequencing.MaxSubmissionWrites || byteCount+len(call.call.Request) > sequencing.MaxSubmissionBytes) {
			r.submit(requests, content)
			requests, content, byteCount = requestGroup{}, new(sequencing.Submission), 0
		}
		requests.writes, byteCount = append(requests.writes, call), byteCount+len(call.call.Request)
		content.Writes = r.appendValidWrites(content.Writes, call)
	}
	r.submit(requests, content)
}

// appendValidWrites appends those of the next part of call.
func (r *replica) appendValidWrites(valid []protocol.WriteWithValue, call *writeCall) []protocol.WriteWithValue {
	call.selectNextPart()
	r.completeFirstCheck(call)
	for index := call.partBegin; index < call.partEnd; index++ {
		next := call.request.Writes[index]
		if !call.isValid[index] {
			call.results[index].Refusal = protocol.Errorf(protocol.CodeInvalid, "write of key %q version %d has an invalid signature", next.Write.Key, next.Write.Version)
			continue
		}
		if next.Write.IsForced { // It would bypass the pacing of writes.
			call.results[index].Refusal = protocol.Errorf(protocol.CodeInvalid, "a forced deletion of key %q must go to the aggregators", next.Write.Key)
			continue
		}
		if call.results[index].Refusal = cmp.Or(r.node.FilterWrite(&next.Write), r.checkReservedWrite(&next.Write), r.checkReplacedKey(&next.Write), r.checkAggregatorSpace(&next)); call.results[index].Refusal != nil {
			continue
		}
		if isLargeValue(next) {
			if call.results[index].Refusal = next.CheckValue(); call.results[index].Refusal != nil {
				continue
			}
		}
		valid = append(valid, next)
	}
	return valid
}

// checkReservedWrite refuses an activation for another ledger, one that validators with earlier rules
// would take for evidence, and any owner policy.
func (r *replica) checkReservedWrite(write *protocol.Write) error {
	if write.Key != protocol.ActivationKey && write.Policy == "" {
		return nil
	}
	switch view := r.ledger.view.Load(); {
	case write.Policy != "":
		return protocol.Errorf(protocol.CodeInvalid, "an owner policy must go to the ledger; the servers store it once it is final")
	case write.Binding != r.log.NewActivation(r.ledger.ledgerID).Binding:
		return protocol.Errorf(protocol.CodeInvalid, "the activation is not signed for ledger %s", r.ledger.ledgerID)
	case view == nil || !view.final.HasRulesVersion(4):
		return protocol.Errorf(protocol.CodeUnavailable, "entry format 2 needs rules version 4, which is not final; upgrade all validators first")
	}
	return nil
}

// isAuthorized reports whether the signer may write the key in this replica's current state.
func (r *replica) isAuthorized(write *protocol.Write) bool {
	var registration directory.Lookup
	if key, isDelegable := protocol.GetRegistrationKey(write.Key); isDelegable && r.store.Read(key, &registration) != nil {
		return false
	}
	log, err := r.store.GetActiveLog()
	return err == nil && log.CheckAuthorization(write, registration.Proof.Record) == nil
}

// canFollow reports whether the version of write and the quota allow it after earlier, in this replica's current state.
func (r *replica) canFollow(earlier []protocol.WriteWithValue, write protocol.WriteWithValue) bool {
	for _, previous := range slices.Backward(earlier) {
		if previous.Write.Key == write.Write.Key && previous.Write.Version+1 == write.Write.Version && r.isVersionFree(&previous.Write) {
			write.Write.Version--
		}
	}
	return r.store.CheckNextWrite(&write) == nil
}

// isVersionFree reports whether this replica has applied no write with the key and version of write.
func (r *replica) isVersionFree(write *protocol.Write) bool {
	return r.store.GetVersion(write.Key) < write.Version
}

// takeResults consumes the results of the writes that were submitted, and returns the rest.
func (w *writeCall) takeResults(store *directory.Store, results []directory.WriteResult) []directory.WriteResult {
	for index := w.partBegin; index < w.partEnd; index++ {
		if w.results[index].Refusal != nil {
			continue
		}
		w.results[index], results = results[0], results[1:]
		if cause := w.omittedValues[index]; cause != nil && protocol.HasCode(w.results[index].Refusal, protocol.CodeInvalid) {
			w.results[index].Refusal = protocol.Errorf(protocol.CodeUnavailable, "%v", cause)
			if err := store.CheckNextWrite(&w.request.Writes[index]); protocol.HasCode(err, protocol.CodeTooLarge) || protocol.HasCode(err, protocol.CodeInvalid) {
				w.results[index].Refusal = err
			}
		}
	}
	return results
}

// mayHaveHolder reports whether an earlier entry may hold the write's key and
// version. A retry is forbidden if the publisher was revoked after the original.
func mayHaveHolder(result directory.WriteResult) bool {
	return result.Refusal != nil && (protocol.HasCode(result.Refusal, protocol.CodeConflict) || protocol.HasCode(result.Refusal, protocol.CodeForbidden))
}

// answerWrites answers the calls that frame is for, and returns the number of the others.
func (r *replica) answerWrites(calls []*writeCall, frame responseFrame) (skippedCount int) {
	writeCount := 0
	for _, call := range calls {
		if call.takesConfirmation != (frame.suffix != nil) {
			skippedCount++
			continue
		}
		writeCount += len(call.results)
		if !slices.ContainsFunc(call.results, mayHaveHolder) {
			r.answerWrite(call, frame)
		} else if !r.startSlowCall(func() { r.findHolders(call, frame.checkpoint.Size); r.answerWrite(call, frame) }) {
			r.refuseOverload(call.call)
		}
	}
	r.metrics.writes.Add(float64(writeCount))
	return skippedCount
}

// findHolders replaces each refusal for which an entry below size holds the key and version.
func (r *replica) findHolders(call *writeCall, size uint64) {
	for index, result := range call.results {
		write := &call.request.Writes[index].Write
		if !mayHaveHolder(result) || write.Version == directory.LatestVersion {
			continue
		}
		holder, err := r.store.FindWrite(write.Key, write.Version)
		switch {
		case err == nil && holder.Index < size:
			// An unauthorized write is told so, unless it is a retry.
			if protocol.HasCode(result.Refusal, protocol.CodeConflict) || *holder.Entry.Write == *write {
				call.results[index] = directory.WriteResult{IndexedEntry: holder}
			}
			if protocol.HasCode(result.Refusal, protocol.CodeConflict) && *holder.Entry.Write != *write && write.Binding.HasFormat2() {
				r.addLatestEntry(call, index, size)
			}
		case protocol.HasCode(err, protocol.CodeUnavailable) && r.isHistoryLost.Load():
			call.results[index].Refusal = protocol.Errorf(protocol.CodePruned, "no replica has the entry of key %q version %d", write.Key, write.Version)
		case err != nil && !protocol.HasCode(err, protocol.CodeNotFound):
			call.results[index].Refusal = err
		}
	}
}

// addLatestEntry gives the write at index the last entry of its key below size, unless an earlier write of call has that.
func (r *replica) addLatestEntry(call *writeCall, index int, size uint64) {
	write := call.results[index].Entry.Write // A forced deletion may hold a version below its own.
	for _, latest := range call.latestEntries {
		if latest.Entry.Write.Key == write.Key {
			return
		}
	}
	currentVersion := r.store.GetVersion(write.Key)
	for version := currentVersion; version > write.Version && currentVersion-version < maxNewerVersions && len(call.latestEntries) < maxLatestEntries; version-- {
		if latest, err := r.store.FindWrite(write.Key, version); err != nil {
			return // The client reads the version instead.
		} else if latest.Index < size {
			if call.latestEntries == nil {
				call.latestEntries = map[int]*protocol.IndexedEntry{}
			}
			call.latestEntries[index] = &latest
			return
		}
	}
}

// answerWrite refuses a single write only for a cause that holds on every replica. A local cause fails
// the whole call, so that the client repeats it elsewhere; the writes that were applied get their receipts there.
func (r *replica) answerWrite(call *writeCall, frame responseFrame) {
	response := protocol.WriteResponse{Checkpoint: frame.checkpoint, Results: make([]protocol.WriteResult, len(call.results))}
	indexes := make([]uint64, 0, len(call.results))
	for position := range call.results {
		if result := &call.results[position]; result.Refusal == nil {
			response.Results[position].Holder, indexes = &result.IndexedEntry, append(indexes, result.Index)
			if latest := call.latestEntries[position]; latest != nil {
				response.Results[position].Latest, indexes = latest, append(indexes, latest.Index)
			}
		} else if refusal, ok := errors.AsType[*protocol.Error](result.Refusal); ok && refusal.Code < protocol.CodeOverloaded {
			response.Results[position].Refusal = &protocol.Refusal{Error: *refusal}
		} else {
			r.metrics.unavailable.Inc()
			call.call.Fail(protocol.Errorf(protocol.CodeUnavailable, "%v", result.Refusal))
			return
		}
	}
	err := receipt.CheckViews(&call.request.Views, frame.checkpoint.Size)
	if err == nil {
		response.Proof, err = call.request.Views.Prove(frame.checkpoint.Size, indexes, r.store.ReadNode)
	}
	if err != nil {
		call.call.Fail(err)
		return
	}
	wire.Transform(&response, func(encoded []byte) any {
		call.call.Respond(append(encoded, frame.suffix...))
		return nil
	})
}
