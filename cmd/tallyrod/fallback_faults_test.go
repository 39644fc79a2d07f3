package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func (c *ownerCluster) listProviderNodes() []*deployment.Node {
	return slices.Concat(c.cluster.ListNodes(deployment.RoleServer), c.cluster.ListNodes(deployment.RoleEdge))
}

func TestFallbackReadsAValueThatTheProviderWithholds(t *testing.T) {
	testutil.RequireLongTests(t)
	testutil.RequireNoError(t, readDelayedValue(t, time.Hour))
}

func TestFallbackReadsAValueThatTheProviderSendsSlowly(t *testing.T) {
	testutil.RequireLongTests(t)
	testutil.RequireNoError(t, readDelayedValue(t, 200*time.Millisecond))
}

// readDelayedValue reads a large value from a provider that answers small reads at once, and waits for delay before each 1,000 bytes of a large one.
// The probe waits behind the large response on the only connection, so the read moves to the aggregators.
func readDelayedValue(t *testing.T, delay time.Duration) error {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	const valueByteCount = 100_000
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/large", Value: make([]byte, valueByteCount)}, client.Mutation{Key: "demo/small", Value: []byte("small")})
	overrides := map[string]string{}
	for _, n := range c.listProviderNodes() {
		target, err := url.Parse(n.Endpoint.URL)
		c.expectNoError(err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} // A node's certificate is self-signed.
		proxy.ErrorHandler = func(response http.ResponseWriter, _ *http.Request, _ error) {
			response.WriteHeader(http.StatusBadGateway)
		}
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			recorded := httptest.NewRecorder()
			proxy.ServeHTTP(recorded, request)
			maps.Copy(response.Header(), recorded.Header())
			response.WriteHeader(recorded.Code)
			for chunk := range slices.Chunk(recorded.Body.Bytes(), 1000) {
				if recorded.Body.Len() >= valueByteCount && wait.Sleep(t.Context(), delay) != nil {
					return
				}
				_, _ = response.Write(chunk) // The client may have left.
				_ = http.NewResponseController(response).Flush()
			}
		}))
		c.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		overrides[n.Endpoint.URL] = server.URL
	}
	editYAML(c, c.getPath("client.yaml"), c.getPath("client.yaml"), func(config *client.Config) { config.EndpointOverrides = overrides })
	reader := c.openFallbackReader()
	if c.readItem(reader, "demo/small").FromAggregators {
		t.Fatal("the proxies do not forward a small read")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := reader.Get(ctx, "demo/large")
	return err
}

// raiseVersion sets highest to at least version.
func raiseVersion(highest *atomic.Uint64, version uint64) {
	for known := highest.Load(); known < version; known = highest.Load() {
		highest.CompareAndSwap(known, version)
	}
}

// TestLongFallbackReadsAreNeverStale requires that no read is below a version that a write or a read had returned at its start.
// The readers reach no server. Members crash and lose their disks, before and after a conviction, and a migration follows.
func TestLongFallbackReadsAreNeverStale(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	refusing := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer refusing.Close()
	editYAML(c, c.getPath("client.yaml"), c.getPath("isolated.yaml"), func(config *client.Config) {
		config.EndpointOverrides = map[string]string{}
		for _, n := range c.listProviderNodes() {
			config.EndpointOverrides[n.Endpoint.URL] = refusing.URL
		}
	})
	victim := c.openClient("client.yaml", client.Options{})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	c.expectItem(victim, "demo/key", 1, "first")

	var versions [8]atomic.Uint64
	var readCount, failedReadCount, writeCount atomic.Int64
	var load sync.WaitGroup
	ctx, stopLoad := context.WithCancel(t.Context())
	defer func() { stopLoad(); load.Wait() }()
	repeatCall := func(call func(context.Context)) {
		load.Go(func() {
			for wait.Sleep(ctx, 5*time.Millisecond) == nil {
				callCtx, cancel := context.WithTimeout(ctx, 5*time.Second)
				call(callCtx)
				cancel()
			}
		})
	}
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	for index := range versions {
		key, reader := fmt.Sprint("demo/load", index), c.openClient("isolated.yaml", client.Options{Fallback: client.FallbackAggregators})
		repeatCall(func(ctx context.Context) {
			if status, err := writer.Put(ctx, key, []byte(time.Now().String())); err == nil {
				raiseVersion(&versions[index], status.Version)
				writeCount.Add(1)
			}
		})
		for range 4 {
			repeatCall(func(ctx context.Context) {
				minimumVersion := versions[index].Load()
				if item, err := reader.Get(ctx, key); err != nil {
					failedReadCount.Add(1)
				} else if !item.FromAggregators || item.Version < minimumVersion || (item.Found && protocol.HashBytes(item.Value) != item.ValueHash) {
					t.Errorf("a read returned %+v; expected at least version %d from the aggregators", item, minimumVersion)
				} else {
					raiseVersion(&versions[index], item.Version)
					readCount.Add(1)
				}
			})
		}
	}
	members := c.cluster.ListNodes(deployment.RoleAggregator)
	waitForReads := func(phase string) {
		expectedCount := readCount.Load() + 2000
		testutil.WaitUntil(t, commandTimeout, "reads after "+phase, func() bool { return readCount.Load() >= expectedCount })
		t.Logf("after %s: %d reads, %d failed reads, %d writes", phase, readCount.Load(), failedReadCount.Load(), writeCount.Load())
	}
	failMembers := func(stage string) {
		for index, wiped := range [][]*deployment.Node{members[:1], members[1:2], members[2:]} {
			var restarts []func(context.Context) error
			for _, n := range append(slices.Clone(wiped), members[(index+3)%4]) {
				restart, err := c.cluster.KillNode(t.Context(), n)
				c.expectNoError(err)
				restarts = append(restarts, restart)
			}
			for _, n := range wiped {
				c.expectNoError(os.RemoveAll(n.DataDirectory()))
			}
			for _, restart := range restarts {
				go func() { _ = restart(t.Context()) }() // A member of a convicted log may never become ready.
			}
			waitForReads(fmt.Sprintf("disk loss %d %s", index, stage))
		}
	}
	waitForReads("the start")
	failMembers("under writes")
	c.waitUntilConsistent(victim, 0)
	fork, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{Key: protocol.GenerateKey()})
	c.expectNoError(err)
	c.expectNoError(cheat.HandleBranch(t.Context(), fork, c.cluster.Genesis, c.cluster.SigningKey, "demo/key"))
	go func() { _ = fork.Serve(t.Context()) }()
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("second")})
	// Under load, the evidence can exist before these calls return.
	_, _ = victim.Get(client.WithServer(client.WithConfirmation(t.Context(), client.ConfirmationBackground), fork.Endpoint()), "demo/key")
	_, _ = victim.Attest(t.Context())
	c.waitForStatus(victim, "a conviction", func(status *client.AuditStatus) bool { return status.Progress.Convicted })
	waitForReads("the conviction")
	c.killNodes(deployment.RoleServer)
	failMembers("without the provider")
	stopLoad()
	load.Wait()

	c.describeSuccessor()
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	for index := range versions {
		if item := c.readItem(reader, fmt.Sprint("demo/load", index)); item.Generation != 1 || item.Version < max(1, versions[index].Load()) {
			t.Errorf("the successor has %+v; expected at least version %d", item, versions[index].Load())
		}
	}
}
