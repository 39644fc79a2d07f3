package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func listCertificates(issuer *httptest.Server) []inbound.CertificateSource {
	return []inbound.CertificateSource{func() *tls.Certificate { return &issuer.TLS.Certificates[0] }}
}

func newRoots(issuer *httptest.Server) *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AddCert(issuer.Certificate())
	return roots
}

func TestBrowsersGetBothHTTPVersions(t *testing.T) {
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1), Certificates: listCertificates(issuer)})
	server.Mount("/page", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusAccepted) }))
	startServer(t, server)
	for _, version := range []int{1, 2} {
		browser := &http.Transport{ForceAttemptHTTP2: version == 2, TLSClientConfig: &tls.Config{ServerName: "example.com", RootCAs: newRoots(issuer)}}
		defer browser.CloseIdleConnections()
		for _, test := range []struct {
			method, path              string
			bodyBytes, expectedStatus int
		}{{"POST", "/echo", 10, 200}, {"POST", "/echo", 3 << 20, 200}, {"POST", "/absent", 0, 404}, {"OPTIONS", "/echo", 0, 204}, {"GET", "/page", 0, 202}} {
			body := bytes.Repeat([]byte{7}, test.bodyBytes)
			request, err := http.NewRequestWithContext(t.Context(), test.method, server.Endpoint().URL+test.path, bytes.NewReader(body))
			testutil.RequireNoError(t, err)
			response, err := browser.RoundTrip(request)
			testutil.RequireNoError(t, err)
			received, err := io.ReadAll(response.Body)
			_ = response.Body.Close()
			_, dateErr := http.ParseTime(response.Header.Get("Date"))
			if err != nil || dateErr != nil || response.ProtoMajor != version || response.StatusCode != test.expectedStatus ||
				response.Header.Get(framing.AllowOriginHeader) != "*" || (test.expectedStatus == 200 && !bytes.Equal(received, body)) {
				t.Errorf("HTTP/%d %+v returned %s %s, %v and %d bytes: %v", version, test, response.Proto, response.Status, response.Header, len(received), err)
			}
		}
	}
	waitUntilDrained(t, server)
}

func TestPinnedClientWorksBehindAProxyThatTerminatesTLS(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{})
	startServer(t, server)
	upstream := new(http.Transport)
	defer upstream.CloseIdleConnections()
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address()})
	forwarder.Transport = upstream
	proxy := httptest.NewTLSServer(forwarder)
	defer proxy.Close()
	newClient := func(url string, roots *x509.CertPool) *Client {
		client := newTestClient(t, protocol.Endpoint{URL: url, PublicKey: newTestKey(1).Public()}, ClientOptions{})
		client.pool.(*httpPool).target.tlsConfig.RootCAs = roots
		return client
	}
	expectEcho(t, newClient(proxy.URL, newRoots(proxy)))
	expectCode(t, newClient(proxy.URL, x509.NewCertPool()), "/echo", nil, protocol.CodeUnavailable)
	expectCode(t, newClient(strings.Replace(proxy.URL, "127.0.0.1", "localhost", 1), newRoots(proxy)), "/echo", nil, protocol.CodeUnavailable)
}

func TestClientTunnelsThroughAForwardProxy(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)})
	startServer(t, server)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Host != server.Address() || request.Header.Get("Proxy-Authorization") != "Basic dTpw" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		upstream, dialErr := net.Dial("tcp", server.Address())
		downstream, _, err := http.NewResponseController(writer).Hijack()
		if dialErr != nil || err != nil {
			t.Error(dialErr, err)
			return
		}
		defer upstream.Close()
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(downstream, upstream) }()
		_, _ = io.Copy(upstream, downstream)
	}))
	defer proxy.Close()
	newClient := func(user *url.Userinfo) *Client {
		client := newTestClient(t, server.Endpoint(), ClientOptions{})
		client.pool.(*httpPool).target.proxy = &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String(), User: user}
		return client
	}
	expectEcho(t, newClient(url.UserPassword("u", "p")))
	if _, err := callRoute(newClient(nil), "/echo", nil); err == nil || !strings.Contains(err.Error(), "407") {
		t.Fatalf("a call without credentials returned %v; expected the proxy's status 407", err)
	}
}

func TestStoredTicketResumesInANewClient(t *testing.T) {
	server := listenLoopback(t, inbound.ServerOptions{Key: newTestKey(1)})
	startServer(t, server)
	stored := []byte("damaged")
	for range 3 {
		tickets := new(TicketCache)
		tickets.Restore(stored)
		expectEcho(t, newTestClient(t, server.Endpoint(), ClientOptions{SessionCache: tickets}))
		stored = tickets.Encode()
	}
	if stats := server.Stats(); stats.Handshakes != 3 || stats.Resumptions != 2 || new(TicketCache).Encode() != nil {
		t.Fatalf("stats are %+v; expected 2 resumptions in 3 handshakes", stats)
	}
}
