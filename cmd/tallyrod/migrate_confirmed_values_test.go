package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

var providerLossCount = flag.Uint64("provider-losses", 2, "number of trials of TestLongMigrationLosesNoConfirmedValue")

// providerLossValueBytes has one element for each writer.
var providerLossValueBytes = []int{64, 64, 64, 64, 1200, 4096, directory.MaxInlineValueBytes, directory.MaxInlineValueBytes + 1, 200_000, 2 << 20, protocol.MaxValueBytes}

// returnedValues has the latest version of each key that a read has returned or a put has confirmed.
type returnedValues struct {
	mutex               sync.Mutex
	records             map[string]protocol.Write
	putCount, readCount atomic.Int64
	// startedWriterCount counts the writers with a confirmed put.
	startedWriterCount atomic.Int64
}

func (r *returnedValues) addValue(key string, version uint64, value []byte) {
	record := protocol.Write{Version: version, ValueHash: protocol.HashBytes(value)}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if version > r.records[key].Version {
		r.records[key] = record
	}
}

// runLoad puts values of valueBytes until ctx ends, twice under each key. Meanwhile it reads the key that is being written.
func (r *returnedValues) runLoad(ctx context.Context, writer, reader *client.Client, keyPrefix string, valueBytes int) {
	var reads sync.WaitGroup
	defer reads.Wait()
	var putIndex atomic.Int64
	getKey := func() string { return fmt.Sprint(keyPrefix, putIndex.Load()/2) }
	reads.Go(func() {
		for key := getKey(); ctx.Err() == nil; key = getKey() {
			if item, err := reader.Get(ctx, key); err == nil && item.Found {
				r.addValue(key, item.Version, item.Value)
				r.readCount.Add(1)
			}
		}
	})
	countWriter, random := sync.OnceFunc(func() { r.startedWriterCount.Add(1) }), rand.NewChaCha8(protocol.HashKey(keyPrefix))
	for ; ctx.Err() == nil; putIndex.Add(1) {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value) // It never fails.
		if status, err := writer.Put(ctx, getKey(), value); err == nil {
			r.addValue(getKey(), status.Version, value)
			r.putCount.Add(1)
			countWriter()
		}
	}
}

// Each trial kills all servers under load. One aggregator is down from the start, or dies with them. No client outlives the servers.
func TestLongMigrationLosesNoConfirmedValue(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for trial := range *providerLossCount {
		t.Run(fmt.Sprint("trial ", trial), func(t *testing.T) {
			t.Parallel()
			c, random := startOwnerCluster(t, 0), rand.New(rand.NewPCG(trial, 0))
			killAggregator := sync.OnceFunc(func() {
				c.expectNoError(syscall.Kill(c.cluster.GetPID(c.cluster.ListNodes(deployment.RoleAggregator)[trial/2%4]), syscall.SIGKILL))
			})
			if c.readItem(c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire}), "demo/key"); trial%2 == 0 {
				killAggregator()
			}
			returned := &returnedValues{records: map[string]protocol.Write{}}
			ctx, stopLoad := context.WithCancel(t.Context())
			defer stopLoad()
			var loads sync.WaitGroup
			for index, valueBytes := range providerLossValueBytes {
				options := client.Options{Confirmation: client.ConfirmationRequire}
				writer, reader := c.openClient("client.yaml", options), c.openClient("client.yaml", options)
				loads.Go(func() {
					defer writer.Network().Close()
					defer reader.Network().Close()
					returned.runLoad(ctx, writer, reader, fmt.Sprintf("demo/%d-", index), valueBytes)
				})
			}
			testutil.WaitUntil(t, commandTimeout, "a put of each size", func() bool { return returned.startedWriterCount.Load() == int64(len(providerLossValueBytes)) })
			time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
			c.killNodes(deployment.RoleServer)
			killAggregator()
			time.Sleep(200 * time.Millisecond) // The responses in transit arrive.
			stopLoad()
			loads.Wait()
			c.expectMigratedValues(returned.records)
			t.Logf("%d confirmed puts and %d returned values of %d keys", returned.putCount.Load(), returned.readCount.Load(), len(returned.records))
		})
	}
}

// expectMigratedValues migrates without a flag, and checks that the initial state has each of records or a later put, with its value.
func (c *ownerCluster) expectMigratedValues(records map[string]protocol.Write) {
	c.describeSuccessor()
	var summary struct {
		Migration migration.Summary
		Nodes     []nodeSummary
	}
	c.expectNoError(json.Unmarshal([]byte(c.runCommand(migrateArguments)), &summary))
	store, err := mirror.OpenStore(c.TempDir(), protocol.NewLog(summary.Migration.Descriptor, nil))
	c.expectNoError(err)
	defer func() { c.expectNoError(store.Close()) }()
	c.expectNoError(store.LoadInitialState(c.getPath(filepath.Join(filepath.Dir(summary.Nodes[0].ConfigFile), "initial-state.bin"))))
	for key, expected := range records {
		var lookup directory.Lookup
		c.expectNoError(store.Read(key, &lookup))
		c.expectNoError(store.LoadBlob(&lookup))
		version := lookup.Proof.Record.GetVersion()
		if version < expected.Version || len(lookup.Value) == 0 || (version == expected.Version && protocol.HashBytes(lookup.Value) != expected.ValueHash) {
			c.Errorf("key %q has version %d with %d bytes; expected the returned version %d or a later put", key, version, len(lookup.Value), expected.Version)
		}
	}
}
