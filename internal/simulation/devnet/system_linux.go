package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// chooseLoopbackHost gives each cluster its own address; Linux routes all of 127.0.0.0/8.
func chooseLoopbackHost() string {
	return fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
}

// readCPUSeconds reads the clock of clock_getcpuclockid(3). Unlike /proc, that needs no descriptor, of which the load may leave none.
func readCPUSeconds(pid int) (float64, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED
	var cpuTime unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpuTime)
	return time.Duration(cpuTime.Nano()).Seconds(), err
}

// isProcessStopped reports whether every thread has stopped, so that no write is in progress.
func isProcessStopped(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, err := thread.Stat(); err != nil || stat.State != "T" {
			return false
		}
	}
	return err == nil
}

// blockFileWrites makes every write of the process to a regular file fail with EFBIG, until unblock is called.
func blockFileWrites(pid int) (unblock func(), err error) {
	var original unix.Rlimit
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &original); err != nil {
		return nil, err
	}
	unblock = func() { _ = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &original, nil) } // fails if the process has exited
	return unblock, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 0, Max: original.Max}, nil)
}

// lowerPriority raises the nice value of every thread. isBatch also keeps each
// from preempting others when it wakes. Later threads inherit both.
func lowerPriority(pid int, niceIncrement int32, isBatch bool) error {
	const maxNice = 19
	current, err := unix.SchedGetAttr(pid, 0)
	if err != nil {
		return err
	}
	lowered := unix.SchedAttr{Policy: current.Policy, Nice: min(current.Nice+niceIncrement, maxNice)}
	if isBatch {
		lowered.Policy = unix.SCHED_BATCH
	}
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		if err := unix.SchedSetAttr(thread.PID, &lowered, 0); err != nil && !errors.Is(err, unix.ESRCH) {
			return fmt.Errorf("set nice value %d for thread %d: %w", lowered.Nice, thread.PID, err)
		}
	}
	return err
}
