package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var stallCount = flag.Int("stall-count", 2, "number of server stalls in TestLongDeletionsAndPutsKeepTheirOrderInAStall")

// recordedWrite is one call with its result.
type recordedWrite struct {
	client.WriteResult
	mutation          client.Mutation
	invoked, returned time.Time
}

func (w recordedWrite) String() string {
	return fmt.Sprintf("\n%s to %s, value %q: version %d, %s, operation %s, error %v",
		w.invoked.Format(time.StampMilli), w.returned.Format(time.StampMilli), w.mutation.Value, w.Version, w.State, w.OperationID, w.Err)
}

// checkKeyHistory compares the calls of one key with its entries, and reports whether a forced deletion has applied.
// The key has one deletion, and its puts have distinct values, so a value hash identifies a call.
func (c *ownerCluster) checkKeyHistory(reader *client.Client, key string, writes []recordedWrite) (isForced bool) {
	var versions map[protocol.Hash][]uint64
	testutil.WaitUntil(c.T, commandTimeout, "the history of "+key, func() bool {
		versions = map[protocol.Hash][]uint64{}
		return reader.VisitHistory(c.Context(), key, func(logged client.LoggedWrite) error {
			versions[logged.ValueHash] = append(versions[logged.ValueHash], logged.Version)
			isForced = isForced || logged.Version > protocol.MaxForcedSkip/8
			return nil
		}) == nil
	})
	for _, write := range writes {
		applied, problem := versions[protocol.HashBytes(write.mutation.Value)], ""
		if write.mutation.Delete {
			applied = versions[protocol.Hash{}]
		}
		switch {
		case len(applied) > 1:
			problem = "applied twice"
		case write.Err == nil && !slices.Contains(applied, write.Version):
			problem = "succeeded without an entry"
		case write.State == client.WriteFailed && len(applied) > 0:
			problem = "failed with an entry"
		case errors.Is(write.Err, client.ErrDeletionForced) && len(applied) == 0 && len(versions) < 3:
			problem = "is forced, and has neither applied nor been overwritten twice"
		case len(applied) > 0 && slices.ContainsFunc(writes, func(earlier recordedWrite) bool {
			return earlier.Err == nil && earlier.returned.Before(write.invoked) && earlier.Version >= applied[0]
		}):
			problem = "precedes a write that had returned"
		}
		if problem != "" {
			c.Errorf("operation %s of key %q %s; versions %v; calls: %v", write.OperationID, key, problem, versions, writes)
		}
	}
	return isForced
}

// Each key gets one deletion and up to four puts, from three clients, around one stall of the servers.
func TestLongDeletionsAndPutsKeepTheirOrderInAStall(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const keyCount = 40
	c := startOwnerCluster(t, 0)
	reader, writers := c.openClient("client.yaml", client.Options{}), make([]*client.Client, 3)
	for index := range writers {
		writers[index] = c.openClient("client.yaml", client.Options{})
	}
	loadCtx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	for index := range 8 {
		loader := c.openClient("client.yaml", client.Options{})
		load.Go(func() {
			for key := fmt.Sprint("demo/load", index); loadCtx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if status, err := loader.Put(loadCtx, key, []byte("load")); err == nil {
					if item, err := reader.Get(loadCtx, key); err == nil && item.Version < status.Version {
						t.Errorf("key %q has version %d after a put of version %d", key, item.Version, status.Version)
					}
				}
			}
		})
	}
	for round := range *stallCount {
		random := rand.New(rand.NewPCG(1, uint64(round)))
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		stallDuration, writes := outbox.DefaultLimits().ForceDelay+drawDuration(7*time.Second), map[string][]recordedWrite{}
		var mutex sync.Mutex
		var calls sync.WaitGroup
		startWrite := func(writer *client.Client, delay, timeout time.Duration, mutation client.Mutation) {
			calls.Go(func() {
				time.Sleep(delay)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				invoked := time.Now()
				result := writer.WriteBatch(ctx, []client.Mutation{mutation})[0]
				mutex.Lock()
				defer mutex.Unlock()
				writes[mutation.Key] = append(writes[mutation.Key], recordedWrite{result, mutation, invoked, time.Now()})
			})
		}
		formatKey := func(index int) string { return fmt.Sprintf("demo/%d-%d", round, index) }
		for index := range keyCount {
			startWrite(writers[random.IntN(len(writers))], 0, commandTimeout, client.Mutation{Key: formatKey(index), Value: []byte("first")})
		}
		calls.Wait()
		c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
		for index := range keyCount {
			timeouts := []time.Duration{4 * time.Second, commandTimeout}
			startWrite(writers[0], drawDuration(stallDuration-2*time.Second), timeouts[random.IntN(2)], client.Mutation{Key: formatKey(index), Delete: true})
			for putIndex := range random.IntN(5) {
				put := client.Mutation{Key: formatKey(index), Value: fmt.Append(nil, "put ", putIndex)}
				startWrite(writers[random.IntN(len(writers))], drawDuration(stallDuration+time.Second), timeouts[random.IntN(2)], put)
			}
		}
		time.Sleep(stallDuration)
		c.signalRole(deployment.RoleServer, syscall.SIGCONT)
		calls.Wait()
		for _, writer := range writers {
			testutil.WaitUntil(t, commandTimeout, "an outcome for each write", func() bool {
				return !slices.ContainsFunc(writer.ListWrites(), func(status client.WriteStatus) bool { return status.State == client.WritePending })
			})
		}
		forcedCount, outcomeCounts := 0, map[string]int{}
		for key, keyWrites := range writes {
			if c.checkKeyHistory(reader, key, keyWrites) {
				forcedCount++
			}
			for _, write := range keyWrites {
				outcomeCounts[fmt.Sprintf("delete=%t %s %.45v;", write.mutation.Delete, write.State, write.Err)]++
			}
		}
		t.Logf("stall %d of %s: %d forced deletions, outcomes %v", round, stallDuration, forcedCount, outcomeCounts)
	}
	c.waitUntilConsistent(reader, 0)
}
