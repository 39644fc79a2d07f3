package audit

import (
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// clientCapacity bounds the weight of the deletions that a member holds from its clients. Its peers have equal parts of the rest of a last head.
	clientCapacity = protocol.MaxHeldDeletions / 4
	peersCapacity  = protocol.MaxHeldDeletions - clientCapacity
	// keyBytesPerWeight makes a long key count as several deletions, so that a last head stays below 4 MiB.
	keyBytesPerWeight = 64
	// reserveDivisor gives the revocations' pool of a capacity, and the reserve of each pool.
	reserveDivisor = 8
	// A class may use maxFreeRatio times the free room outside the reserve, or 1/reserveShareDivisor of all free room. In an outage
	// nothing leaves, so the former is gone after four greedy classes. The reserve then serves at least 25 more.
	maxFreeRatio        = 4
	reserveShareDivisor = 32
)

// deletionClass is the unit of fairness. Each key has its own, so a thief takes nothing from the key that replaces the stolen one.
type deletionClass struct {
	signer       protocol.PublicKey
	isRevocation bool
}

func classifyDeletion(deletion *protocol.Write) deletionClass {
	return deletionClass{deletion.Signer, strings.HasPrefix(deletion.Key, protocol.RegistrationPrefix)}
}

func weighDeletion(deletion *protocol.Write) int { return 1 + len(deletion.Key)/keyBytesPerWeight }

// hasRoom applies the limits of one source, so that a faulty peer takes nothing from the clients or from other peers.
func (c *Core) hasRoom(deletion *protocol.Write, source protocol.PublicKey) bool {
	weight, capacity := weighDeletion(deletion), clientCapacity
	if !source.IsZero() {
		peerCount, peersWeight := -1, 0
		for _, configuration := range c.final.ListConfigurations() {
			peerCount += len(configuration.AggregatorGroups[0])
		}
		for peer, used := range c.forced.usage { // It includes the peers of earlier configurations.
			if !peer.IsZero() {
				peersWeight += used.total
			}
		}
		if capacity = peersCapacity / max(1, peerCount); peersWeight+weight > peersCapacity {
			return false
		}
	}
	return c.forced.usage[source] == nil || c.forced.usage[source].hasRoom(deletion, weight, capacity)
}

// quota shares a capacity among classes. The zero value is empty.
type quota struct {
	total, revocationsTotal int
	byClass                 map[deletionClass]int
}

func (q *quota) hasRoom(deletion *protocol.Write, weight, capacity int) bool {
	class := classifyDeletion(deletion)
	pool, poolTotal := capacity/reserveDivisor, q.revocationsTotal
	if !class.isRevocation {
		pool, poolTotal = capacity-pool, q.total-poolTotal
	}
	free, used := pool-poolTotal, q.byClass[class]
	// The total also binds, because earlier rules or a larger capacity may have overfilled the other pool.
	return weight <= min(free, capacity-q.total) && (used < maxFreeRatio*(free-pool/reserveDivisor) || used*reserveShareDivisor < free)
}

// addUsage takes a negative weight for a deletion that leaves.
func (q *quota) addUsage(deletion *protocol.Write, weight int) {
	if q.byClass == nil {
		q.byClass = map[deletionClass]int{}
	}
	class := classifyDeletion(deletion)
	if class.isRevocation {
		q.revocationsTotal += weight
	}
	if q.total, q.byClass[class] = q.total+weight, q.byClass[class]+weight; q.byClass[class] == 0 {
		delete(q.byClass, class)
	}
}
