package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// A signature names its version, so a distant client loses every attempt while a nearer one keeps writing the key. Every replica
// sees each conflict in the log. Once a write has lost two versions, they all delay the key's other writes until its next attempt.

const (
	// A reservation lasts for twice the time between the write's last two attempts, within these bounds.
	minReservationTime = 500 * time.Millisecond
	maxReservationTime = 4 * time.Second
	// Beyond these bounds, conflicts are forgotten and requests are not delayed.
	maxTrackedConflicts = 4096
	maxReservations     = 1024
	maxDelayedCost      = 4 << 20
)

// conflict is the latest attempt of a write that has lost its version.
type conflict struct {
	version uint64
	lostAt  time.Time
}

type reservation struct {
	operationID protocol.OperationID
	expiry      *time.Timer
	delayed     []*writeCall
}

// keyReservations only delays requests, so it decides nothing about the log.
type keyReservations struct {
	// isUsed spares every request the mutex while no key is reserved.
	isUsed atomic.Bool

	mutex        sync.Mutex
	conflicts    map[protocol.OperationID]conflict
	reservations map[string]*reservation
	delayedCost  int64
}

// recordResults takes the result of each write of a batch. resumeCall later gets each delayed call, and must not block.
func (k *keyReservations) recordResults(writes []protocol.WriteWithValue, results []directory.WriteResult, resumeCall func(*writeCall)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for index := range results {
		write := &writes[index].Write
		if refusal := results[index].Refusal; refusal != nil && protocol.HasCode(refusal, protocol.CodeConflict) {
			k.recordConflict(write, resumeCall)
		} else if reserved := k.reservations[write.Key]; reserved != nil && reserved.operationID == write.OperationID {
			reserved.expiry.Reset(0)
		}
	}
}

// recordConflict ignores a repeated signature, because anyone can send one.
func (k *keyReservations) recordConflict(write *protocol.Write, resumeCall func(*writeCall)) {
	previous, hasLost := k.conflicts[write.OperationID]
	if write.Version <= previous.version {
		return
	}
	if k.conflicts == nil || len(k.conflicts) >= maxTrackedConflicts {
		k.conflicts = map[protocol.OperationID]conflict{}
	}
	k.conflicts[write.OperationID] = conflict{version: write.Version, lostAt: time.Now()}
	if !hasLost || k.reservations[write.Key] != nil || len(k.reservations) >= maxReservations {
		return
	}
	if k.reservations == nil {
		k.reservations = map[string]*reservation{}
	}
	key, reserved := write.Key, &reservation{operationID: write.OperationID}
	reserved.expiry = time.AfterFunc(min(max(2*time.Since(previous.lostAt), minReservationTime), maxReservationTime), func() {
		for _, call := range k.endReservation(key, reserved) {
			resumeCall(call)
		}
	})
	k.reservations[key] = reserved
	k.isUsed.Store(true)
}

// endReservation returns the calls that reserved has delayed, or none if it has already ended.
func (k *keyReservations) endReservation(key string, reserved *reservation) []*writeCall {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.reservations[key] != reserved {
		return nil
	}
	delete(k.reservations, key)
	k.isUsed.Store(len(k.reservations) > 0)
	for _, call := range reserved.delayed {
		k.delayedCost -= call.cost
	}
	return reserved.delayed
}

// delayCall reports whether it has taken call, because one of its keys is reserved for another write. A call is delayed only once.
func (k *keyReservations) delayCall(call *writeCall) bool {
	if !k.isUsed.Load() {
		return false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	var blocking *reservation
	for index := range call.request.Writes {
		write := &call.request.Writes[index].Write
		if reserved := k.reservations[write.Key]; reserved != nil && reserved.operationID == write.OperationID {
			return false
		} else if reserved != nil {
			blocking = reserved
		}
	}
	if blocking == nil || k.delayedCost+call.cost > maxDelayedCost {
		return false
	}
	blocking.delayed, k.delayedCost = append(blocking.delayed, call), k.delayedCost+call.cost
	return true
}
