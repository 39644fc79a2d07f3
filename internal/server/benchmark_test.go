package server

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// configVariable makes the test binary run one replica, until its standard input closes.
	configVariable = "TALLYROD_TEST_SERVER_CONFIG"

	benchmarkKeyCount = 100_000
	benchmarkDuration = 5 * time.Second
)

var tickInterval = flag.Duration("tick-interval", 0, "tick interval of BenchmarkCluster (default: the server's)")

func TestMain(m *testing.M) {
	path := os.Getenv(configVariable)
	if path == "" {
		os.Exit(m.Run())
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() { _, _ = io.Copy(io.Discard, os.Stdin); cancel() }()
	config, err := node.LoadYAML[Config](path)
	if err == nil {
		err = Run(ctx, config)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// startProcesses is launchProcesses, and waits until the targets serve.
func (c *testCluster) startProcesses(targets ...*testReplica) {
	c.launchProcesses(targets...)
	c.waitUntilServing(targets...)
}

// launchProcesses runs each target in its own process, which stop ends with SIGKILL.
func (c *testCluster) launchProcesses(targets ...*testReplica) {
	for _, target := range targets {
		command, exited := exec.Command(os.Args[0]), make(chan error, 1)
		command.Env, command.Stderr = append(os.Environ(), configVariable+"="+target.config.watchedFile), os.Stderr
		_, err := command.StdinPipe()
		testutil.RequireNoError(c, err)
		testutil.RequireNoError(c, command.Start())
		target.cancel, target.exited = func() { _ = command.Process.Kill() }, exited
		target.processID = command.Process.Pid
		go func() { _ = command.Wait(); exited <- nil }()
	}
}

var cpuPattern = regexp.MustCompile(`(?m)^process_cpu_seconds_total (\S+)$`)

func (c *testCluster) getCPUSeconds() (total float64) {
	for _, target := range c.replicas {
		page, err := transport.Get(c.Context(), protocol.Endpoint{URL: "http://" + target.config.AdminListenAddress}, node.MetricsPath)
		testutil.RequireNoError(c, err)
		seconds, err := strconv.ParseFloat(string(cpuPattern.FindSubmatch(page)[1]), 64)
		testutil.RequireNoError(c, err)
		total += seconds
	}
	return total
}

func formatBenchmarkKey(index int) string { return fmt.Sprint("publisher/key-", index) }

// loadKeys writes version 1 of every key.
func (c *testCluster) loadKeys() {
	const writerCount, requestWrites = 20, 100
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for first := writer * requestWrites; first < benchmarkKeyCount; first += writerCount * requestWrites {
				writes := make([]protocol.WriteWithValue, requestWrites)
				for offset := range writes {
					writes[offset] = c.makeOwnerWrite(formatBenchmarkKey(first+offset), 1, make([]byte, 256))
				}
				if _, err := (&session{cluster: c}).write(c.replicas[writer%len(c.replicas)], writes...); err != nil {
					c.Error(err)
				}
			}
		})
	}
	writers.Wait()
}

type benchmarkRequest struct {
	route   string
	encoded []byte
}

// readShape is zero for a plain read of one key.
type readShape struct {
	keyCount     int
	knownVersion uint64
}

// makeRequests returns Zipf reads with a view that holds its prefix, and writes of distinct keys.
func (c *testCluster) makeRequests(readCount, writeCount int, shape readShape) []benchmarkRequest {
	random := rand.New(rand.NewPCG(1, 1))
	zipf, views := rand.NewZipf(random, 1.01, 1, benchmarkKeyCount-1), protocol.ViewList{Sizes: []uint64{benchmarkKeyCount}, HoldsPrefix: true}
	var requests []benchmarkRequest
	for index := range readCount {
		request := protocol.ReadRequest{Nonce: protocol.HashBytes(fmt.Append(nil, index)), Views: views}
		for range max(1, shape.keyCount) {
			request.Queries = append(request.Queries, protocol.KeyQuery{Key: formatBenchmarkKey(int(zipf.Uint64())), KnownVersion: shape.knownVersion})
		}
		requests = append(requests, benchmarkRequest{protocol.RouteRead, wire.Encode(&request)})
	}
	for index := range writeCount {
		write := c.makeOwnerWrite(formatBenchmarkKey(index%benchmarkKeyCount), uint64(2+index/benchmarkKeyCount), make([]byte, 256))
		requests = append(requests, benchmarkRequest{protocol.RouteWrite, wire.Encode(&protocol.WriteRequest{Writes: []protocol.WriteWithValue{write}, Views: views})})
	}
	random.Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })
	return requests
}

// sendOpenLoop spreads requests evenly over benchmarkDuration and returns their latencies from the scheduled time.
func (c *testCluster) sendOpenLoop(requests []benchmarkRequest, options transport.ClientOptions) []time.Duration {
	var clients []*transport.Client
	for _, target := range c.replicas {
		clients = append(clients, c.dial(target, options))
	}
	latencies, start := make([]time.Duration, len(requests)), time.Now()
	var calls sync.WaitGroup
	var failureCount atomic.Int64
	for index, request := range requests {
		scheduled := start.Add(benchmarkDuration * time.Duration(index) / time.Duration(len(requests)))
		time.Sleep(time.Until(scheduled))
		calls.Go(func() {
			if _, err := clients[index%len(clients)].Call(c.Context(), request.route, request.encoded); err != nil && failureCount.Add(1) == 1 {
				c.Error(err)
			}
			latencies[index] = time.Since(scheduled)
		})
	}
	calls.Wait()
	return latencies
}

// BenchmarkCluster reports the CPU time of three server processes per operation, over TLS. Run it with -benchtime 1x.
func BenchmarkCluster(b *testing.B) {
	stream, http := transport.ClientOptions{Stream: true}, transport.ClientOptions{MaxConnections: 1024}
	for _, workload := range []struct {
		name                string
		readRate, writeRate int
		options             transport.ClientOptions
		shape               readShape
	}{
		{"read/stream", 60_000, 0, stream, readShape{}}, {"read/http", 60_000, 0, http, readShape{}},
		{"conditional/stream", 60_000, 0, stream, readShape{knownVersion: 1}},
		{"eight-keys/stream", 7_500, 0, stream, readShape{keyCount: 8}}, {"eight-keys/http", 7_500, 0, http, readShape{keyCount: 8}},
		{"write/stream", 0, 4_000, stream, readShape{}}, {"write/peak", 0, 20_000, stream, readShape{}},
		{"mix/stream", 60_000, 4_000, stream, readShape{}}, {"mix/http", 60_000, 4_000, http, readShape{}},
	} {
		b.Run(workload.name, func(b *testing.B) {
			c := newCluster(b, 3, 0, func(config *Config) {
				config.RaftLogBytes, config.CacheBytes, config.TickInterval = 0, 0, *tickInterval
			})
			c.startProcesses(c.replicas...)
			c.loadKeys()
			seconds := int(benchmarkDuration.Seconds())
			requests := c.makeRequests(workload.readRate*seconds, workload.writeRate*seconds, workload.shape)
			startCPU := c.getCPUSeconds()
			latencies := c.sendOpenLoop(requests, workload.options)
			b.ReportMetric((c.getCPUSeconds()-startCPU)*1e6/float64(len(requests)), "server-µs/op")
			// The first second includes the TLS handshakes.
			latencies = latencies[len(latencies)/seconds:]
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, "p99-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkLeaderKill reports how long a write that is sent just after the leader's SIGKILL takes.
func BenchmarkLeaderKill(b *testing.B) {
	c := newCluster(b, 3, 0)
	c.startProcesses(c.replicas...)
	load := c.startWorkload()
	var durations []time.Duration
	for b.Loop() {
		load.waitForProgress()
		leader, followers := c.findLeader()
		start := time.Now()
		c.stop(leader)
		(&session{cluster: c}).requireWrite(followers[0], c.makeOwnerWrite("key", uint64(len(durations)+1), nil))
		durations = append(durations, time.Since(start))
		c.startProcesses(leader)
	}
	load.verify(c.replicas...)
	slices.Sort(durations)
	b.ReportMetric(durations[len(durations)/2].Seconds(), "median-s")
	b.ReportMetric(durations[len(durations)-1].Seconds(), "max-s")
}

// BenchmarkLargeWrite writes the largest value, and reports the slowest concurrent read on another replica.
func BenchmarkLargeWrite(b *testing.B) {
	c := newCluster(b, 3, 0, func(config *Config) { config.RaftLogBytes = 0 })
	c.startProcesses(c.replicas...)
	_, followers := c.findLeader()
	var isStopped atomic.Bool
	var reader sync.WaitGroup
	var slowest time.Duration
	reader.Go(func() {
		for client := (&session{cluster: c}); !isStopped.Load(); {
			start := time.Now()
			if _, err := client.read(followers[1], protocol.KeyQuery{Key: "small"}); err != nil {
				b.Error(err)
			}
			slowest = max(slowest, time.Since(start))
		}
	})
	value := make([]byte, protocol.MaxValueBytes)
	for version := uint64(1); b.Loop(); version++ {
		value[0]++
		(&session{cluster: c}).requireWrite(followers[0], c.makeOwnerWrite("large", version, value))
	}
	isStopped.Store(true)
	reader.Wait()
	b.ReportMetric(slowest.Seconds(), "slowest-read-s")
}
