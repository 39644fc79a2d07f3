package server

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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

func TestLongLargeValueIsPinnedOverASlowLink(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	limitPeerLinks(t, c.replicas[0], 850_000) // The value takes 20 s, and its request timeout is 18 s.
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	write := c.makeOwnerWrite("key", 1, make([]byte, protocol.MaxValueBytes))
	_, err := c.replicas[0].running.pinOnReplica(c.replicas[1].key, &write, wire.Encode(&write))
	testutil.RequireNoError(t, err)
}

// See journal/bug-slow-copy-outlives-its-pin.md.
func TestLongPinsLastUntilTheSlowestCopyEnds(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := newCluster(t, 3, 0)
	origin, first, last := c.replicas[0], c.replicas[1], c.replicas[2]
	if replication.CompareKeys(first.key, last.key) > 0 {
		first, last = last, first
	}
	origin.config.Peers = slices.Clone(origin.config.Peers)
	for index, peer := range origin.config.Peers {
		if peer.PublicKey == last.key {
			origin.config.Peers[index].Address = startSlowProxy(t, peer.Address, 850_000) // The value takes 20 s.
		}
	}
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	var pin directory.Pin
	write, pinned := c.makeOwnerWrite("key", 1, make([]byte, protocol.MaxValueBytes)), make(chan error, 1)
	go func() {
		var err error
		pin.ExpirySize, err = origin.running.pinValue(&write)
		pinned <- err
	}()
	waitUntil(t, "the first copy is stored", func() bool {
		_, err := os.Stat(first.running.getPath("directory/blobs/" + write.Write.ValueHash.String()))
		return err == nil
	})
	time.Sleep(3 * time.Second) // The pin takes its expiry from the log's size after the blob's sync.
	for version := uint64(1); version <= 20; version++ {
		writes := make([]protocol.WriteWithValue, 128)
		for index := range writes {
			writes[index] = c.makeOwnerWrite(strconv.Itoa(index), version, []byte("value"))
		}
		retryTimeouts(c, func() ([]protocol.WriteResult, error) { return (&session{cluster: c}).write(first, writes...) })
	}
	err := <-pinned
	if err == nil && !pin.IsUsableAt(origin.running.store.Size()) {
		err = errors.New("the first pin has less than half of its lifetime left after the last copy")
	}
	testutil.RequireNoError(t, err)
	if failure, exists := origin.running.pinFailures.Load(first.key); exists {
		t.Errorf("the reference does not count the first copy: %v", failure.(pinFailure).err)
	}
}
