package devnet

import (
	"context"
	"time"
)

const (
	readyPollInterval = 20 * time.Millisecond
	stopPollInterval  = time.Millisecond
	// probeTimeout is the time after which a node counts as not answering.
	probeTimeout = 2 * time.Second
)

// waitFor returns after duration, or earlier with the cause of ctx's end.
func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// waitUntil calls check every interval until it returns true or an error, or ctx ends.
func waitUntil(ctx context.Context, interval time.Duration, check func() (bool, error)) error {
	for {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := waitFor(ctx, interval); err != nil {
			return err
		}
	}
}
