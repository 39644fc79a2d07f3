// Package quota shares a limit among connections.
package quota

import "sync"

// Quota counts what the unanswered requests of each connection hold of one limit. The zero value is empty.
type Quota struct {
	mutex   sync.Mutex
	total   int64
	amounts map[uint64]int64
}

// Reserve reports whether connection gets amount more. It may hold no more than then remains of limit, and while the
// total exceeds sharedLimit, no more than an equal part of that, or 1. An empty quota admits any request.
func (q *Quota) Reserve(connection uint64, amount, limit, sharedLimit int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own := q.amounts[connection] + amount
	if q.total > 0 && own > limit-q.total-amount || q.total > sharedLimit && own > max(1, sharedLimit/int64(len(q.amounts)+1)) {
		return false
	}
	if q.amounts == nil {
		q.amounts = map[uint64]int64{}
	}
	q.amounts[connection], q.total = own, q.total+amount
	return true
}

// Release returns an amount that connection has reserved.
func (q *Quota) Release(connection uint64, amount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.total -= amount
	if own := q.amounts[connection] - amount; own == 0 {
		delete(q.amounts, connection)
	} else {
		q.amounts[connection] = own
	}
}

// GetTotal returns what all connections hold.
func (q *Quota) GetTotal() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.total
}
