package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// Each step of a dial has its own timeout.
const (
	// handshakeTimeout outlasts a node's queue of handshakes, in which a new dial would come last.
	handshakeTimeout = 10 * time.Second
	// tunnelTimeout covers a proxy's own name resolution and connection attempts.
	tunnelTimeout = time.Minute
)

// unreachableError is a failure to open the TCP connection.
type unreachableError struct{ error }

func (e unreachableError) Unwrap() error { return e.error }

// IsUnreachable reports whether a call failed before it had a TCP connection, and so cost the node nothing.
func IsUnreachable(err error) bool {
	_, found := errors.AsType[unreachableError](err)
	return found
}

// target is a parsed endpoint.
type target struct {
	address    string // host:port
	hostHeader string
	pathPrefix string
	tlsConfig  *tls.Config // nil for plaintext
	proxy      *url.URL    // nil for a direct connection
	dialSocket DialFunc
	onDial     func(time.Time, DialStage) // may be nil
	// takeHints, unless it is nil, returns the ALPN names of the hints for the next ClientHello.
	takeHints func() []string
}

func parseEndpoint(endpoint protocol.Endpoint, options ClientOptions) (target, error) {
	parsed, err := url.Parse(endpoint.URL)
	if err != nil || parsed.Hostname() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return target{}, fmt.Errorf("endpoint URL %q: expected https://HOST[:PORT] or http://LOOPBACK[:PORT]", endpoint.URL)
	}
	result := target{address: getAddress(parsed), hostHeader: parsed.Host, pathPrefix: strings.TrimSuffix(parsed.EscapedPath(), "/"), dialSocket: options.Dial}
	if result.onDial = options.OnDial; result.dialSocket == nil {
		result.dialSocket = DialTCP
	}
	if parsed.Scheme == "http" {
		if !framing.IsLoopbackHost(parsed.Hostname()) {
			return target{}, fmt.Errorf("endpoint URL %q: plaintext is allowed only on a loopback address", endpoint.URL)
		}
		return result, nil
	}
	if result.proxy, err = http.ProxyFromEnvironment(&http.Request{URL: parsed}); err != nil {
		return target{}, fmt.Errorf("HTTPS_PROXY: %w", err)
	}
	result.tlsConfig, err = newClientTLSConfig(parsed.Hostname(), endpoint.PublicKey, options)
	return result, err
}

func getAddress(parsed *url.URL) string {
	if parsed.Scheme == "https" {
		return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443"))
	}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "80"))
}

// newClientTLSConfig accepts pinnedKey, unless it is zero, and a certificate for host from the system roots,
// which is what a proxy that terminates TLS presents.
func newClientTLSConfig(host string, pinnedKey protocol.PublicKey, options ClientOptions) (*tls.Config, error) {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, ServerName: host,
		NextProtos: []string{framing.ProtocolHTTP1}, ClientSessionCache: options.SessionCache,
	}
	if config.ClientSessionCache == nil {
		config.ClientSessionCache = new(TicketCache)
	}
	if options.Key != nil {
		certificate, err := framing.NewCertificate(options.Key)
		if err != nil {
			return nil, err
		}
		config.Certificates, config.NextProtos = []tls.Certificate{certificate}, append(config.NextProtos, framing.ProtocolNode)
	}
	if pinnedKey.IsZero() {
		return config, nil
	}
	config.NextProtos = append(config.NextProtos, framing.ProtocolPinned)
	config.InsecureSkipVerify = true // VerifyConnection replaces chain validation, on resumed sessions too
	config.VerifyConnection = func(state tls.ConnectionState) error {
		pinErr := checkPin(state, pinnedKey)
		if pinErr == nil {
			return nil
		}
		intermediates := x509.NewCertPool()
		for _, certificate := range state.PeerCertificates[1:] {
			intermediates.AddCert(certificate)
		}
		if _, err := state.PeerCertificates[0].Verify(x509.VerifyOptions{DNSName: host, Intermediates: intermediates, Roots: config.RootCAs}); err != nil {
			return fmt.Errorf("%w, and no trusted authority issued it for %s: %w", pinErr, host, err)
		}
		return nil
	}
	return config, nil
}

// ErrKeyMismatch says that the node at an address does not have the pinned key.
var ErrKeyMismatch = errors.New("a genesis mismatch, or another node at that address")

type pinError struct{ error }

func checkPin(state tls.ConnectionState, pinnedKey protocol.PublicKey) error {
	key, err := framing.GetRemoteKey(state)
	if err == nil && key != pinnedKey {
		return pinError{fmt.Errorf("TLS certificate has key %s, expected %s", key, pinnedKey)}
	}
	return err
}

// dial returns the connection to use and the socket beneath it. Closing the
// socket never blocks, whereas closing a TLS connection writes an alert.
func (t target) dial(ctx context.Context, wrapSocket func(net.Conn) net.Conn) (conn, socket net.Conn, err error) {
	start := time.Now()
	t.reportDial(start, DialStarted)
	defer func(ctx context.Context) { t.reportDial(start, getFinalDialStage(ctx, err)) }(ctx)
	if t.proxy != nil {
		socket, err = t.dialTunnel(ctx)
	} else {
		socket, err = t.dialSocket(ctx, t.address)
	}
	if err != nil {
		return nil, nil, unreachableError{err}
	}
	if t.reportDial(start, DialAccepted); t.tlsConfig == nil {
		return socket, socket, nil
	}
	if len(t.tlsConfig.Certificates) > 0 { // Only a node has one.
		framing.ShortenRetransmissionTimeout(socket)
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	secured := tls.Client(wrapSocket(socket), t.getTLSConfig())
	if err := runHandshake(ctx, secured, t.tlsConfig); err != nil {
		_ = socket.Close()
		return nil, nil, err
	}
	if coalescing, found := secured.NetConn().(*coalescingConn); found {
		coalescing.isEstablished = true
	}
	return secured, socket, nil
}

func newGatheringConn(socket net.Conn) net.Conn { return &framing.GatheringConn{Conn: socket} }

// coalescingConn lies beneath a TLS client that writes before it reads. It sends the
// last flight of the handshake in one packet with the first request.
type coalescingConn struct {
	net.Conn
	// isEstablished is set after the handshake, until which Write only appends to unsent.
	isEstablished bool
	unsent        []byte
}

func newCoalescingConn(socket net.Conn) net.Conn { return &coalescingConn{Conn: socket} }

func (c *coalescingConn) Read(buffer []byte) (int, error) {
	if !c.isEstablished && len(c.unsent) > 0 {
		if err := c.sendUnsent(); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(buffer)
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	if c.isEstablished && c.unsent == nil {
		return c.Conn.Write(data)
	}
	if c.unsent = append(c.unsent, data...); !c.isEstablished {
		return len(data), nil
	}
	return len(data), c.sendUnsent()
}

// Close resets a connection whose handshake is unfinished, which costs a busy node one packet instead of three.
func (c *coalescingConn) Close() error {
	if socket, isTCP := c.Conn.(interface{ SetLinger(seconds int) error }); isTCP {
		_ = socket.SetLinger(0) // fails only if the socket is closed
	}
	return c.Conn.Close()
}

func (c *coalescingConn) sendUnsent() error {
	_, err := c.Conn.Write(c.unsent)
	c.unsent = nil
	return err
}

// dialTunnel connects to the target through its proxy.
func (t target) dialTunnel(ctx context.Context) (_ net.Conn, err error) {
	if t.proxy.Scheme != "http" {
		return nil, fmt.Errorf("HTTPS_PROXY has scheme %q; expected http", t.proxy.Scheme)
	}
	socket, err := t.dialSocket(ctx, getAddress(t.proxy))
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, tunnelTimeout)
		defer cancel()
		defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
		if err = t.requestTunnel(socket); err == nil {
			return socket, nil
		}
		_ = socket.Close()
	}
	return nil, fmt.Errorf("proxy %s: %w", t.proxy.Host, err)
}

func (t target) requestTunnel(socket net.Conn) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: t.address}, Host: t.address, Header: http.Header{}}
	if user := t.proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(socket); err != nil {
		return err
	}
	// A TLS server sends nothing before the client, so the reader buffers none of its bytes.
	response, err := http.ReadResponse(bufio.NewReader(socket), request) //nolint:bodyclose // the body is the tunnel
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("CONNECT %s returned status %s", t.address, response.Status)
	}
	return err
}
