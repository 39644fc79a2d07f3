package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// These tests cross between the inline path and the general HTTP server on one connection.

// rawClient sends bytes as they are, below TLS in pieces of any size.
type rawClient struct {
	t      *testing.T
	socket *fragmentingConn
	conn   net.Conn
	reader *bufio.Reader
}

// fragmentingConn sends each write in pieces of drawSize bytes, with pauses that let them arrive separately.
type fragmentingConn struct {
	*net.TCPConn
	drawSize func() int // nil sends whole writes
}

func (c *fragmentingConn) Write(data []byte) (int, error) {
	rest := data
	for c.drawSize != nil {
		size := c.drawSize()
		if size >= len(rest) {
			break
		}
		if _, err := c.TCPConn.Write(rest[:size]); err != nil {
			return 0, err
		}
		rest = rest[size:]
		time.Sleep(200 * time.Microsecond)
	}
	_, err := c.TCPConn.Write(rest)
	return len(data), err
}

// dialRaw returns a connection that has had one call, so it is idle on the inline path.
func dialRaw(t *testing.T, server *inbound.Server) *rawClient {
	c := &rawClient{t: t, socket: &fragmentingConn{TCPConn: sendRaw(t, server, "")}}
	c.conn = c.socket
	if key := server.Endpoint().PublicKey; !key.IsZero() {
		config, err := newClientTLSConfig("", key, ClientOptions{})
		if err != nil {
			t.Fatal(err)
		}
		c.conn = tls.Client(c.socket, config)
	}
	c.reader = bufio.NewReader(c.conn)
	c.send(formatPost("/echo", "first"))
	c.expectResponse(framing.StatusOK, "first")
	return c
}

func (c *rawClient) send(data string) {
	if _, err := io.WriteString(c.conn, data); err != nil {
		c.t.Error(err)
	}
}

// expectResponse compares the body only for status 200.
func (c *rawClient) expectResponse(status int, body string) {
	c.t.Helper()
	response, err := http.ReadResponse(c.reader, nil)
	testutil.RequireNoError(c.t, err)
	actual, err := io.ReadAll(response.Body)
	testutil.RequireNoError(c.t, errors.Join(err, response.Body.Close()))
	if response.StatusCode != status || (status == framing.StatusOK && string(actual) != body) {
		c.t.Fatalf("status is %d with %d bytes %.60q; expected %d with %d bytes %.60q", response.StatusCode, len(actual), actual, status, len(body), body)
	}
}

// readUntilClosed returns the rest of the server's output.
func (c *rawClient) readUntilClosed() string {
	c.t.Helper()
	rest, err := io.ReadAll(c.reader)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.t.Fatalf("the connection stays open after %q", rest)
	}
	return string(rest)
}

func formatPost(route, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", route, len(body), body)
}

// embeddedRequest is only ever sent as part of a body, so its handler must not run.
var embeddedRequest = formatPost("/embedded", "x")

// runWithHTTPServer runs test with and without TLS, and with direct writes.
func runWithHTTPServer(t *testing.T, options inbound.ServerOptions, test func(*testing.T, *inbound.Server)) {
	runWithHTTPServerRoutes(t, options, func(*inbound.Server) {}, test)
}

func runWithHTTPServerRoutes(t *testing.T, options inbound.ServerOptions, addRoutes func(*inbound.Server), test func(*testing.T, *inbound.Server)) {
	t.Parallel()
	for name, key := range map[string]*protocol.PrivateKey{"plaintext": nil, "tls": newTestKey(1), "direct": newTestKey(1)} {
		t.Run(name, func(t *testing.T) {
			options.Key = key
			server := listenLoopback(t, options)
			if addRoutes(server); name == "direct" {
				server.EnableDirectWrites()
			}
			server.Handle("/later", 1<<20, func(call *inbound.Call) { time.AfterFunc(time.Millisecond, func() { echoRequest(call) }) })
			server.Handle("/fail", 1<<20, func(call *inbound.Call) { go call.Fail(protocol.Errorf(protocol.CodeConflict, "refused")) })
			server.Handle("/expand", 1<<20, func(call *inbound.Call) { call.Respond([]byte(strings.Repeat(string(call.Request), 1000))) })
			server.Handle("/small", 4, echoRequest)
			server.Handle("/embedded", 4, func(call *inbound.Call) {
				t.Error("a part of a body was served as a request")
				echoRequest(call)
			})
			startServer(t, server)
			test(t, server)
			waitUntilDrained(t, server)
		})
	}
}

type exchange struct {
	request string
	status  int
	body    string
}

func drawExchange(random *rand.Rand) exchange {
	body := fmt.Sprint(embeddedRequest, random.Uint64())
	large := body + strings.Repeat(embeddedRequest, random.IntN(2*framing.SmallMessageBytes)/len(embeddedRequest))
	exchanges := []exchange{
		{formatPost("/echo", body), framing.StatusOK, body},
		{formatPost("/echo", ""), framing.StatusOK, ""},
		{formatPost("/later", body), framing.StatusOK, body},
		{formatPost("/later", large), framing.StatusOK, large},
		{formatPost("/expand", body), framing.StatusOK, strings.Repeat(body, 1000)},
		{formatPost("/fail", body), http.StatusConflict, ""},
		{formatPost("/small", body), http.StatusRequestEntityTooLarge, ""},
		{formatPost("/unknown", large), http.StatusNotFound, ""},
		{"OPTIONS /echo HTTP/1.1\r\nHost: a\r\n\r\n", http.StatusNoContent, ""},
		{fmt.Sprintf("POST /echo HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(body), body), framing.StatusOK, body},
	}
	return exchanges[random.IntN(len(exchanges))]
}

func TestPipelinedAndFragmentedRequestsAreAnsweredInOrder(t *testing.T) {
	runWithHTTPServer(t, inbound.ServerOptions{}, func(t *testing.T, server *inbound.Server) {
		for seed := range uint64(8) {
			random, client := rand.New(rand.NewPCG(seed, 0)), dialRaw(t, server)
			if seed%2 == 1 {
				client.socket.drawSize = func() int { return 1 + random.IntN(1<<random.IntN(15)) }
			}
			for range 20 {
				exchanges := make([]exchange, 1+random.IntN(4))
				for index := range exchanges {
					exchanges[index] = drawExchange(random)
				}
				writes := []string{""}
				for _, next := range exchanges {
					// A write ends at the header, at the request, or neither.
					header, body, _ := strings.Cut(next.request, "\r\n\r\n")
					for _, part := range []string{header + "\r\n\r\n", body} {
						if writes[len(writes)-1] += part; random.IntN(3) == 0 {
							writes = append(writes, "")
						}
					}
				}
				var sender sync.WaitGroup
				sender.Go(func() {
					for _, data := range writes {
						client.send(data)
					}
				})
				for _, next := range exchanges {
					client.expectResponse(next.status, next.body)
				}
				sender.Wait()
			}
		}
	})
}

func TestAmbiguousFramingEndsTheConnection(t *testing.T) {
	runWithHTTPServer(t, inbound.ServerOptions{}, func(t *testing.T, server *inbound.Server) {
		chunked := "0\r\n\r\n" + embeddedRequest
		for _, rest := range []string{
			fmt.Sprintf("Content-Length: %d\r\nTransfer-Encoding: chunked\r\n\r\n%s", len(chunked), chunked),
			fmt.Sprintf("Transfer-Encoding: chunked\r\nContent-Length: %d\r\n\r\n%s", len(chunked), chunked),
			fmt.Sprintf("Transfer-Encoding: gzip\r\nContent-Length: %d\r\n\r\n%s", len(chunked), chunked),
			fmt.Sprintf("Content-Length: 0\r\nContent-Length: %d\r\n\r\n%s", len(embeddedRequest), embeddedRequest),
			fmt.Sprintf("Content-Length: %d\r\nContent-Length: 0\r\n\r\n%s", len(embeddedRequest), embeddedRequest),
			fmt.Sprintf("Content-Length : %d\r\n\r\n%s", len(embeddedRequest), embeddedRequest),
			"Content-Length: -1\r\n\r\n" + embeddedRequest,
			"Padding: " + strings.Repeat("x", 9<<10) + "\r\nContent-Length: 0\r\n\r\n",
		} {
			client := dialRaw(t, server)
			client.send("POST /echo HTTP/1.1\r\nHost: a\r\n" + rest)
			if output := client.readUntilClosed(); strings.Count(output, "HTTP/1.1 ") > 1 {
				t.Errorf("headers %.80q got several responses: %q", rest, output)
			}
		}
	})
}

func TestHalfClosedConnectionGetsItsResponses(t *testing.T) {
	runWithHTTPServer(t, inbound.ServerOptions{}, func(t *testing.T, server *inbound.Server) {
		for _, routes := range [][]string{{}, {"/echo"}, {"/later"}, {"/later", "/echo", "/later"}} {
			client := dialRaw(t, server)
			for index, route := range routes {
				client.send(formatPost(route, fmt.Sprint(index)))
			}
			testutil.RequireNoError(t, client.socket.CloseWrite())
			for index := range routes {
				client.expectResponse(framing.StatusOK, fmt.Sprint(index))
			}
			if rest := client.readUntilClosed(); rest != "" {
				t.Errorf("after the responses to %q the server sent %q", routes, rest)
			}
		}
		waitUntil(t, "all connections are released", func() bool { return server.Stats().Connections == 0 })
	})
}

func TestStalledRequestAfterInlineCallGetsIOTimeout(t *testing.T) {
	runWithHTTPServer(t, inbound.ServerOptions{IOTimeout: 2 * time.Second}, func(t *testing.T, server *inbound.Server) {
		idle, stalledHeader, stalledBody := dialRaw(t, server), dialRaw(t, server), dialRaw(t, server)
		stalledHeader.send("POST /echo HTTP/1.1\r\nHo")
		stalledBody.send(strings.TrimSuffix(formatPost("/echo", "abc"), "c"))
		stalledHeader.readUntilClosed()
		stalledBody.readUntilClosed()
		idle.send(formatPost("/echo", "still open"))
		idle.expectResponse(framing.StatusOK, "still open")
	})
}

func TestSlowReaderGetsEveryResponseAndDelaysNoOther(t *testing.T) {
	runWithHTTPServer(t, inbound.ServerOptions{}, func(t *testing.T, server *inbound.Server) {
		const requestCount = 600 // their responses exceed the socket buffers
		slow, other := dialRaw(t, server), dialRaw(t, server)
		formatBody := func(index int) string { return fmt.Sprintf("%016d", index) }
		for index := range requestCount {
			slow.send(formatPost("/expand", formatBody(index)))
			other.send(formatPost("/echo", "other"))
			other.expectResponse(framing.StatusOK, "other")
		}
		for index := range requestCount {
			slow.expectResponse(framing.StatusOK, strings.Repeat(formatBody(index), 1000))
		}
	})
}
