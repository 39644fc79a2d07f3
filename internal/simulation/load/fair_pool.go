package load

import "sync"

// groupLimiter lets at most maxRunning jobs of one group reach the next stage at a time, so that a group whose jobs are slow
// cannot take every worker of a pool. The others wait in order.
type groupLimiter[Group comparable] struct {
	maxRunning, maxWaiting int

	mutex        sync.Mutex
	groups       map[Group]*jobGroup
	waitingCount int
}

type jobGroup struct {
	runningCount int
	waiting      []func()
}

// trySubmit passes job to submit, or queues it for the worker of an earlier job of group. It returns false if that queue or submit is full.
// submit must not run the job itself.
func (l *groupLimiter[Group]) trySubmit(group Group, job func(), submit func(func()) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.groups == nil {
		l.groups = map[Group]*jobGroup{}
	}
	jobs := l.groups[group]
	if jobs == nil {
		jobs = new(jobGroup)
	}
	switch {
	case jobs.runningCount >= l.maxRunning && l.waitingCount < l.maxWaiting:
		jobs.waiting, l.waitingCount = append(jobs.waiting, job), l.waitingCount+1
	case jobs.runningCount < l.maxRunning && submit(func() { l.runJobs(group, job) }):
		jobs.runningCount++
		l.groups[group] = jobs
	default:
		return false
	}
	return true
}

func (l *groupLimiter[Group]) runJobs(group Group, job func()) {
	for ; job != nil; job = l.takeNextJob(group) {
		job()
	}
}

func (l *groupLimiter[Group]) takeNextJob(group Group) (next func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	jobs := l.groups[group]
	if len(jobs.waiting) > 0 {
		next, jobs.waiting[0], jobs.waiting, l.waitingCount = jobs.waiting[0], nil, jobs.waiting[1:], l.waitingCount-1
	} else if jobs.runningCount--; jobs.runningCount == 0 {
		delete(l.groups, group)
	}
	return next
}

// writePool gives one publisher at most half of the workers of a pool, and one key at most a quarter.
type writePool struct {
	*workerPool
	keys       groupLimiter[int]
	publishers groupLimiter[*Client]
}

func newWritePool(pool *workerPool) *writePool {
	p := &writePool{workerPool: pool}
	p.keys.maxRunning, p.publishers.maxRunning = max(1, pool.maxWorkers/4), max(1, pool.maxWorkers/2)
	p.keys.maxWaiting, p.publishers.maxWaiting = cap(pool.queue), cap(pool.queue)
	return p
}

// trySubmitWrite returns false if the write is shed.
func (p *writePool) trySubmitWrite(publisher *Client, keyIndex int, job func()) bool {
	return p.keys.trySubmit(keyIndex, job, func(job func()) bool { return p.publishers.trySubmit(publisher, job, p.trySubmit) })
}
