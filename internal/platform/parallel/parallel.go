// Package parallel runs loops on several cores, including the caller's.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForEach calls visit for each index below count, on at most workerCount goroutines. It does not wait
// for a goroutine that the scheduler has not started, so busy cores cost it no more than a serial loop.
func ForEach(workerCount, count int, visit func(index int)) {
	var loop struct {
		next       atomic.Int64
		unfinished sync.WaitGroup
	}
	loop.unfinished.Add(count)
	runWorker := func() {
		for index := int(loop.next.Add(1)) - 1; index < count; index = int(loop.next.Add(1)) - 1 {
			visit(index)
			loop.unfinished.Done()
		}
	}
	for range min(workerCount, count, runtime.GOMAXPROCS(0)) - 1 {
		go runWorker()
	}
	runWorker()
	loop.unfinished.Wait()
}

// ForEachRange divides the indexes below count into one range per core, or fewer if a range would be shorter than minLength.
func ForEachRange(count, minLength int, visit func(begin, end int)) {
	if count < 2*minLength {
		visit(0, count)
		return
	}
	rangeCount := min(runtime.GOMAXPROCS(0), count/minLength)
	ForEach(rangeCount, rangeCount, func(index int) { visit(index*count/rangeCount, (index+1)*count/rangeCount) })
}
