package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var largeValueExecutable = flag.String("large-value-executable", "tallyrod", "the build that BenchmarkReadsBesideLargeValues runs")

// measureReads returns the latencies of 300 reads a second, in an open loop.
func measureReads(b *testing.B, readers []*client.Client, duration time.Duration) []time.Duration {
	const interval = time.Second / 300
	var reads sync.WaitGroup
	latencies, startTime := make([]time.Duration, duration/interval), time.Now()
	for index := range latencies {
		dueTime := startTime.Add(time.Duration(index) * interval)
		time.Sleep(time.Until(dueTime))
		reads.Go(func() {
			if result, err := readers[index%len(readers)].Get(b.Context(), "demo/small"); err != nil || string(result.Value) != "small" {
				b.Errorf("read %d has result %+v and error %v", index, result, err)
			}
			latencies[index] = time.Since(dueTime)
		})
	}
	reads.Wait()
	return latencies
}

// BenchmarkReadsBesideLargeValues alternates 5 s of reads alone and 5 s beside a process
// that puts values of 16 MiB without a pause. One server and one aggregator are down.
func BenchmarkReadsBesideLargeValues(b *testing.B) {
	const phaseDuration = 5 * time.Second
	executable, err := exec.LookPath(*largeValueExecutable)
	testutil.RequireNoError(b, err)
	ctx, directory := b.Context(), b.TempDir()
	cluster, err := devnet.Start(ctx, devnet.Options{Directory: directory, Executable: executable, ValidatorCount: 4})
	testutil.RequireNoError(b, err)
	defer cluster.Stop()
	testutil.RequireNoError(b, cluster.WriteClientFiles(ctx))
	runCommand := func(input []byte, command, key string) []byte {
		var stderr bytes.Buffer
		process := exec.CommandContext(ctx, executable, command, key, "--config", filepath.Join(directory, deployment.ClientFileName))
		process.Stdin, process.Stderr = bytes.NewReader(input), &stderr
		output, err := process.Output()
		if err != nil {
			b.Errorf("%s %s: %v: %s", command, key, err, &stderr)
		}
		return output
	}
	for _, role := range []deployment.Role{deployment.RoleServer, deployment.RoleAggregator} {
		_, err := cluster.KillNode(ctx, cluster.ListNodes(role)[0])
		testutil.RequireNoError(b, err)
	}
	runCommand([]byte("small"), "put", "demo/small")
	network, err := client.NewNetwork(cluster.Genesis, client.NetworkOptions{})
	testutil.RequireNoError(b, err)
	defer network.Close()
	readers := make([]*client.Client, 16)
	for index := range readers {
		readers[index], err = network.NewClient(client.Options{})
		testutil.RequireNoError(b, err)
		defer func() { testutil.RequireNoError(b, readers[index].Close(ctx)) }()
	}
	measureReads(b, readers, 2*time.Second)

	var alone, beside []time.Duration
	value, putCount := make([]byte, protocol.MaxValueBytes), 0
	for b.Loop() {
		alone = append(alone, measureReads(b, readers, phaseDuration)...)
		var publisher sync.WaitGroup
		publishing, stopPublishing := context.WithCancel(ctx)
		publisher.Go(func() {
			for ; publishing.Err() == nil; putCount++ {
				copy(value, rand.Text())
				runCommand(value, "put", fmt.Sprint("demo/large-", putCount))
			}
		})
		beside = append(beside, measureReads(b, readers, phaseDuration)...)
		stopPublishing()
		publisher.Wait()
		if !bytes.Equal(runCommand(nil, "get", fmt.Sprint("demo/large-", putCount-1)), value) {
			b.Error("get does not return the last large value")
		}
	}
	getP99Millis := func(latencies []time.Duration) float64 {
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100].Seconds() * 1000
	}
	b.ReportMetric(getP99Millis(alone), "alone-p99-ms")
	b.ReportMetric(getP99Millis(beside), "beside-p99-ms")
	b.ReportMetric(getP99Millis(beside)/getP99Millis(alone), "p99-ratio")
	b.ReportMetric(float64(putCount)/float64(b.N)/phaseDuration.Seconds(), "puts/s")
}
