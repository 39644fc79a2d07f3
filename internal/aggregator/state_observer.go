package aggregator

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxObservedKeys = 4096
	// observedStateLifetime exceeds the time from an upload's comparison to that of the core.
	observedStateLifetime = time.Second
)

// stateObserver observes keys under the log's checkpoint. The trie proves only the latest state, which
// under load is always ahead of that checkpoint. So it keeps each proof until a checkpoint covers it.
type stateObserver struct {
	store  *directory.Store
	last   atomic.Pointer[timedObservation]
	mutex  sync.Mutex
	states *simplelru.LRU[string, observedState]
}

// observedState has the latest state of a key that a checkpoint covers, and the next that waits for one.
type observedState struct{ covered, pending timedObservation }

type timedObservation struct {
	protocol.Observation
	readTime time.Time
}

func (o *timedObservation) isExpired() bool { return time.Since(o.readTime) >= observedStateLifetime }

func newStateObserver(store *directory.Store) *stateObserver {
	states, _ := simplelru.NewLRU[string, observedState](maxObservedKeys, nil) // The capacity is positive.
	return &stateObserver{store: store, states: states}
}

// observeState returns audit.ErrLookupPending until the checkpoint covers a recent state of key.
func (o *stateObserver) observeState(key string) (*protocol.Observation, error) {
	latest, err := o.readState(key)
	if err != nil {
		return nil, err
	}
	checkpointSize := o.store.GetStatus().Checkpoint.Size
	if latest.Index >= checkpointSize {
		latest = o.retainState(latest, checkpointSize)
	}
	if latest.Index >= checkpointSize {
		return nil, audit.ErrLookupPending
	}
	return o.store.ProveObservation(latest, protocol.Checkpoint{})
}

// readState is Store.ReadState, but reads the last entry once for all keys, because that decodes its whole batch.
func (o *stateObserver) readState(key string) (protocol.Observation, error) {
	if last := o.last.Load(); last != nil && !last.isExpired() {
		lookup := new(directory.Lookup)
		if err := o.store.Read(key, lookup); err == nil && lookup.Size == last.Index+1 {
			return protocol.Observation{Index: last.Index, Entry: last.Entry, Key: key, State: &lookup.Proof}, nil
		}
	}
	latest, err := o.store.ReadState(key)
	if err == nil {
		o.last.Store(&timedObservation{latest, time.Now()})
	}
	return latest, err
}

// retainState returns a recent state of the key of latest below checkpointSize, or else latest.
func (o *stateObserver) retainState(latest protocol.Observation, checkpointSize uint64) protocol.Observation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	state, _ := o.states.Get(latest.Key)
	if state.pending.isExpired() || state.pending.Index < checkpointSize {
		state = observedState{state.pending, timedObservation{latest, time.Now()}}
		o.states.Add(latest.Key, state)
	}
	if state.covered.isExpired() {
		return latest
	}
	return state.covered.Observation
}
