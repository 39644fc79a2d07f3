package server

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/server/contention"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// keyReservations drives the contention core.
type keyReservations struct {
	// isUsed spares every request the mutex while no key is reserved.
	isUsed atomic.Bool

	mutex sync.Mutex
	core  contention.Core[*writeCall]
}

// recordResults takes the result of each write of a batch. resumeCall gets each delayed call, and must not block.
func (k *keyReservations) recordResults(writes []protocol.WriteWithValue, results []directory.WriteResult, resumeCall func(*writeCall)) {
	k.updateCore(resumeCall, func(now time.Duration) (resumed []*writeCall) {
		for index := range results {
			if refusal := results[index].Refusal; refusal == nil {
				resumed = append(resumed, k.core.RecordApplied(&writes[index].Write)...)
			} else if protocol.HasCode(refusal, protocol.CodeConflict) {
				if expiresAt := k.core.RecordConflict(now, &writes[index].Write); expiresAt > 0 {
					time.AfterFunc(expiresAt-now, func() { k.updateCore(resumeCall, k.core.Expire) })
				}
			}
		}
		return resumed
	})
}

func (k *keyReservations) updateCore(resumeCall func(*writeCall), update func(now time.Duration) []*writeCall) {
	k.mutex.Lock()
	resumed := update(routing.ReadUptime())
	k.isUsed.Store(k.core.HasReservations())
	k.mutex.Unlock()
	for _, call := range resumed {
		resumeCall(call)
	}
}

// delayCall reports whether it has taken call.
func (k *keyReservations) delayCall(call *writeCall) bool {
	if !k.isUsed.Load() {
		return false
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.core.Delay(call, call.request.Writes, call.cost)
}
