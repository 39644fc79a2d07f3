package wait

import (
	"context"
	"sync"
)

// Value is a variable whose changes goroutines can wait for. Readers get a
// shallow copy, so a writer must not modify memory that an earlier value refers
// to. The zero Value holds the zero T.
type Value[T any] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{} // nil while nobody waits
}

// Load returns the value.
func (v *Value[T]) Load() T {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.value
}

// Store replaces the value.
func (v *Value[T]) Store(value T) { v.Update(func(current *T) { *current = value }) }

// Update calls change with exclusive access to the value, and then wakes all waiters.
func (v *Value[T]) Update(change func(*T)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(&v.value)
	if v.changed != nil {
		close(v.changed)
		v.changed = nil
	}
}

// Watch returns the value and a channel that is closed at its next change.
func (v *Value[T]) Watch() (T, <-chan struct{}) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.changed == nil {
		v.changed = make(chan struct{})
	}
	return v.value, v.changed
}

// Until returns the first value that isDone accepts or, with the cause of ctx's
// end, the last one that it rejected. isDone may block, and so miss a value.
func (v *Value[T]) Until(ctx context.Context, isDone func(T) bool) (T, error) {
	for {
		value, changed := v.Watch()
		if isDone(value) {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return value, context.Cause(ctx)
		}
	}
}
