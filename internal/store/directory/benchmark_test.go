package directory

import (
	"flag"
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

func newWorkload(b *testing.B) *workload {
	f := &fixture{t: b, random: rand.New(rand.NewPCG(1, 0)), records: map[string]protocol.WriteWithValue{}}
	f.store = openStore(b, Options{Path: b.TempDir(), Log: testLog})
	f.sequence(f.rotatePublisher())
	return &workload{f.store, f.random, make([]uint32, *keyCount), f.makeWrite("acme/template", f.drawBytes(*valueBytes))}
}

func formatKey(number int) string { return "acme/package-" + strconv.Itoa(number) }

// drawZipf returns a rank below count. It inverts the continuous approximation of a Zipf distribution.
func drawZipf(random *rand.Rand, exponent float64, count int) int {
	return int(math.Pow(1+random.Float64()*(math.Pow(float64(count+1), 1-exponent)-1), 1/(1-exponent))) - 1
}

func (w *workload) makeBatch(length int, selectKey func(offset int) int) Batch {
	writes := make([]protocol.WriteWithValue, length)
	for offset := range writes {
		number := selectKey(offset)
		w.versions[number]++
		writes[offset] = w.template
		writes[offset].Write.Key, writes[offset].Write.Version = formatKey(number), uint64(w.versions[number])
	}
	return Batch{Writes: writes}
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
	w := newWorkload(b)
	w.writeEveryKey(b)
	testutil.RequireNoError(b, w.store.FinishBackgroundWork())
	keys := make([]string, 1<<21)
	for index := range keys {
		keys[index] = formatKey(drawZipf(w.random, 0.99, *keyCount))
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
}
