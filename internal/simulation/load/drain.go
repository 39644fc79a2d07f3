package load

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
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
	// drainPollInterval is the time between two looks at the audit and the outboxes.
	drainPollInterval = 100 * time.Millisecond
	readBackWorkers   = 32
	readBackAttempts  = 3
)

// Drain waits, with no client operating, until every validator has the verdict
// of every covering epoch and no write awaits its final state. It then reads
// every written key back. What is missing after a timeout is left to the checker.
func (g *Generator) Drain(ctx context.Context) error {
	ledger := g.config.Genesis.Ledger
	raiseTo(&g.lastEpoch, ledger.OpenEpochAt(g.GetTipHeight()))
	timeout := drainEpochs*ledger.EpochDuration() + drainMargin
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stopProgress := startProgress(func() {
		state := g.monitor.getState()
		g.printProgress("drain: waiting for the verdict of epoch %d; height %d, %s", g.lastEpoch.Load(), state.tip.Height, state.describeLastVerdict())
	})
	_ = wait.Until(waitCtx, drainPollInterval, func() (bool, error) { return g.drainClients(waitCtx), nil })
	if stopProgress(); waitCtx.Err() != nil && ctx.Err() == nil {
		g.printProgress("drain: timeout after %s", timeout)
	}
	if err := g.readBack(ctx); err != nil && ctx.Err() == nil {
		g.printProgress("read-back failed: %v", err)
	}
	g.monitor.recordFinalReports(ctx)
	return ctx.Err()
}

// drainClients brings online the clients whose attestation failed, and reports whether the drain is complete.
func (g *Generator) drainClients(ctx context.Context) bool {
	writers := slices.Concat(g.publishers, g.listExtraClients())
	failedCount := uint64(0)
	// In direct mode the SDK keeps retrying, and the ledger would need many epochs for the backlog.
	if g.scenario.Readers.Attest != scenario.AttestDirect {
		_, failedCount = g.attestAll(ctx, slices.Concat(writers, g.readers))
	}
	state := g.monitor.getState()
	if failedCount > 0 || min(slices.Min(state.decidedCounts), cmp.Or(state.successorDecidedCount, math.MaxUint64)) <= g.lastEpoch.Load() {
		return false
	}
	if slices.ContainsFunc(g.scenario.Cheats, func(cheat scenario.Cheat) bool { return cheat.Kind.StopsSaving() }) {
		return true
	}
	// An honest server covers an unverified epoch with a later one.
	return state.outcomes[len(state.outcomes)-1] != protocol.Unverified && !slices.ContainsFunc(writers, (*Client).hasOpenWrite)
}

// hasOpenWrite reports whether a write is still pending or receipted.
func (c *Client) hasOpenWrite() bool {
	return slices.ContainsFunc(c.SDK.ListWrites(), func(write client.WriteStatus) bool {
		return write.State == client.WritePending || write.State == client.WriteReceipted
	})
}

// readBack reads every key that this shard wrote, with new clients that have
// no earlier view. They do not attest: the history itself judges their reads.
func (g *Generator) readBack(ctx context.Context) error {
	batches, keyCount := g.listKeyBatches(protocol.MaxReadKeys)
	g.mutex.Lock()
	extraBatches := slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(g.extraKeys)), protocol.MaxReadKeys))
	g.mutex.Unlock()
	g.printProgress("drain: reading back %d keys", keyCount)
	if slices.ContainsFunc(g.scenario.Cheats, scenario.Cheat.StopsServers) {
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
