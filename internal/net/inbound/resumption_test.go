package inbound

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// testSocket gives a net.Pipe an address, and a receive buffer for a whole flight.
type testSocket struct {
	net.Conn
	reader io.Reader
}

func newTestSocket(pipe net.Conn) testSocket {
	return testSocket{pipe, bufio.NewReaderSize(pipe, 1<<16)}
}

func (s testSocket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (testSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv6loopback} }

func newTLSServer(t testing.TB) (server *Server) {
	server = &Server{options: ServerOptions{Key: protocol.GenerateKey(), IOTimeout: time.Minute}, handshakes: newHandshakeQueue(1), limiter: admission.NewLimiter(1, 1)}
	var err error
	server.tlsConfig, err = server.newTLSConfig()
	testutil.RequireNoError(t, err)
	return server
}

// runSession returns the state of a connection on which the client has received its ticket.
func runSession(t testing.TB, server *Server, config *tls.Config) (tls.ConnectionState, error) {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	go func() {
		defer serverSocket.Close()
		_, _ = (&serverConn{Conn: newTestSocket(serverSocket), server: server, ctx: t.Context()}).runHandshake() // The client gets any error.
	}()
	client := tls.Client(newTestSocket(clientSocket), config)
	_, err := io.ReadAll(client)
	return client.ConnectionState(), err
}

func TestResumptionOmitsMLKEMOnlyAfterOneOnTheSameDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, config := newTLSServer(t), &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
		expectSession := func(name string, isResumed bool, group tls.CurveID) {
			if state, err := runSession(t, server, config); err != nil || state.DidResume != isResumed || state.CurveID != group || state.HelloRetryRequest {
				t.Fatalf("%s: DidResume is %t with %s; expected %t with %s; error %v", name, state.DidResume, state.CurveID, isResumed, group, err)
			}
		}
		config.CurvePreferences = []tls.CurveID{tls.X25519}
		expectSession("classical client", false, tls.X25519)
		config.CurvePreferences = nil
		expectSession("classical ticket", true, tls.X25519MLKEM768)
		expectSession("post-quantum ticket", true, tls.X25519)
		expectSession("its successor", true, tls.X25519)
		time.Sleep(24 * time.Hour)
		expectSession("next day", true, tls.X25519MLKEM768)
		config.CurvePreferences = []tls.CurveID{tls.X25519MLKEM768}
		expectSession("client that requires ML-KEM", true, tls.X25519MLKEM768)
		server, config.CurvePreferences = newTLSServer(t), nil
		expectSession("restarted server", false, tls.X25519MLKEM768)
		server.options.RepeatsMLKEM = true
		expectSession("RepeatsMLKEM", true, tls.X25519MLKEM768)
	})
}

// BenchmarkHandshake measures the client and the server together.
func BenchmarkHandshake(b *testing.B) {
	for _, name := range []string{"full", "resumed_with_mlkem", "resumed"} {
		b.Run(name, func(b *testing.B) {
			server := newTLSServer(b)
			server.options.RepeatsMLKEM = name == "resumed_with_mlkem"
			config := &tls.Config{InsecureSkipVerify: true, SessionTicketsDisabled: name == "full", ClientSessionCache: tls.NewLRUClientSessionCache(1)}
			for b.Loop() {
				_, err := runSession(b, server, config)
				testutil.RequireNoError(b, err)
			}
		})
	}
}

func FuzzParseClientHello(f *testing.F) {
	f.Add(append(make([]byte, 47), 0, 13, 0, 41, 0, 9, 0, 7, 0, 1, 'x', 0, 0, 0, 0))
	f.Fuzz(func(t *testing.T, record []byte) {
		if ticket, _ := parseClientHello(record); !bytes.Contains(record, ticket) {
			t.Errorf("ticket %q is not in the record", ticket)
		}
	})
}
