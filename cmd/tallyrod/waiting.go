package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A wait is reported after firstNoticeDelay, and then every noticeInterval.
	firstNoticeDelay = 5 * time.Second
	noticeInterval   = 30 * time.Second
	monitorInterval  = time.Second
)

// startMonitor calls check at once and then after each monitorInterval, until stop returns.
func startMonitor(command *cobra.Command, check func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var monitor sync.WaitGroup
	monitor.Go(func() {
		for err := ctx.Err(); err == nil; err = wait.Sleep(ctx, monitorInterval) {
			check(ctx)
		}
	})
	return func() { cancel(); monitor.Wait() }
}

// startWaitNotices tells the user what the command waits for whenever it makes no progress.
// The command calls setAwaited at each step forward.
func startWaitNotices(command *cobra.Command, awaited string) (setAwaited func(string), stop func()) {
	type step struct {
		awaited           string
		start, nextNotice time.Time
	}
	var current atomic.Pointer[step]
	setAwaited = func(awaited string) {
		now := time.Now()
		current.Store(&step{awaited, now, now.Add(firstNoticeDelay)})
	}
	setAwaited(awaited)
	return setAwaited, startMonitor(command, func(context.Context) {
		if last, now := current.Load(), time.Now(); !now.Before(last.nextNotice) {
			printProgress(command, "waiting for %s (%s so far)", last.awaited, now.Sub(last.start).Round(time.Second))
			last.nextNotice = now.Add(noticeInterval)
		}
	})
}

// startLedgerNotices tells the user while too few validators answer or no block becomes final, and when that ends.
func startLedgerNotices(command *cobra.Command, ledger protocol.LedgerParameters, getFinalHeader func(context.Context) (protocol.Header, error)) (stop func()) {
	maxFinalityGap := max(firstNoticeDelay, 2*time.Duration(ledger.ConfirmationDepth)*ledger.BlockInterval())
	var height uint64
	var nextNotice time.Time // zero while the ledger is healthy
	lastAdvance := time.Now()
	return startMonitor(command, func(ctx context.Context) {
		header, err := getFinalHeader(ctx)
		if header.Height > height {
			height, lastAdvance = header.Height, time.Now()
		} else if gap := time.Since(lastAdvance); err == nil && gap >= maxFinalityGap {
			err = fmt.Errorf("no block after height %d has become final for %s at the validators that answer", height, gap.Round(time.Second))
		}
		switch {
		case ctx.Err() != nil:
		case err != nil && !time.Now().Before(nextNotice):
			printProgress(command, "warning: %v; retrying", err)
			nextNotice = time.Now().Add(noticeInterval)
		case err == nil && !nextNotice.IsZero():
			printProgress(command, "the ledger is available again, with final height %d", height)
			nextNotice = time.Time{}
		}
	})
}
