package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
)

// A call waits this much longer than its context for the Store, so that a commit on a working disk is not left running.
// A write and an attestation get more, because a canceled one is stored for the next session.
const (
	callCommitGrace        = 250 * time.Millisecond
	writeCommitGrace       = 2 * time.Second
	attestationCommitGrace = 5 * time.Second
)

// awaitStore returns the result of useStore, or ErrUnavailable once ctx has ended and grace has passed. useStore then goes on.
func (c *Client) awaitStore(ctx context.Context, grace time.Duration, useStore func() error) error {
	if c.journal == nil {
		return useStore()
	}
	results, done := make(chan error, 1), make(chan struct{})
	go func() { results <- useStore(); close(done) }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-results:
		return err
	case <-time.After(grace):
		if grace >= writeCommitGrace {
			c.journal.overdueCount.Add(1)
			go func() { <-done; c.journal.overdueCount.Add(-1) }()
		}
		return fmt.Errorf("store the client's state: %w", routing.NewUnavailableError(ctx, nil))
	}
}
