package load

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// workerPool runs jobs on a bounded number of goroutines, and queues the rest.
// A queued job costs nothing, whereas every call inside the SDK has timers and a
// stack: without the bound, a backlog slows the process and so grows itself
// (journal/history-checker.md). Reuse also saves growing a stack for each job.
type workerPool struct {
	jobs       chan func()
	maxWorkers int64
	// pendingCount counts the queued and running jobs.
	pendingCount atomic.Int64
	// mutex guards workerCount and isClosed.
	mutex       sync.Mutex
	workerCount int64
	isClosed    bool
	workers     sync.WaitGroup
}

func newWorkerPool(maxWorkers, queueLength int) *workerPool {
	return &workerPool{jobs: make(chan func(), queueLength), maxWorkers: int64(maxWorkers)}
}

// trySubmit returns false if the queue is full or the pool is closed.
func (p *workerPool) trySubmit(job func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.jobs) == cap(p.jobs) {
		return false
	}
	pendingCount := p.pendingCount.Add(1)
	if p.jobs <- job; min(pendingCount, p.maxWorkers) > p.workerCount {
		p.workerCount++
		p.workers.Go(func() {
			for job := range p.jobs {
				job()
				p.pendingCount.Add(-1)
			}
		})
	}
	return true
}

// close waits for all jobs. If ctx has ended, it discards the queue instead.
func (p *workerPool) close(ctx context.Context) {
	p.mutex.Lock()
	p.isClosed = true
	close(p.jobs)
	p.mutex.Unlock()
	if ctx.Err() == nil {
		p.workers.Wait()
	}
	for range p.jobs {
	}
}

// runEach calls run for every index below count on at most workerCount
// goroutines. It stops at the first error or when ctx ends.
func runEach(ctx context.Context, count, workerCount int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, workerCount) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1) - 1); index < count; index = int(nextIndex.Add(1) - 1) {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := run(ctx, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
