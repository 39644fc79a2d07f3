package server

import (
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxResponseBytes bounds the responses that wait for a signature, and maxBlobBytes the large values being loaded.
	maxResponseBytes = 256 << 20
	maxBlobBytes     = 128 << 20
	maxSlowCalls     = 4096
	// readsPerWorker is the least number of proofs that pays for overlapping the next batch. One goroutine
	// proves at least readsPerPrefetch reads, or keysPerWorker keys of one request.
	readsPerWorker   = 256
	keysPerWorker    = 128
	readsPerPrefetch = 64
	// bufferStepBytes is the unit in which a response buffer counts against maxResponseBytes.
	bufferStepBytes = 64 << 10
	// maxPooledBufferBytes covers a worker's responses in one tick of an overloaded replica.
	maxPooledBufferBytes = 16 << 20
	// maxIdleValueBytes is the largest buffer that one of several lookups keeps while its value is in no response.
	maxIdleValueBytes = 1 << 10
)

// readCall is an admitted read. Applying its batch sets one of the last three fields.
type readCall struct {
	receipt.Read
	call *inbound.Call
	// batch, if set, replaces Request.
	batch *receipt.BatchRequest
	// batchAnswer is set from the lookups of batch until its encoding into batchBuffer.
	batchAnswer *readAnswer
	batchBuffer *responseBuffer
	// keyCount is what the call holds of maxPendingKeys.
	keyCount int

	// encoded is the response with a zero signature.
	encoded []byte
	// deferred is a response that becomes a download.
	deferred *readAnswer
	err      error
}

// readAnswer is a response and the lookups that it points into.
type readAnswer struct {
	response protocol.ReadResponse
	lookups  []directory.Lookup
}

// responseBuffer holds the encoded responses of one worker for one tick.
type responseBuffer struct {
	data []byte
	// deferredBytes is the size of the inline values in responses that wait for a blob.
	deferredBytes int
	reservedBytes int64
	answer        *readAnswer
}

var bufferPool = sync.Pool{New: func() any { return &responseBuffer{answer: new(readAnswer)} }}

func (r *replica) releaseBuffer(buffer *responseBuffer) {
	r.responseBytes.Add(-buffer.reservedBytes)
	if buffer.data, buffer.deferredBytes, buffer.reservedBytes = buffer.data[:0], 0, 0; cap(buffer.data) <= maxPooledBufferBytes {
		bufferPool.Put(buffer)
	}
}

// admitRead runs on the connection's goroutine.
func (r *replica) admitRead(call *inbound.Call, takesConfirmation bool) {
	read := &readCall{Read: receipt.Read{TakesConfirmation: takesConfirmation}, call: call}
	err := cmp.Or(r.ledger.checkRetirement(false), r.checkAdmission(), r.confirmer.signing.checkStall(call))
	if err == nil {
		err = read.Decode(call.Request)
	}
	if err != nil {
		call.Fail(err)
		return
	}
	read.keyCount = len(read.Request.Queries)
	r.admitWithHashes(call, &read.Request.Views, func() { r.queueRead(read) })
}

func (r *replica) queueRead(read *readCall) {
	switch {
	case r.reserveKeys(read):
		r.reads.Add(read)
	case r.sequencer.getStatus().Admission == sequencing.AdmitAll:
		r.metrics.overloaded.Inc()
		read.call.Fail(admission.ErrFull)
	default: // Without a retry time, the client moves to another replica.
		r.refuseOverload(read.call)
	}
}

func (r *replica) submitReads(arrivals []*readCall) {
	reads, refused := takeDueRequests(r, r.readShares, arrivals, (*readCall).getDemand)
	r.failRequests(&requestGroup{reads: refused}, errOverloaded)
	reads = slices.DeleteFunc(reads, func(read *readCall) bool {
		isExpired := read.call.IsExpired()
		if isExpired {
			r.failRequests(&requestGroup{reads: []*readCall{read}}, admission.ErrExpired)
		}
		return isExpired
	})
	if len(reads) == 0 {
		return
	}
	leaves := make([]protocol.Hash, len(reads))
	for index, read := range reads {
		leaves[index] = read.Leaf
	}
	tree := protocol.NewBatchTree(leaves)
	r.submit(requestGroup{reads: reads, readsTree: tree}, &sequencing.Submission{ReadsRoot: tree.Root()})
}

// proveReads builds the responses of pending from the current state. An error means that the store is corrupt.
func (r *replica) proveReads(pending *pendingSubmission, batchTree protocol.BatchTree, sequenced *directory.Sequenced) error {
	own := &pending.Requests
	readCount := len(own.reads)
	workerCount := min(runtime.GOMAXPROCS(0), readCount, (own.countKeys()+readsPerPrefetch-1)/readsPerPrefetch)
	for range workerCount {
		own.buffers = append(own.buffers, bufferPool.Get().(*responseBuffer))
	}
	prove := func(worker int) error {
		buffer, begin, end := own.buffers[worker], worker*readCount/workerCount, (worker+1)*readCount/workerCount
		for index := begin; index < end; index++ {
			if (index-begin)%readsPerPrefetch == 0 {
				r.prefetchReads(own.reads[index:min(end, index+readsPerPrefetch)])
			}
			read, response := own.reads[index], &buffer.answer.response
			response.Checkpoint, response.Tick = protocol.Checkpoint{TreeHead: sequenced.Head}, sequenced.Tick.Entry
			response.Path = protocol.BatchPath{Siblings: response.Path.Siblings[:0]}
			own.readsTree.ExtendPath(&response.Path, index)
			batchTree.ExtendPath(&response.Path, pending.ReadsRootIndex)
			if read.err = r.proveRead(read, buffer); errors.Is(read.err, directory.ErrCorrupt) {
				return read.err
			}
		}
		return nil
	}
	if workerCount == 1 {
		return prove(0)
	}
	errs := make([]error, workerCount)
	parallel.ForEach(workerCount, workerCount, func(worker int) { errs[worker] = prove(worker) })
	return cmp.Or(errs...)
}

func (r *replica) prefetchReads(reads []*readCall) {
	var keyHashes [readsPerPrefetch]protocol.Hash
	for index, read := range reads {
		keyHashes[index] = read.FirstKeyHash
	}
	r.store.Prefetch(keyHashes[:len(reads)])
}

// proveRead completes buffer.answer, and encodes it unless it becomes a download.
func (r *replica) proveRead(read *readCall, buffer *responseBuffer) error {
	if read.batch != nil {
		return r.lookUpBatch(read, &buffer.answer.response)
	}
	answer := buffer.answer
	inlineBytes, blobBytes, err := answer.lookUp(r.store, read.Request.Queries)
	if err == nil {
		err = read.CompleteResponse(&answer.response, inlineBytes+blobBytes, r.store.ReadNode)
	}
	switch {
	case err != nil:
		return err
	case !r.reserveResponse(buffer, inlineBytes):
		r.metrics.overloaded.Inc()
		return errOverloaded
	case blobBytes > 0 || inlineBytes > minDownloadBytes:
		read.deferred, buffer.answer = answer, new(readAnswer)
		buffer.deferredBytes += inlineBytes
		return nil
	}
	begin := len(buffer.data)
	buffer.data = wire.Append(buffer.data, &answer.response)
	read.encoded = buffer.data[begin:]
	return nil
}

// reserveResponse reports whether buffer may grow by a response with valueBytes of values.
func (r *replica) reserveResponse(buffer *responseBuffer, valueBytes int) bool {
	missingBytes := int64(len(buffer.data)+buffer.deferredBytes+valueBytes) - buffer.reservedBytes
	if missingBytes <= 0 {
		return true
	}
	if r.responseBytes.Load() > maxResponseBytes {
		return false
	}
	buffer.reservedBytes += missingBytes + bufferStepBytes
	r.responseBytes.Add(missingBytes + bufferStepBytes)
	return true
}

// lookUp sets the response's results and returns the size of their values.
func (a *readAnswer) lookUp(store *directory.Store, queries []protocol.KeyQuery) (inlineBytes, blobBytes int, err error) {
	for index := 1; index < len(a.lookups); index++ {
		discardValue(&a.lookups[index])
	}
	if clear(a.response.Results); cap(a.lookups) > max(protocol.MaxReadKeys, 4*len(queries)) {
		a.lookups, a.response.Results = nil, nil
	}
	a.lookups = slices.Grow(a.lookups[:0], len(queries))[:len(queries)]
	a.response.Results = a.response.Results[:0]
	if err := readKeys(store, queries, a.lookups); err != nil {
		return 0, 0, err
	}
	for index := range queries {
		lookup := &a.lookups[index]
		if size := a.response.Checkpoint.Size; lookup.Size != size {
			return 0, 0, protocol.Errorf(protocol.CodeUnavailable, "a snapshot of size %d replaced the state at size %d", lookup.Size, size)
		}
		inlineBytes, blobBytes = inlineBytes+len(lookup.Value), blobBytes+lookup.BlobBytes
		a.response.Results = append(a.response.Results, protocol.ReadResult{State: lookup.Proof, Endorsement: lookup.Endorsement, Value: lookup.Value})
	}
	return inlineBytes, blobBytes, nil
}

func discardValue(lookup *directory.Lookup) {
	if lookup.Value, lookup.BlobBytes = lookup.Value[:0], 0; cap(lookup.Value) > maxIdleValueBytes {
		lookup.Value = nil
	}
}

func readKey(store *directory.Store, query protocol.KeyQuery, lookup *directory.Lookup) error {
	err := store.Read(query.Key, lookup)
	if err == nil && query.OmitsValue(lookup.Proof.Record) {
		discardValue(lookup)
	}
	return err
}

// readKeys fills lookups. It uses several cores for many keys, because the next batch waits for them.
func readKeys(store *directory.Store, queries []protocol.KeyQuery, lookups []directory.Lookup) error {
	if len(queries) == 1 { // prefetchReads has loaded its path.
		return readKey(store, queries[0], &lookups[0])
	}
	errs := make([]error, (len(queries)+readsPerPrefetch-1)/readsPerPrefetch)
	parallel.ForEach(1+len(queries)/keysPerWorker, len(errs), func(chunk int) {
		var keyHashes [readsPerPrefetch]protocol.Hash
		begin, end := chunk*readsPerPrefetch, min((chunk+1)*readsPerPrefetch, len(queries))
		for index := begin; index < end; index++ {
			keyHashes[index-begin] = protocol.HashKey(queries[index].Key)
		}
		store.Prefetch(keyHashes[:end-begin])
		for index := begin; index < end && errs[chunk] == nil; index++ {
			errs[chunk] = readKey(store, queries[index], &lookups[index])
		}
	})
	return cmp.Or(errs...)
}

// answerReads answers the reads that frame is for, and returns the number of the others.
func (r *replica) answerReads(reads []*readCall, frame responseFrame) (skippedCount int) {
	// A response starts with its checkpoint.
	response := wire.Encode(&frame.checkpoint)
	checkpointBytes := len(response)
	for _, read := range reads {
		switch {
		case read.TakesConfirmation != (frame.suffix != nil):
			skippedCount++
		case read.err != nil:
			read.call.Fail(read.err)
		case read.deferred != nil:
			read.deferred.response.Checkpoint = frame.checkpoint
			r.queueDownload(read, frame.suffix)
		default:
			response = append(append(response[:checkpointBytes], read.encoded[checkpointBytes:]...), frame.suffix...)
			read.call.Respond(response)
		}
	}
	r.metrics.reads.Add(float64(len(reads) - skippedCount))
	return skippedCount
}
