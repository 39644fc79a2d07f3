package client

import (
	"context"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
)

// writeTurn is a call that has not entered the outbox yet. It may wait for a successor log, for capacity or
// for a forced deletion, and no later call of its keys may overtake it meanwhile. The client's mutex guards it.
type writeTurn struct {
	mutations []outbox.Mutation
	// isFirst is closed when blockedCount, the number of its keys that have an earlier turn, reaches 0. It is nil if that starts at 0.
	isFirst      chan struct{}
	blockedCount int
}

// turnQueues has the turns of each key, in call order.
type turnQueues map[string][]*writeTurn

// addTurn takes mutations with distinct keys.
func (q turnQueues) addTurn(mutations []outbox.Mutation) *writeTurn {
	turn := &writeTurn{mutations: mutations}
	for index := range mutations {
		key := mutations[index].Key
		if q[key] = append(q[key], turn); len(q[key]) > 1 {
			turn.blockedCount++
		}
	}
	if turn.blockedCount > 0 {
		turn.isFirst = make(chan struct{})
	}
	return turn
}

func (q turnQueues) removeTurn(turn *writeTurn) {
	for index := range turn.mutations {
		key := turn.mutations[index].Key
		position := slices.Index(q[key], turn)
		if q[key] = slices.Delete(q[key], position, position+1); len(q[key]) == 0 {
			delete(q, key)
		} else if next := q[key][0]; position == 0 {
			if next.blockedCount--; next.blockedCount == 0 {
				close(next.isFirst)
			}
		}
	}
}

// recordForcedDeletion does for the turns of its key what forced does for the calls in the outbox.
func (q turnQueues) recordForcedDeletion(forced outbox.DeletionForced) {
	for _, turn := range q[forced.Key] {
		for index := range turn.mutations {
			if mutation := &turn.mutations[index]; mutation.Key == forced.Key {
				mutation.RecordForcedDeletion(forced)
			}
		}
	}
}

// waitUntilFirst also returns when ctx ends. It needs no mutex.
func (t *writeTurn) waitUntilFirst(ctx context.Context) {
	if t.isFirst != nil {
		select {
		case <-t.isFirst:
		case <-ctx.Done():
		}
	}
}
