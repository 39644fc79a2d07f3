package server

import (
	"fmt"
	"io"
	"net"
	"slices"
	"testing"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startSlowProxy returns the address of a proxy that passes the responses of address at 375 KB/s on each connection, so 8 MiB take 22 s.
func startSlowProxy(t *testing.T, address string) string {
	const bytesPerSecond, burstBytes = 375_000, 16 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forwardConnection := func(caller net.Conn) {
		defer caller.Close()
		target, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		go func() { _, _ = io.Copy(target, caller); _ = target.Close() }()
		for limiter := rate.NewLimiter(bytesPerSecond, burstBytes); err == nil && limiter.WaitN(t.Context(), burstBytes) == nil; {
			_, err = io.CopyN(caller, target, burstBytes)
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go forwardConnection(caller)
		}
	}()
	return listener.Addr().String()
}

func TestLongReplicaDownloadsOverASlowLink(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, 3, 1)
	write := c.makeOwnerWrite("key", 1, make([]byte, 8<<20+1))
	index := (&session{cluster: c}).requireWrite(c.replicas[0], write).Index
	importer, fetcher := c.replicas[3], c.replicas[2]
	for _, target := range []*testReplica{fetcher, importer} {
		waitUntil(t, "the replica has applied the write", func() bool { return target.running.store.Size() > index })
		c.stop(target)
		target.config.Peers = slices.Clone(target.config.Peers)
		for index, peer := range target.config.Peers {
			target.config.Peers[index].Address = startSlowProxy(t, peer.Address)
		}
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
		_, err := fetcher.running.callPeer(c.replicas[0].key, routeFetchValue, wire.Encode(&write.Write), sequencing.GetRequestTimeout(protocol.MaxValueBytes))
		results <- err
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
