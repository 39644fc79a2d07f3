package aggregator

import (
	"sync"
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
	mutex  sync.Mutex
	states *simplelru.LRU[string, observedState]
}

type observedState struct {
	observation protocol.Observation
	readTime    time.Time
}

func newStateObserver(store *directory.Store) *stateObserver {
	states, _ := simplelru.NewLRU[string, observedState](maxObservedKeys, nil) // The capacity is positive.
	return &stateObserver{store: store, states: states}
}

// observeState returns audit.ErrLookupPending until the checkpoint covers a recent state of key.
func (o *stateObserver) observeState(key string) (*protocol.Observation, error) {
	latest, err := o.store.ReadState(key)
	if err != nil {
		return nil, err
	}
	checkpointSize := o.store.GetStatus().Checkpoint.Size
	if latest.Index >= checkpointSize {
		latest = o.retainState(latest)
	}
	if latest.Index >= checkpointSize {
		return nil, audit.ErrLookupPending
	}
	return o.store.ProveObservation(latest, protocol.Checkpoint{})
}

// retainState returns the oldest unexpired state of the key of latest.
func (o *stateObserver) retainState(latest protocol.Observation) protocol.Observation {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if earlier, found := o.states.Get(latest.Key); found && time.Since(earlier.readTime) < observedStateLifetime {
		return earlier.observation
	}
	o.states.Add(latest.Key, observedState{latest, time.Now()})
	return latest
}
