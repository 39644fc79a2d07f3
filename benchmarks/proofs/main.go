// Command proofs reads and attests once in each of many epochs of a running cluster, and then times concurrent calls of ProveOperation.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
)

var (
	configPath    = flag.String("config", "client.yaml", "client configuration `file`")
	epochCount    = flag.Int("epochs", 35, "number of epochs with an operation")
	epochDuration = flag.Duration("epoch-duration", 30*time.Second, "time between two operations")
	callerCount   = flag.Int("callers", 64, "number of concurrent calls")
	callCount     = flag.Int("calls", 10_000, "number of calls in each of three rounds")
)

func main() {
	if flag.Parse(); min(*epochCount, *callerCount, *callCount) < 1 {
		log.Fatal("-epochs, -callers and -calls must be at least 1")
	}
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) (err error) {
	config, err := client.LoadConfig(*configPath)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "tallyrod-proofs-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	c, err := client.Open(ctx, config, directory, client.Options{ManualAttestation: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close(ctx)) }()
	operations, err := recordOperations(ctx, c)
	for round := 0; round < 3 && err == nil; round++ {
		err = timeProofs(ctx, c, operations)
	}
	return err
}

// recordOperations returns once the last operation has a final verdict.
func recordOperations(ctx context.Context, c *client.Client) ([]client.LoggedOperation, error) {
	for range *epochCount {
		if _, err := c.Get(ctx, "proofs/key"); err != nil {
			return nil, err
		}
		if _, err := c.Attest(ctx); err != nil {
			return nil, err
		}
		time.Sleep(*epochDuration)
	}
	operations, err := c.ListOperations()
	if err != nil {
		return nil, err
	}
	for ; ; time.Sleep(time.Second) {
		if _, err := c.ProveOperation(ctx, operations[len(operations)-1].Number); !errors.Is(err, client.ErrNotFinal) {
			return operations, err
		}
	}
}

// timeProofs fails if any call does, as after the SDK's default timeout.
func timeProofs(ctx context.Context, c *client.Client, operations []client.LoggedOperation) error {
	var group errgroup.Group
	group.SetLimit(*callerCount)
	latencies, start := make([]time.Duration, *callCount), time.Now()
	for index := range latencies {
		group.Go(func() error {
			callStart := time.Now()
			_, err := c.ProveOperation(ctx, operations[index%len(operations)].Number)
			latencies[index] = time.Since(callStart)
			return err
		})
	}
	err := group.Wait()
	slices.Sort(latencies)
	count := len(latencies)
	fmt.Printf("%.0f calls/s; p50 %s, p99 %s, maximum %s\n", float64(count)/time.Since(start).Seconds(), latencies[count/2], latencies[count*99/100], latencies[count-1])
	return err
}
