package wait

// GrowStack gives a new goroutine a stack of 16 KiB while that is cheap to copy.
// Growing it step by step from deep calls took 2% of an edge's CPU (journal/edge-cpu.md).
func GrowStack() {
	var frame [10 << 10]byte
	retainFrame(frame[:])
}

//go:noinline
func retainFrame([]byte) {}
