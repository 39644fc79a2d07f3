package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// newSpoolOptions counts the temporary files in fileCount.
func newSpoolOptions(t *testing.T, freeBytes uint64, fileCount *atomic.Int64) *inbound.SpoolOptions {
	return &inbound.SpoolOptions{Directory: t.TempDir(), GetFreeBytes: func() (uint64, error) {
		fileCount.Add(1)
		return freeBytes, nil
	}}
}

func generateValue(seed byte, size int) inbound.SharedValue {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value) // It never fails.
	return inbound.SharedValue{Bytes: value, Hash: protocol.HashBytes(value)}
}

// respondWithValues puts the request before, between and after values.
func respondWithValues(call *inbound.Call, values ...inbound.SharedValue) {
	call.ListSharedValues = func() []inbound.SharedValue { return values }
	call.Respond(joinValues(call.Request, values...))
}

func joinValues(separator []byte, values ...inbound.SharedValue) []byte {
	joined := slices.Clone(separator)
	for _, value := range values {
		joined = append(append(joined, value.Bytes...), separator...)
	}
	return joined
}

// startStalledDownload calls /large, and reads only the first bytes of the response, which follow its admission.
func startStalledDownload(t *testing.T, server *inbound.Server, isStream bool) {
	if !isStream {
		_, err := bufio.NewReader(sendRaw(t, server, largeRequest)).ReadString('\n')
		testutil.RequireNoError(t, err)
		return
	}
	conn := sendRaw(t, server, upgradeRequest)
	_, err := io.ReadFull(conn, make([]byte, len(framing.UpgradeResponse)))
	testutil.RequireNoError(t, err)
	_, err = conn.Write(encodeRequestFrame("/large", ""))
	testutil.RequireNoError(t, err)
	for reader, header := bufio.NewReader(conn), (framing.FrameHeader{}); header.Kind != framing.FrameResponse; {
		header, err = framing.ReadFrameHeader(reader)
		testutil.RequireNoError(t, err)
	}
}

// It is not parallel, because it measures the whole process.
func TestSlowDownloadsOfOneValueBlockNoReadAbove512KiB(t *testing.T) {
	const budget, downloadBytes = 64 << 20, 16 << 20
	const downloadCount = 2 * budget / downloadBytes
	value := generateValue(0, downloadBytes)
	for name, test := range map[string]struct {
		isStream, isShared bool
		expectedFileCount  int64
	}{"one value": {false, true, 1}, "streams": {true, true, 1}, "unshared responses": {false, false, downloadCount - 1}} {
		t.Run(name, func(t *testing.T) {
			var fileCount atomic.Int64
			server := listenLoopback(t, inbound.ServerOptions{MaxResponseBytes: budget, IOTimeout: time.Hour, Spool: newSpoolOptions(t, 1<<40, &fileCount)})
			server.Handle("/large", 0, func(call *inbound.Call) {
				if test.isShared {
					call.ListSharedValues = func() []inbound.SharedValue { return []inbound.SharedValue{value} }
				}
				call.Respond(value.Bytes)
			})
			startServer(t, server)
			initialBytes := measureLiveBytes()
			for range downloadCount {
				startStalledDownload(t, server, test.isStream)
			}
			if growthBytes := measureLiveBytes() - initialBytes; growthBytes > budget*3/4 {
				t.Errorf("live memory grew by %d bytes with a budget of %d", growthBytes, budget)
			}
			response, err := callRoute(newTestClient(t, server.Endpoint(), ClientOptions{}), "/large", nil)
			if err != nil || !bytes.Equal(response, value.Bytes) || fileCount.Load() != test.expectedFileCount {
				t.Errorf("the read returned %d bytes and %v, with %d files; expected the value and %d files", len(response), err, fileCount.Load(), test.expectedFileCount)
			}
		})
	}
}

// startSpoolingServer spools every response of protocol.RouteRead, which has the request around two values. One of them has a file of its own.
func startSpoolingServer(t *testing.T, options inbound.ServerOptions) (server *inbound.Server, values []inbound.SharedValue) {
	values = []inbound.SharedValue{generateValue(1, 300<<10), generateValue(2, 1000), generateValue(3, 300<<10)}
	path := filepath.Join(t.TempDir(), "value")
	testutil.RequireNoError(t, os.WriteFile(path, values[0].Bytes, 0o600))
	values[0].Open = func() (inbound.ValueFile, error) { return os.Open(path) }
	values[2].Open = func() (inbound.ValueFile, error) { return nil, os.ErrNotExist }
	options.MaxResponseBytes, options.Spool = 1, newSpoolOptions(t, 1<<40, new(atomic.Int64))
	server = listenLoopback(t, options)
	server.Handle(protocol.RouteRead, 1<<20, func(call *inbound.Call) {
		time.AfterFunc(rand.N(time.Millisecond), func() { respondWithValues(call, values...) })
	})
	startServer(t, server)
	return server, values
}

func waitUntilSpoolIsEmpty(t *testing.T, server *inbound.Server) {
	waitUntilDrained(t, server)
	waitUntil(t, "no response is spooled", func() bool { return server.Stats().SpooledBytes == 0 })
}

func TestSpooledResponsesArriveWhole(t *testing.T) {
	runModes(t, func(t *testing.T, serverOptions inbound.ServerOptions, clientOptions ClientOptions) {
		server, values := startSpoolingServer(t, serverOptions)
		clientOptions.PrefersOneConnection, clientOptions.MaxConnections = true, 1 // HTTP calls are pipelined.
		client := newTestClient(t, server.Endpoint(), clientOptions)
		var callers sync.WaitGroup
		for index, requestBytes := range []int{0, 1, 2, 100, 100, 100, framing.SmallMessageBytes} {
			callers.Go(func() {
				request := generateValue(byte(10+index), requestBytes).Bytes
				if response, err := callRoute(client, protocol.RouteRead, request); err != nil || !bytes.Equal(response, joinValues(request, values...)) {
					t.Errorf("a request of %d bytes returned %d wrong bytes and %v", requestBytes, len(response), err)
				}
			})
		}
		callers.Wait()
		waitUntilSpoolIsEmpty(t, server)
	})
}

func TestSpooledResponseArrivesWholeOverHTTP2(t *testing.T) {
	t.Parallel()
	server, values := startSpoolingServer(t, inbound.ServerOptions{Key: newTestKey(1)})
	browser := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	defer browser.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.Endpoint().URL+protocol.RouteRead, bytes.NewReader([]byte("request")))
	testutil.RequireNoError(t, err)
	response, err := browser.RoundTrip(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || response.ProtoMajor != 2 || !bytes.Equal(body, joinValues([]byte("request"), values...)) {
		t.Errorf("%s returned %d bytes and %v; expected the values over HTTP/2", response.Proto, len(body), err)
	}
	waitUntilSpoolIsEmpty(t, server)
}

func TestSpoolLeavesDiskSpaceAndEndsWithTheConnection(t *testing.T) {
	t.Parallel()
	const responseBytes = 16 << 20
	spool := newSpoolOptions(t, 1<<30+4*responseBytes, new(atomic.Int64)) // It has room for one response, and the memory for another.
	server := listenLoopback(t, inbound.ServerOptions{MaxResponseBytes: responseBytes, IOTimeout: time.Hour, Spool: spool})
	server.Handle("/large", 0, func(call *inbound.Call) { call.Respond(make([]byte, responseBytes)) })
	startServer(t, server)
	spooled := sendRaw(t, server, largeRequest)
	waitUntil(t, "the first response is spooled", func() bool { return server.Stats().SpooledBytes == responseBytes })
	startStalledDownload(t, server, false)
	client := newTestClient(t, server.Endpoint(), ClientOptions{})
	expectCode(t, client, "/large", nil, protocol.CodeOverloaded)
	if entries, err := os.ReadDir(spool.Directory); err != nil || len(entries) > 0 {
		t.Errorf("the directory has %v, with the error %v; expected no named file", entries, err)
	}
	testutil.RequireNoError(t, spooled.Close())
	waitUntil(t, "the space of the closed connection is free", func() bool {
		_, err := callRoute(client, "/large", nil)
		return err == nil
	})
}

func TestSlowDownloadsBlockNoReadWithoutDiskSpace(t *testing.T) {
	t.Parallel()
	const responseBytes = 16 << 20
	server := listenLoopback(t, inbound.ServerOptions{MaxResponseBytes: responseBytes, IOTimeout: time.Hour, Spool: newSpoolOptions(t, 0, new(atomic.Int64))})
	server.Handle("/large", 0, func(call *inbound.Call) { call.Respond(make([]byte, responseBytes)) })
	startServer(t, server)
	startStalledDownload(t, server, false)
	_, err := callRoute(newTestClient(t, server.Endpoint(), ClientOptions{}), "/large", nil)
	testutil.ExpectFailure(t, err)
}
