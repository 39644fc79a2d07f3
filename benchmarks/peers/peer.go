package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

const seedBytes = 8

// session is one connection to a peer. A revision is the position of a write in the peer's order.
type session interface {
	getValue(ctx context.Context, key string) (value []byte, revision uint64, err error)
	putValue(ctx context.Context, key string, value []byte) (revision uint64, err error)
}

// peerClient checks the answers of a peer.
type peerClient struct {
	workload   load.Workload
	valueBytes int
	// keyPrefix separates the keys of the shards.
	keyPrefix string
	// maxCalls delays the schedule of an overloaded peer. Latency still counts from the scheduled time.
	maxCalls int
	// readers and writers are one pool unless the clients are independent.
	readers, writers *sessionPool
	// revisions has the latest revision that a completed call returned for each key.
	revisions []atomic.Uint64
}

func measurePeer(
	ctx context.Context, o options, s *scenario.Scenario, addresses []string, open func(context.Context, *grpc.ClientConn) (session, error),
) (*result, error) {
	sizes := s.Keys.ValueBytes
	if len(sizes) != 1 || sizes[0].Size < seedBytes || s.Readers.MissingKeyFraction > 0 || s.Publishers.DeleteFraction > 0 {
		return nil, fmt.Errorf("scenario %s must have one value size of at least %d bytes, no missing keys and no deletes", s.Name, seedBytes)
	}
	p := &peerClient{workload: load.NewWorkload(s), valueBytes: sizes[0].Size, maxCalls: o.maxCalls, revisions: make([]atomic.Uint64, s.Keys.Count)}
	if o.shardCount > 1 {
		p.keyPrefix = fmt.Sprint(o.shardIndex, "/")
	}
	p.writers = &sessionPool{open: open}
	defer p.writers.close()
	p.readers = p.writers
	isIndependent := s.Readers.Connections == scenario.ConnectionsIndependent
	if isIndependent {
		p.readers, o.connectionCount = &sessionPool{open: open}, s.Publishers.Count
		defer p.readers.close()
		if err := p.readers.connectSlots(ctx, s, addresses, max(1, int(s.Readers.OnlineFraction*float64(s.Readers.Count)))); err != nil {
			return nil, err
		}
	}
	if err := p.writers.connectSlots(ctx, s, addresses, o.connectionCount); err != nil {
		return nil, err
	}
	if !o.skipsPreload {
		if err := p.preloadKeys(ctx); err != nil {
			return nil, fmt.Errorf("preload: %w", err)
		}
	}
	if !o.startTime.IsZero() && time.Now().After(o.startTime) {
		return nil, fmt.Errorf("the preload ended %s after -start-time", time.Since(o.startTime))
	}
	if time.Sleep(time.Until(o.startTime)); isIndependent {
		p.readers.scheduleExpiries(time.Now(), s.Readers.SessionDuration)
	}
	return p.measureLoad(ctx, o)
}

// preloadKeys writes one key per call, because immudb's read proof grows with the key's transaction.
func (p *peerClient) preloadKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.maxCalls)
	for keyIndex := range p.revisions {
		group.Go(func() error { return p.writeKey(ctx, keyIndex) })
	}
	return group.Wait()
}

func (p *peerClient) measureLoad(ctx context.Context, o options) (_ *result, err error) {
	var reads, writes []time.Duration
	measured, start := &result{System: o.system}, time.Now()
	measured.usage, err = o.processes.measureUsage(func() error {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return p.runSchedule(ctx, start, p.workload.GenerateReads(), p.readKey, &reads) })
		group.Go(func() error { return p.runSchedule(ctx, start, p.workload.GenerateWrites(), p.writeKey, &writes) })
		return group.Wait()
	})
	measured.completedOperations = uint64(len(reads) + len(writes))
	measured.ReadP50Millis, measured.ReadP99Millis = computeQuantileMillis(reads, 0.5), computeQuantileMillis(reads, 0.99)
	measured.WriteP99Millis = computeQuantileMillis(writes, 0.99)
	return measured, err
}

// runSchedule starts each call at its time, and stops at the first error.
func (p *peerClient) runSchedule(
	ctx context.Context, start time.Time, schedule iter.Seq2[time.Duration, int], call func(context.Context, int) error, latencies *[]time.Duration,
) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(p.maxCalls)
	for offset, keyIndex := range schedule {
		if time.Sleep(offset - time.Since(start)); ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			err := call(ctx, keyIndex)
			latency := time.Since(start) - offset
			mutex.Lock()
			defer mutex.Unlock()
			*latencies = append(*latencies, latency)
			return err
		})
	}
	return group.Wait()
}

func computeQuantileMillis(latencies []time.Duration, quantile float64) float64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()) / 1000
}

// generateValue returns seed followed by bytes that seed and keyIndex determine.
func (p *peerClient) generateValue(keyIndex int, seed uint64) []byte {
	source, value := rand.NewPCG(seed, uint64(keyIndex)), binary.LittleEndian.AppendUint64(make([]byte, 0, p.valueBytes+seedBytes), seed)
	for len(value) < p.valueBytes {
		value = binary.LittleEndian.AppendUint64(value, source.Uint64())
	}
	return value[:p.valueBytes]
}

func (p *peerClient) writeKey(ctx context.Context, keyIndex int) error {
	key, previous := p.keyPrefix+p.workload.FormatKey(keyIndex), p.revisions[keyIndex].Load()
	var revision uint64
	err := p.writers.callSession(ctx, func(writer session) (err error) {
		revision, err = writer.putValue(ctx, key, p.generateValue(keyIndex, rand.Uint64()))
		return err
	})
	if err == nil && revision <= previous {
		err = fmt.Errorf("write of key %q returned revision %d; expected more than %d", key, revision, previous)
	}
	storeMaximum(&p.revisions[keyIndex], revision)
	return err
}

// readKey fails unless the value was written to the key and is no older than any completed call's.
func (p *peerClient) readKey(ctx context.Context, keyIndex int) error {
	key, previous := p.keyPrefix+p.workload.FormatKey(keyIndex), p.revisions[keyIndex].Load()
	var value []byte
	var revision uint64
	err := p.readers.callSession(ctx, func(reader session) (err error) {
		value, revision, err = reader.getValue(ctx, key)
		return err
	})
	switch {
	case err != nil:
		return err
	case len(value) != p.valueBytes || !bytes.Equal(value, p.generateValue(keyIndex, binary.LittleEndian.Uint64(value))):
		return fmt.Errorf("read of key %q returned %d bytes that were not written to it", key, len(value))
	case revision < previous:
		return fmt.Errorf("read of key %q returned revision %d; expected at least %d", key, revision, previous)
	}
	storeMaximum(&p.revisions[keyIndex], revision)
	return nil
}

func storeMaximum(target *atomic.Uint64, value uint64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}
