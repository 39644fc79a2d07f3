package server

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

var capacityKeyCount = flag.Int("keys", 1_000_000, "number of keys in BenchmarkCapacity")

const (
	// BenchmarkCapacity writes and reads enough to fill the record cache, the block cache, the memtables and the tiles.
	capacityWriteCount  = 1_200_000
	capacityReadCount   = 200_000
	capacityWorkerCount = 16
	// capacitySampleStride divides the number of every key that is read.
	capacitySampleStride = 100
	capacityOpenTimeout  = 30 * time.Minute
)

// makeCapacityWrite returns an unsigned write whose 8-byte value depends on number and version.
func makeCapacityWrite(number uint32, version uint64) protocol.WriteWithValue {
	value := binary.BigEndian.AppendUint64(nil, version<<32|uint64(number))
	write := protocol.Write{Key: formatBenchmarkKey(int(number)), Version: version, ValueHash: protocol.HashBytes(value), Signer: ownerKey.Public()}
	copy(write.OperationID[:], value)
	return protocol.WriteWithValue{Write: write, Value: value}
}

func runWorkers(count int, run func(worker int)) {
	var workers sync.WaitGroup
	for worker := range count {
		workers.Go(func() { run(worker) })
	}
	workers.Wait()
}

// makeInitialRecord returns version 1 of a key. Only the keys that verifySample may read have a valid
// signature, which a server does not check for an initial state. The others have as many arbitrary bytes.
func makeInitialRecord(log *protocol.Log, number uint32) protocol.WriteWithValue {
	record := makeCapacityWrite(number, 1)
	if write := &record.Write; number%capacitySampleStride == 0 {
		log.SignWrite(write, ownerKey)
	} else {
		write.Signature = protocol.Signature(bytes.Repeat(write.ValueHash[:], 2))
	}
	return record
}

// sortInitialState returns the key numbers, each below 32 bits of its key's hash and sorted by those, and the state root.
func sortInitialState(log *protocol.Log) (shards [trie.ShardCount][]uint64, root protocol.Hash) {
	for number := range *capacityKeyCount {
		keyHash := protocol.HashKey(formatBenchmarkKey(number))
		shard := &shards[trie.GetShard(&keyHash)]
		*shard = append(*shard, uint64(binary.BigEndian.Uint32(keyHash[:]))<<32|uint64(number))
	}
	state := trie.New()
	defer state.Free()
	runWorkers(trie.ShardCount, func(shard int) {
		slices.Sort(shards[shard])
		for _, key := range shards[shard] {
			write := makeInitialRecord(log, uint32(key)).Write
			state.Load(&trie.Leaf{TrieLeaf: protocol.TrieLeaf{KeyHash: protocol.HashKey(write.Key), RecordHash: write.Hash()}})
		}
	})
	state.Rehash()
	return shards, state.Root()
}

// createInitialStore stores every key at path, as a server does with an initial_state_file, and completes descriptor.
func createInitialStore(b *testing.B, path string, descriptor *protocol.LogDescriptor) {
	shards, root := sortInitialState(protocol.NewLog(*descriptor, nil))
	descriptor.InitialStateRoot = root
	log := protocol.NewLog(*descriptor, nil)
	store, err := directory.Open(directory.Options{Path: path, Log: log})
	testutil.RequireNoError(b, err)
	loader, err := store.NewLoader()
	testutil.RequireNoError(b, err)
	start := time.Now()
	for _, keys := range shards {
		for _, key := range keys {
			record := makeInitialRecord(log, uint32(key))
			if err := loader.Add(&record.Write, record.Value); err != nil {
				b.Fatal(err)
			}
		}
	}
	testutil.RequireNoError(b, loader.FinishInitialState(nil))
	testutil.RequireNoError(b, store.Close())
	b.ReportMetric(time.Since(start).Seconds(), "load-s")
}

// cloneStore copies a closed store, with hard links to its immutable tables, and returns their size.
func cloneStore(b *testing.B, source, destination string) (tableBytes int64) {
	testutil.RequireNoError(b, fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		testutil.RequireNoError(b, err)
		from, to := filepath.Join(source, name), filepath.Join(destination, name)
		if entry.IsDir() {
			return os.MkdirAll(to, 0o700)
		}
		if filepath.Ext(name) == ".sst" {
			info, err := entry.Info()
			testutil.RequireNoError(b, err)
			tableBytes += info.Size()
			return os.Link(from, to)
		}
		content, err := os.ReadFile(from)
		testutil.RequireNoError(b, err)
		return os.WriteFile(to, content, 0o600)
	}))
	return tableBytes
}

// launchAndWait returns the time until every target serves.
func (c *testCluster) launchAndWait(targets ...*testReplica) time.Duration {
	start := time.Now()
	c.launchProcesses(targets...)
	for _, target := range targets {
		testutil.WaitUntil(c, capacityOpenTimeout, "the replica serves", func() bool { return c.getStatus(target).Reason == "" })
	}
	c.waitUntilServing(targets...)
	return time.Since(start)
}

// updateKeys writes version 2 of the keys below writeCount.
func (c *testCluster) updateKeys(writeCount int) {
	const requestWrites = 100
	runWorkers(capacityWorkerCount, func(worker int) {
		for first := worker * requestWrites; first < writeCount; first += capacityWorkerCount * requestWrites {
			writes := make([]protocol.WriteWithValue, min(requestWrites, writeCount-first))
			for offset := range writes {
				writes[offset] = makeCapacityWrite(uint32(first+offset), 2)
				c.log.SignWrite(&writes[offset].Write, ownerKey)
			}
			retryTimeouts(c, func() ([]protocol.WriteResult, error) {
				return (&session{cluster: c}).write(c.replicas[worker%len(c.replicas)], writes...)
			})
		}
	})
}

// verifySample reads random keys from target with the SDK, which verifies each proof and signature.
func (c *testCluster) verifySample(target *testReplica, updatedCount int, seed uint64) {
	network, err := client.NewNetwork(c.genesis, client.NetworkOptions{})
	testutil.RequireNoError(c, err)
	defer network.Close()
	runWorkers(capacityWorkerCount, func(worker int) {
		reader, err := network.NewClient(client.Options{ManualAttestation: true})
		testutil.RequireNoError(c, err)
		defer reader.Abandon()
		ctx := client.WithServer(c.Context(), protocol.Endpoint{URL: "https://" + target.config.ListenAddress, PublicKey: target.key})
		random := rand.New(rand.NewPCG(seed, uint64(worker)))
		expected, queries := make([]protocol.WriteWithValue, protocol.MaxReadKeys), make([]client.Query, protocol.MaxReadKeys)
		for done := 0; done < capacityReadCount/capacityWorkerCount; done += len(queries) {
			for index := range queries {
				number, version := random.IntN(*capacityKeyCount)/capacitySampleStride*capacitySampleStride, uint64(1)
				if number < updatedCount {
					version = 2
				}
				expected[index] = makeCapacityWrite(uint32(number), version)
				queries[index].Key = expected[index].Write.Key
			}
			items, err := reader.GetMany(ctx, queries)
			testutil.RequireNoError(c, err)
			for index, write := range expected {
				if item := items[index]; item.Version != write.Write.Version || !bytes.Equal(item.Value, write.Value) {
					c.Errorf("key %q has version %d and value %x; expected %d and %x", item.Key, item.Version, item.Value, write.Write.Version, write.Value)
					return
				}
			}
		}
	})
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

func (c *testCluster) readPeakBytesPerKey(target *testReplica) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", target.processID))
	testutil.RequireNoError(c, err)
	kibibytes, err := strconv.ParseFloat(string(peakMemoryPattern.FindSubmatch(status)[1]), 64)
	testutil.RequireNoError(c, err)
	return 1024 * kibibytes / float64(*capacityKeyCount)
}

// BenchmarkCapacity reports the peak resident memory of three server processes with
// default settings and -keys keys, and the time of a restart after SIGKILL. It needs Linux.
func BenchmarkCapacity(b *testing.B) {
	genesis, initialPath := protocoltest.NewGenesis(1), b.TempDir()
	createInitialStore(b, initialPath, &genesis.Log.Descriptor)
	debug.FreeOSMemory()
	c := newClusterWithGenesis(b, genesis, 3, 0, func(config *Config) { config.RaftLogBytes, config.CacheBytes = 128<<20, 512<<20 })
	for _, target := range c.replicas {
		tableBytes := cloneStore(b, initialPath, filepath.Join(target.config.DataDirectory, "directory"))
		b.ReportMetric(float64(tableBytes)/float64(*capacityKeyCount), "disk-B/key")
	}
	testutil.RequireNoError(b, os.RemoveAll(initialPath))
	b.Logf("three replicas serve after %s", c.launchAndWait(c.replicas...))

	updatedCount, peakBytes := min(capacityWriteCount, *capacityKeyCount), 0.0
	c.updateKeys(updatedCount)
	for index, target := range c.replicas {
		c.verifySample(target, updatedCount, uint64(index))
		peakBytes = max(peakBytes, c.readPeakBytesPerKey(target))
		b.Logf("replica %d is verified; the largest peak is %.1f bytes per key", index, peakBytes)
	}
	b.ReportMetric(peakBytes, "peak-B/key")

	_, followers := c.findLeader()
	c.stop(followers[0])
	b.ReportMetric(c.launchAndWait(followers[0]).Seconds(), "restart-s")
	c.verifySample(followers[0], updatedCount, uint64(len(c.replicas)))
	b.ReportMetric(c.readPeakBytesPerKey(followers[0]), "restarted-peak-B/key")
	b.ReportMetric(0, "ns/op")
}
