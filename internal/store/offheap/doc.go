// Package offheap allocates large pointer-free arrays outside the Go heap on
// Linux, where they do not count toward the garbage collector's heap target.
// Pages become resident when first written.
package offheap
