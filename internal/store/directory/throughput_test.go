package directory_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/offheap"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Run these benchmarks with -benchtime 1x. Each case is long enough to include flushes and compactions.
var (
	caseTicks        = flag.Int("ticks", 2500, "number of batches in each case of BenchmarkApply and BenchmarkReplay")
	profileDirectory = flag.String("profile-directory", "", "directory for a CPU profile of each case")
)

// The publishers, the value sizes and the tick are those of scenarios/woodvale-10x.yaml.
const (
	publisherCount = 20_000
	tickInterval   = 6 * time.Millisecond
	// maxCaseWrites bounds the memory of the prepared batches.
	maxCaseWrites = 2_000_000
)

// writeCase offers one batch per tickInterval or, if isUnpaced, as many as the store takes.
type writeCase struct {
	batchWrites           int
	hasNewKeys, isUnpaced bool
}

var writeCases = []writeCase{{24, false, false}, {240, false, false}, {600, false, false}, {2000, false, true}, {2000, true, true}}

func (c writeCase) String() string {
	return fmt.Sprintf("batch=%d,new=%t,unpaced=%t", c.batchWrites, c.hasNewKeys, c.isUnpaced)
}

// generator makes the next writes of store.
type generator struct {
	store      *directory.Store
	options    directory.Options
	random     *rand.Rand
	publishers []*protocol.PrivateKey
	templates  []protocol.WriteWithValue
	keyCount   int
}

func newGenerator(b *testing.B, omitValues bool) *generator {
	g := &generator{options: directory.Options{Path: b.TempDir(), Log: directory.TestLog, MayLackValues: omitValues}, random: rand.New(rand.NewPCG(1, 0))}
	var err error
	g.store, err = directory.Open(g.options)
	testutil.RequireNoError(b, err)
	for _, length := range slices.Concat(slices.Repeat([]int{64}, 90), slices.Repeat([]int{1200}, 9), []int{4096}) {
		value := make([]byte, length)
		g.templates = append(g.templates, protocol.WriteWithValue{Write: protocol.Write{ValueHash: protocol.HashBytes(value), RegistrationVersion: 1}, Value: value})
	}
	return g
}

// preload registers the publishers and writes every key, without signatures. It passes each result to visit.
func (g *generator) preload(b *testing.B, visit func([]protocol.WriteWithValue, *directory.Sequenced)) {
	var registrations []protocol.WriteWithValue
	for number := range publisherCount {
		key := protocol.NewKeyFromSeed([32]byte{3, byte(number), byte(number >> 8)})
		publicKey := key.Public()
		write := protocol.Write{Key: protocol.RegistrationPrefix + "publisher-" + strconv.Itoa(number), Version: 1, ValueHash: protocol.HashBytes(publicKey[:])}
		directory.TestLog.SignWrite(&write, directory.OwnerKey)
		g.publishers, registrations = append(g.publishers, key), append(registrations, protocol.WriteWithValue{Write: write, Value: publicKey[:]})
	}
	visit(registrations, sequenceWrites(b, g.store, registrations))
	g.measureWrites(b, "preload", *directory.BenchmarkKeyCount, func() []time.Duration {
		for g.keyCount < *directory.BenchmarkKeyCount {
			writes := g.makeWrites(min(2000, *directory.BenchmarkKeyCount-g.keyCount), true)
			visit(writes, sequenceWrites(b, g.store, writes))
		}
		return nil
	})
}

// makeWrites returns unsigned writes of new keys, or of existing ones with the scenario's Zipf exponents.
func (g *generator) makeWrites(count int, hasNewKeys bool) []protocol.WriteWithValue {
	writes, versions := make([]protocol.WriteWithValue, count), map[int]uint64{}
	for index := range writes {
		number := g.keyCount
		if hasNewKeys {
			g.keyCount++
		} else {
			number = directory.DrawZipf(g.random, 0.8, publisherCount) + publisherCount*directory.DrawZipf(g.random, 0.99, g.keyCount/publisherCount)
		}
		writes[index] = g.templates[g.random.IntN(len(g.templates))]
		write, publisher := &writes[index].Write, number%publisherCount
		write.Key, write.Signer = "publisher-"+strconv.Itoa(publisher)+"/"+strconv.Itoa(number), g.publishers[publisher].Public()
		write.OperationID[0], write.OperationID[1] = byte(publisher), byte(publisher>>8)
		if write.Version = 1; !hasNewKeys {
			versions[number]++
			write.Version = g.store.FindVersion(write.Key) + versions[number]
		}
	}
	return writes
}

func (g *generator) makeCaseWrites(c writeCase) []protocol.WriteWithValue {
	return g.makeWrites(min(maxCaseWrites, *caseTicks*c.batchWrites), c.hasNewKeys)
}

func (g *generator) signWrites(writes []protocol.WriteWithValue) {
	var workers sync.WaitGroup
	for share := range slices.Chunk(writes, 10_000) {
		workers.Go(func() {
			for index := range share {
				write := &share[index].Write
				directory.TestLog.SignWrite(write, g.publishers[int(write.OperationID[0])|int(write.OperationID[1])<<8])
			}
		})
	}
	workers.Wait()
}

// makePages returns what a server would stream for the writes of c.
func (g *generator) makePages(b *testing.B, c writeCase) (encoded [][]byte) {
	writes := g.makeCaseWrites(c)
	g.signWrites(writes)
	roots := g.store.ComputeStateRoots(writes)
	proof, err := protocol.ProveRanges([]uint64{g.store.Size()}, g.store.ReadNode)
	testutil.RequireNoError(b, err)
	frontier := protocol.Frontier{Size: g.store.Size(), Hashes: proof.Hashes}
	for batch := range slices.Chunk(writes, c.batchWrites) {
		var page protocol.EntriesResponse
		start, nodes := frontier.Size, protocol.PartialTree{}
		for node := range protocol.RangeNodes(0, start) {
			nodes[node] = frontier.Hashes[len(nodes)]
		}
		for offset := range len(batch) + 1 {
			entry, value := protocol.Entry{StateRoot: roots[min(offset, len(batch)-1)]}, []byte(nil)
			if offset < len(batch) {
				entry.Write, value = &batch[offset].Write, batch[offset].Value
			}
			page.Entries, page.Values = append(page.Entries, wire.Encode(&entry)), append(page.Values, value)
			leaf := protocol.HashLeaf(page.Entries[offset])
			nodes.AddLeaves(frontier.Size, leaf)
			frontier.Append(leaf)
		}
		page.Checkpoint = directory.TestLog.SignCheckpoint(frontier.Head(), directory.ServerKey)
		page.Proof, err = protocol.ProveRanges([]uint64{start, frontier.Size}, nodes.ReadNode)
		testutil.RequireNoError(b, err)
		encoded, roots = append(encoded, copyOffHeap(b, &page)), roots[len(batch):]
	}
	return encoded
}

// copyOffHeap encodes message outside the Go heap, whose size would otherwise make garbage collection rare.
func copyOffHeap(b *testing.B, message wire.Message) []byte {
	return wire.Transform(message, func(encoded []byte) []byte {
		copied := offheap.Allocate[byte](len(encoded))
		b.Cleanup(func() { offheap.Free(copied) })
		copy(copied, encoded)
		return copied
	})
}

func sequenceWrites(b *testing.B, store *directory.Store, writes []protocol.WriteWithValue) *directory.Sequenced {
	result, err := store.Sequence(directory.Batch{Writes: writes}, directory.Commit{})
	testutil.RequireNoError(b, err)
	for index := range result.Results {
		if refusal := result.Results[index].Refusal; refusal != nil {
			b.Fatal(refusal)
		}
	}
	return result
}

// measureWrites reports the rate of run, the CPU time of the whole process, and quantiles of the latencies that run returns.
func (g *generator) measureWrites(b *testing.B, name string, writeCount int, run func() []time.Duration) {
	if runtime.GC(); *profileDirectory != "" {
		profile, err := os.Create(filepath.Join(*profileDirectory, filepath.Dir(b.Name())+"-"+name+".pprof"))
		testutil.RequireNoError(b, err)
		testutil.RequireNoError(b, pprof.StartCPUProfile(profile))
		defer func() { pprof.StopCPUProfile(); testutil.RequireNoError(b, profile.Close()) }()
	}
	b.ResetTimer()
	startCPU, startBytes := directory.GetProcessCPU(b), countDiskWriteBytes(b)
	latencies := run()
	if name != "open" {
		testutil.RequireNoError(b, g.store.FinishBackgroundWork())
	}
	b.StopTimer()
	b.ReportMetric(float64(writeCount)/b.Elapsed().Seconds(), "writes/s")
	b.ReportMetric(float64((directory.GetProcessCPU(b)-startCPU).Microseconds())/float64(writeCount), "cpu-µs/write")
	b.ReportMetric(float64(countDiskWriteBytes(b)-startBytes)/float64(writeCount), "disk-B/write")
	if slices.Sort(latencies); len(latencies) > 0 {
		for _, percent := range []int{50, 90, 99} {
			b.ReportMetric(latencies[len(latencies)*percent/100].Seconds()*1e3, fmt.Sprintf("p%d-ms", percent))
		}
	}
}

func countDiskWriteBytes(b *testing.B) int64 {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return 512 * usage.Oublock
}

// waitForTick returns the arrival time of the batch at index, which precedes the call if the caller is late.
func (c writeCase) waitForTick(start time.Time, index int) time.Time {
	if due := start.Add(time.Duration(index) * tickInterval); !c.isUnpaced {
		if time.Now().After(due) {
			return due
		}
		time.Sleep(time.Until(due))
	}
	return time.Now()
}

func (g *generator) measureOpen(b *testing.B) {
	testutil.RequireNoError(b, g.store.Close())
	g.measureWrites(b, "open", g.keyCount, func() (_ []time.Duration) {
		var err error
		g.store, err = directory.Open(g.options)
		testutil.RequireNoError(b, err)
		return nil
	})
	testutil.RequireNoError(b, g.store.Close())
}

type encodedWrites []protocol.WriteWithValue

func (w *encodedWrites) Code(c *wire.Codec) {
	wire.List(c, (*[]protocol.WriteWithValue)(w), math.MaxInt)
}

// BenchmarkApply times a replica from a committed batch to its tree head.
func BenchmarkApply(b *testing.B) {
	g := newGenerator(b, false)
	b.Run("preload", func(b *testing.B) { g.preload(b, func([]protocol.WriteWithValue, *directory.Sequenced) {}) })
	for _, c := range writeCases {
		b.Run(c.String(), func(b *testing.B) {
			var batches [][]byte
			for batch := range slices.Chunk(g.makeCaseWrites(c), c.batchWrites) {
				batches = append(batches, copyOffHeap(b, new(encodedWrites(batch))))
			}
			g.measureWrites(b, c.String(), len(batches)*c.batchWrites, func() (latencies []time.Duration) {
				start := time.Now()
				for index, encoded := range batches {
					arrival := c.waitForTick(start, index)
					var writes encodedWrites
					testutil.RequireNoError(b, wire.DecodeShared(encoded, &writes))
					sequenceWrites(b, g.store, writes)
					latencies = append(latencies, time.Since(arrival))
				}
				return latencies
			})
		})
	}
	b.Run("open", g.measureOpen)
}

// streamAuditor is the follow.Auditor of an aggregator in group 0 that gets every entry from the stream.
type streamAuditor struct {
	follow.Auditor
	store *directory.Store
	size  wait.Value[uint64]
}

func (*streamAuditor) GetProgress() follow.Progress { return follow.Progress{NeedsValues: true} }
func (a *streamAuditor) OnGrowth()                  { a.size.Update(func(size *uint64) { *size = a.store.Size() }) }

// BenchmarkReplay times an aggregator from a streamed page to its sync.
func BenchmarkReplay(b *testing.B) {
	g := newGenerator(b, true)
	b.Run("preload", func(b *testing.B) { g.preload(b, func([]protocol.WriteWithValue, *directory.Sequenced) {}) })
	for _, c := range writeCases {
		b.Run(c.String(), func(b *testing.B) {
			pages := g.makePages(b, c)
			g.measureWrites(b, c.String(), len(pages)*c.batchWrites, func() []time.Duration { return c.streamPages(b, g.store, pages) })
		})
	}
	b.Run("open", g.measureOpen)
}

func (c writeCase) streamPages(b *testing.B, store *directory.Store, pages [][]byte) (latencies []time.Duration) {
	// This stands for the server's backpressure, which keeps the Follower from dropping pages.
	const maxUnreplayedWrites = 16_000
	network := &follow.Network{ListSources: func() (_, _ []protocol.Endpoint) { return nil, nil }, Logger: slog.New(slog.DiscardHandler)}
	auditor := &streamAuditor{store: store}
	auditor.OnGrowth()
	follower := follow.NewFollower(network, directory.TestLog, store, auditor)
	ctx, cancel := context.WithCancel(b.Context())
	result, arrivals := make(chan error, 1), make(chan time.Time, min(500, maxUnreplayedWrites/c.batchWrites))
	go func() { result <- follower.Run(ctx); cancel() }()
	firstIndex, pageEntries := store.Size(), uint64(c.batchWrites+1)
	go func() {
		defer close(arrivals)
		start := time.Now()
		for index, encoded := range pages {
			arrivals <- c.waitForTick(start, index)
			page, pageStart := new(api.Page), firstIndex+uint64(index)*pageEntries
			if err := wire.DecodeShared(encoded, page); err != nil {
				b.Error(err)
			}
			follower.Push(pageStart, page)
		}
	}()
	for arrival := range arrivals {
		end := firstIndex + uint64(len(latencies)+1)*pageEntries
		_, _ = auditor.size.Until(ctx, func(size uint64) bool { return size >= end }) // result has the cause of an error.
		latencies = append(latencies, time.Since(arrival))
	}
	cancel()
	testutil.RequireNoError(b, <-result)
	return latencies
}
