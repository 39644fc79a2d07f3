package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/receipt"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

type edgeCluster struct {
	*testing.T
	*devnet.Cluster
	edges []*deployment.Node
}

func TestEdges(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: t.TempDir(), Executable: "tallyrod", ValidatorCount: 4, EdgeCount: 2,
		Settings: deployment.Settings{Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond}},
	})
	testutil.RequireNoError(t, err)
	defer cluster.Stop()
	c := &edgeCluster{t, cluster, cluster.ListNodes(deployment.RoleEdge)}
	c.checkConcurrentReads()
	c.checkOtherRoutes()
	c.checkAnonymousBatch()
	c.checkSpareConnectionsClose()
	c.checkRoundTrips()
	c.checkDiscoveryAndFallback()
	c.checkServerFailover()
}

func (c *edgeCluster) openClient(networkOptions client.NetworkOptions, options client.Options) *client.Client {
	// The long round trip keeps a busy machine from causing hedges.
	networkOptions.RoundTrip = 2 * time.Second
	network, err := client.NewNetwork(c.Genesis, networkOptions)
	testutil.RequireNoError(c, err)
	c.Cleanup(network.Close)
	options.Confirmation = cmp.Or(options.Confirmation, client.ConfirmationWait)
	opened, err := network.NewClient(options)
	testutil.RequireNoError(c, err)
	return opened
}

func (c *edgeCluster) callNode(target *deployment.Node, route string, request, response wire.Message) error {
	caller, err := transport.NewClient(target.Endpoint, transport.ClientOptions{})
	testutil.RequireNoError(c, err)
	defer caller.Close()
	return transport.CallWire(c.Context(), caller, route, request, response)
}

func (c *edgeCluster) readMetric(target *deployment.Node, name string) (value float64) {
	page, err := transport.Get(c.Context(), protocol.Endpoint{URL: "http://" + target.GetAdminAddress()}, node.MetricsPath)
	testutil.RequireNoError(c, err)
	if match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (.*)`).FindSubmatch(page); match != nil {
		value, err = strconv.ParseFloat(string(match[1]), 64)
		testutil.RequireNoError(c, err)
	}
	return value
}

// checkConcurrentReads mixes every policy and kind of read in the batches of one edge.
func (c *edgeCluster) checkConcurrentReads() {
	ctx := client.WithServer(c.Context(), c.edges[0].Endpoint)
	owner := c.openClient(client.NetworkOptions{}, client.Options{SigningKey: c.OwnerKey})
	values := map[string][]byte{"a/small": []byte("value"), "a/empty": {}, "a/other": []byte("other"), "a/large": bytes.Repeat([]byte{7}, 100<<10)}
	for key, value := range values {
		_, err := owner.Put(ctx, key, value)
		testutil.RequireNoError(c, err)
	}
	manyKeys := []string{"a/small"}
	for index := range protocol.MaxReadKeys {
		manyKeys = append(manyKeys, fmt.Sprint("a/", index))
	}
	const roundCount = 10
	var readers errgroup.Group
	for _, policy := range []client.ConfirmationPolicy{client.ConfirmationRequire, client.ConfirmationBackground} {
		reader := c.openClient(client.NetworkOptions{Transport: client.TransportStream}, client.Options{Confirmation: policy})
		for _, keys := range [][]string{{"a/small"}, {"a/empty"}, {"a/absent"}, {"a/small", "a/other", "a/absent"}, {"a/large"}, manyKeys} {
			var queries []client.Query
			for _, key := range keys {
				queries = append(queries, client.Query{Key: key})
			}
			readers.Go(func() error {
				for range roundCount {
					items, err := reader.GetMany(ctx, queries)
					if err != nil || slices.ContainsFunc(items, func(item client.Item) bool {
						return !bytes.Equal(item.Value, values[item.Key]) || item.Found != (values[item.Key] != nil)
					}) {
						return fmt.Errorf("wrong result for %q under %s: %w", keys, policy, err)
					}
					if item, err := reader.GetIfChanged(ctx, "a/small", 1); err != nil || !item.Unchanged || len(item.Value) > 0 {
						return fmt.Errorf("GetIfChanged returned %+v: %w", item, err)
					}
				}
				return nil
			})
		}
	}
	testutil.RequireNoError(c, readers.Wait())
	testutil.WaitUntil(c, commandTimeout, "batches have answered all but the large reads", func() bool {
		return c.readMetric(c.edges[0], "tallyrod_edge_reads_total") >= 2*roundCount*(4+6)
	})
}

func (c *edgeCluster) checkOtherRoutes() {
	log, target := protocol.NewLog(c.Genesis.Log.Descriptor, nil), c.edges[1]
	var response protocol.ReadResponse
	testutil.RequireNoError(c, c.callNode(target, protocol.RouteRead, &protocol.ReadRequest{Queries: []protocol.KeyQuery{{Key: "a/small"}}}, &response))
	view, cosigners := response.Checkpoint.TreeHead, protocol.NewCosigners(c.Genesis.ID(), log, &c.Genesis.Log)
	var detached protocol.DetachedConfirmation
	testutil.WaitUntil(c, commandTimeout, "the edge confirms the view", func() bool { return c.callNode(target, protocol.RouteConfirmation, &view, &detached) == nil })
	if members, err := cosigners.VerifyDetachedConfirmation(view, &detached); err != nil || !cosigners.IsQuorum(members) {
		c.Errorf("the confirmation has the members %b; error %v", members, err)
	}
	if err := c.callNode(target, protocol.RouteConfirmation, &protocol.TreeHead{Size: view.Size}, new(protocol.DetachedConfirmation)); err == nil {
		c.Error("the edge confirmed a view with a wrong root")
	}
	request := protocol.ReadRequest{Queries: []protocol.KeyQuery{{Key: "a/small"}}, Views: protocol.ViewList{Sizes: []uint64{protocol.MaxTreeSize}}}
	err := c.callNode(target, protocol.RouteRead, &request, new(protocol.ReadResponse))
	if !protocol.HasCode(err, protocol.CodeUnavailable) || c.readMetric(target, `tallyrod_edge_forwarded_calls_total{result="failed",route="/v1/read"}`) > 0 {
		c.Errorf("a read with a view beyond the log returned %v; expected the edge's own refusal", err)
	}
	var holder protocol.IndexedEntry
	if err := c.callNode(target, protocol.RouteHolder, &protocol.HolderRequest{Key: "a/small", Version: 1}, &holder); err != nil || holder.Entry.Write.Key != "a/small" {
		c.Errorf("the holder is %+v; error %v", holder, err)
	}
	for _, route := range []string{protocol.RouteRead, protocol.RouteConfirmedWrite} {
		if err := c.callNode(target, route, new(protocol.ReadRequest), new(wire.Empty)); !protocol.HasCode(err, protocol.CodeInvalid) {
			c.Errorf("an invalid request on %s returned %v", route, err)
		}
	}
}

func (c *edgeCluster) checkAnonymousBatch() {
	request := receipt.BatchRequest{
		ReadsRoot: protocol.Hash{1}, Queries: []protocol.KeyQuery{{Key: "a/large"}}, KnownSize: wire.MaxUint,
		Nodes: []protocol.NodeID{{}, {Level: protocol.MaxTreeHeight, Index: wire.MaxUint}},
	}
	var response receipt.BatchResponse
	testutil.WaitUntil(c, commandTimeout, "a server answers a batch", func() bool {
		return c.callNode(c.ListNodes(deployment.RoleServer)[0], receipt.RouteBatch, &request, &response) == nil
	})
	if _, err := response.Proof.Verify(response.Checkpoint.TreeHead); err != nil || len(response.Results[0].Value) > 0 || response.Nodes[0].IsZero() || !response.Nodes[1].IsZero() {
		c.Errorf("the response is %+v", response)
	}
}

type countedConn struct {
	net.Conn
	onClose func()
}

func (c countedConn) Close() error {
	c.onClose()
	return c.Conn.Close()
}

// checkSpareConnectionsClose uses a first session, which also connects to the validators.
func (c *edgeCluster) checkSpareConnectionsClose() {
	var openedCount, closedCount atomic.Int64
	session := c.openClient(client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := transport.DialTCP(ctx, address)
		if err != nil {
			return nil, err
		}
		openedCount.Add(1)
		return countedConn{conn, sync.OnceFunc(func() { closedCount.Add(1) })}, nil
	}}, client.Options{})
	testutil.WaitUntil(c, commandTimeout, "one connection remains", func() bool {
		_, err := session.Get(c.Context(), "a/small")
		return err == nil && closedCount.Load() > 0 && openedCount.Load()-closedCount.Load() == 1
	})
}

// runSession returns the names of the servers and edges to which a session of two reads connected.
func (c *edgeCluster) runSession(store client.Store) []string {
	var mutex sync.Mutex
	var names []string
	session := c.openClient(client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		target := c.Nodes[slices.IndexFunc(c.Nodes, func(n *deployment.Node) bool { return strings.HasSuffix(n.Endpoint.URL, address) })]
		conn, err := transport.DialTCP(ctx, address)
		if err == nil && (target.Role == deployment.RoleEdge || target.Role == deployment.RoleServer) {
			mutex.Lock()
			defer mutex.Unlock()
			names = append(names, target.Name)
		}
		return conn, err
	}}, client.Options{Store: store})
	for range 2 {
		_, err := session.Get(c.Context(), "a/small")
		testutil.RequireNoError(c, err)
	}
	testutil.RequireNoError(c, session.Close(c.Context()))
	session.Network().Close()
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(names)
}

// waitForSingleConnection runs sessions until one connects only once, to a node whose name has prefix, and returns that name.
func (c *edgeCluster) waitForSingleConnection(store client.Store, prefix string) string {
	var names []string
	testutil.WaitUntil(c, commandTimeout, "a session uses one connection to "+prefix, func() bool {
		names = c.runSession(store)
		return len(names) == 1 && strings.HasPrefix(names[0], prefix)
	})
	return names[0]
}

// flightCountingConn counts a round trip for each write that follows a read, and for the first.
type flightCountingConn struct {
	net.Conn
	isWriting      *atomic.Bool
	roundTripCount *atomic.Int64
}

func (c flightCountingConn) Read(buffer []byte) (int, error) {
	defer c.isWriting.Store(false)
	return c.Conn.Read(buffer)
}

func (c flightCountingConn) Write(data []byte) (int, error) {
	if !c.isWriting.Swap(true) {
		c.roundTripCount.Add(1)
	}
	return c.Conn.Write(data)
}

// checkRoundTrips repeats its session, because one in 16 also asks for the list of edges.
func (c *edgeCluster) checkRoundTrips() {
	store := client.NewMemoryStore()
	c.waitForSingleConnection(store, "edge")
	testutil.WaitUntil(c, commandTimeout, "a returning session takes 3 round trips to its first value and 1 to close", func() bool {
		var roundTripCount atomic.Int64
		session := c.openClient(client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			roundTripCount.Add(1)
			conn, err := transport.DialTCP(ctx, address)
			return flightCountingConn{conn, new(atomic.Bool), &roundTripCount}, err
		}}, client.Options{Store: store})
		_, err := session.Get(c.Context(), "a/small")
		testutil.RequireNoError(c, err)
		readCount := roundTripCount.Swap(0)
		testutil.RequireNoError(c, session.Close(c.Context()))
		return readCount == 3 && roundTripCount.Load() == 1
	})
}

func (c *edgeCluster) advertiseEdges(edges ...*deployment.Node) {
	for _, n := range c.ListNodes(deployment.RoleServer) {
		config, err := node.LoadYAML[server.Config](n.ConfigPath())
		testutil.RequireNoError(c, err)
		config.Edges = nil
		for _, edge := range edges {
			config.Edges = append(config.Edges, edge.Endpoint)
		}
		testutil.RequireNoError(c, deployment.CreateFile(n.ConfigPath()+".new", config))
		testutil.RequireNoError(c, os.Rename(n.ConfigPath()+".new", n.ConfigPath()))
	}
}

func (c *edgeCluster) checkRemovedEdgeIsForgotten(store client.Store, removed, other *deployment.Node) {
	c.advertiseEdges(other)
	testutil.WaitUntil(c, commandTimeout, "the other edge has the new list", func() bool {
		var response protocol.EdgesResponse
		return c.callNode(other, protocol.RouteEdges, new(protocol.Hash), &response) == nil && response.Edges != nil && len(*response.Edges) == 1
	})
	injectFault(c.T, c.Cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: []string{removed.Name}, OnStart: func() { c.runSession(store) }})
	if names := c.runSession(store); slices.Contains(names, removed.Name) {
		c.Errorf("a session connected to %q; expected the previous one to have learned of the removal of %s", names, removed.Name)
	}
}

func (c *edgeCluster) checkDiscoveryAndFallback() {
	store := client.NewMemoryStore()
	preferred, other := c.edges[0], c.edges[1]
	if c.waitForSingleConnection(store, "edge") != preferred.Name {
		preferred, other = other, preferred
	}
	testutil.WaitUntil(c, commandTimeout, "a session resumes TLS, and the edge relays its attestation", func() bool {
		c.runSession(store)
		return c.readMetric(preferred, `tallyrod_transport_resumptions_total{port="public"}`) > 0 &&
			c.readMetric(preferred, `tallyrod_relay_calls_total{result="answered",route="/v1/relay/attest"}`) > 0
	})
	for prefix, killedNames := range map[string][]string{other.Name: {preferred.Name}, "server": {preferred.Name, other.Name}} {
		injectFault(c.T, c.Cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: killedNames, OnStart: func() { c.waitForSingleConnection(store, prefix) }})
		c.waitForSingleConnection(store, preferred.Name)
	}
	c.checkRemovedEdgeIsForgotten(store, preferred, other)
	c.advertiseEdges()
	c.waitForSingleConnection(store, "server")
	c.advertiseEdges(other)
	c.waitForSingleConnection(store, other.Name)
}

func (c *edgeCluster) checkServerFailover() {
	ctx, cancel := context.WithTimeout(client.WithServer(c.Context(), c.edges[0].Endpoint), commandTimeout)
	defer cancel()
	owner := c.openClient(client.NetworkOptions{}, client.Options{SigningKey: c.OwnerKey})
	injectFault(c.T, c.Cluster, devnet.Fault{Kind: devnet.FaultKill, Role: deployment.RoleServer, OnStart: func() {
		for index := range 10 {
			_, err := owner.Put(ctx, "a/counter", []byte{byte(index)})
			testutil.RequireNoError(c, err)
			if item, err := owner.Get(ctx, "a/counter"); err != nil || !bytes.Equal(item.Value, []byte{byte(index)}) {
				c.Fatalf("the read after write %d returned %+v, %v", index, item, err)
			}
		}
	}})
}
