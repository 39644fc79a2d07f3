package server

import (
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startSlowProxy returns the address of a proxy that passes bytesPerSecond in each direction of each connection to address.
func startSlowProxy(t *testing.T, address string, bytesPerSecond rate.Limit) string {
	const burstBytes = 64 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	copySlowly := func(destination, source net.Conn) {
		for limiter := rate.NewLimiter(bytesPerSecond, burstBytes); limiter.WaitN(t.Context(), burstBytes) == nil; {
			if _, err := io.CopyN(destination, source, burstBytes); err != nil {
				return
			}
		}
	}
	forwardConnection := func(caller net.Conn) {
		defer caller.Close()
		target, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() { copySlowly(target, caller); _ = target.Close() }()
		copySlowly(caller, target)
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go forwardConnection(caller)
		}
	}()
	return listener.Addr().String()
}

func limitPeerLinks(t *testing.T, target *testReplica, bytesPerSecond rate.Limit) {
	target.config.Peers = slices.Clone(target.config.Peers)
	for index, peer := range target.config.Peers {
		target.config.Peers[index].Address = startSlowProxy(t, peer.Address, bytesPerSecond)
	}
}

func TestLongReplicaDownloadsOverASlowLink(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	write := c.makeOwnerWrite("key", 1, make([]byte, 8<<20+1))
	index := (&session{cluster: c}).requireWrite(c.replicas[0], write).Index
	c.waitForBlob(write.Value, c.replicas[:3]...)
	importer, fetcher := c.replicas[3], c.replicas[2]
	for _, target := range []*testReplica{fetcher, importer} {
		waitUntil(t, "the replica has applied the write", func() bool { return target.running.store.Size() > index })
		c.stop(target)
		limitPeerLinks(t, target, 375_000) // The value takes 22 s.
	}
	c.wipeDisk(importer)
	c.start(fetcher, importer)
	c.waitUntilServing(fetcher)
	var request directory.HistoryRequest
	testutil.RequireNoError(t, wire.Decode(wire.Append(wire.Encode(&request)[:1], protocol.Layout(func(c *wire.Codec) {
		for _, field := range []uint64{0, index + 1, 0} { // The gap's begin and end, and the first entry, follow the version.
			c.Uint(&field)
		}
	})), &request))
	results := make(chan error, 2)
	go func() {
		results <- fetcher.running.callValueSource(t.Context(), makePeerEndpoint(c.replicas[0].key), routeFetchValue, &write.Write, new(protocol.EntriesResponse))
	}()
	go func() {
		page, err := fetcher.running.fetchHistory(t.Context(), c.replicas[1].key, &request)
		if byteCount := len(wire.Encode(page)); err == nil && byteCount < len(write.Value) {
			err = fmt.Errorf("the page of history has %d bytes, so it lacks the value", byteCount)
		}
		results <- err
	}()
	for range cap(results) {
		if err := <-results; err != nil {
			t.Error(err)
		}
	}
	testutil.WaitUntil(t, 2*testTimeout, "the snapshot is loaded", func() bool { return importer.running.store.Size() > index })
}

func TestLongLargeWriteOverSlowLinksStopsNoOtherCall(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	for _, target := range c.replicas {
		limitPeerLinks(t, target, 750_000) // The value takes 22 s, and its request timeout is 18 s.
	}
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	leader, followers := c.findLeader()
	c.stop(followers[1])
	write, written := c.makeOwnerWrite("key", 1, make([]byte, protocol.MaxValueBytes)), make(chan error, 1)
	publisher := c.dial(followers[0], transport.ClientOptions{Stream: true})
	go func() {
		_, err := publisher.Call(t.Context(), protocol.RouteWrite, wire.Encode(&protocol.WriteRequest{Writes: []protocol.WriteWithValue{write}}))
		written <- err
	}()
	client := &session{cluster: c}
	for version := uint64(1); len(written) == 0; version++ {
		_, err := client.write(followers[0], c.makeOwnerWrite("other", version, []byte("small")))
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, <-written)
	client.requireValue(leader, "key", write.Value)
}

// See journal/bug-slow-copy-outlives-its-pin.md.
func TestLongPinsLastUntilTheSlowestCopyEnds(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	origin, first, last := c.replicas[0], c.replicas[1], c.replicas[2]
	origin.config.Peers = slices.Clone(origin.config.Peers)
	for index, peer := range origin.config.Peers {
		if peer.PublicKey == last.key {
			origin.config.Peers[index].Address = startSlowProxy(t, peer.Address, 850_000) // The value takes 20 s.
		}
	}
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	c.blockInboundRoutes([]*testReplica{first}, api.RouteStage) // The majority needs the slow copy.
	var certificate *api.Certificate
	write, staged := c.makeOwnerWrite("key", 1, make([]byte, protocol.MaxValueBytes)), make(chan error, 1)
	go func() {
		var err error
		certificate, err = origin.running.stager.stageValue(&write)
		staged <- err
	}()
	waitUntil(t, "the first copy is stored", func() bool {
		_, err := os.Stat(getBlobPath(origin, write.Value))
		return err == nil
	})
	for version := uint64(1); version <= 40; version++ {
		writes := make([]protocol.WriteWithValue, 128)
		for index := range writes {
			writes[index] = c.makeOwnerWrite(strconv.Itoa(index), version, []byte("value"))
		}
		retryTimeouts(c, func() ([]protocol.WriteResult, error) { return (&session{cluster: c}).write(first, writes...) })
	}
	testutil.RequireNoError(t, <-staged)
	testutil.RequireNoError(t, certificate.Verify(c.aggregators[0].cosigners, &write.Write, origin.running.store.Size()+staging.MinLifetime/2))
	for _, holder := range []*testReplica{origin, last} {
		_, err := holder.running.store.ReadBlob(&write.Write)
		testutil.RequireNoError(t, err)
	}
}
