package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// ErrStateCorrupt reports a Store whose content is damaged.
var ErrStateCorrupt = errors.New("stored state is corrupt")

func newCorruptionError(cause any) error {
	return fmt.Errorf("%w (%v); restore it from a backup, or move it away to start without its unsaved writes and unsent attestations", ErrStateCorrupt, cause)
}

// Store is the durable key-value storage of one Client. Its methods may be called concurrently.
type Store interface {
	// Get returns the value of key, which the caller owns, or nil if there is none.
	Get(key string) ([]byte, error)
	// Scan visits the keys that start with prefix, in ascending order, and stops
	// at visit's first error. value is valid only until visit returns.
	Scan(prefix string, visit func(key string, value []byte) error) error
	// Commit applies changes in order and atomically. They are durable when it returns.
	Commit(changes []Change) error
}

// Change sets a key, or deletes it if Value is nil. Value is never modified afterwards.
type Change struct {
	Key   string
	Value []byte
}

// NewMemoryStore returns a Store that can outlive a Client, but not the process.
func NewMemoryStore() Store { return &memoryStore{values: map[string][]byte{}} }

type memoryStore struct {
	mutex  sync.RWMutex
	values map[string][]byte
}

func (s *memoryStore) Get(key string) ([]byte, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.values[key]), nil
}

func (s *memoryStore) Scan(prefix string, visit func(key string, value []byte) error) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.values)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit(key, s.values[key]); err != nil {
			return err
		}
	}
	return nil
}

func (s *memoryStore) Commit(changes []Change) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, change := range changes {
		if change.Value == nil {
			delete(s.values, change.Key)
		} else {
			s.values[change.Key] = change.Value
		}
	}
	return nil
}
