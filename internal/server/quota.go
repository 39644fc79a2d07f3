package server

import "sync"

// quota counts what the unanswered requests of each connection hold of one limit. The zero value is empty.
type quota struct {
	mutex   sync.Mutex
	total   int64
	amounts map[uint64]int64
}

// reserve reports whether connection gets amount more. It may hold no more than then remains of limit, and while the
// total exceeds sharedLimit, no more than an equal part of that. An empty quota admits any request.
func (q *quota) reserve(connection uint64, amount, limit, sharedLimit int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	own := q.amounts[connection] + amount
	if q.total > 0 && own > limit-q.total-amount || q.total > sharedLimit && own > sharedLimit/int64(len(q.amounts)+1) {
		return false
	}
	if q.amounts == nil {
		q.amounts = map[uint64]int64{}
	}
	q.amounts[connection], q.total = own, q.total+amount
	return true
}

func (q *quota) release(connection uint64, amount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.total -= amount
	if own := q.amounts[connection] - amount; own == 0 {
		delete(q.amounts, connection)
	} else {
		q.amounts[connection] = own
	}
}

func (q *quota) getTotal() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.total
}
