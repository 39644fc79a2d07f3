package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// replaceLostVersion returns a client of a successor log that has given version 1 of "alice/key" to another write.
func (f *fixture) replaceLostVersion() *client.Client {
	options := client.Options{Store: client.NewMemoryStore()}
	f.appendWrite("alice", "alice/key", "stolen")
	f.runSession(options)
	successor := protocoltest.NewLog()
	f.restartWithSuccessor(successor)
	f.change(func() { successor.AppendWrite(successor.NewWrite("owner", "alice/key", []byte("replacement"))) })
	return f.newClient(options)
}

// singleRequestContext is canceled when the second request of a call starts. Each request asks once for the deadline.
type singleRequestContext struct {
	context.Context
	cancel       context.CancelFunc
	requestCount int
}

func (c *singleRequestContext) Deadline() (time.Time, bool) {
	if c.requestCount++; c.requestCount > 1 {
		c.cancel()
	}
	return c.Context.Deadline()
}

func TestFailedGetManyMakesNoVersionUnchanged(t *testing.T) {
	f := newFixture(t)
	c, queries := f.replaceLostVersion(), []client.Query{{Key: "alice/key", KnownVersion: 1}}
	for index := range protocol.MaxRequestKeys {
		queries = append(queries, client.Query{Key: fmt.Sprint("alice/", index)})
	}
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	_, err := c.GetMany(&singleRequestContext{Context: ctx, cancel: cancel}, queries)
	expectError(t, err, client.ErrUnavailable)
	item := must(c.GetMany(f.ctx, queries))[0]
	expectEqual(t, "value", string(item.Value), "replacement")
	expectEqual(t, "the failed call has read the key", item.Operation > protocol.MaxRequestKeys, true)
}

func TestLostVersionIsUnchangedForNoSecondCache(t *testing.T) {
	f := newFixture(t)
	c := f.replaceLostVersion()
	f.get(c, "alice/key")
	item := must(c.GetIfChanged(f.ctx, "alice/key", 1))
	expectEqual(t, "unchanged", item.Unchanged, false)
	expectEqual(t, "value", string(item.Value), "replacement")
	record := must(c.GetIfChanged(f.ctx, "alice/key", protocol.AnyVersion))
	expectEqual(t, "value bytes for AnyVersion", len(record.Value), 0)
	expectEqual(t, "value hash for AnyVersion", record.ValueHash, item.ValueHash)
}

func TestSavedWriteNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire, OnWriteState: func(write client.WriteStatus) {
		if write.Version == 2 && write.State == client.WriteSaved {
			cancel()
		}
	}})
	f.put(c, "alice/key", "first")
	f.change(func() { f.withholdsConfirmations = true })
	f.intercept(onRoute(protocol.RouteWrite, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		defer f.change(func() { f.commit(true) })
		return answer()
	}), f.servers...)
	write, err := c.Put(ctx, "alice/key", []byte("second"))
	expectError(t, err, nil)
	expectEqual(t, "state", write.State, client.WriteSaved)
}

func TestCoveredWritesDoNotFillTheOutboxOfTheNextSession(t *testing.T) {
	f := newFixture(t)
	options, value := client.Options{Store: client.NewMemoryStore(), MaxOutboxBytes: 4000}, string(make([]byte, 3000))
	first := f.newClient(options)
	f.put(first, "alice/key", value)
	expectError(t, first.Close(f.ctx), nil)
	f.restartProcess()
	f.change(func() { f.commit(true) })
	delayProgress := sync.OnceFunc(func() { time.Sleep(300 * time.Millisecond) })
	f.intercept(onRoute(protocol.RouteProgress, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		delayProgress()
		return answer()
	}), slices.Concat(f.servers, f.aggregators)...)
	f.put(f.newClient(options), "alice/key", value)
}
