package main

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/migration"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (c *ownerCluster) openFallbackReader() *client.Client {
	return c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire, Fallback: client.FallbackAggregators})
}

func (c *ownerCluster) expectFallbackValue(reader *client.Client, key string, version uint64, value string) {
	c.Helper()
	item, err := reader.Get(c.Context(), key)
	if err != nil || !item.FromAggregators || !item.Confirmed || item.Version != version || string(item.Value) != value {
		c.Fatalf("key %q has version %d and value %.40q, from the aggregators: %t, error %v; expected version %d and %.40q", key, item.Version, item.Value, item.FromAggregators, err, version, value)
	}
}

func TestReadsOutlastAStoppedProvider(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	_, gateway := c.startWebServer("gateway --fallback aggregators")
	reader, largeValue := c.openFallbackReader(), strings.Repeat("large", 200_000)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/large", Value: []byte(largeValue)}, client.Mutation{Key: "demo/empty"}, client.Mutation{Key: "demo/deleted", Delete: true})
	c.runWithCode(0, "first", "put demo/key")
	if item := c.readItem(reader, "demo/key"); item.FromAggregators {
		t.Fatal("the aggregators answered while the provider works")
	}
	c.runWithCode(0, "confirmed, but not saved", "put demo/key")

	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	c.expectFallbackValue(reader, "demo/key", 2, "confirmed, but not saved")
	c.expectFallbackValue(reader, "demo/large", 1, largeValue)
	c.expectFallbackValue(reader, "demo/empty", 1, "")
	c.expectFallbackValue(reader, "demo/deleted", 1, "")
	c.expectFallbackValue(reader, "demo/absent", 0, "")
	c.expectResponse(gateway.URL+"/demo/key", http.StatusOK, "confirmed, but not saved")
	c.expectResponse(gateway.URL+"/demo/deleted", http.StatusNotFound, "proven absent")
	c.expectResponse(gateway.MonitoringURL+"/metrics", http.StatusOK, "tallyrod_gateway_fallback_reads_total 3\n") // The deleted key has its index page read too.
	var item client.Item
	c.expectNoError(json.Unmarshal([]byte(c.runCommand("get demo/key --fallback aggregators --json")), &item))
	if !item.FromAggregators || item.Version != 2 || item.Signer.IsZero() || item.RegistrationVersion != 1 {
		t.Fatalf("get --json printed %+v", item)
	}
	_, message := c.runWithCode(exitUsage, "", "get demo/key --fallback mirror")
	c.expectContains(message, `fallback is "mirror"`)

	c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	testutil.WaitUntil(t, commandTimeout, "a read from the provider", func() bool { return !c.readItem(reader, "demo/key").FromAggregators })

	c.killNodes(deployment.RoleServer)
	members := c.cluster.ListNodes(deployment.RoleAggregator)
	c.killNode(members[0])
	c.expectFallbackValue(reader, "demo/large", 1, largeValue)
	c.killNode(members[1])
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := reader.Get(ctx, "demo/key"); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("a read from two of four aggregators returned %v; expected ErrUnavailable", err)
	}
}

func TestReadsOutlastAConviction(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	_, gateway := c.startWebServer("gateway --fallback aggregators")
	victim, reader := c.openClient("client.yaml", client.Options{}), c.openFallbackReader()
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	c.expectItem(victim, "demo/key", 1, "first")
	c.serveStaleRead(victim)
	c.waitForStatus(reader, "a conviction", func(status *client.AuditStatus) bool { return status.Progress.Convicted })

	c.runWithCode(exitFailure, "", "get demo/key")
	output, message := c.runWithCode(0, "", "get demo/key --fallback aggregators")
	c.expectContains(message, "warning: server violated the protocol")
	c.expectFallbackValue(reader, "demo/key", 2, output)
	c.expectResponse(gateway.URL+"/demo/key", http.StatusOK, output)
	c.expectResponse(gateway.MonitoringURL+"/readyz", http.StatusOK, "")

	c.killNodes(deployment.RoleServer)
	c.describeSuccessor()
	c.startSuccessor("")
	testutil.WaitUntil(t, commandTimeout, "a read from the successor's provider", func() bool {
		item := c.readItem(reader, "demo/key")
		return item.Generation == 1 && !item.FromAggregators && string(item.Value) == output
	})
}

func TestRevocationsWithoutTheProviderReachTheSuccessor(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	_, gateway := c.startWebServer("gateway --fallback aggregators")
	c.runCommand("publisher add thief " + strings.TrimSpace(c.runCommand("keygen thief.key")) + " --config owner.yaml")
	c.runWithCode(0, "forged", "put thief/key --key-file thief.key")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("kept")}, client.Mutation{Key: "demo/revoked", Value: []byte("stolen")})
	c.killNodes(deployment.RoleServer)
	c.expectResponse(gateway.URL+"/demo/revoked", http.StatusOK, "stolen")

	// No later command uses these state directories, so no outbox submits the deletions to the successor.
	var commands sync.WaitGroup
	for _, arguments := range []string{"delete demo/revoked --state-directory publisher", "publisher revoke thief --config owner.yaml --state-directory owner"} {
		commands.Go(func() {
			if output, err := c.newCommand(arguments).CombinedOutput(); getExitCode(err) != exitFailure || !strings.Contains(string(output), "the aggregators enforce it") {
				t.Errorf("tallyrod %s ended with %v: %s", arguments, err, output)
			}
		})
	}
	commands.Wait()
	reader := c.openFallbackReader()
	for _, key := range []string{"demo/revoked", "thief/key", "_publishers/thief"} {
		c.expectResponse(gateway.URL+"/"+key, http.StatusServiceUnavailable, "is pending")
		if _, err := reader.Get(t.Context(), key); !errors.Is(err, client.ErrDeletionPending) {
			t.Fatalf("a read of %s returned %v; expected ErrDeletionPending", key, err)
		}
	}
	c.expectFallbackValue(reader, "demo/key", 1, "kept")

	c.describeSuccessor()
	forcedKeys := map[string]bool{}
	for _, write := range c.startSuccessor("") {
		forcedKeys[write.Key] = write.Outcome == migration.OutcomeForced
	}
	for _, key := range []string{"demo/revoked", "_publishers/thief"} {
		if item := c.readItem(reader, key); !forcedKeys[key] || item.Found || item.Version < 2 || item.Generation != 1 {
			t.Fatalf("the successor has %+v, and the forced keys are %v", item, forcedKeys)
		}
	}
	c.expectContains(c.runCommand("publisher revoke thief --delete-records --config owner.yaml"), "1 keys deleted")
	c.runWithCode(0, "replacement", "put demo/revoked")
	c.expectValue("demo/revoked", "replacement")
}

func TestLongFallbackFollowsNewAggregators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	reader := c.openFallbackReader()
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	c.expectItem(reader, "demo/key", 1, "first")
	c.replaceAggregators(4)
	c.runWithCode(0, "second", "put demo/key")
	c.killNodes(deployment.RoleServer)
	c.expectFallbackValue(reader, "demo/key", 2, "second")
}
