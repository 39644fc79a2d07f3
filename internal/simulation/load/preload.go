package load

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// A shard has up to preloadWorkers batches in flight, and all shards together about
	// totalPreloadWorkers, because the servers refuse what exceeds about 20,000 writes.
	preloadWorkers      = 64
	totalPreloadWorkers = 160
	preloadTimeout      = time.Minute
	// The calls of connectionSpan get a connection before the load, from connectionReadCount reads on each.
	connectionSpan          = 90 * time.Millisecond
	connectionReadCount     = 32
	maxReservedAttestations = 8 << 20
)

// Preload creates the clients, registers the publishers and writes every key of
// this shard. A key that an earlier run left behind gets a new version.
func (g *Generator) Preload(ctx context.Context) error {
	if !g.hasTraffic {
		return nil
	}
	started := time.Now()
	if err := g.createClients(ctx); err != nil {
		return err
	}
	if err := g.registerPublishers(ctx); err != nil {
		return fmt.Errorf("register publishers: %w", err)
	}
	batches, keyCount := g.listKeyBatches(protocol.MaxRequestWrites)
	var writtenCount atomic.Int64
	stopProgress := startProgress(func() { g.printProgress("preload: %d of %d keys", writtenCount.Load(), keyCount) })
	defer stopProgress()
	err := runEach(ctx, len(batches), min(preloadWorkers, max(1, totalPreloadWorkers/g.trafficShard.Count)), func(ctx context.Context, index int) error {
		defer writtenCount.Add(int64(batches[index].keyCount))
		return g.preloadBatch(ctx, batches[index])
	})
	if err != nil {
		return fmt.Errorf("preload keys: %w", err)
	}
	g.attestAll(ctx, slices.Concat(g.publishers, g.listExtraClients()))
	g.reserveAttestations()
	if g.hasIndependentClients() {
		if err := g.prepareDevices(ctx); err != nil {
			return fmt.Errorf("open sessions: %w", err)
		}
	}
	g.prepareHeap(ctx)
	if err := g.openConnections(ctx); err != nil {
		return fmt.Errorf("open connections: %w", err)
	}
	g.printProgress("preload: %d keys of %d publishers written in %.1f s", keyCount, len(g.publishers), time.Since(started).Seconds())
	return ctx.Err()
}

// reserveAttestations keeps the history from copying its list of attestations, and stalling them, during the load.
func (g *Generator) reserveAttestations() {
	readers, duration := g.scenario.Readers, g.scenario.Duration.Seconds()
	perClient := 2 + duration/g.config.Genesis.Ledger.EpochDuration().Seconds() + duration/readers.SessionDuration.Seconds()
	count := perClient * (readers.OnlineFraction*float64(len(g.readers)) + float64(len(g.publishers)))
	g.recorder.ReserveAttestations(int(min(count, g.getOperationRate()*duration, maxReservedAttestations)))
}

// openConnections reads one key, and then attests too, with as many clients at once as a heavy
// load needs connections. Their handshakes would otherwise delay its start and its first boundary.
func (g *Generator) openConnections(ctx context.Context) error {
	if !g.isHighRate() || g.hasIndependentClients() || g.scenario.Transport == client.TransportStream {
		return nil
	}
	clientCount := int(g.getOperationRate() * connectionSpan.Seconds())
	return runEach(ctx, clientCount, clientCount, func(ctx context.Context, _ int) error {
		reader, err := g.newExtraClient(history.PhasePreload, clientSettings{options: client.Options{ManualAttestation: true, MaxReceipts: -1}})
		for count := 0; count < connectionReadCount && err == nil; count++ {
			if _, err = reader.Get(ctx, g.GetHotKey(0)); err == nil && count >= connectionReadCount/2 {
				_, err = reader.Attest(ctx)
			}
		}
		return err
	})
}

func (g *Generator) createClients(ctx context.Context) error {
	shard, attest := g.trafficShard, g.scenario.Readers.Attest
	g.publishers = make([]*Client, shard.countOwned(g.keys.publisherCount))
	g.readers = make([]*Client, shard.countOwned(g.scenario.Readers.Count))
	return runEach(ctx, len(g.publishers)+len(g.readers), runtime.GOMAXPROCS(0), func(_ context.Context, index int) (err error) {
		options := client.Options{
			ManualAttestation: attest == scenario.AttestEpochBoundary, DirectAttestation: attest == scenario.AttestDirect,
		}
		if reader := index - len(g.publishers); reader >= 0 {
			g.readers[reader], err = g.newClient(g.keys.publisherCount+g.getGlobalIndex(reader), history.PhaseLoad, clientSettings{options: options})
			return err
		}
		options.SigningKey = g.derivePublisherKey(formatPublisherName(g.getGlobalIndex(index)))
		g.publishers[index], err = g.newClient(g.getGlobalIndex(index), history.PhaseLoad, clientSettings{options: options})
		return err
	})
}

func (g *Generator) getGlobalIndex(index int) int {
	return index*g.trafficShard.Count + g.trafficShard.Index
}

// getPublisher returns the publisher of one of this shard's keys.
func (g *Generator) getPublisher(keyIndex int) *Client {
	return g.publishers[keyIndex%g.keys.publisherCount/g.trafficShard.Count]
}

func (g *Generator) registerPublishers(ctx context.Context) error {
	if !g.isOwner() {
		return nil
	}
	owner, err := g.newExtraClient(history.PhasePreload, clientSettings{options: client.Options{SigningKey: g.config.SigningKey, ManualAttestation: true}})
	if err != nil {
		return err
	}
	mutations := make([]client.Mutation, len(g.publishers))
	for index := range mutations {
		name := formatPublisherName(g.getGlobalIndex(index))
		if mutations[index], err = client.NewRegistration(name, g.derivePublisherKey(name).Public()); err != nil {
			return err
		}
	}
	existing, err := owner.writeInitialValues(ctx, mutations)
	if err != nil {
		return err
	}
	return runEach(ctx, len(existing), preloadWorkers, func(ctx context.Context, index int) error {
		// This writes nothing if an earlier run registered the same key, and fails for any other.
		name := existing[index].Key[len(protocol.RegistrationPrefix):]
		_, err := owner.SDK.AddPublisher(ctx, name, protocol.PublicKey(existing[index].Value))
		return err
	})
}

// keyBatch is keyCount consecutive keys of one publisher.
type keyBatch struct{ firstIndex, keyCount int }

// listKeyBatches divides this shard's keys into batches of at most maxKeyCount
// keys and protocol.MaxValueBytes. Neighboring batches have different publishers.
func (g *Generator) listKeyBatches(maxKeyCount int) (batches []keyBatch, keyCount int) {
	for _, size := range g.scenario.Keys.ValueBytes {
		maxKeyCount = min(maxKeyCount, protocol.MaxValueBytes/max(1, size.Size))
	}
	for offset := 0; offset < g.keys.countKeys(0); offset += maxKeyCount {
		for index := range g.publishers {
			publisher := g.getGlobalIndex(index)
			if count := min(maxKeyCount, g.keys.countKeys(publisher)-offset); count > 0 {
				batches, keyCount = append(batches, keyBatch{publisher + offset*g.keys.publisherCount, count}), keyCount+count
			}
		}
	}
	return batches, keyCount
}

func (g *Generator) listKeys(batch keyBatch) []string {
	keys := make([]string, batch.keyCount)
	for offset := range keys {
		keys[offset] = g.keys.formatKey(batch.firstIndex + offset*g.keys.publisherCount)
	}
	return keys
}

func (g *Generator) preloadBatch(ctx context.Context, batch keyBatch) error {
	random, publisher := newRandom(g.scenario.Seed, streamPreload, batch.firstIndex), g.getPublisher(batch.firstIndex)
	mutations := make([]client.Mutation, batch.keyCount)
	for index, key := range g.listKeys(batch) {
		value := generateBytes(random.Uint64(), drawValueSize(random, g.scenario.Keys.ValueBytes))
		mutations[index] = client.Mutation{Key: key, Value: value, Conditional: true}
	}
	existing, err := publisher.writeInitialValues(ctx, mutations)
	if err != nil || len(existing) == 0 {
		return err
	}
	for index := range existing {
		existing[index].Conditional = false
	}
	_, err = publisher.writeInitialValues(ctx, existing)
	return err
}

// writeInitialValues records the mutations that are applied, and returns those that met a conflict.
func (c *Client) writeInitialValues(ctx context.Context, mutations []client.Mutation) (conflicting []client.Mutation, err error) {
	for batch := range slices.Chunk(mutations, protocol.MaxRequestWrites) {
		batchCtx, cancel := context.WithTimeout(ctx, preloadTimeout)
		operation := c.startOperation(c.generator.recorder.Now())
		results := c.SDK.WriteBatch(batchCtx, batch)
		operation.Returned, operation.Phase = c.generator.recorder.Now(), history.PhasePreload
		cancel()
		for index, result := range results {
			switch {
			case result.Err == nil:
				c.recordWrite(operation, batch[index], result)
			case errors.Is(result.Err, client.ErrConflict):
				conflicting = append(conflicting, batch[index])
			default:
				return nil, result.Err
			}
		}
	}
	return conflicting, nil
}
