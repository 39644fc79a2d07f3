package load

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// The drain waits for at most drainEpochs and drainMargin.
	drainEpochs = 5
	drainMargin = 30 * time.Second
	// convictedWriteTimeout is how long the drain waits for a pending write on a convicted log, which may never prove its outcome.
	// It exceeds the SDK's longest backoff, a call's timeout and the wait for a saved read together.
	convictedWriteTimeout = 30 * time.Second
	// drainPollInterval is the time between two looks at the audit and the outboxes.
	drainPollInterval = 100 * time.Millisecond
	readBackWorkers   = 32
	readBackAttempts  = 3
)

// Drain waits, with no client operating, until every validator has the verdict
// of every covering epoch and no write awaits its final state. It then reads
// every written key back. What is missing after a timeout is left to the checker.
func (g *Generator) Drain(ctx context.Context) error {
	ledger, started := g.config.Genesis.Ledger, time.Now()
	raiseTo(&g.lastEpoch, ledger.OpenEpochAt(g.GetTipHeight()))
	stopProgress := startProgress(func() {
		state := g.monitor.getState()
		g.printProgress("drain: waiting for the verdict of epoch %d; height %d, %s", g.lastEpoch.Load(), state.tip.Height, state.describeLastVerdict())
	})
	g.waitInDrain(ctx, func(ctx context.Context) bool { return g.drainClients(ctx, time.Since(started)) })
	// A client with a pending write attests in every epoch, so its last attestation gets a verdict only once it has stopped.
	if g.stopWriters(ctx, (*Client).hasPendingWrite) > 0 {
		g.waitInDrain(ctx, func(context.Context) bool { return g.hasAllVerdicts(g.monitor.getState()) })
	}
	stopProgress()
	if err := g.readBack(ctx); err != nil && ctx.Err() == nil {
		g.printProgress("read-back failed: %v", err)
	}
	g.monitor.recordFinalReports(ctx)
	return ctx.Err()
}

// waitInDrain polls isComplete until the drain's timeout.
func (g *Generator) waitInDrain(ctx context.Context, isComplete func(context.Context) bool) {
	timeout := drainEpochs*g.config.Genesis.Ledger.EpochDuration() + drainMargin
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if wait.Until(waitCtx, drainPollInterval, func() (bool, error) { return isComplete(waitCtx), nil }) != nil && ctx.Err() == nil {
		g.printProgress("drain: timeout after %s", timeout)
	}
}

// listWriters returns the clients that can have writes and are not stopped.
func (g *Generator) listWriters() []*Client {
	return slices.DeleteFunc(slices.Concat(g.publishers, g.listExtraClients()), func(writer *Client) bool { return writer.isStopped })
}

// drainClients brings online the clients whose attestation failed, and reports whether the drain is complete after elapsed.
func (g *Generator) drainClients(ctx context.Context, elapsed time.Duration) bool {
	// In direct mode the SDK keeps retrying, and the ledger would need many epochs for the backlog.
	if g.scenario.Readers.Attest != scenario.AttestDirect {
		if _, failedCount := g.attestAll(ctx, slices.Concat(g.listWriters(), g.readers)); failedCount > 0 {
			return false
		}
	}
	state := g.monitor.getState()
	if elapsed >= convictedWriteTimeout && slices.Contains(state.outcomes, protocol.Convicted) && state.successorDecidedCount == 0 {
		g.stopWriters(ctx, func(writer *Client) bool {
			return !writer.hasWriteIn(client.WriteReceipted) && writer.hasPendingWrite()
		})
	}
	if !g.hasAllVerdicts(state) {
		return false
	}
	if slices.ContainsFunc(g.listCheats(), func(cheat scenario.Cheat) bool { return cheat.Kind.StopsSaving() }) {
		return true
	}
	// An honest server covers an unverified epoch with a later one.
	return state.outcomes[len(state.outcomes)-1] != protocol.Unverified && !slices.ContainsFunc(g.listWriters(), func(writer *Client) bool {
		return writer.hasWriteIn(client.WritePending, client.WriteReceipted)
	})
}

// hasAllVerdicts reports whether every validator has the verdict of every covering epoch.
func (g *Generator) hasAllVerdicts(state ledgerState) bool {
	return min(slices.Min(state.decidedCounts), cmp.Or(state.successorDecidedCount, math.MaxUint64)) > g.lastEpoch.Load()
}

// listCheats includes those of another shard.
func (g *Generator) listCheats() []scenario.Cheat {
	return slices.Concat(g.scenario.Cheats, g.config.RemoteCheats)
}

func (c *Client) hasWriteIn(states ...client.WriteState) bool {
	return slices.ContainsFunc(c.SDK.ListWrites(), func(write client.WriteStatus) bool { return slices.Contains(states, write.State) })
}

func (c *Client) hasPendingWrite() bool { return c.hasWriteIn(client.WritePending) }

// stopWriters closes each writer that isSelected accepts, records its pending writes, and returns the number of those writers.
func (g *Generator) stopWriters(ctx context.Context, isSelected func(*Client) bool) uint64 {
	var stoppedCount atomic.Uint64
	writers := g.listWriters()
	_ = runEach(ctx, len(writers), attestationWorkers, func(ctx context.Context, index int) error { // fails only if ctx ends
		if writer := writers[index]; isSelected(writer) {
			stoppedCount.Add(1)
			writer.stop(ctx)
		}
		return nil
	})
	return stoppedCount.Load()
}

func (c *Client) stop(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	c.isStopped = true
	c.sessionEnd.Store(math.MaxUint32)
	_ = c.SDK.Close(ctx) // the checker reports an operation without an attestation
	for _, write := range c.SDK.ListWrites() {
		if write.State == client.WritePending {
			c.recordWriteStatus(write)
		}
	}
}

// readBack reads every key that this shard wrote, with new clients that have
// no earlier view. They do not attest: the history itself judges their reads.
func (g *Generator) readBack(ctx context.Context) error {
	batches, keyCount := g.listKeyBatches(protocol.MaxReadKeys)
	g.mutex.Lock()
	extraBatches := slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(g.extraKeys)), protocol.MaxReadKeys))
	g.mutex.Unlock()
	g.printProgress("drain: reading back %d keys", keyCount)
	if slices.ContainsFunc(g.listCheats(), scenario.Cheat.StopsServers) {
		keys := slices.Concat(extraBatches...)
		for _, batch := range batches {
			keys = append(keys, g.listKeys(batch)...)
		}
		return g.readBackSavedState(ctx, keys)
	}
	readers := make([]*Client, readBackWorkers)
	for index := range readers {
		reader, err := g.newExtraClient(history.PhaseReadBack, clientSettings{options: client.Options{ManualAttestation: true, MaxReceipts: -1}})
		if err != nil {
			return err
		}
		readers[index] = reader
		defer reader.abandon()
	}
	return runEach(ctx, len(batches)+len(extraBatches), len(readers), func(ctx context.Context, index int) error {
		if index >= len(batches) {
			return readers[index%len(readers)].readMany(ctx, extraBatches[index-len(batches)])
		}
		return readers[index%len(readers)].readMany(ctx, g.listKeys(batches[index]))
	})
}

func (c *Client) readMany(ctx context.Context, keys []string) (err error) {
	queries := make([]client.Query, len(keys))
	for index, key := range keys {
		queries[index].Key = key
	}
	for range readBackAttempts {
		operation := c.startOperation(c.generator.recorder.Now())
		var items []client.Item
		if items, err = c.SDK.GetMany(ctx, queries); err == nil {
			operation.Returned = c.generator.recorder.Now()
			for _, item := range items {
				c.recordRead(operation, item, nil)
			}
			break
		}
	}
	return err
}
