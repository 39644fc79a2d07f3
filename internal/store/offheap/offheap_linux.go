package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Allocate returns count zeroed elements. T must not contain pointers. Like
// make, it panics when the process is out of memory.
func Allocate[T any](count int) []T {
	var element T
	byteCount := count * int(unsafe.Sizeof(element))
	memory, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(fmt.Errorf("map %d bytes: %w", byteCount, err))
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses the hint.
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), count)
}

// Free releases the result of Allocate, which must not be used afterwards.
func Free[T any](elements []T) {
	byteCount := len(elements) * int(unsafe.Sizeof(elements[0]))
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&elements[0])), byteCount)); err != nil {
		panic(fmt.Errorf("unmap %d bytes: %w", byteCount, err))
	}
}
