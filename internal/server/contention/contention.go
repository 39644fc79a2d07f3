// Package contention is the pure core that keeps a write from starving beside a faster writer of its key.
//
// A signature names its version, so a distant client loses every attempt while a nearer one keeps writing the key. Every
// replica sees each conflict in the log, and delays the key's other writes until the loser's next attempt. It decides nothing about the log.
package contention

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A reservation lasts for twice the time between the write's last two attempts, within these bounds.
	minReservationTime = 500 * time.Millisecond
	maxReservationTime = 4 * time.Second
	// earlyReservationInterval is the time for which a key gets no early reservation after an unused one.
	earlyReservationInterval = time.Minute
	// Beyond these bounds, attempts are forgotten and requests are not delayed.
	maxTrackedAttempts = 4096
	maxReservations    = 1024
	maxDelayedCost     = 4 << 20
)

// attempt is the latest one of a write that has lost its version.
type attempt struct {
	version uint64
	lostAt  time.Duration
}

// reservation follows a write's second loss, or, if it is early, a deletion's first.
// Anyone can replay an old deletion, so an early one delays only puts, and only once another write of the key has applied.
type reservation[Request any] struct {
	operationID       protocol.OperationID
	expiresAt         time.Duration
	isEarly, isActive bool
	delayed           []Request
	delayedCost       int64
}

// Core holds the reservations of one replica. Its zero value is ready.
type Core[Request any] struct {
	attempts     map[protocol.OperationID]attempt
	reservations map[string]*reservation[Request]
	// earlyAllowedAt has the keys whose early reservation has expired.
	earlyAllowedAt map[string]time.Duration
	delayedCost    int64
}

// HasReservations reports whether Delay may take a request.
func (c *Core[Request]) HasReservations() bool { return len(c.reservations) > 0 }

// RecordApplied takes a write of the log, and returns the requests to resume.
func (c *Core[Request]) RecordApplied(write *protocol.Write) []Request {
	if write.Tombstone { // A repeated request is no loss.
		putBounded(&c.attempts, write.OperationID, attempt{version: math.MaxUint64})
	}
	reserved := c.reservations[write.Key]
	if reserved == nil {
		return nil
	}
	if reserved.isActive = true; reserved.operationID != write.OperationID {
		return nil
	}
	return c.endReservation(write.Key)
}

// RecordConflict takes a write whose version was taken. Unless it returns 0, Expire is due at that time.
func (c *Core[Request]) RecordConflict(now time.Duration, write *protocol.Write) (expiresAt time.Duration) {
	previous, hasLost := c.attempts[write.OperationID]
	// Anyone can repeat a signature. A chained write cannot come before its predecessor, which its reservation would delay.
	if write.Version <= previous.version || !write.Predecessor.IsZero() {
		return 0
	}
	putBounded(&c.attempts, write.OperationID, attempt{version: write.Version, lostAt: now})
	reserved := c.reservations[write.Key]
	switch {
	case reserved == nil && hasLost && len(c.reservations) < maxReservations:
		reserved = new(reservation[Request])
	case reserved == nil && write.Tombstone && len(c.reservations) < maxReservations/2 && now >= c.earlyAllowedAt[write.Key]:
		reserved = new(reservation[Request])
	case reserved == nil || !reserved.isEarly || !hasLost:
		return 0
	}
	reserved.operationID, reserved.isEarly, reserved.isActive, reserved.expiresAt = write.OperationID, !hasLost, hasLost, now+maxReservationTime
	if hasLost {
		reserved.expiresAt = now + min(max(2*(now-previous.lostAt), minReservationTime), maxReservationTime)
	}
	putBounded(&c.reservations, write.Key, reserved)
	return reserved.expiresAt
}

func putBounded[K comparable, V any](entries *map[K]V, key K, value V) {
	if *entries == nil || len(*entries) >= maxTrackedAttempts {
		*entries = map[K]V{}
	}
	(*entries)[key] = value
}

// Expire ends the reservations that are due, and returns the requests to resume.
func (c *Core[Request]) Expire(now time.Duration) (resumed []Request) {
	expired := maps.Clone(c.reservations)
	maps.DeleteFunc(expired, func(_ string, reserved *reservation[Request]) bool { return reserved.expiresAt > now })
	for _, key := range slices.Sorted(maps.Keys(expired)) {
		if expired[key].isEarly {
			putBounded(&c.earlyAllowedAt, key, now+earlyReservationInterval)
		}
		resumed = append(resumed, c.endReservation(key)...)
	}
	return resumed
}

func (c *Core[Request]) endReservation(key string) []Request {
	reserved := c.reservations[key]
	delete(c.reservations, key)
	c.delayedCost -= reserved.delayedCost
	return reserved.delayed
}

// Delay reports whether it has taken request, because a key of its writes is reserved for another write. A resumed request is not delayed again.
func (c *Core[Request]) Delay(request Request, writes []protocol.WriteWithValue, cost int64) bool {
	var blocking *reservation[Request]
	for index := range writes {
		write := &writes[index].Write
		if reserved := c.reservations[write.Key]; reserved != nil && reserved.operationID == write.OperationID {
			return false
		} else if reserved != nil && reserved.isActive && (!reserved.isEarly || !write.Tombstone) {
			blocking = reserved
		}
	}
	if blocking == nil || c.delayedCost+cost > maxDelayedCost {
		return false
	}
	blocking.delayed, blocking.delayedCost, c.delayedCost = append(blocking.delayed, request), blocking.delayedCost+cost, c.delayedCost+cost
	return true
}
