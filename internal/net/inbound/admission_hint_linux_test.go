package inbound

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func newHintConfig(hints ...string) *tls.Config {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{framing.ProtocolHTTP1}}
	for _, hint := range hints {
		config.NextProtos = append(config.NextProtos, framing.ProtocolHintPrefix+hint)
	}
	return config
}

func captureClientHello(t *testing.T, hints ...string) []byte {
	t.Helper()
	client, server := net.Pipe()
	defer server.Close()
	go func() { _ = tls.Client(client, newHintConfig(hints...)).HandshakeContext(t.Context()) }()
	record := make([]byte, maxFirstRecordBytes)
	count, err := server.Read(record)
	testutil.RequireNoError(t, err)
	return record[:count]
}

func TestHintsAreInTheFirstSegmentOfAClientHello(t *testing.T) {
	t.Parallel()
	const segmentBytes, checkpointBytes = 1200, 104
	hint := strings.Repeat("\xff", checkpointBytes)
	record := captureClientHello(t, slices.Repeat([]string{hint}, framing.MaxHints+1)...)
	for size := range len(record) + 1 {
		hints, hasProtocols := parseHints(record[:size])
		if isComplete := len(hints) == framing.MaxHints && string(hints[0]) == hint; isComplete != hasProtocols || (size >= segmentBytes && !isComplete) {
			t.Fatalf("the first %d of %d bytes have %d hints, and hasProtocols is %t", size, len(record), len(hints), hasProtocols)
		}
	}
}

func TestLanesTakeTurnsAndAWaiterChangesItsLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, source, served := newHandshakeQueue(0), netip.MustParsePrefix("192.0.2.1/32"), make(chan int, 7)
		var hasReplayed atomic.Bool
		for index, classes := range [][2]HandshakeClass{
			{HandshakeUndecided, HandshakeOrdinary}, {HandshakeOrdinary, HandshakeOrdinary}, {HandshakeElevated, HandshakeOrdinary},
			{HandshakeElevated, HandshakeElevated}, {HandshakeElevated, HandshakeElevated}, {HandshakeUndecided, HandshakeUrgent}, {HandshakeElevated, HandshakeElevated},
		} {
			go func() {
				_ = queue.acquireClassifiedSlot(t.Context(), source, func() HandshakeClass {
					if hasReplayed.Load() {
						return classes[1]
					}
					return classes[0]
				})
				served <- index
			}()
			synctest.Wait()
		}
		hasReplayed.Store(true)
		time.Sleep(reclassifyInterval)
		var order []int
		for range cap(served) {
			synctest.Wait()
			queue.releaseSlot()
			order = append(order, <-served)
		}
		if expected := []int{3, 5, 0, 4, 1, 6, 2}; !slices.Equal(order, expected) || len(queue.sources) != 0 {
			t.Fatalf("served %v, and %d sources remain; expected %v and none", order, len(queue.sources), expected)
		}
	})
}

// No ordinary connection gets a goroutine, as on a node whose cores are saturated. Without the socketSorter, all others stay in the accept queue.
func TestUrgentHintPassesAStalledAndFullPort(t *testing.T) {
	t.Parallel()
	const maxConnections = 8
	server := listenEcho(t, ServerOptions{Key: protocol.GenerateKey(), MaxConnections: maxConnections})
	server.SetHintClassifier(func(hints [][]byte) func() HandshakeClass {
		if string(hints[0]) != "urgent" {
			return nil
		}
		return func() HandshakeClass { return HandshakeUrgent }
	})
	unstarted := server.handshakes.unstarted
	for range cap(unstarted) {
		unstarted <- struct{}{}
	}
	testutil.RunInBackground(t.Context(), t, server.Serve)
	defer func() {
		for range cap(unstarted) {
			<-unstarted
		}
	}()
	var last net.Conn
	record := captureClientHello(t, "matched")
	for range maxExcessSockets + 2*maxConnections {
		socket, err := net.Dial("tcp", server.Address())
		testutil.RequireNoError(t, err)
		defer socket.Close()
		_, err = socket.Write(record)
		testutil.RequireNoError(t, err)
		last = socket
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	urgent, err := (&tls.Dialer{Config: newHintConfig("urgent")}).DialContext(ctx, "tcp", server.Address())
	testutil.RequireNoError(t, err)
	defer urgent.Close()
	defer context.AfterFunc(ctx, func() { _ = last.Close() })()
	if count, _ := io.Copy(io.Discard, last); count != 7 || ctx.Err() != nil {
		t.Errorf("the last ordinary connection got %d bytes, with context error %v; expected the 7 of an alert", count, ctx.Err())
	}
}

func TestPrioritizedHandshakeIsEvictedLast(t *testing.T) {
	t.Parallel()
	server, now := &Server{options: ServerOptions{IOTimeout: 20 * time.Second}}, time.Minute
	prioritized, exchanging := &serverConn{server: server}, &serverConn{server: server}
	prioritized.isPrioritized.Store(true)
	prioritized.isQueued.Store(true)
	exchanging.lastActive.Store(int64(now + firstCallTime))
	if prioritized.getEvictionRank(now) <= exchanging.getEvictionRank(now) {
		t.Error("a prioritized handshake is evicted before a connection that has just had its key exchange")
	}
}

// Serve does not run, as if its goroutine waited for a processor.
func TestConnectionsEmptyTheAcceptQueue(t *testing.T) {
	t.Parallel()
	server := listenEcho(t, ServerOptions{Key: protocol.GenerateKey()})
	defer server.Close()
	var hintCount atomic.Int64
	server.SetHintClassifier(func([][]byte) func() HandshakeClass {
		hintCount.Add(1)
		return nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	server.sorter = server.startSocketSorter(ctx)
	defer server.goroutines.Wait()
	defer server.sorter.stop()
	defer cancel()
	record, sockets := captureClientHello(t, "matched"), make([]net.Conn, 3)
	for index := range sockets {
		socket, err := net.Dial("tcp", server.Address())
		testutil.RequireNoError(t, err)
		defer socket.Close()
		_, err = socket.Write(record)
		testutil.RequireNoError(t, err)
		sockets[index] = socket
	}
	first, err := server.listener.Accept()
	testutil.RequireNoError(t, err)
	if first.RemoteAddr().String() != sockets[0].LocalAddr().String() {
		t.Errorf("the remote address is %v; expected %v", first.RemoteAddr(), sockets[0].LocalAddr())
	}
	time.Sleep(acceptHelpInterval)
	server.startConn(ctx, first)
	testutil.WaitUntil(t, time.Minute, "all hints are read", func() bool { return hintCount.Load() == int64(len(sockets)) })
}

func TestEvictionSendsOneReset(t *testing.T) {
	t.Parallel()
	server := listenEcho(t, ServerOptions{Key: protocol.GenerateKey(), MaxConnections: 1})
	server.SetHintClassifier(func([][]byte) func() HandshakeClass { return nil })
	testutil.RunInBackground(t.Context(), t, server.Serve)
	evicted, err := tls.Dial("tcp", server.Address(), newHintConfig())
	testutil.RequireNoError(t, err)
	defer evicted.Close()
	testutil.WaitUntil(t, time.Minute, "the handshake is complete and acknowledged", func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		for conn := range server.conns {
			return server.handshakeCount.Load() == 1 && getTCPInfo(conn.socket.(*polledConn).Control).Unacked == 0
		}
		return false
	})
	next, err := tls.Dial("tcp", server.Address(), newHintConfig())
	testutil.RequireNoError(t, err)
	defer next.Close()
	if _, err := io.Copy(io.Discard, evicted.NetConn()); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the evicted connection ends with %v; expected ECONNRESET", err)
	}
}

func TestEvictedHintGetsAnAlert(t *testing.T) {
	t.Parallel()
	server := listenEcho(t, ServerOptions{Key: protocol.GenerateKey(), MaxConnections: 1})
	server.SetHintClassifier(func([][]byte) func() HandshakeClass { return nil })
	server.handshakes.freeSlots = 0
	testutil.RunInBackground(t.Context(), t, server.Serve)
	errs := make(chan error, 2)
	for range cap(errs) {
		client, err := transport.NewClient(server.Endpoint(), transport.ClientOptions{})
		testutil.RequireNoError(t, err)
		defer client.Close()
		go func() {
			_, err := client.Call(transport.WithHint(t.Context(), []byte("matched"), nil), protocol.RoutePing, nil)
			errs <- err
		}()
	}
	if err := <-errs; !errors.Is(err, transport.ErrHintRefused) || !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Errorf("error is %v; expected ErrHintRefused with code unavailable", err)
	}
}
