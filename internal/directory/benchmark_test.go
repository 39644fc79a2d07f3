package directory

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var (
	keyCount   = flag.Int("keys", 1_000_000, "number of keys in the benchmarked store")
	valueBytes = flag.Int("value-bytes", 256, "length of each benchmarked value")
)

// workload writes unsigned records, since Sequence does not check signatures.
type workload struct {
	store    *Store
	random   *rand.Rand
	versions []uint32
	template protocol.WriteWithValue
}

func newWorkload(b *testing.B, omitValues bool) *workload {
	f := &fixture{t: b, random: rand.New(rand.NewPCG(1, 0)), records: map[string]protocol.WriteWithValue{}}
	f.store = openStore(b, Options{Path: b.TempDir(), Log: testLog, OmitValues: omitValues})
	f.sequence(f.rotatePublisher())
	return &workload{f.store, f.random, make([]uint32, *keyCount), f.makeWrite("acme/template", f.drawBytes(*valueBytes))}
}

func formatKey(number int) string { return "acme/package-" + strconv.Itoa(number) }

// drawKey inverts the continuous approximation of a Zipf distribution with exponent 0.99.
func (w *workload) drawKey() int {
	const exponent = 1 - 0.99
	return int(math.Pow(1+w.random.Float64()*(math.Pow(float64(*keyCount), exponent)-1), 1/exponent)) - 1
}

func (w *workload) makeBatch(length int, selectKey func(offset int) int) Batch {
	writes := make([]protocol.WriteWithValue, length)
	for offset := range writes {
		number := selectKey(offset)
		w.versions[number]++
		writes[offset] = w.template
		writes[offset].Write.Key, writes[offset].Write.Version = formatKey(number), uint64(w.versions[number])
	}
	return Batch{Writes: writes, IsPipelined: true}
}

func (w *workload) sequence(b *testing.B, batch Batch) {
	result, err := w.store.Sequence(batch, Commit{})
	testutil.RequireNoError(b, err)
	for _, write := range result.Results {
		if write.Refusal != nil {
			b.Fatal(write.Refusal)
		}
	}
}

func (w *workload) writeEveryKey(b *testing.B) {
	for begin := 0; begin < *keyCount; begin += protocol.MaxPageItems {
		w.sequence(b, w.makeBatch(min(protocol.MaxPageItems, *keyCount-begin), func(offset int) int { return begin + offset }))
	}
}

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runWithCPU also reports the CPU time of the whole process, which includes flushes, compactions and garbage collection.
func runWithCPU(b *testing.B, name string, run func(b *testing.B)) {
	b.Run(name, func(b *testing.B) {
		b.ReportAllocs()
		before := getProcessCPU(b)
		run(b)
		b.ReportMetric(float64(getProcessCPU(b)-before)/float64(b.N), "cpu-ns/op")
	})
}

func BenchmarkServer(b *testing.B) {
	w := newWorkload(b, false)
	w.writeEveryKey(b)
	for w.store.database.pebble.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(100 * time.Millisecond)
	}
	keys := make([]string, 1<<21)
	for index := range keys {
		keys[index] = formatKey(w.drawKey())
	}
	runWithCPU(b, "read", func(b *testing.B) {
		var lookup Lookup
		for index := range b.N {
			if err := w.store.Read(keys[index%len(keys)], &lookup); err != nil || lookup.Endorsement == nil {
				b.Fatalf("Read returned %+v, %v", lookup, err)
			}
			if index%2400 == 0 {
				w.sequence(b, Batch{})
			}
		}
	})
	runWithCPU(b, "head-at", func(b *testing.B) {
		for index := range b.N {
			if _, err := w.store.HeadAt(w.store.Size() - uint64(index%100_000)); err != nil {
				b.Fatal(err)
			}
		}
	})
	runWithCPU(b, "read-node", func(b *testing.B) {
		for index := range b.N {
			if _, err := w.store.ReadNode(protocol.NodeID{Index: w.store.Size() - 1 - uint64(index*37%100_000)}); err != nil {
				b.Fatal(err)
			}
		}
	})
	runWithCPU(b, "tick", func(b *testing.B) {
		for range b.N {
			w.sequence(b, Batch{})
		}
	})
	for _, length := range []int{25, 160, 400} {
		runWithCPU(b, fmt.Sprintf("write/batch=%d", length), func(b *testing.B) {
			for done := 0; done < b.N; done += length {
				w.sequence(b, w.makeBatch(length, func(int) int { return w.drawKey() }))
			}
		})
	}
}

// BenchmarkReplay times an aggregator's work per signed write, in pages of 256.
func BenchmarkReplay(b *testing.B) {
	source, follower := newWorkload(b, true), newWorkload(b, true)
	source.writeEveryKey(b)
	follower.writeEveryKey(b)
	b.Run("page=256", func(b *testing.B) {
		for done := 0; done < b.N; done += 256 {
			b.StopTimer()
			batch := source.makeBatch(256, func(int) int { return source.drawKey() })
			for offset := range batch.Writes {
				batch.Writes[offset].Write.RegistrationVersion = 0
				testLog.SignWrite(&batch.Writes[offset].Write, ownerKey)
			}
			source.sequence(b, batch)
			page := fetchPage(b, source.store, follower.store)
			b.StartTimer()
			if invalid, err := follower.store.Replay(page, Commit{}); invalid != nil || err != nil {
				b.Fatalf("Replay returned %+v, %v", invalid, err)
			}
		}
	})
}
