//go:build !linux

package offheap

// Allocate returns count zeroed elements from the Go heap.
func Allocate[T any](count int) []T { return make([]T, count) }

// Free leaves elements to the garbage collector.
func Free[T any](_ []T) {}
