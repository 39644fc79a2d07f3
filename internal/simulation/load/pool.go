package load

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// maxIdleWorkers bounds the goroutines that a pool keeps after a stall has ended.
const maxIdleWorkers = 2048

// workerPool runs each job at once, on a goroutine that it reuses: a new one
// would grow its stack again for every signature and TLS record.
type workerPool struct {
	jobs                   chan func()
	workers                sync.WaitGroup
	maxWorkers             int64
	workerCount, idleCount atomic.Int64
}

func newWorkerPool(maxWorkers int64) *workerPool {
	return &workerPool{jobs: make(chan func()), maxWorkers: maxWorkers}
}

// tryStart starts job and returns true, unless maxWorkers jobs are running.
func (p *workerPool) tryStart(job func()) bool {
	select {
	case p.jobs <- job:
		return true
	default:
	}
	if p.workerCount.Add(1) > p.maxWorkers {
		p.workerCount.Add(-1)
		return false
	}
	p.workers.Go(func() { p.runWorker(job) })
	return true
}

func (p *workerPool) runWorker(job func()) {
	defer p.workerCount.Add(-1)
	for job != nil {
		job()
		if job = nil; p.idleCount.Add(1) <= maxIdleWorkers {
			job = <-p.jobs
		}
		p.idleCount.Add(-1)
	}
}

func (p *workerPool) countRunning() int64 { return p.workerCount.Load() - p.idleCount.Load() }

// close waits for the running jobs.
func (p *workerPool) close() {
	close(p.jobs)
	p.workers.Wait()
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
