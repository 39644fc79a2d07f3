package wait

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// PreciseTimer sleeps on a timerfd. A timer of the Go runtime is late by up to 1 ms plus the thread's timer slack.
type PreciseTimer struct {
	descriptor int
	file       *os.File
}

// NewPreciseTimer returns a timer for one goroutine. The end of ctx ends all of its sleeps.
func NewPreciseTimer(ctx context.Context) (*PreciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Now()) }) // It fails only after Close.
	return &PreciseTimer{descriptor, file}, nil
}

// Sleep waits for duration, or until the timer's context ends.
func (t *PreciseTimer) Sleep(duration time.Duration) error {
	if duration <= 0 {
		return nil // Zero would disarm the timerfd.
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set a timerfd to %s: %w", duration, err)
	}
	var expirationCount [8]byte
	if _, err := t.file.Read(expirationCount[:]); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// Close releases the timer.
func (t *PreciseTimer) Close() { _ = t.file.Close() }
