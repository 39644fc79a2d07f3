package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// Fallback selects who answers reads while the provider is silent, refuses, is unconfirmed or is convicted.
type Fallback string

// Fallbacks.
const (
	// FallbackNone lets such reads fail. It is the default.
	FallbackNone Fallback = "none"
	// FallbackAggregators reads from 2f+1 aggregators, with the guarantee of a confirmed read. It is not the default because it moves
	// the provider's load to the auditors; select it for readers that must outlast the provider (journal/member-reads.md).
	FallbackAggregators Fallback = "aggregators"
)

// Validate accepts the fallbacks, and the empty one that selects the default.
func (f Fallback) Validate() error {
	if f != "" && f != FallbackNone && f != FallbackAggregators {
		return fmt.Errorf("%w: fallback is %q; expected %q or %q", ErrInvalid, f, FallbackNone, FallbackAggregators)
	}
	return nil
}

const (
	// A read that has lasted probeDelay starts a probe of the provider, and so does a read during an outage, every probeDelay.
	probeDelay = 500 * time.Millisecond
	// probeTimeout bounds a probe, besides its round trips.
	probeTimeout = time.Second
	// A read that has lasted memberHedgeDelay, besides its round trips, also goes to the aggregators. A provider may answer every probe and withhold or pad the value.
	memberHedgeDelay    = 2 * time.Second
	memberRetryInterval = 100 * time.Millisecond
)

// providerMonitor decides whether reads go to the provider. A probe reads a record without its value, so a long download is no outage.
type providerMonitor struct {
	mutex sync.Mutex
	// available is nil at first, and canceled with the probe's error during an outage.
	available   context.Context
	startOutage context.CancelCauseFunc
	isProbing   bool
	probedAt    time.Time
}

func (m *providerMonitor) getAvailability() context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.available == nil {
		m.available, m.startOutage = context.WithCancelCause(context.Background())
	}
	return m.available
}

// startProbe follows getAvailability. It does nothing while a probe is running or recent.
func (m *providerMonitor) startProbe(probe func() error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isProbing || time.Since(m.probedAt) < probeDelay {
		return
	}
	m.isProbing = true
	go func() {
		err := probe()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isProbing, m.probedAt = false, time.Now(); err != nil {
			m.startOutage(err)
		} else if m.available.Err() != nil {
			m.available, m.startOutage = context.WithCancelCause(context.Background())
		}
	}()
}

func (c *Client) probeProvider(key string) {
	c.providerMonitor.startProbe(func() error {
		// The provider can inflate the estimate, so only a probe that may end an outage has the time of a new connection.
		timeout := c.network.roundTrip.ExtendTimeout(probeTimeout)
		if roundTrip, _ := c.network.roundTrip.Get(); c.providerMonitor.getAvailability().Err() == nil {
			timeout = max(c.network.extendRelayTimeout(probeTimeout), probeTimeout+roundTrip)
		}
		ctx, cancel := context.WithTimeout(c.network.ctx, timeout)
		defer cancel()
		ignore := func(*readExchange) {}
		return c.read(ctx, []protocol.KeyQuery{{Key: key, KnownVersion: protocol.AnyVersion}}, false, ignore, ignore)
	})
}

// CheckReads is CheckViolation, unless the aggregators answer the reads instead.
func (c *Client) CheckReads() error {
	if c.options.Fallback == FallbackAggregators {
		return nil
	}
	return c.CheckViolation()
}

// readItems reads from the provider, or from the aggregators if Options.Fallback allows that. items is valid only without an error.
func (c *Client) readItems(ctx context.Context, queries []protocol.KeyQuery, items []Item) error {
	if c.options.Fallback != FallbackAggregators || getServerOverride(ctx) != nil {
		return c.readFromProvider(ctx, queries, items)
	}
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	var memberErr error
	for {
		providerErr := c.readUntilOutage(ctx, queries, items)
		// No answer of the provider is final, except that the caller splits a large read for which it names a size limit.
		isSplit := protocol.HasCode(providerErr, protocol.CodeTooLarge) && len(queries) > protocol.MaxReadKeys
		if providerErr == nil || isSplit || errors.Is(providerErr, ErrClosed) || errors.Is(providerErr, ErrInvalid) || ctx.Err() != nil {
			return providerErr
		}
		c.probeProvider(queries[0].Key)
		err := c.readFromMembers(ctx, queries, items)
		if err == nil || errors.Is(err, ErrDeletionPending) || errors.Is(err, ErrClosed) || protocol.HasCode(err, protocol.CodeTooLarge) {
			return err
		}
		if ctx.Err() == nil || memberErr == nil { // An attempt that the deadline has ended says less than the previous one.
			memberErr = err
		}
		if wait.Sleep(ctx, memberRetryInterval) != nil {
			return fmt.Errorf("%w; the fallback failed too: %w: %w", providerErr, memberErr, ctx.Err())
		}
	}
}

// readUntilOutage is readFromProvider that is hedged at the aggregators, and fails with the probe's error once there is an outage.
func (c *Client) readUntilOutage(ctx context.Context, queries []protocol.KeyQuery, items []Item) error {
	available := c.providerMonitor.getAvailability()
	if available.Err() == nil {
		readCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(available, cancel)()
		defer time.AfterFunc(probeDelay, func() {
			_ = wait.Repeat(readCtx, probeDelay, func() error { c.probeProvider(queries[0].Key); return nil }) // It ends with the read.
		}).Stop()
		hedgedItems := make(chan []Item, 1)
		defer time.AfterFunc(c.network.extendRelayTimeout(memberHedgeDelay), func() {
			hedged := make([]Item, len(items))
			for c.readFromMembers(readCtx, queries, hedged) != nil {
				if wait.Sleep(readCtx, memberHedgeDelay) != nil {
					return
				}
			}
			hedgedItems <- hedged
			cancel()
		}).Stop()
		err := c.readFromProvider(readCtx, queries, items)
		if err != nil && len(hedgedItems) > 0 {
			copy(items, <-hedgedItems)
			return nil
		} else if err == nil || available.Err() == nil {
			return err
		}
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, context.Cause(available))
}
