package transport

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// sendHTTP2Headers starts requestCount requests on a new connection. It sends no body and accepts no response body.
func sendHTTP2Headers(t *testing.T, server *inbound.Server, method, path string, bodyBytes, requestCount int, extraFields ...[2]string) *http2.Framer {
	t.Helper()
	conn, err := tls.Dial("tcp", server.Address(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{framing.ProtocolHTTP2}})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	framer := http2.NewFramer(conn, conn)
	framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	_, err = io.WriteString(conn, http2.ClientPreface)
	testutil.RequireNoError(t, errors.Join(err, conn.SetDeadline(time.Now().Add(testTimeout)), framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})))
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := range requestCount {
		block.Reset()
		for _, field := range append([][2]string{{":method", method}, {":scheme", "https"}, {":authority", "test"}, {":path", path}, {"content-length", fmt.Sprint(bodyBytes)}}, extraFields...) {
			testutil.RequireNoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		testutil.RequireNoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndHeaders: true, EndStream: bodyBytes == 0}))
	}
	return framer
}

// readHTTP2Headers returns the header fields of the next responseCount responses.
func readHTTP2Headers(t *testing.T, framer *http2.Framer, responseCount int) (responses []map[string]string) {
	t.Helper()
	for len(responses) < responseCount {
		frame, err := framer.ReadFrame()
		testutil.RequireNoError(t, err)
		if headers, isHeaders := frame.(*http2.MetaHeadersFrame); isHeaders {
			fields := map[string]string{}
			for _, field := range headers.Fields {
				fields[field.Name] = field.Value
			}
			responses = append(responses, fields)
		}
	}
	return responses
}

func startRawFrame(t *testing.T, server *inbound.Server, kind framing.FrameKind, payloadBytes uint32) net.Conn {
	t.Helper()
	conn := sendRaw(t, server, "GET /stream HTTP/1.1\r\nHost: test\r\nConnection: Upgrade\r\nUpgrade: "+framing.StreamProtocol+"\r\n\r\n")
	_, readErr := io.ReadFull(conn, make([]byte, len(framing.UpgradeResponse)))
	header := framing.FrameHeader{Kind: kind, CallID: 1, Argument: uint16(len("/echo")), PayloadBytes: payloadBytes}.Encode()
	_, writeErr := conn.Write(append(header[:], "/echo"...))
	testutil.RequireNoError(t, errors.Join(readErr, writeErr, conn.SetDeadline(time.Now().Add(testTimeout/2))))
	return conn
}

func expectEndOfStream(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the stream is still open")
	}
}

func TestPublicPortRefusesOneWayFrames(t *testing.T) {
	t.Parallel()
	server := listenLoopback(t, inbound.ServerOptions{IOTimeout: time.Hour})
	startServer(t, server)
	expectEndOfStream(t, startRawFrame(t, server, framing.FrameMessage, 0))
}

func TestStalledFrameClosesItsStream(t *testing.T) {
	t.Parallel()
	server := listenLoopback(t, inbound.ServerOptions{IOTimeout: 2 * time.Second})
	startServer(t, server)
	conn := startRawFrame(t, server, framing.FrameRequest, 1<<20)
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = conn.Write([]byte{0})
		}
	}()
	expectEndOfStream(t, conn)
	waitUntilDrained(t, server)
}

func TestAnnouncedBodiesDoNotExcludeRequests(t *testing.T) {
	t.Parallel()
	const connCount, requestCount, bodyBytes = 4, 64, 1 << 10
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxRequestBytes: connCount * requestCount * bodyBytes, IOTimeout: time.Hour})
	startServer(t, server)
	for range connCount {
		sendHTTP2Headers(t, server, http.MethodPost, "/echo", bodyBytes, requestCount)
	}
	waitUntil(t, "the budget is exhausted", func() bool { return server.Stats().RequestBytes == connCount*requestCount*bodyBytes })
	expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
}

func TestStalledUploadsDoNotExcludeRequests(t *testing.T) {
	t.Parallel()
	const uploadCount, uploadBytes = 3, 1 << 20
	for _, requestBytes := range []int{20 << 10, uploadBytes} {
		server := listenLoopback(t, inbound.ServerOptions{MaxRequestBytes: (uploadCount + 1) * uploadBytes, IOTimeout: time.Hour})
		startServer(t, server)
		for range uploadCount {
			_, err := startRawFrame(t, server, framing.FrameRequest, uploadBytes).Write(make([]byte, uploadBytes/2))
			testutil.RequireNoError(t, err)
		}
		waitUntil(t, "the budget is exhausted", func() bool { return server.Stats().RequestBytes == uploadCount*uploadBytes })
		client := newTestClient(t, server.Endpoint(), ClientOptions{})
		waitUntil(t, "another request is answered", func() bool {
			_, err := callRoute(client, "/echo", make([]byte, requestBytes))
			return err == nil
		})
	}
}

func TestUnreadMountedResponsesCountAgainstTheLimit(t *testing.T) {
	t.Parallel()
	const requestCount, responseBytes, budget = 100, 1 << 20, 2 << 20
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxResponseBytes: budget, IOTimeout: time.Hour})
	server.Mount("/tile", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Cache-Control", "immutable")
		_, _ = writer.Write(make([]byte, responseBytes))
	}))
	startServer(t, server)
	readHTTP2Headers(t, sendHTTP2Headers(t, server, http.MethodGet, "/tile", 0, budget/responseBytes), budget/responseBytes)
	for _, fields := range readHTTP2Headers(t, sendHTTP2Headers(t, server, http.MethodGet, "/tile", 0, requestCount), requestCount) {
		if fields[":status"] != "429" || fields["cache-control"] != "no-store" {
			t.Fatalf("a response beyond the limit has the fields %v; expected status 429 and no-store", fields)
		}
	}
	if _, err := Get(t.Context(), server.Endpoint(), "/tile"); err == nil {
		t.Error("a response beyond the limit was sent over HTTP/1.1")
	}
}

func TestUnreadHTTP2RefusalsAreBounded(t *testing.T) {
	t.Parallel()
	const requestCount, maxRequests = 100, 200
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxConnections: maxRequests, IOTimeout: time.Hour})
	startServer(t, server)
	for range 6 {
		readHTTP2Headers(t, sendHTTP2Headers(t, server, http.MethodGet, "/absent", 0, requestCount), requestCount)
	}
	waitUntil(t, "the connections beyond the limit are closed", func() bool { return server.Stats().Connections == maxRequests/requestCount })
}

// removeStoppedTimers frees the closed streams and connections that only a stopped timer references.
// The runtime keeps such timers until they exceed a quarter of their processor's timers.
func removeStoppedTimers() {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // This moves all timers to one processor.
	var timers [512]*time.Timer
	for index := range timers {
		timers[index] = time.AfterFunc(time.Hour, func() {})
	}
	for _, timer := range timers {
		timer.Stop()
	}
	runtime.Gosched()
}

// measureLiveBytes returns the size of the reachable heap and of the goroutine stacks.
func measureLiveBytes() int64 {
	var stats runtime.MemStats
	removeStoppedTimers()
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// It is not parallel, because it measures the whole process.
func TestUnreadMountedResponsesStayUnderAMemoryCap(t *testing.T) {
	const connCount, requestCount, budget, memoryCap = 60, 100, 16 << 20, 48 << 20
	for _, responseBytes := range []int{32, 8 << 10, 60 << 10} {
		t.Run(fmt.Sprint(responseBytes), func(t *testing.T) {
			server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxResponseBytes: budget, IOTimeout: time.Hour})
			server.Mount("/tile", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, responseBytes)) }))
			startServer(t, server)
			initialBytes := measureLiveBytes()
			for range connCount {
				readHTTP2Headers(t, sendHTTP2Headers(t, server, http.MethodGet, "/tile", 0, requestCount), requestCount)
			}
			growthBytes := measureLiveBytes() - initialBytes
			if t.Logf("live memory grew by %d MiB", growthBytes>>20); growthBytes > memoryCap {
				t.Errorf("the growth exceeds the cap of %d MiB", memoryCap>>20)
			}
			expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
		})
	}
}

func makeTrailerField() [2]string {
	var trailerNames []string
	for index := range int64(2100) {
		trailerNames = append(trailerNames, strconv.FormatInt(index, 36))
	}
	return [2]string{"trailer", strings.Join(trailerNames, ",")}
}

// Small responses are sent beyond MaxResponseBytes, so only the number of requests bounds them. It is not parallel either.
func TestUnreadSmallResponsesStayUnderAMemoryCap(t *testing.T) {
	const maxRequests, maxBytesPerRequest = 400, 64 << 10
	var shortFields [][2]string
	for index := range 200 {
		shortFields = append(shortFields, [2]string{fmt.Sprint("x", index), "v"})
	}
	for name, test := range map[string]struct {
		path                    string
		fields                  [][2]string
		connCount, requestCount int
	}{
		"response":    {"/small", nil, 40, 100},
		"long path":   {"/" + strings.Repeat("%01", 2500), nil, 16, 100},
		"many fields": {"/small", shortFields, 16, 100},
		"trailers":    {"/small", [][2]string{makeTrailerField()}, maxRequests / 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxConnections: maxRequests, MaxResponseBytes: 1 << 20, IOTimeout: time.Hour})
			server.Handle("/small", 1, func(call *inbound.Call) { call.Respond(make([]byte, framing.SmallMessageBytes)) })
			startServer(t, server)
			initialBytes := measureLiveBytes()
			for range test.connCount {
				framer := sendHTTP2Headers(t, server, http.MethodPost, test.path, 0, test.requestCount, test.fields...)
				for responseCount := 0; responseCount < test.requestCount; {
					frame, err := framer.ReadFrame()
					if err != nil { // The server has closed a connection beyond the limit.
						break
					}
					if frame.Header().Type == http2.FrameHeaders {
						responseCount++
					}
				}
			}
			waitUntil(t, "the live memory is under the cap", func() bool {
				bytesPerRequest := (measureLiveBytes() - initialBytes) / maxRequests
				t.Logf("live memory grew by %d KiB for each permitted request", bytesPerRequest>>10)
				return bytesPerRequest <= maxBytesPerRequest
			})
			expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{}))
		})
	}
}

// It is not parallel either.
func TestClosedHTTP2ConnectionsHoldNoTrailers(t *testing.T) {
	const connCount, maxBytesPerConn = 200, 40 << 10
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), MaxConnections: 100, IOTimeout: time.Hour})
	server.Handle("/small", 1, func(call *inbound.Call) { call.Respond([]byte("unread")) })
	startServer(t, server)
	initialBytes := measureLiveBytes()
	for range connCount {
		framer := sendHTTP2Headers(t, server, http.MethodPost, "/small", 0, 1, makeTrailerField())
		for { // Five requests reach the limit, and the server closes the other connections.
			if frame, err := framer.ReadFrame(); err != nil || frame.Header().Type == http2.FrameHeaders {
				break
			}
		}
	}
	waitUntil(t, "the live memory is under the cap", func() bool {
		bytesPerConn := (measureLiveBytes() - initialBytes) / connCount
		t.Logf("live memory grew by %d KiB for each closed connection", bytesPerConn>>10)
		return bytesPerConn <= maxBytesPerConn
	})
}

// It is not parallel either.
func TestCanceledHTTP2RequestsHoldNoTrailers(t *testing.T) {
	const requestCount, maxBytesPerConn = 30, 160 << 10 // The trailers of one request take about 230 KiB.
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), IOTimeout: time.Hour})
	startServer(t, server)
	initialBytes := measureLiveBytes()
	for range requestCount {
		framer := sendHTTP2Headers(t, server, http.MethodPost, "/echo", 10, 1, makeTrailerField())
		waitUntil(t, "the request is admitted", func() bool { return server.Stats().RequestBytes > 0 })
		testutil.RequireNoError(t, framer.WriteRSTStream(1, http2.ErrCodeCancel))
		waitUntil(t, "the request has ended", func() bool { return server.Stats().RequestBytes == 0 })
	}
	waitUntil(t, "the live memory is under the cap", func() bool {
		bytesPerConn := (measureLiveBytes() - initialBytes) / requestCount
		t.Logf("live memory grew by %d KiB for each connection", bytesPerConn>>10)
		return bytesPerConn <= maxBytesPerConn
	})
}

func TestResetHTTP2RequestBuffersNoBody(t *testing.T) {
	t.Parallel()
	body, sender := io.Pipe()
	go func() { _, _ = io.Copy(io.Discard, body) }()
	defer func() {
		if _, err := sender.Write([]byte{0}); recover() == nil || err == nil {
			t.Error("a request beyond the limit was not reset with its body closed")
		}
		_ = sender.Close()
	}()
	inbound.NewHTTP2Limiter(0, time.Hour).ServeRequest(nil, nil, nil, &http.Request{Body: body})
}
