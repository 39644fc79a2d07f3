// Package wait has the cancellable forms of sleeping, polling and waiting for a shared value.
package wait

import (
	"context"
	"time"
)

// Sleep waits for duration or until ctx ends. It returns nil unless ctx has ended, and then the cause.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Until calls check at once and then every interval, until it returns true or
// an error, or ctx ends.
func Until(ctx context.Context, interval time.Duration, check func() (isDone bool, err error)) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// Repeat calls handle at the end of every interval. It returns handle's first
// error, or nil when ctx ends.
func Repeat(ctx context.Context, interval time.Duration, handle func() error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			if err := handle(); err != nil {
				return err
			}
		}
	}
}
