package transport

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	benchmarkServerVariable = "TALLYROD_BENCHMARK_SERVER"
	benchmarkBatchInterval  = 4 * time.Millisecond
)

// TestMain lets the test binary act as the server of BenchmarkBatchedCalls, so
// that the server's CPU time is measured apart from the client's.
func TestMain(m *testing.M) {
	if security := os.Getenv(benchmarkServerVariable); security != "" {
		runBenchmarkServer(security == "tls")
		return
	}
	m.Run()
}

// runBenchmarkServer answers all waiting calls with 2,000 bytes each, once per
// benchmarkBatchInterval, until standard input is closed.
func runBenchmarkServer(useTLS bool) {
	var options inbound.ServerOptions
	if useTLS {
		options.Key = newTestKey(1)
	}
	server, err := inbound.Listen("127.0.0.1:0", options)
	if err != nil {
		panic(err)
	}
	var mutex sync.Mutex
	var waiting, batch []*inbound.Call
	server.Handle("/read", 1024, func(call *inbound.Call) {
		mutex.Lock()
		defer mutex.Unlock()
		waiting = append(waiting, call)
	})
	go func() {
		response := make([]byte, 2000)
		for range time.Tick(benchmarkBatchInterval) {
			mutex.Lock()
			batch, waiting = waiting, batch[:0]
			mutex.Unlock()
			for _, call := range batch {
				// Two hashes stand for the proof that is built between two responses.
				hash := protocol.HashBytes(response)
				copy(response, hash[:])
				hash = protocol.HashBytes(response)
				copy(response, hash[:])
				call.Respond(response)
			}
		}
	}()
	go func() { _ = server.Serve(context.Background()) }()
	fmt.Println(server.Endpoint().URL)
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// BenchmarkBatchedCalls offers calls at a fixed rate and reports the server
// process's CPU time per call, including the simulated work. Use -benchtime 200000x.
func BenchmarkBatchedCalls(b *testing.B) {
	for _, mode := range []string{"http", "stream"} {
		for _, security := range []string{"plaintext", "tls"} {
			for _, rate := range []int{20_000, 64_000, 200_000} {
				if mode == "stream" || rate < 200_000 {
					b.Run(fmt.Sprintf("%s/%s/%d", mode, security, rate), func(b *testing.B) { measureBatchedCalls(b, mode, security, rate) })
				}
			}
		}
	}
}

// startBenchmarkServer starts the server's process. stop ends it and reports its CPU time per iteration.
func startBenchmarkServer(b *testing.B, security string) (endpoint protocol.Endpoint, stop func()) {
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env = append(os.Environ(), benchmarkServerVariable+"="+security)
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	url, _ := bufio.NewReader(output).ReadString('\n')
	return protocol.Endpoint{URL: strings.TrimSpace(url), PublicKey: newTestKey(1).Public()}, func() {
		b.StopTimer()
		_ = input.Close()
		if err := command.Wait(); err != nil {
			b.Fatal(err)
		}
		cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N), "server-µs/op")
	}
}

// BenchmarkCallWithHandshake makes each call on a new TLS connection without
// resumption, as a phone does for its attestation. Use -benchtime 20000x.
func BenchmarkCallWithHandshake(b *testing.B) {
	endpoint, stop := startBenchmarkServer(b, "tls")
	defer stop()
	b.SetParallelism(32)
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			client, err := NewClient(endpoint, ClientOptions{})
			if err == nil {
				_, err = client.Call(b.Context(), "/read", make([]byte, 300))
				client.Close()
			}
			if err != nil {
				b.Error(err)
			}
		}
	})
}

func measureBatchedCalls(b *testing.B, mode, security string, callsPerSecond int) {
	endpoint, stop := startBenchmarkServer(b, security)
	options := ClientOptions{Stream: mode == "stream"}
	if mode == "http" {
		options.MaxConnections = 512
	}
	latencies := offerCalls(b, newTestClient(b, endpoint, options), callsPerSecond)
	stop()
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
}

// offerCalls returns the latency of each call, measured from its scheduled time.
func offerCalls(b *testing.B, client *Client, callsPerSecond int) []time.Duration {
	latencies, request := make([]time.Duration, b.N), make([]byte, 100)
	indexes := make(chan int, 4096)
	b.ResetTimer()
	start, interval := time.Now(), time.Second/time.Duration(callsPerSecond)
	var callers sync.WaitGroup
	for range cap(indexes) {
		callers.Go(func() {
			for index := range indexes {
				if _, err := client.Call(context.Background(), "/read", request); err != nil {
					b.Error(err)
				}
				latencies[index] = time.Since(start) - time.Duration(index)*interval
			}
		})
	}
	for index := range b.N {
		for time.Since(start) < time.Duration(index)*interval {
			continue // a sleep would group the calls by timer tick and flatter coalescing
		}
		indexes <- index
	}
	close(indexes)
	callers.Wait()
	return latencies
}

func BenchmarkPeerRoundTrip(b *testing.B) {
	server := listenLoopback(b, inbound.ServerOptions{Key: newTestKey(1), PeersOnly: true})
	server.SetAllowedPeers([]protocol.PublicKey{newTestKey(2).Public()})
	startServer(b, server)
	peer, request := newTestPeer(b, newTestKey(2), server), make([]byte, 200)
	for b.Loop() {
		if _, err := peer.Call(b.Context(), "/echo", request); err != nil {
			b.Fatal(err)
		}
	}
}
