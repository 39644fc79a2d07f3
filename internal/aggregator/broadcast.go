package aggregator

import (
	"context"
	"sync"
)

// broadcast is a value that goroutines can wait on. The zero broadcast holds nil.
type broadcast[T any] struct {
	mutex   sync.Mutex
	value   *T
	changed chan struct{}
}

func (b *broadcast[T]) setValue(value *T) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed != nil {
		close(b.changed)
	}
	b.value, b.changed = value, nil
}

func (b *broadcast[T]) getValue() *T {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.value
}

// watchValue returns the value and a channel that is closed when it is replaced.
func (b *broadcast[T]) watchValue() (*T, <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	return b.value, b.changed
}

// waitUntil returns the first value that satisfies isReady, or nil when ctx ends.
func (b *broadcast[T]) waitUntil(ctx context.Context, isReady func(*T) bool) *T {
	for {
		value, changed := b.watchValue()
		if value != nil && isReady(value) {
			return value
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}
