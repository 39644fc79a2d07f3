package server

import (
	"runtime"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxPendingKeys bounds the keys of unanswered reads, and maxSheddingKeys does so under sequencing.AdmitFew.
	maxPendingKeys  = 32768
	maxSheddingKeys = 1024
	// A write counts its bytes, and writeOverheadBytes for each replica, against maxPendingWriteBytes. All replicas
	// together thus admit about 20,000 small writes, which the leader can commit well within the request timeout.
	maxPendingWriteBytes = 64 << 20
	writeOverheadBytes   = 3 << 10
	writeOverheadCores   = 8
	// While writes queue, the connections share maxQueuedWriteBytes, which is half a second of the default minimum rate.
	maxQueuedWriteBytes = maxPendingWriteBytes / 8
)

var (
	sharedPendingKeys = int64(admission.SharedKeysPerCore * runtime.GOMAXPROCS(0))

	errOverloaded       = protocol.Errorf(protocol.CodeOverloaded, "this replica has too many unanswered requests")
	errAppliedElsewhere = protocol.Errorf(protocol.CodeUnavailable, "the versions of this request were written while it waited; send it again")
	// errDelegated is not CodeOverloaded, which would make a client reduce its calls to the other replicas too.
	errDelegated = protocol.Errorf(protocol.CodeUnavailable, "this replica leaves reads and writes to the other replicas")
)

// checkAdmission fails unless the replica admits requests.
func (r *replica) checkAdmission() error {
	err := r.sequencer.checkServing()
	if err == nil && r.sequencer.getStatus().Admission == sequencing.AdmitNone {
		err = errDelegated
	}
	if err != nil {
		r.metrics.unavailable.Inc()
	}
	return err
}

// decodeRequest fails unless the replica admits requests and the call has a valid one.
func (r *replica) decodeRequest(call *inbound.Call, request wire.Message) error {
	if err := r.checkAdmission(); err != nil {
		return err
	}
	if err := wire.DecodeShared(call.Request, request); err != nil { // A copy of a large value would delay the garbage collector, and so every goroutine.
		return protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	return nil
}

func (r *replica) refuseOverload(call *inbound.Call) {
	r.metrics.overloaded.Inc()
	call.Fail(errOverloaded)
}

// reserveKeys reports whether read is admitted.
func (r *replica) reserveKeys(read *readCall) bool {
	limit, sharedLimit := int64(maxPendingKeys), sharedPendingKeys
	if r.sequencer.getStatus().Admission != sequencing.AdmitAll {
		limit = maxSheddingKeys
	}
	if read.call.IsFromRegisteredNode() {
		sharedLimit = limit
	}
	return r.pendingKeys.Reserve(read.call.GetConnectionID(), int64(read.keyCount), limit, sharedLimit)
}

// reserveWrite sets the cost of write, and reports whether it is admitted.
func (r *replica) reserveWrite(write *writeCall) bool {
	sharedLimit := int64(maxPendingWriteBytes)
	if r.sequencer.getStatus().AreWritesQueued {
		sharedLimit = maxQueuedWriteBytes
	}
	membership := r.cluster.GetStatus().Membership
	write.cost = computeWriteCost(len(write.call.Request), len(write.request.Writes), len(membership.Voters)+len(membership.ReadReplicas), runtime.GOMAXPROCS(0))
	return r.pendingWriteBytes.Reserve(write.call.GetConnectionID(), write.cost, maxPendingWriteBytes, sharedLimit)
}

// computeWriteCost raises the overhead on fewer than writeOverheadCores cores, which commit fewer writes in the same time.
func computeWriteCost(requestBytes, writeCount, replicaCount, coreCount int) int64 {
	overheadBytes := writeOverheadBytes * writeCount * replicaCount * writeOverheadCores / min(coreCount, writeOverheadCores)
	return int64(min(requestBytes+overheadBytes, maxPendingWriteBytes))
}
