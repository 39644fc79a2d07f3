package main

import (
	"context"
	"errors"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// censorDeletion makes the servers refuse every deletion of key until stop is called.
func (c *ownerCluster) censorDeletion(key string) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	started := make(chan struct{})
	var injection sync.WaitGroup
	injection.Go(func() { // Its error is the cancellation.
		_, _ = c.cluster.Inject(ctx, devnet.Fault{Kind: devnet.FaultCensorWrite, Key: key, Duration: time.Hour, OnStart: func() { close(started) }})
	})
	<-started
	return func() { cancel(); injection.Wait() }
}

func (c *ownerCluster) waitForWithheldKey(key string) {
	testutil.WaitUntil(c.T, commandTimeout, "three aggregators name the key in their metrics", func() bool {
		count := 0
		for _, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
			body, _ := transport.Get(c.Context(), protocol.Endpoint{URL: "http://" + n.GetAdminAddress()}, node.MetricsPath)
			count += strings.Count(string(body), `tallyrod_withheld_deletion{key="`+key+`"} 1`)
		}
		return count >= 3
	})
}

func TestProviderThatRefusesADeletionGetsNoConfirmations(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for key, command := range map[string]string{"demo/key": "delete demo/key", protocol.RegistrationPrefix + "demo": "publisher revoke demo --config owner.yaml"} {
		t.Run(strings.Fields(command)[0], func(t *testing.T) {
			t.Parallel()
			c := startOwnerCluster(t, 0)
			c.runWithCode(0, "stolen", "put demo/key")
			thief, stop := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire, ManualResend: true}), c.censorDeletion(key)
			defer stop()
			_, message := c.runWithCode(1, "", command)
			c.expectContains(message, "the aggregators enforce it")
			c.waitForWithheldKey(key)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if item, err := thief.Get(ctx, "demo/key"); err == nil {
				t.Fatalf("a read of version %d is confirmed", item.Version)
			}
			testutil.WaitUntil(t, commandTimeout, "a verdict with write_withheld", func() bool { return strings.Contains(c.runCommand("verdicts"), "write_withheld") })
			output := c.runCommand("status")
			c.expectContains(output, `until it deletes key ["`+key+`"]`)

			stop()
			if item := c.readItem(thief, key); item.Found || item.Version < protocol.MaxForcedSkip/4 {
				t.Fatalf("key %q is %+v; expected the forced deletion", key, item)
			}
			if _, err := thief.Put(t.Context(), "demo/key", []byte("new")); (key == "demo/key") != (err == nil) {
				t.Fatalf("a later put returned %v", err)
			}
			c.runWithCode(0, "", "pending")
			c.waitUntilConsistent(thief, 0)
		})
	}
}

// The client's earlier put and its ordinary deletion reach the servers after the forced one, or before it.
func TestForcedDeletionKeepsItsPositionAmongWritesOfAnOutage(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	_, err := writer.Put(t.Context(), "demo/key", []byte("first"))
	c.expectNoError(err)
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	runBriefly := func(timeout time.Duration, mutation client.Mutation) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return writer.WriteBatch(ctx, []client.Mutation{mutation})[0].Err
	}
	if err := runBriefly(200*time.Millisecond, client.Mutation{Key: "demo/key", Value: []byte("kept")}); !errors.Is(err, client.ErrUnknownOutcome) {
		t.Fatalf("the put returned %v", err)
	}
	if err := runBriefly(4*time.Second, client.Mutation{Key: "demo/key", Delete: true}); !errors.Is(err, client.ErrDeletionForced) {
		t.Fatalf("the deletion returned %v", err)
	}
	if err := runBriefly(time.Second, client.Mutation{Key: "demo/key", Value: []byte("early")}); !errors.Is(err, client.ErrDeletionPending) {
		t.Fatalf("a put that the forced deletion could replace returned %v", err)
	}
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	testutil.WaitUntil(t, commandTimeout, "the forced deletion", func() bool { return c.readItem(writer, "demo/key").Version > protocol.MaxForcedSkip/4 })
	if item := c.readItem(writer, "demo/key"); item.Found {
		t.Fatalf("the earlier put has replaced the deletion: %+v", item)
	}
	status, err := writer.Put(t.Context(), "demo/key", []byte("last"))
	c.expectNoError(err)
	_, err = writer.WaitForWrite(t.Context(), status, client.WriteSaved)
	c.expectNoError(err)
	c.expectItem(writer, "demo/key", status.Version, "last")
	for _, write := range writer.ListWrites() {
		if write.State == client.WritePending {
			t.Errorf("write %+v stays pending", write)
		}
	}
}

// The put's caller still waits when the servers return, which would otherwise let it take any version.
func TestRunningPutDoesNotUndoItsClientsLaterForcedDeletion(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer := c.openClient("client.yaml", client.Options{})
	_, err := writer.Put(t.Context(), "demo/signed", []byte("first"))
	c.expectNoError(err)
	keys := []string{"demo/signed", "demo/unsigned"} // The writer knows an old version of the first, and none of the second.
	for _, key := range keys {
		c.runWithCode(0, "stolen", "put "+key+" --state-directory thief")
	}
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	var puts, deletions sync.WaitGroup
	for _, key := range keys {
		puts.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
			defer cancel()
			if status, err := writer.Put(ctx, key, []byte("earlier")); err == nil {
				t.Errorf("the put of key %q has applied as version %d", key, status.Version)
			}
		})
		deletions.Go(func() {
			time.Sleep(time.Second) // An unsigned write shows no state to wait for.
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			if _, err := writer.Delete(ctx, key); !errors.Is(err, client.ErrDeletionForced) {
				t.Errorf("the deletion of key %q returned %v", key, err)
			}
		})
	}
	deletions.Wait()
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	puts.Wait()
	for _, key := range keys {
		testutil.WaitUntil(t, commandTimeout, "the forced deletion", func() bool { return c.readItem(writer, key).Version > protocol.MaxForcedSkip/4 })
		if item := c.readItem(writer, key); item.Found {
			t.Errorf("key %q has the value %q after its deletion", key, item.Value)
		}
	}
}

// The puts wait outside the outbox for the first deletion, and a deletion does not.
func TestOverlappingWritesBehindAForcedDeletionKeepTheirOrder(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer := c.openClient("client.yaml", client.Options{})
	_, err := writer.Put(t.Context(), "demo/key", []byte("first"))
	c.expectNoError(err)
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if _, err := writer.Delete(ctx, "demo/key"); !errors.Is(err, client.ErrDeletionForced) {
		t.Fatalf("the first deletion returned %v", err)
	}
	var calls sync.WaitGroup
	for _, mutation := range []client.Mutation{{Key: "demo/key", Value: []byte("earlier")}, {Key: "demo/key", Delete: true}} {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
			defer cancel()
			if err := writer.WriteBatch(ctx, []client.Mutation{mutation})[0].Err; err != nil && mutation.Delete {
				t.Errorf("the second deletion returned %v", err)
			}
		})
		time.Sleep(500 * time.Millisecond) // An unsigned write shows no state to wait for.
	}
	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	calls.Wait()
	if item := c.readItem(writer, "demo/key"); item.Found {
		t.Errorf("the key has the value %q after its deletion", item.Value)
	}
}
